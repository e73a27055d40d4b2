//! The threads behind the lanes.
//!
//! Applying writes gets a share that is *guaranteed*, because its threads outrank the search threads and
//! those are few, however many searches arrive. It is also *capped*: while searches are queueing, an apply
//! lane that has overspent its [`Share`] rests, so a burst of writes raises lag before it raises search latency. The cap
//! never leaves a core idle: a resting lane starts a job whenever searches leave one, and that job is not charged.

use std::{
    collections::{BTreeMap, VecDeque},
    panic::{self, AssertUnwindSafe},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_core::Stake;
use tokio::sync::oneshot;

use crate::{
    lanes::{Lane, LaneLoad, lower_priority},
    scheduler::{lines::Kind, threads::Scheduler},
    share::Share,
    usage::thread_cpu_time,
};

/// How often a resting lane that has work looks for an idle core.
const IDLE_POLL: Duration = Duration::from_millis(5);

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
            let share = matches!(lane, Lane::Apply(_)).then(|| Share::new(cores, Instant::now()));
            let state = Mutex::new(PoolState { share, ..PoolState::default() });
            Arc::new(Pool { lane, cores, scheduler, state, work: Condvar::new() })
        };
        let pools = Lane::all().filter(|lane| *lane != Lane::Search).map(|lane| (lane, pool(lane))).collect();
        Self { scheduler, pools }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        lane: Lane,
        stake: Stake,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (answer, answered) = oneshot::channel();
        let job = move || {
            if !answer.is_closed() {
                let _ = answer.send(panic::catch_unwind(AssertUnwindSafe(job)));
            }
        };
        match self.pools.get(&lane) {
            Some(pool) => pool.push(Box::new(job)),
            None => self.scheduler.submit(Kind::Search, |entry| entry.push(stake, Box::new(|_| job()))),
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
    /// Only the lanes that apply writes have one.
    share: Option<Share>,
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
            let rest = state.share.as_ref().map_or(Duration::ZERO, |share| share.rest(Instant::now()));
            let is_resting = !rest.is_zero();
            if is_resting && !state.queue.is_empty() && !self.scheduler.has_idle_core() {
                self.work.wait_for(&mut state, rest.min(IDLE_POLL));
            } else if let Some((_, job)) = state.queue.pop_front() {
                self.execute(&mut state, job, is_resting);
            } else {
                self.work.wait(&mut state);
            }
        }
    }

    fn execute(&self, state: &mut MutexGuard<'_, PoolState>, job: Job, is_on_idle_core: bool) {
        let started = Instant::now();
        state.running += 1;
        let cpu_before = state.share.is_some().then(thread_cpu_time);
        MutexGuard::unlocked(state, || {
            let _place = self.scheduler.cores.enter(self.lane);
            job();
        });
        state.running -= 1;
        state.busy += started.elapsed();
        if let Some((share, cpu_before)) = state.share.as_mut().zip(cpu_before) {
            let is_charged = !is_on_idle_core && self.scheduler.load().is_crowded;
            share.count(started, thread_cpu_time() - cpu_before, is_charged, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidemark_core::Index;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_resting_lane_applies_as_soon_as_searches_leave_a_core_idle() {
        let (lanes, lane) = (Lanes::new(1), Lane::Apply(Index::Keyword));
        let in_an_hour = Instant::now() + Duration::from_secs(3600);
        lanes.pools[&lane].state.lock().share = Some(Share::new(1, in_an_hour));
        let (release, released) = std::sync::mpsc::channel();
        let mut search = Box::pin(lanes.run(Lane::Search, Stake::CLUSTER, move || released.recv()));
        assert!((&mut search).now_or_never().is_none());

        let mut apply = Box::pin(lanes.run(lane, Stake::CLUSTER, || ()));
        assert!(timeout(Duration::from_millis(50), &mut apply).await.is_err());
        release.send(()).unwrap();
        assert!(timeout(Duration::from_secs(60), apply).await.is_ok());
    }
}
