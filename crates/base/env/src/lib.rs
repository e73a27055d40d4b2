//! Everything a node takes from its machine: time, disk, network, randomness and threads.
//!
//! Cluster code gets these only through an [`Env`], so the same code runs on a real machine
//! ([`Env::real`]), in a test under paused time ([`Testbed`]), or in a simulator ([`Env::simulated`]).
//! The monotonic clock is `tokio::time::Instant`, which tokio itself can pause.

mod clock;
mod cores;
pub mod disk;
mod lanes;
mod levels;
pub mod network;
mod pools;
mod reload;
mod runtimes;
mod scheduler;
mod share;
mod slow;
mod speed;
mod testbed;
mod theft;
mod usage;

use std::{
    io,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use tidemark_core::{Program, Stake, Timestamp};
use tokio::{task::JoinHandle, time::Instant};
use tokio_util::sync::CancellationToken;

pub use clock::{Clock, SystemClock, VirtualClock};
pub use disk::{Disk, File, MemoryDisk, RealDisk, Space, state_file};
pub use lanes::{Lane, LaneLoad, lower_priority};
use levels::Levels;
pub use levels::Spoken;
pub use network::{Listener, MemoryNetwork, Network, Stream, TcpNetwork};
use pools::Lanes;
pub use reload::reload_forever;
pub use runtimes::Runtimes;
use scheduler::simulated::{self, SimulatedCore};
pub use scheduler::{
    batch::{Batch, Unserved},
    lines::Kind,
    memory::note_allocated,
    threads::release_memory_by,
    upkeep::{URGENT_BACKLOG, give_way},
};
pub use slow::warn_if_slow;
pub use speed::Speed;
pub use testbed::Testbed;
use theft::Theft;
pub use usage::ProcessUsage;

/// One node's view of the world. Clones are cheap and share everything.
#[derive(Clone)]
pub struct Env(Arc<Parts>, Arc<CancellationToken>);

struct Parts {
    clock: Arc<dyn Clock>,
    disk: Arc<dyn Disk>,
    network: Arc<dyn Network>,
    random: Mutex<StdRng>,
    levels: Levels,
    /// Without lanes, jobs run inline.
    lanes: Option<Lanes>,
    /// Without these, tasks run on the runtime that starts them.
    runtimes: Option<Runtimes>,
    /// Only in a simulation.
    speed: Option<Arc<Speed>>,
    /// Only on a real machine, and once it has been asked for.
    theft: OnceLock<Theft>,
}

impl Env {
    /// The real machine, with `folder` as the disk. Fails if another node is using that folder.
    pub fn real(folder: &Path) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self::real_with(Arc::new(RealDisk::open(folder)?), cores))
    }

    /// The real clock and network with any disk, and lanes sized for `cores`.
    pub fn real_with(disk: Arc<dyn Disk>, cores: usize) -> Self {
        let runtimes = Runtimes::current();
        Self(
            Arc::new(Parts {
                clock: Arc::new(SystemClock),
                disk,
                network: Arc::new(TcpNetwork { runtimes: runtimes.clone() }),
                random: Mutex::new(StdRng::from_os_rng()),
                levels: Levels::new(Program::of_this_process()),
                lanes: Some(Lanes::new(cores.max(1))),
                runtimes,
                speed: None,
                theft: OnceLock::new(),
            }),
            Arc::default(),
        )
    }

    /// An environment with no threads of its own, whose randomness follows from `seed`.
    pub fn simulated(
        clock: Arc<dyn Clock>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
        seed: u64,
    ) -> Self {
        Self::with_speed(clock, disk, network, seed, None)
    }

    fn with_speed(
        clock: Arc<dyn Clock>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
        seed: u64,
        speed: Option<Arc<Speed>>,
    ) -> Self {
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        let levels = Levels::new(Program::RELEASE);
        Self(
            Arc::new(Parts {
                clock,
                disk,
                network,
                random,
                levels,
                lanes: None,
                runtimes: None,
                speed,
                theft: OnceLock::new(),
            }),
            Arc::default(),
        )
    }

    /// The wall clock. It may be wrong, and may jump either way.
    pub fn now(&self) -> Timestamp {
        self.0.clock.now()
    }

    pub fn random(&self) -> u64 {
        self.0.random.lock().next_u64()
    }

    /// Fit for keys and nonces, except in a simulation, where they follow from its seed.
    pub fn random_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.random.lock().fill_bytes(&mut bytes);
        bytes
    }

    /// An id that no other node or start will draw.
    pub fn random_id(&self) -> u128 {
        u128::from(self.random()) << 64 | u128::from(self.random())
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.0.disk.clone()
    }

    pub fn network(&self) -> Arc<dyn Network> {
        self.0.network.clone()
    }

    /// Runs blocking or CPU-heavy work on a lane's threads, in the order it was queued.
    ///
    /// A job whose future is dropped before it starts is skipped; one that has started runs to its end. A
    /// lane's queue is as long as the number of futures waiting on it, which callers must bound.
    pub async fn run<T: Send + 'static>(&self, lane: Lane, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_for(Stake::CLUSTER, lane, job).await
    }

    /// Like [`Env::run`]. On [`Lane::Search`], callers share the threads by their stakes.
    pub async fn run_for<T: Send + 'static>(
        &self,
        stake: Stake,
        lane: Lane,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let level = self.level();
        let job = move || level.apply(job);
        match &self.0.lanes {
            Some(lanes) => lanes.run(lane, stake, job).await,
            None => Box::pin(self.pausable(self.run_inline(lane, job))).await,
        }
    }

    /// Runs a search's job on [`Lane::Search`], in turns with the others, unless it can't start in time.
    ///
    /// The job is given a `stop` function, to call about every millisecond. A long job is parked inside that
    /// call, so it should then hold no lock that others need. Once `stop` returns true, because the deadline has
    /// passed or this future was dropped, the job should return, and its result is discarded.
    pub async fn schedule<T: Send + 'static>(
        &self,
        kind: Kind,
        deadline: Instant,
        job: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Result<T, Unserved> {
        let batch = Batch::default();
        self.schedule_all(&batch, kind, deadline, [(0, Stake::CLUSTER, job)]);
        batch.ended().await;
        batch.take().pop().expect("every job has a result").1
    }

    /// Like [`Env::schedule`] for each of some numbered jobs of any callers, with fewer threads to wake. Their results go to `batch`.
    pub fn schedule_all<T, F>(
        &self,
        batch: &Batch<T>,
        kind: Kind,
        deadline: Instant,
        jobs: impl IntoIterator<Item = (u16, Stake, F)>,
    ) where
        T: Send + 'static,
        F: FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    {
        let level = self.level();
        let at_level = |job: F| move |stop: &dyn Fn() -> bool| level.apply(|| job(stop));
        let jobs = jobs.into_iter().map(|(number, stake, job)| (number, stake, at_level(job)));
        if let Some(lanes) = &self.0.lanes {
            return batch.submit(&lanes.scheduler, kind, deadline.into_std(), jobs);
        }
        if let Some(core) = self.simulated_core() {
            return core.submit(self, batch, kind, deadline.into_std(), jobs);
        }
        for (number, _, job) in jobs {
            let (env, results) = (self.clone(), batch.expect());
            if self.0.speed.as_ref().is_some_and(|speed| speed.is_overloaded()) {
                results.end(number, Ok(Err(Unserved::Overloaded)));
                continue;
            }
            let job = move || results.run(number, deadline.into_std(), job, None);
            self.spawn(async move { env.run(Lane::Search, job).await });
        }
    }

    /// The job takes effect at one random moment of its time, so its caller can be dropped before or after.
    async fn run_inline<T>(&self, lane: Lane, job: impl FnOnce() -> T) -> T {
        let search_time = self.0.speed.as_ref().map_or(Duration::ZERO, |speed| speed.search_time());
        if matches!(lane, Lane::Search) && !search_time.is_zero() {
            tokio::time::sleep(search_time).await;
        }
        let longest = self.0.speed.as_ref().map_or(Duration::ZERO, |speed| speed.longest_job(lane));
        let half_the_time = async || {
            let millis = longest.as_millis() as u64 / 2;
            if millis > 0
                && let drawn @ 1.. = self.random() % (millis + 1)
            {
                tokio::time::sleep(Duration::from_millis(drawn)).await;
            }
        };
        // Other tasks get a turn, as they would while a thread ran the job.
        tokio::task::yield_now().await;
        half_the_time().await;
        let outcome = job();
        half_the_time().await;
        outcome
    }

    /// Makes a task that is not started with [`Env::spawn`] stand still while a simulation pauses this process.
    pub fn pausable<F: Future>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        Speed::govern(self.0.speed.clone(), task)
    }

    /// How busy a lane is, for shedding load and for metrics.
    pub fn load(&self, lane: Lane) -> LaneLoad {
        match (&self.0.lanes, self.simulated_core()) {
            (Some(lanes), _) => lanes.load(lane),
            (_, Some(core)) if lane == Lane::Search => core.queue.lock().load(simulated::now()),
            _ => LaneLoad { threads: 1, ..LaneLoad::default() },
        }
    }

    /// About how long a new search of this caller would wait.
    pub fn wait_of(&self, stake: Stake) -> Duration {
        match (&self.0.lanes, self.simulated_core()) {
            (Some(lanes), _) => lanes.scheduler.wait_of(stake),
            (_, Some(core)) => core.queue.lock().wait_of(stake, Kind::Search, simulated::now()),
            _ => Duration::ZERO,
        }
    }

    fn simulated_core(&self) -> Option<SimulatedCore> {
        self.0.speed.as_ref()?.core()
    }

    /// The CPU time that the calling thread has used, at the cost of a system call. Zero in a simulation.
    pub fn thread_cpu_time(&self) -> Duration {
        if self.0.lanes.is_some() { usage::thread_cpu_time() } else { Duration::ZERO }
    }

    /// The share of a core that the host or other programs have taken in the last 16 s. The first call starts measuring it.
    /// In a simulation, that is done by [`Speed::pause`].
    pub fn stolen_share(&self) -> f64 {
        match (&self.0.lanes, &self.0.speed) {
            (Some(_), _) => {
                self.0.theft.get_or_init(|| Theft::watch(self.load(Lane::Search).threads)).share()
            }
            (_, Some(speed)) => speed.stolen_share(),
            _ => 0.0,
        }
    }

    /// All zero in a simulation.
    pub fn process_usage(&self) -> ProcessUsage {
        if self.0.lanes.is_some() { usage::process_usage() } else { ProcessUsage::default() }
    }

    /// Spawns a task that ends at [`Env::stop`], if not before. A node's long-lived tasks start here, so
    /// that they follow its load between the [`Runtimes`], and so that a test can stop one node among several.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let stopped = self.1.clone();
        let task = self.pausable(task);
        let until_stopped = async move {
            tokio::select! {
                biased;
                () = stopped.cancelled() => {}
                () = task => {}
            }
        };
        match &self.0.runtimes {
            Some(runtimes) => runtimes.spawn(Box::pin(until_stopped)),
            None => tokio::spawn(until_stopped),
        }
    }

    /// The same environment, for tasks that can be stopped without the rest. They stop with this one too.
    pub fn part(&self) -> Self {
        Self(self.0.clone(), Arc::new(self.1.child_token()))
    }

    /// Ends every task started with [`Env::spawn`].
    pub fn stop(&self) {
        self.1.cancel();
    }

    /// Completes once [`Env::stop`] has been called.
    pub async fn stopped(&self) {
        self.1.cancelled().await;
    }
}
