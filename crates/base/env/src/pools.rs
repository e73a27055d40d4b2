//! The threads behind the lanes.
//!
//! Applying writes gets a share that is *guaranteed*, because its threads outrank the search threads and
//! those are few, however many searches arrive. It is also *capped*: while searches are queueing, an apply
//! lane that has overspent rests, so a burst of writes raises lag before it raises search latency. When no
//! search is waiting, as in a bulk load, the cap costs nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    panic::{self, AssertUnwindSafe},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::{
    lanes::{Lane, LaneLoad, lower_priority},
    scheduler::{queue::Kind, threads::Scheduler},
    usage::thread_cpu_time,
};

/// The part of a node's cores that one index may use for applying while searches queue. Three indexes in a
/// burst together leave searches more than half.
const APPLY_SHARE: f64 = 0.15;

/// A lane may run this far ahead of its share. Steady writes come in lumps, and a rest after each merge would
/// make the replica lag although it is well within its share.
const APPLY_CREDIT: Duration = Duration::from_millis(500);

/// Keeps one very long job from adding as much lag again afterwards.
const LONGEST_REST: Duration = Duration::from_millis(500);

pub(crate) struct Lanes {
    /// Stands in for the pool of [`Lane::Search`].
    pub scheduler: Arc<Scheduler>,
    pools: BTreeMap<Lane, Arc<Pool>>,
}

impl Lanes {
    pub fn new(cores: usize) -> Self {
        let scheduler = Scheduler::new(Lane::Search.threads(cores));
        let pool = |lane| {
            let scheduler = scheduler.clone();
            Arc::new(Pool { lane, cores, scheduler, state: Mutex::default(), work: Condvar::new() })
        };
        let pools = Lane::all().filter(|lane| *lane != Lane::Search).map(|lane| (lane, pool(lane))).collect();
        Self { scheduler, pools }
    }

    pub async fn run<T: Send + 'static>(&self, lane: Lane, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        let job = move || {
            if !answer.is_closed() {
                let _ = answer.send(panic::catch_unwind(AssertUnwindSafe(job)));
            }
        };
        match self.pools.get(&lane) {
            Some(pool) => pool.push(Box::new(job)),
            None => self.scheduler.submit(Kind::Search, |entry| entry.push(Box::new(|_| job()))),
        }
        let outcome = answered.await.expect("a lane outlives the futures that wait on it");
        outcome.unwrap_or_else(|panic| panic::resume_unwind(panic))
    }

    pub fn load(&self, lane: Lane) -> LaneLoad {
        let Some(pool) = self.pools.get(&lane) else { return self.scheduler.load() };
        let state = pool.state.lock();
        LaneLoad {
            threads: lane.threads(pool.cores),
            queued: state.queue.len(),
            wait: state.queue.front().map_or(Duration::ZERO, |(queued, _)| queued.elapsed()),
            busy: state.busy,
            ..LaneLoad::default()
        }
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        for pool in self.pools.values() {
            pool.state.lock().closed = true;
            pool.work.notify_all();
        }
    }
}

type Job = Box<dyn FnOnce() + Send>;

struct Pool {
    lane: Lane,
    cores: usize,
    scheduler: Arc<Scheduler>,
    state: Mutex<PoolState>,
    work: Condvar,
}

#[derive(Default)]
struct PoolState {
    queue: VecDeque<(Instant, Job)>,
    /// Threads start when first needed, since each role uses only some lanes.
    started: usize,
    running: usize,
    busy: Duration,
    /// When the lane's share will have paid for the work that it did while searches queued.
    paid_at: Option<Instant>,
    closed: bool,
}

impl Pool {
    fn push(self: &Arc<Self>, job: Job) {
        let mut state = self.state.lock();
        state.queue.push_back((Instant::now(), job));
        let grow = state.queue.len() + state.running > state.started
            && state.started < self.lane.threads(self.cores);
        state.started += usize::from(grow);
        drop(state);
        self.work.notify_one();
        if grow {
            let pool = self.clone();
            let builder = thread::Builder::new().name(self.lane.to_string());
            builder.spawn(move || pool.serve()).expect("the system can start a thread");
        }
    }

    fn serve(&self) {
        lower_priority(self.lane.nice());
        let mut state = self.state.lock();
        while !state.closed {
            let debt = state.paid_at.map_or(Duration::ZERO, |paid| paid.duration_since(Instant::now()));
            if debt > APPLY_CREDIT {
                self.work.wait_for(&mut state, debt - APPLY_CREDIT);
            } else if let Some((_, job)) = state.queue.pop_front() {
                self.execute(&mut state, job);
            } else {
                self.work.wait(&mut state);
            }
        }
    }

    fn execute(&self, state: &mut MutexGuard<'_, PoolState>, job: Job) {
        let started = Instant::now();
        state.running += 1;
        let cpu_before = matches!(self.lane, Lane::Apply(_)).then(thread_cpu_time);
        MutexGuard::unlocked(state, || {
            let _place = self.scheduler.cores.enter(self.lane);
            job();
        });
        state.running -= 1;
        state.busy += started.elapsed();
        if let Some(cpu_before) = cpu_before.filter(|_| self.scheduler.load().is_crowded) {
            // The job's own time pays too, so waiting for a core can't push the lane below its share.
            let price = (thread_cpu_time() - cpu_before).div_f64(self.cores as f64 * APPLY_SHARE);
            let paid_at = state.paid_at.map_or(started, |paid| paid.max(started)) + price;
            state.paid_at = Some(paid_at.min(Instant::now() + APPLY_CREDIT + LONGEST_REST));
        }
    }
}
