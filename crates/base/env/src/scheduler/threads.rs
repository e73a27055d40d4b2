//! Hands the cores from thread to thread, as the queue decides.
//!
//! Every job that has started has a thread, but only those with a turn are awake. A thread that ends a job takes
//! the next new one itself, so a busy node wakes nobody.

use std::{
    cell::Cell,
    sync::{
        Arc, OnceLock,
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use tidemark_core::Stake;

use super::{
    lines::Kind,
    memory::{self, Holdings},
    queue::{Next, Queue, Turn},
};
use crate::{
    cores::{Cores, Place, Thread},
    lanes::{Lane, LaneLoad, lower_priority},
    usage::thread_cpu_time,
};

/// Each parked job holds a thread and its working memory. A further one is refused when its first turn ends.
const MAX_PARKED: usize = 256;
/// How often a parked job looks whether it is still wanted, and whether the others have stalled.
const PARKED_POLL: Duration = Duration::from_millis(50);
/// A thread that has had no job for this long ends, which frees the megabytes that the allocator keeps for it. A new one
/// must fault those in again, so this is well over the time between two rushes.
const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// The allocator keeps megabytes for each thread. A thread gives them up before it sleeps, if this many others sleep with theirs.
/// So a rush costs that memory only for the threads that run. It is more than sleep under a load that a node keeps up with.
const MOST_SLEEPERS_WITH_MEMORY: usize = 32;

static RELEASE_MEMORY: OnceLock<fn()> = OnceLock::new();

/// Says how a thread gives up the free memory that the program's allocator keeps for it. Only the first call counts.
pub fn release_memory_by(release: fn()) {
    RELEASE_MEMORY.get_or_init(|| release);
}

/// It must not panic.
pub(crate) type Job = Box<dyn FnOnce(&Core<'_>) + Send>;

/// A turn for a sleeping thread, with a job unless it has one parked.
type Grant = (Turn, Place, Option<Job>);

/// A thread that waits for a grant.
struct Sleeper {
    thread: Thread,
    inbox: Sender<Grant>,
}

pub(crate) struct Scheduler {
    pub cores: Arc<Cores>,
    state: Mutex<State>,
}

struct State {
    queue: Queue<Job, Sleeper>,
    /// The last to fall idle is woken first, as its caches are the warmest.
    idle: Vec<Sleeper>,
    /// So many of the first of those have given up their memory.
    emptied: usize,
    holdings: Holdings,
}

impl State {
    fn take_idle(&mut self, place: usize) -> Sleeper {
        self.emptied -= usize::from(place < self.emptied);
        self.idle.remove(place)
    }

    fn place_of_idle(&self, thread: Thread) -> Option<usize> {
        self.idle.iter().position(|sleeper| sleeper.thread.is(thread))
    }
}

/// Adds jobs to the queue under one lock.
pub(crate) struct Entry<'a> {
    queue: &'a mut Queue<Job, Sleeper>,
    kind: Kind,
    pub now: Instant,
}

impl Entry<'_> {
    /// How long a caller's next job would wait.
    pub fn wait(&self, stake: Stake) -> Duration {
        self.queue.wait_of(stake, self.kind, self.now)
    }

    pub fn push(&mut self, stake: Stake, job: Job) {
        self.queue.push(stake, self.kind, job, self.now);
    }
}

impl Scheduler {
    pub fn new(cores: usize) -> Arc<Self> {
        let (queue, holdings) = (Queue::new(cores), Holdings::default());
        let state = Mutex::new(State { queue, idle: Vec::new(), emptied: 0, holdings });
        Arc::new(Self { cores: Cores::new(), state })
    }

    pub fn submit(self: &Arc<Self>, kind: Kind, add: impl FnOnce(&mut Entry<'_>)) {
        let mut state = self.state.lock();
        add(&mut Entry { queue: &mut state.queue, kind, now: Instant::now() });
        self.dispatch(state);
    }

    pub fn load(self: &Arc<Self>) -> LaneLoad {
        let (state, now) = (self.state.lock(), Instant::now());
        let load = state.queue.load(now);
        // Nothing else wakes a search when upkeep's turn has run out.
        if state.queue.has_lapsed_loan(now) {
            self.dispatch(state);
        }
        load
    }

    /// Keeps searches off one core for a turn of upkeep, unless upkeep has had its part of the cores.
    pub fn lend_core(&self) -> bool {
        self.state.lock().queue.lend_core(Instant::now())
    }

    pub fn wait_of(&self, stake: Stake) -> Duration {
        self.state.lock().queue.wait_of(stake, Kind::Search, Instant::now())
    }

    pub fn has_idle_core(&self) -> bool {
        self.state.lock().queue.has_idle_core()
    }

    /// Gives out free cores: one if any job waits, and more while they are worth waking a thread for. Returns whether
    /// the calling thread got one.
    fn dispatch(self: &Arc<Self>, mut state: MutexGuard<'_, State>) -> bool {
        let (now, this) = (Instant::now(), Thread::current());
        let mut grants = Vec::new();
        while (grants.is_empty() || state.queue.wants_a_thread())
            && let Some((turn, next)) = state.queue.next(now)
        {
            let (sleeper, job) = match next {
                Next::Resume(sleeper) => (Some(sleeper), None),
                Next::Start(job) => {
                    (state.idle.len().checked_sub(1).map(|last| state.take_idle(last)), Some(job))
                }
            };
            let near = sleeper.as_ref().map_or(this, |sleeper| sleeper.thread).core;
            grants.push((sleeper, (turn, self.cores.place(Lane::Search, near), job)));
        }
        drop(state);
        let goes_on = grants.iter().flat_map(|(sleeper, _)| sleeper).any(|sleeper| sleeper.thread.is(this));
        for (sleeper, mut grant) in grants {
            if let Some(other) = sleeper.as_ref().filter(|sleeper| !sleeper.thread.is(this)) {
                grant.1.bind(other.thread);
            }
            let inbox = sleeper.map_or_else(|| self.start_thread(), |sleeper| sleeper.inbox);
            assert!(inbox.send(grant).is_ok(), "a thread ends only after taking itself off the list");
        }
        goes_on
    }

    fn start_thread(self: &Arc<Self>) -> Sender<Grant> {
        let (inbox, grants) = mpsc::channel();
        let worker = Worker { scheduler: self.clone(), inbox: inbox.clone(), grants };
        let builder = thread::Builder::new().name(Lane::Search.to_string());
        builder.spawn(move || worker.serve()).expect("the system can start a thread");
        inbox
    }
}

struct Worker {
    scheduler: Arc<Scheduler>,
    inbox: Sender<Grant>,
    grants: Receiver<Grant>,
}

impl Worker {
    fn serve(self) {
        lower_priority(Lane::Search.nice());
        let length = self.scheduler.state.lock().queue.turn;
        loop {
            if let Ok((turn, place, job)) = self.grants.recv_timeout(IDLE_LIMIT) {
                let place = Cell::new(Some(place.enter()));
                let cpu_before = Cell::new(thread_cpu_time());
                let (own_turn, soonest_over) = (Cell::new(turn), Cell::new(turn.began));
                let core = Core { worker: &self, length, turn: own_turn, cpu_before, soonest_over, place };
                memory::begin_job();
                job.expect("an idle thread is given a job")(&core);
                drop(core.place);
                let mut state = self.scheduler.state.lock();
                state.holdings.release(turn.job);
                state.queue.end(core.turn.get(), None, Instant::now());
                state.idle.push(self.as_sleeper());
                self.hand_over(state);
                continue;
            }
            let mut state = self.scheduler.state.lock();
            if let Some(place) = state.place_of_idle(Thread::current()) {
                state.take_idle(place);
                return;
            }
        }
    }

    /// Gives out the core of this thread, which is now listed as idle or parked.
    fn hand_over(&self, state: MutexGuard<'_, State>) {
        let is_among_many =
            state.idle.len() - state.emptied + state.queue.parked() > MOST_SLEEPERS_WITH_MEMORY;
        let goes_on = self.scheduler.dispatch(state);
        if let Some(release) = RELEASE_MEMORY.get().filter(|_| is_among_many && !goes_on) {
            release();
            // It is woken last. Otherwise every job for 20 s after a rush would begin and end by moving pages.
            let mut state = self.scheduler.state.lock();
            if let Some(place) = state.place_of_idle(Thread::current()) {
                let (sleeper, emptied) = (state.take_idle(place), state.emptied);
                state.idle.insert(emptied, sleeper);
                state.emptied += 1;
            }
        }
    }

    fn as_sleeper(&self) -> Sleeper {
        Sleeper { thread: Thread::current(), inbox: self.inbox.clone() }
    }
}

/// A running job's hold on its core.
pub(crate) struct Core<'a> {
    worker: &'a Worker,
    /// How long each turn lasts while others wait.
    length: Duration,
    turn: Cell<Turn>,
    /// The thread's CPU time when the turn began.
    cpu_before: Cell<Duration>,
    /// Reading that time takes a call to the kernel, and a job asks whether to stop every few microseconds.
    soonest_over: Cell<Instant>,
    place: Cell<Option<Place>>,
}

impl Core<'_> {
    pub fn is_turn_over(&self, now: Instant) -> bool {
        self.turn.get().is_over(self.length, now, || {
            if now < self.soonest_over.get() {
                return Duration::ZERO;
            }
            let used = thread_cpu_time() - self.cpu_before.get();
            self.soonest_over.set(now + self.length.saturating_sub(used));
            used
        })
    }

    /// Parks the job until its next turn, or until it `is_unwanted`. False, if there is no room for it or its memory.
    pub fn park(&self, is_unwanted: impl Fn(Instant) -> bool) -> bool {
        let (Worker { scheduler, grants, .. }, last) = (self.worker, self.turn.get());
        let mut state = scheduler.state.lock();
        if last.served.is_zero() && state.queue.parked() >= MAX_PARKED || !state.holdings.may_keep(last.job) {
            return false;
        }
        self.place.set(None);
        state.queue.end(last, Some(self.worker.as_sleeper()), Instant::now());
        self.worker.hand_over(state);
        let (turn, place) = loop {
            if let Ok((turn, place, _)) = grants.recv_timeout(PARKED_POLL) {
                break (turn, place);
            }
            let (queue, now) = (&mut scheduler.state.lock().queue, Instant::now());
            if (is_unwanted(now) || queue.is_stalled(now))
                && let Some(turn) = queue.force(last, now)
            {
                break (turn, scheduler.cores.place(Lane::Search, Thread::current().core));
            }
        };
        self.turn.set(turn);
        self.cpu_before.set(thread_cpu_time());
        self.place.set(Some(place.enter()));
        true
    }
}
