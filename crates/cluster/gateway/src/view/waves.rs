//! Starts requests in waves, each with one barrier.
//!
//! A request waits for the next wave, so the wave's barrier begins after the request arrived and therefore
//! covers every delete acknowledged before it. The barrier of any later wave would do as well, so one that
//! is lost or slow delays nobody for long. The requests of a wave also share a watermark and a choice of
//! replicas, and so reach each shard together, in one write to its socket.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_consensus::{Barrier, Passed};
use tidemark_core::{CommitStamp, Commits, PerIndex, ReadTerms, Timestamp, Waiver};
use tidemark_env::Env;
use tidemark_wire::Address;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{
    error::{no_such_commit, unavailable},
    shards::{Rotation, Route, Shards, Survey},
    staleness::{Diverged, History, Now, Sighting},
};

/// The time between two waves under load. A search waits half of it on average, and saves most of its cost
/// in system calls.
const PACE: Duration = Duration::from_millis(12);
/// Few requests have little to share, so after a small wave the next waits only this long for each.
const PACE_PER_REQUEST: Duration = Duration::from_millis(2);
/// A wave costs packets for every partition. So with more than this many, both paces lengthen in proportion.
const PARTITIONS_AT_PACE: u32 = 10;
/// With no requests, waves still start this often. It bounds by how much staleness is overstated.
const IDLE_PACE: Duration = Duration::from_millis(40);
/// With the pace, it also bounds the barriers in flight.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);
/// A larger wave is spread over several choices of replicas, so that it does not queue on one.
const REQUESTS_PER_ROUTE: usize = 24;

/// A wave with no more requests than this can afford to wait for commits past the watermark.
const QUIET_WAVE: usize = 4;
/// By then the watermark has reached what was answered, unless the replicas that had it are gone.
const ANSWERED_FOR: Duration = Duration::from_millis(300);

pub struct Waves {
    env: Env,
    boarding: Mutex<Boarding>,
    boarded: Notify,
    started: watch::Sender<Arc<Wave>>,
    passed: watch::Sender<Option<Arc<Seen>>>,
    memory: Mutex<Memory>,
    /// The newest commits that a search has been answered at, and when they last rose.
    answered: Mutex<(Commits, Instant)>,
}

/// The wave that has not started yet.
struct Boarding {
    number: u64,
    requests: usize,
}

pub struct Wave {
    number: u64,
    requests: usize,
    pub survey: Survey,
    routes: Vec<Route>,
}

/// A request's place in a wave.
pub struct Seat {
    pub wave: Arc<Wave>,
    place: usize,
    /// Read before the wave began, so these commits existed before its barrier.
    answered: Commits,
}

/// What the barriers up to one wave have shown.
pub struct Seen {
    number: u64,
    pub started: Instant,
    pub newest: PerIndex<CommitStamp>,
    pub leaders: PerIndex<Option<Address>>,
    pub terms: ReadTerms,
    pub waivers: PerIndex<Option<Waiver>>,
    ceiling: Commits,
}

#[derive(Default)]
struct Memory {
    history: History,
    /// For good: commit numbers no longer mean what they did when this gateway started.
    diverged: Option<Diverged>,
    /// Why the latest barrier failed, if it did.
    failure: Option<String>,
}

impl Seat {
    /// The commits for a request that names none. A session can take one search past the watermark. On a
    /// quiet gateway the next request follows it there, so that a person never sees time step back.
    pub fn commits(&self) -> Commits {
        let watermark = self.wave.survey.watermark;
        if self.wave.requests <= QUIET_WAVE { watermark.merge(self.answered) } else { watermark }
    }

    pub fn route(&self) -> &Route {
        &self.wave.routes[self.place % self.wave.routes.len()]
    }
}

impl Seen {
    pub fn commits(&self) -> Commits {
        self.newest.map(|stamp| stamp.commit)
    }

    /// Refuses commits that certainly did not exist when the barrier began.
    pub fn check_exists(&self, wanted: Commits) -> Result<(), ApiError> {
        match wanted.iter().find(|&(index, &commit)| commit > self.ceiling[index]) {
            Some((index, &commit)) => Err(no_such_commit(index, commit, self.newest[index].commit)),
            None => Ok(()),
        }
    }
}

impl Waves {
    pub fn start(env: Env, shards: Arc<Shards>, barrier: Barrier) -> Arc<Self> {
        let mut rotation = Rotation::new(shards.partitions(), Instant::now());
        let survey = shards.survey(&mut rotation, Commits::default());
        let before_any = Wave { number: 0, requests: 0, survey, routes: Vec::new() };
        let waves = Arc::new(Self {
            env,
            boarding: Mutex::new(Boarding { number: 1, requests: 0 }),
            boarded: Notify::new(),
            started: watch::Sender::new(Arc::new(before_any)),
            passed: watch::Sender::new(None),
            memory: Mutex::default(),
            answered: Mutex::new((Commits::default(), Instant::now())),
        });
        waves.env.spawn(waves.clone().run(shards, rotation, barrier));
        waves
    }

