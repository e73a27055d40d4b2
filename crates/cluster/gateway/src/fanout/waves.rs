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

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_core::Commits;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    convoy::{Convoy, Member},
    delivery::Delivery,
    rotation::Rotation,
    shards::Shards,
    shedding::{Shedding, Waits},
    survey::Survey,
};

/// The time between two waves, for each partition, since each costs the wave four packets or more.
const PACE_PER_PARTITION: Duration = Duration::from_micros(2500);
/// About a round trip. Waves that came faster would cost more in barriers and messages than they saved in waiting.
const SHORTEST_PACE: Duration = Duration::from_millis(5);
/// While nothing queues, no number of partitions makes a search wait longer than this for company.
const LONGEST_UNLOADED_PACE: Duration = Duration::from_millis(15);
/// Less than a search takes. It keeps a request that only watches the waves from spinning.
const LONE_PACE: Duration = Duration::from_millis(1);
/// With no requests, waves still start this often. It bounds by how much staleness is overstated.
const LONGEST_PACE: Duration = Duration::from_millis(40);
/// A wave is split into convoys whose searches take a replica this part of a pace. A larger batch would wait for itself
/// on one replica while the others were idle.
const CONVOY_WORK: f64 = 2.0 / 3.0;
/// Below the first, the messages cost more than the waiting. Above the second, they cost next to nothing.
const CONVOY_SIZES: (f64, f64) = (8.0, 32.0);
/// All of a search's waits for the gateway's own threads come to about this many times the longest at a wave's start.
const TURNS_PER_SEARCH: u32 = 6;
/// One slow wave is a pause, which refusing searches would not mend. So it counts for no more than this, in a
/// mean over about eight waves.
const LONGEST_OWN_WAIT: Duration = Duration::from_millis(25);

/// While searches queue anyway, waiting for more company costs them little, and frees the cores that calls take.
fn pace(partitions: u16, queue_wait: Duration) -> Duration {
    let unloaded = (PACE_PER_PARTITION * partitions.into()).max(SHORTEST_PACE);
    let loaded = (2 * unloaded).min(LONGEST_PACE);
    (unloaded.min(LONGEST_UNLOADED_PACE) + queue_wait / 2).min(loaded)
}

/// Splits a wave's requests evenly into convoys, and starts those.
fn seat(
    requests: Vec<oneshot::Sender<Seat>>,
    wave: &Arc<Wave>,
    shards: &Arc<Shards>,
    pace: Duration,
) -> Vec<Arc<Convoy>> {
    let size = CONVOY_WORK * pace.div_duration_f64(wave.survey.wait_per_search());
    let count = requests.len().div_ceil(size.clamp(CONVOY_SIZES.0, CONVOY_SIZES.1) as usize);
    let mut requests = requests.into_iter();
    Vec::from_iter((1..=count).rev().map(|convoys_left| {
        let (convoy, members) = Convoy::new(requests.len() / convoys_left);
        shards.env.spawn(
            convoy.clone().run(Delivery::new(shards.clone(), wave.survey.replicas.clone(), pace), pace / 4),
        );
        for (member, request) in members.into_iter().zip(&mut requests) {
            let _ = request.send(Seat { wave: wave.clone(), convoy: member });
        }
        convoy
    }))
}

pub struct Waves {
    pub shedding: Arc<Shedding>,
    /// The requests of the wave that has not started yet.
    boarding: Mutex<Vec<oneshot::Sender<Seat>>>,
    boarded: Notify,
    latest: ArcSwap<Wave>,
    /// How long after its wave began the latest request got a thread, in microseconds.
    own_wait: AtomicU64,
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
            shedding: shards.shedding.clone(),
            boarding: Mutex::default(),
            boarded: Notify::new(),
            latest: ArcSwap::from_pointee(Wave { number: 0, requests: 0, survey, started: Instant::now() }),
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
        let (mut own_wait, mut idle) = (Duration::ZERO, Duration::ZERO);
        for number in 1.. {
            let (started, requests) = (Instant::now(), std::mem::take(&mut *self.boarding.lock()));
            let survey = Survey::take(&shards, &mut rotation, begin(number));
            let latest = Duration::from_micros(self.own_wait.swap(0, Relaxed));
            own_wait = (own_wait * 7 + latest.min(LONGEST_OWN_WAIT)) / 8;
            let waits = Waits {
                shards: survey.queue_wait(),
                least: survey.least_wait(),
                gateway: own_wait * TURNS_PER_SEARCH,
            };
            self.shedding.set_waits(waits, idle);

            let pace = pace(survey.partitions(), waits.longest());
            let wave = Arc::new(Wave { number, requests: requests.len(), survey, started });
            self.latest.store(wave.clone());
            let convoys = seat(requests, &wave, &shards, pace);

            while self.boarding.lock().is_empty() && started.elapsed() < LONGEST_PACE {
                let _ = timeout_at(started + LONGEST_PACE, self.boarded.notified()).await;
            }
            idle = started.elapsed().min(LONGEST_PACE).saturating_sub(pace);
            // A client that asks again only once it has its answer would find no company.
            let is_lone = wave.requests <= 1 && convoys.iter().all(|convoy| convoy.is_empty());
            let pace = if is_lone { LONE_PACE } else { pace };
            if started.elapsed() < pace {
                sleep_until(started + pace).await;
            }
        }
    }

    /// Waits for the next wave, which is at most [`LONGEST_PACE`] away.
    pub async fn join(&self) -> Seat {
        let (request, seat) = oneshot::channel();
        let is_first = {
            let mut boarding = self.boarding.lock();
            boarding.push(request);
            boarding.len() == 1
        };
        if is_first {
            self.boarded.notify_one();
        }
        let seat: Seat = seat.await.expect("a wave seats every request that it takes");
        self.own_wait.fetch_max(seat.wave.started.elapsed().as_micros() as u64, Relaxed);
        seat
    }

    /// The next wave, for a request that calls no shard.
    pub async fn next(&self) -> Arc<Wave> {
        self.join().await.wave
    }

    /// The latest wave, for figures that need no barrier.
    pub fn latest(&self) -> Arc<Wave> {
        self.latest.load_full()
    }
}
