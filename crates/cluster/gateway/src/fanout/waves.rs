//! Starts requests in waves, at a fixed pace.
//!
//! The requests of a wave share one look at the replicas, one barrier, and their messages to the shards. So what the
//! voters and the network carry depends on the pace, and not on the number of searches.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_core::Commits;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    convoy::{Convoy, Member},
    delivery::Delivery,
    rotation::Rotation,
    shards::Shards,
    shedding::Shedding,
    survey::Survey,
};

/// The time between two waves, for each partition, since each costs the wave four packets or more.
const PACE_PER_PARTITION: Duration = Duration::from_micros(2500);
/// About a round trip. Waves that came faster would cost more in barriers and messages than they saved in waiting.
const SHORTEST_PACE: Duration = Duration::from_millis(5);
/// Less than a search takes. It keeps a request that only watches the waves from spinning.
const LONE_PACE: Duration = Duration::from_millis(1);
/// With no requests, waves still start this often. It bounds by how much staleness is overstated.
const LONGEST_PACE: Duration = Duration::from_millis(40);
/// A larger wave is split, so that it does not queue on one replica.
const CONVOY_SIZE: usize = 32;
/// A search waits for one of the gateway's own threads about this many times.
const TURNS_PER_SEARCH: u32 = 8;
/// One slow wave is a pause, which refusing searches would not mend. So it counts for no more than this, in a
/// mean over about eight waves.
const LONGEST_OWN_WAIT: Duration = Duration::from_millis(25);

/// While searches queue anyway, waiting for more company costs them little, and frees the cores that calls take.
fn pace(partitions: u16, queue_wait: Duration) -> Duration {
    let unloaded = (PACE_PER_PARTITION * partitions.into()).max(SHORTEST_PACE);
    (unloaded + (queue_wait / 2).min(unloaded)).min(LONGEST_PACE)
}

pub struct Waves {
    pub shedding: Shedding,
    boarding: Mutex<Boarding>,
    boarded: Notify,
    started: watch::Sender<Arc<Wave>>,
    /// How long after its wave began the latest request got a thread, in microseconds.
    own_wait: AtomicU64,
}

/// The wave that has not started yet.
#[derive(Default)]
struct Boarding {
    number: u64,
    requests: usize,
    convoys: Vec<Arc<Convoy>>,
}

pub struct Wave {
    pub number: u64,
    pub requests: usize,
    pub survey: Survey,
    started: Instant,
}

/// A request's place in a wave. The others of its convoy wait for its calls until it is dropped.
pub struct Seat {
    pub wave: Arc<Wave>,
    pub convoy: Member,
}

impl Waves {
    /// `begin` is told the number of each wave as it starts, and returns the newest commits known to be saved.
    pub fn start(shards: Arc<Shards>, begin: impl Fn(u64) -> Commits + Send + 'static) -> Arc<Self> {
        let mut rotation = Rotation::new(shards.partitions(), Instant::now());
        let survey = Survey::take(&shards, &mut rotation, Commits::default());
        let waves = Arc::new(Self {
            shedding: Shedding::default(),
            boarding: Mutex::new(Boarding { number: 1, ..Boarding::default() }),
            boarded: Notify::new(),
            started: watch::Sender::new(Arc::new(Wave {
                number: 0,
                requests: 0,
                survey,
                started: Instant::now(),
            })),
            own_wait: 0.into(),
        });
        shards.env.clone().spawn(waves.clone().run(shards, rotation, begin));
        waves
    }

    async fn run(
        self: Arc<Self>,
        shards: Arc<Shards>,
        mut rotation: Rotation,
        begin: impl Fn(u64) -> Commits,
    ) {
        let mut own_wait = Duration::ZERO;
        loop {
            let started = Instant::now();
            let Boarding { number, requests, convoys } = {
                let mut boarding = self.boarding.lock();
                let next = Boarding { number: boarding.number + 1, ..Boarding::default() };
                std::mem::replace(&mut *boarding, next)
            };
            let survey = Survey::take(&shards, &mut rotation, begin(number));
            let latest = Duration::from_micros(self.own_wait.swap(0, Relaxed));
            own_wait = (own_wait * 7 + latest.min(LONGEST_OWN_WAIT)) / 8;
            let queue_wait = survey.queue_wait().max(own_wait * TURNS_PER_SEARCH);
            self.shedding.set_queue_wait(queue_wait);

            let pace = pace(shards.partitions(), queue_wait);
            for convoy in &convoys {
                shards.env.spawn(convoy.clone().run(Delivery::new(shards.clone(), pace), pace / 4));
            }
            self.started.send_replace(Arc::new(Wave { number, requests, survey, started }));

            while self.boarding.lock().requests == 0 && started.elapsed() < LONGEST_PACE {
                let _ = timeout_at(started + LONGEST_PACE, self.boarded.notified()).await;
            }
            // A client that asks again only once it has its answer would find no company.
            let is_lone = requests <= 1 && convoys.iter().all(|convoy| convoy.is_empty());
            let pace = if is_lone { LONE_PACE } else { pace };
            if started.elapsed() < pace {
                sleep_until(started + pace).await;
            }
        }
    }

    /// Waits for the next wave, which is at most [`LONGEST_PACE`] away.
    pub async fn join(&self) -> Seat {
        let (number, convoy) = {
            let mut boarding = self.boarding.lock();
            if boarding.requests.is_multiple_of(CONVOY_SIZE) {
                boarding.convoys.push(Arc::default());
            }
            if boarding.requests == 0 {
                self.boarded.notify_one();
            }
            boarding.requests += 1;
            (boarding.number, boarding.convoys[boarding.convoys.len() - 1].board())
        };
        let mut started = self.started.subscribe();
        let wave =
            started.wait_for(|wave| wave.number >= number).await.expect("the sender is in `self`").clone();
        self.own_wait.fetch_max(wave.started.elapsed().as_micros() as u64, Relaxed);
        Seat { wave, convoy }
    }

    /// The next wave, for a request that calls no shard.
    pub async fn next(&self) -> Arc<Wave> {
        self.join().await.wave
    }

    /// The latest wave, for figures that need no barrier.
    pub fn latest(&self) -> Arc<Wave> {
        self.started.borrow().clone()
    }
}