    async fn run(self: Arc<Self>, shards: Arc<Shards>, mut rotation: Rotation, barrier: Barrier) {
        loop {
            let started = Instant::now();
            let Boarding { number, requests } = {
                let mut boarding = self.boarding.lock();
                let next = Boarding { number: boarding.number + 1, requests: 0 };
                std::mem::replace(&mut *boarding, next)
            };
            let (waves, barrier) = (self.clone(), barrier.clone());
            self.env.spawn(async move {
                match barrier.pass_now(started + BARRIER_TIMEOUT).await {
                    Ok(passed) => waves.note_passed(number, &passed),
                    Err(error) => waves.note_failed(error.to_string()),
                }
            });
            let saved = self.seen().map_or_else(Commits::default, |seen| seen.commits());
            let survey = shards.survey(&mut rotation, saved);
            let routes = (0..requests.div_ceil(REQUESTS_PER_ROUTE).max(1))
                .map(|_| survey.route(|| self.env.random() as u32))
                .collect();
            self.started.send_replace(Arc::new(Wave { number, requests, survey, routes }));

            let pace = PACE.min(PACE_PER_REQUEST * requests as u32);
            let wide_pace = pace * shards.partitions().into() / PARTITIONS_AT_PACE;
            sleep_until(started + wide_pace.clamp(pace, IDLE_PACE)).await;
            let _ = timeout_at(started + IDLE_PACE, self.boarded.notified()).await;
        }
    }

    fn note_passed(&self, number: u64, passed: &Passed) {
        let Passed { started, stamps, ceiling, .. } = *passed;
        let Passed { clocks, allowances, .. } = passed;
        let sighting = Sighting { started, newest: stamps, allowances, ceiling, clocks };
        let mut memory = self.memory.lock();
        if memory.diverged.is_some() {
            return;
        }
        if let Err(diverged @ Diverged { index, commit }) = memory.history.observe(&sighting, self.now()) {
            tracing::error!(%index, %commit, "the log has lost or changed a commit; refusing all reads");
            memory.diverged = Some(diverged);
            return;
        }
        if memory.failure.take().is_some() {
            tracing::info!("a majority of the log's voters answers again");
        }
        let newest = memory.history.newest();
        let ceiling = ceiling.merge(newest.map(|stamp| stamp.commit));
        let seen = Arc::new(Seen {
            number,
            started,
            newest,
            terms: passed.terms,
            leaders: passed.leaders.clone(),
            waivers: memory.history.waivers(),
            ceiling,
        });
        drop(memory);
        self.passed.send_if_modified(|latest| {
            let is_later = latest.as_ref().is_none_or(|latest| latest.number < number);
            if is_later {
                *latest = Some(seen);
            }
            is_later
        });
    }

    fn note_failed(&self, error: String) {
        if self.memory.lock().failure.replace(error.clone()).is_none() {
            tracing::warn!(%error, "a barrier failed");
        }
    }

    fn now(&self) -> Now {
        Now { monotonic: Instant::now(), wall: self.env.now() }
    }

    /// Waits for the next wave, which is at most [`IDLE_PACE`] away.
    pub async fn join(&self) -> Seat {
        let (answered, rose) = *self.answered.lock();
        let answered = if rose.elapsed() < ANSWERED_FOR { answered } else { Commits::default() };
        let (number, place) = {
            let mut boarding = self.boarding.lock();
            boarding.requests += 1;
            (boarding.number, boarding.requests - 1)
        };
        if place == 0 {
            self.boarded.notify_one();
        }
        let mut started = self.started.subscribe();
        let wave =
            started.wait_for(|wave| wave.number >= number).await.expect("the sender is in `self`").clone();
        Seat { wave, place, answered }
    }

    pub fn note_answered(&self, commits: Commits) {
        let mut answered = self.answered.lock();
        if !answered.0.reaches(&commits) {
            *answered = (answered.0.merge(commits), Instant::now());
        }
    }

    /// Waits for the barrier of the seat's wave, or of a later one.
    pub async fn pass(&self, seat: &Seat, deadline: Instant) -> Result<Arc<Seen>, ApiError> {
        self.check_history()?;
        let mut passed = self.passed.subscribe();
        let covers =
            |seen: &Option<Arc<Seen>>| seen.as_ref().is_some_and(|seen| seen.number >= seat.wave.number);
        let seen =
            timeout_at(deadline, passed.wait_for(covers)).await.ok().and_then(|seen| seen.ok()?.clone());
        seen.ok_or_else(|| self.no_barrier())
    }

    /// Joins a wave and passes its barrier.
    pub async fn pass_within(&self, patience: Duration) -> Option<Arc<Seen>> {
        let deadline = Instant::now() + patience;
        self.pass(&timeout(patience, self.join()).await.ok()?, deadline).await.ok()
    }

    pub fn no_barrier(&self) -> ApiError {
        let cause = self.memory.lock().failure.clone().unwrap_or_else(|| "the deadline passed".into());
        unavailable(format!(
            "seals could not be checked with a majority of the log's voters ({cause}); try again, and see \
             /v1/status"
        ))
    }

    pub fn check_history(&self) -> Result<(), ApiError> {
        self.memory.lock().diverged.map_or(Ok(()), |Diverged { index, commit }| {
            Err(unavailable(format!(
                "the log no longer has {index} commit {commit} as this gateway saw it: more was lost than the \
                 copies cover. Restart the gateway to accept the log's history"
            )))
        })
    }

    /// The latest wave, for figures that need no barrier.
    pub fn latest(&self) -> Arc<Wave> {
        self.started.borrow().clone()
    }

    /// The latest barrier. It began before the caller's request did, so it proves nothing about seals.
    pub fn seen(&self) -> Option<Arc<Seen>> {
        self.passed.borrow().clone()
    }

    /// Whether this gateway has watched each index commit, without which it can tell no commit's age.
    pub fn knows_ages(&self) -> bool {
        self.with_history(|history, now| {
            history.newest().iter().all(|(index, stamp)| history.age_ms(index, stamp, now).is_some())
        })
    }

    /// The time of day, by the voters' clocks if this machine's is slow.
    pub fn wall(&self) -> Timestamp {
        self.with_history(History::wall)
    }

    pub(super) fn with_history<T>(&self, read: impl FnOnce(&History, Now) -> T) -> T {
        let memory = self.memory.lock();
        read(&memory.history, self.now())
    }
}
