//! Threads for blocking and CPU-heavy work, kept apart by purpose.
//!
//! Each lane has its own queue and threads, so no index waits for another and no search waits for a merge.
//! The kernel shares the cores among them by their nice values.
//!
//! Applying writes gets a share that is *guaranteed*, because its threads outrank the search threads and
//! those are few, however many searches arrive. It is also *capped*: while searches are queueing, an apply
//! lane that has overspent rests, so a burst of writes raises lag before it raises search latency. When no
//! search is waiting, as in a bulk load, the cap costs nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_core::Index;
use tokio::sync::oneshot;

use crate::usage::thread_cpu_time;

/// The part of a node's cores that one index may use for applying while searches queue. Three indexes in a
/// burst together leave searches more than half.
const APPLY_SHARE: f64 = 0.15;

/// A search that waits this long for a thread shows that the cores are short. It is several searches' work,
/// so a chance clump of arrivals does not count.
const SEARCH_QUEUEING: Duration = Duration::from_millis(5);

/// A lane may run this far ahead of its share. Steady writes come in lumps, and a rest after each merge would
/// make the replica lag although it is well within its share.
const APPLY_CREDIT: Duration = Duration::from_millis(500);

/// Keeps one very long job from adding as much lag again afterwards.
const LONGEST_REST: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Ordinary searches and reads.
    Search,
    /// Slow searches and big requests, so that they never hold up ordinary ones.
    Heavy,
    /// Turning one index's writes into stored form: encoding on a gateway, applying on a shard.
    Apply(Index),
    /// Further threads for a shard that is behind with its writes, on cores that searches leave idle.
    CatchUp,
    /// Merging one index's segments.
    Compact(Index),
    /// Training and scrubbing, a little behind searches.
    Background,
    /// Reading and syncing one index's files.
    Io(Index),
    /// Raft's log and the node's small state files. Bulk data never goes here.
    Raft,
}

impl Lane {
    pub fn all() -> impl Iterator<Item = Self> {
        let per_index = Index::ALL.map(|index| [Self::Apply(index), Self::Compact(index), Self::Io(index)]);
        [Self::Search, Self::Heavy, Self::CatchUp, Self::Background, Self::Raft]
            .into_iter()
            .chain(per_index.into_iter().flatten())
    }

    fn threads(self, cores: usize) -> usize {
        match self {
            Self::Search => cores,
            Self::Heavy | Self::Apply(_) | Self::CatchUp => cores.div_ceil(2),
            Self::Compact(_) => cores.div_ceil(4),
            // Training a codebook must not hold up the settling of strays.
            Self::Background => cores.div_ceil(4).max(2),
            // These mostly wait for the disk. Raft has four groups, and a thread to spare for each.
            Self::Io(_) | Self::Raft => 8,
        }
    }

    /// Each step gives a thread a fifth less CPU when cores are short. The network's threads stay at 0.
    fn nice(self) -> i32 {
        match self {
            Self::Raft | Self::Io(_) | Self::Apply(_) => 0,
            Self::Search => 5,
            Self::Heavy | Self::CatchUp | Self::Compact(_) => 10,
            // A new codebook relieves the very searches that would starve its training.
            Self::Background => 7,
        }
    }
}

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Search => f.write_str("search"),
            Self::Heavy => f.write_str("heavy"),
            Self::Apply(index) => write!(f, "apply-{index}"),
            Self::CatchUp => f.write_str("catch-up"),
            Self::Compact(index) => write!(f, "compact-{index}"),
            Self::Background => f.write_str("background"),
            Self::Io(index) => write!(f, "io-{index}"),
            Self::Raft => f.write_str("raft"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LaneLoad {
    /// The most jobs that can run at once.
    pub threads: usize,
    /// Jobs that have not started.
    pub queued: usize,
    /// How long the first of them has waited.
    pub oldest_wait: Duration,
    /// The time that all finished jobs took.
    pub busy: Duration,
}

pub(crate) struct Lanes(BTreeMap<Lane, Arc<Pool>>);

impl Lanes {
    pub fn new(cores: usize) -> Self {
        let queued_searches = Arc::new(AtomicU64::new(0));
        let pool = |lane| {
            let queued_searches = queued_searches.clone();
            Arc::new(Pool { lane, cores, queued_searches, state: Mutex::default(), work: Condvar::new() })
        };
        Self(Lane::all().map(|lane| (lane, pool(lane))).collect())
    }

    pub async fn run<T: Send + 'static>(&self, lane: Lane, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        self.0[&lane].push(Box::new(move || {
            if !answer.is_closed() {
                let _ = answer.send(panic::catch_unwind(AssertUnwindSafe(job)));
            }
        }));
        let outcome = answered.await.expect("a lane outlives the futures that wait on it");
        outcome.unwrap_or_else(|panic| panic::resume_unwind(panic))
    }

    pub fn load(&self, lane: Lane) -> LaneLoad {
        let pool = &self.0[&lane];
        let state = pool.state.lock();
        LaneLoad {
            threads: lane.threads(pool.cores),
            queued: state.queue.len(),
            oldest_wait: state.queue.front().map_or(Duration::ZERO, |(queued, _)| queued.elapsed()),
            busy: state.busy,
        }
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        for pool in self.0.values() {
            pool.state.lock().closed = true;
            pool.work.notify_all();
        }
    }
}

type Job = Box<dyn FnOnce() + Send>;

struct Pool {
    lane: Lane,
    cores: usize,
    /// Counts the searches that waited longer than [`SEARCH_QUEUEING`]. All of a node's pools share it.
    queued_searches: Arc<AtomicU64>,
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
            } else if let Some((queued, job)) = state.queue.pop_front() {
                self.execute(&mut state, queued, job);
            } else {
                self.work.wait(&mut state);
            }
        }
    }

    fn execute(&self, state: &mut MutexGuard<'_, PoolState>, queued: Instant, job: Job) {
        let started = Instant::now();
        if self.lane == Lane::Search && started - queued > SEARCH_QUEUEING {
            self.queued_searches.fetch_add(1, Relaxed);
        }
        let queued_before = self.queued_searches.load(Relaxed);
        state.running += 1;
        let cpu_before = matches!(self.lane, Lane::Apply(_)).then(thread_cpu_time);
        MutexGuard::unlocked(state, job);
        state.running -= 1;
        state.busy += started.elapsed();
        if let Some(cpu_before) = cpu_before.filter(|_| self.queued_searches.load(Relaxed) != queued_before) {
            // The job's own time pays too, so waiting for a core can't push the lane below its share.
            let price = (thread_cpu_time() - cpu_before).div_f64(self.cores as f64 * APPLY_SHARE);
            let paid_at = state.paid_at.map_or(started, |paid| paid.max(started)) + price;
            state.paid_at = Some(paid_at.min(Instant::now() + APPLY_CREDIT + LONGEST_REST));
        }
    }
}

/// Lowers the calling thread's priority.
///
/// Only Linux gives each thread its own nice value; elsewhere this would slow the whole process.
pub fn lower_priority(steps: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(steps)
    {
        tracing::debug!(%error, "a lane runs at normal priority");
    }
}
