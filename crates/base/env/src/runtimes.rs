//! Runs a node's tasks on one thread for as long as one is enough, and on all cores otherwise.
//!
//! A runtime with several threads wakes a second one whenever two tasks are ready, and its tasks then pass their data
//! from core to core. That costs more than most of a node's tasks do. So there are two runtimes, a *narrow* one of one
//! thread and a *wide* one of a thread for each core. A task that [`Runtimes::spawn`] started moves to the one in use
//! when it is next woken. One that `tokio::spawn` started stays on its parent's runtime of that moment, which suits a
//! task that serves one request.
//!
//! The measurements are in journal/the-rest-of-a-search.md.

use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    num::NonZero,
    panic,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    task::JoinHandle,
};
use tokio_util::task::AbortOnDropHandle;

/// One thread is enough while it is awake for no more than this share of the time.
const ENOUGH_SHARE: f64 = 0.85;
/// The waking time beyond that share that calls for all cores. A thread that never rests has it after 53 ms.
const MOST_EXCESS: Duration = Duration::from_millis(8);
/// The same work keeps the wide runtime's threads awake for at least this many times as long.
const WIDE_COST: f64 = 1.4;
/// The waking time short of that share after which one thread takes over again. An idle node has it after 0.4 s.
const PROOF_OF_CALM: Duration = Duration::from_millis(500);

thread_local!(static CURRENT: RefCell<Option<Runtimes>> = const { RefCell::new(None) });

#[derive(Clone)]
pub struct Runtimes(Arc<Parts>);

struct Parts {
    narrow: Handle,
    wide: Handle,
    gauge: Arc<Gauge>,
}

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

impl Runtimes {
    /// Runs `main` on the calling thread, where [`crate::Env::real`] finds the runtimes.
    ///
    /// Their threads last as long as the process, since a task on either may hold a timer of the other.
    pub fn block_on<T>(cores: NonZero<usize>, main: impl Future<Output = T>) -> io::Result<T> {
        let gauge = Arc::new(Gauge::new(1 + cores.get()));
        let narrow = start("tasks", 1, &gauge)?;
        let wide = start("tasks-wide", cores.get(), &gauge)?;
        let before = CURRENT.replace(Some(Self(Arc::new(Parts { narrow: narrow.clone(), wide, gauge }))));
        let outcome = narrow.block_on(main);
        CURRENT.set(before);
        Ok(outcome)
    }

    pub(crate) fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Sockets are registered here, so that none needs a second thread once the load has passed.
    pub(crate) fn narrow(&self) -> &Handle {
        &self.0.narrow
    }

    fn handle(&self, is_wide: bool) -> &Handle {
        if is_wide { &self.0.wide } else { &self.0.narrow }
    }

    pub(crate) fn spawn(&self, mut task: Task) -> JoinHandle<()> {
        let runtimes = self.clone();
        let began_wide = self.0.gauge.is_wide();
        self.handle(began_wide).spawn(async move {
            while let Some(rest) = runtimes.clone().run_until_shift(task, began_wide).await {
                let elsewhere = runtimes.clone().run_until_shift(rest, !began_wide);
                match AbortOnDropHandle::new(runtimes.handle(!began_wide).spawn(elsewhere)).await {
                    Ok(Some(rest)) => task = rest,
                    Ok(None) => return,
                    Err(error) => panic::resume_unwind(error.into_panic()),
                }
            }
        })
    }

    /// Runs a task for as long as this runtime is the one in use. Returns the task, unless it has ended.
    async fn run_until_shift(self, mut task: Task, is_wide: bool) -> Option<Task> {
        // A task that has just moved is polled whatever the load, so that it always gets on.
        let mut has_run = false;
        let has_ended = poll_fn(|context| {
            if has_run && self.0.gauge.is_wide() != is_wide {
                return Poll::Ready(false);
            }
            has_run = true;
            task.as_mut().poll(context).map(|()| true)
        });
        (!has_ended.await).then_some(task)
    }
}

fn start(name: &str, threads: usize, gauge: &Arc<Gauge>) -> io::Result<Handle> {
    let on_park = gauge.clone();
    let on_unpark = gauge.clone();
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_park(move || on_park.count(-1))
        .on_thread_unpark(move || on_unpark.count(1))
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// The [`Demand`] on both runtimes, which their threads keep up to date. It needs no timer.
struct Gauge {
    demand: Mutex<Demand>,
    is_wide: AtomicBool,
}

impl Gauge {
    /// Threads start awake.
    fn new(threads: usize) -> Self {
        Self { demand: Mutex::new(Demand::new(threads, Instant::now())), is_wide: AtomicBool::new(false) }
    }

    fn count(&self, woken: isize) {
        let mut demand = self.demand.lock();
        demand.count(woken, Instant::now());
        self.is_wide.store(demand.is_wide, Relaxed);
    }

    fn is_wide(&self) -> bool {
        // A thread that has too much to do never parks, so nothing else would count its time.
        if !self.is_wide.load(Relaxed) {
            self.count(0);
        }
        self.is_wide.load(Relaxed)
    }
}

/// Decides from the threads' waking time whether one is enough. No I/O.
struct Demand {
    awake: usize,
    counted: Instant,
    /// Rises with the waking time beyond [`ENOUGH_SHARE`] of one thread, and falls with the time short of it.
    excess: Duration,
    is_wide: bool,
}

impl Demand {
    fn new(awake: usize, now: Instant) -> Self {
        Self { awake, counted: now, excess: Duration::ZERO, is_wide: false }
    }

    /// Counts the time until `now`, from when `woken` more threads are awake.
    fn count(&mut self, woken: isize, now: Instant) {
        let span = now - std::mem::replace(&mut self.counted, now);
        let enough = if self.is_wide { ENOUGH_SHARE * WIDE_COST } else { ENOUGH_SHARE };
        let excess = (self.excess + span * self.awake as u32).saturating_sub(span.mul_f64(enough));
        self.excess = excess.min(PROOF_OF_CALM);
        if !self.is_wide && excess > MOST_EXCESS {
            self.is_wide = true;
            self.excess = PROOF_OF_CALM;
        } else if excess.is_zero() {
            self.is_wide = false;
        }
        self.awake = self.awake.saturating_add_signed(woken);
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::{
        sync::oneshot,
        task::yield_now,
        time::{sleep, timeout},
    };

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const PATIENCE: Duration = Duration::from_secs(120);

    /// Keeps one more thread awake for `busy_ms` of every 10 ms. Returns the time until the verdict changed, if it did.
    fn ms_until_shift(demand: &mut Demand, busy_ms: u32) -> Option<u32> {
        let was_wide = demand.is_wide;
        (10..=60_000).step_by(10).find(|_| {
            let began = demand.counted;
            demand.count(1, began);
            demand.count(-1, began + busy_ms * MS);
            demand.count(0, began + 10 * MS);
            demand.is_wide != was_wide
        })
    }

    #[test]
    fn all_cores_are_called_soon_and_let_go_late() {
        let demand = &mut Demand::new(0, Instant::now());
        assert_eq!(ms_until_shift(demand, 8), None);
        assert_eq!(ms_until_shift(demand, 10), Some(60));
        demand.count(1, demand.counted);
        assert_eq!(ms_until_shift(demand, 3), None);
        demand.count(-1, demand.counted);
        assert_eq!(ms_until_shift(demand, 0), Some(420));
    }

    fn is_on_wide() -> bool {
        thread::current().name() == Some("tasks-wide")
    }

    fn with_runtimes(test: impl AsyncFnOnce(Runtimes)) {
        let main = async { timeout(PATIENCE, test(Runtimes::current().unwrap())).await };
        Runtimes::block_on(NonZero::new(2).unwrap(), main).unwrap().unwrap();
    }

    async fn work_until_wide() {
        while !is_on_wide() {
            thread::sleep(MS);
            yield_now().await;
        }
    }

    async fn rest_until_narrow() {
        while is_on_wide() {
            sleep(50 * MS).await;
        }
    }

    #[test]
    fn a_task_follows_the_load_back_and_forth() {
        with_runtimes(async |runtimes| {
            let task = async {
                for _ in 0..2 {
                    rest_until_narrow().await;
                    work_until_wide().await;
                }
            };
            runtimes.spawn(Box::pin(task)).await.unwrap();
        });
    }

    #[test]
    fn a_task_that_has_moved_can_still_be_aborted() {
        with_runtimes(async |runtimes| {
            let (moved, has_moved) = oneshot::channel();
            let (held, dropped) = oneshot::channel::<()>();
            let task = runtimes.spawn(Box::pin(async move {
                let _held = held;
                match is_on_wide() {
                    true => rest_until_narrow().await,
                    false => work_until_wide().await,
                }
                moved.send(()).unwrap();
                std::future::pending().await
            }));
            has_moved.await.unwrap();
            task.abort();
            assert!(dropped.await.is_err());
        });
    }
}
