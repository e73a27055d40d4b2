//! Shares the search threads so that no slow search holds up the quick ones.
//!
//! A search's cost can't be told from its query: two common words may take longer than twenty rare ones. So
//! each starts on the search lane with a small allowance. A few may overrun it where they are. Any further one is
//! stopped and starts again on the heavy lane, where it competes only with its like. The answer is the same.

use std::{
    cell::OnceCell,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_env::{Env, Lane};
use tidemark_wire::Refusal;
use tokio::{sync::Semaphore, time::Instant};

/// Several times the slowest 1% of ordinary searches, and a tenth of the latency goal.
const QUICK_ALLOWANCE: Duration = Duration::from_millis(20);
/// Starting again throws the allowance away, so a quarter of the search threads may carry on for this long.
const LONG_ALLOWANCE: Duration = Duration::from_millis(150);
/// A search that would wait longer than this for a thread is refused, and may go to another replica.
const LONGEST_QUICK_WAIT: Duration = Duration::from_millis(140);
/// Heavy work waits until its own deadline, but each request in the queue holds memory.
const MAX_HEAVY_QUEUE: usize = 256;

/// Tells a job on another thread that its caller has gone: the call was cancelled, or its deadline passed.
#[derive(Default)]
pub(crate) struct StopOnDrop(StopFlag);

#[derive(Clone, Default)]
pub(crate) struct StopFlag(Arc<AtomicBool>);

impl StopOnDrop {
    pub fn flag(&self) -> StopFlag {
        self.0.clone()
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.0.store(true, Relaxed);
    }
}

impl StopFlag {
    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// What is known of a job's cost before it runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Weight {
    /// Cheaper than handing it to another thread, unless it asks whether to stop. Then it is ordinary.
    Trivial,
    Ordinary,
    Heavy,
}

pub(crate) struct Scheduler {
    env: Env,
    /// The search threads that may be past [`QUICK_ALLOWANCE`] at once.
    overruns: Arc<Semaphore>,
}

impl Scheduler {
    pub fn new(env: Env) -> Self {
        Self { overruns: Semaphore::new(env.load(Lane::Search).threads / 4).into(), env }
    }

    /// Runs a job that gives up, with any refusal, once the function passed to it returns true.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        weight: Weight,
        job: impl Fn(&dyn Fn() -> bool) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        if weight == Weight::Trivial {
            match job(&|| true) {
                Err(Refusal::DeadlinePassed) => {}
                outcome => return outcome,
            }
        }
        let env = &self.env;
        let (job, guard) = (Arc::new(job), StopOnDrop::default());
        if weight != Weight::Heavy {
            if env.load(Lane::Search).oldest_wait > LONGEST_QUICK_WAIT {
                return Err(Refusal::Overloaded);
            }
            let (job, stop, clocks, overruns) =
                (job.clone(), guard.flag(), env.clone(), self.overruns.clone());
            let attempt = move || {
                let (started, cpu_before) = (Instant::now(), clocks.thread_cpu_time());
                // The wall clock is the cheaper to read, but counts time spent waiting for a core.
                let has_used =
                    |time| started.elapsed() > time && clocks.thread_cpu_time() - cpu_before > time;
                let leave = OnceCell::new();
                let overran = || match leave.get() {
                    Some(Some(_)) => has_used(LONG_ALLOWANCE),
                    Some(None) => true,
                    None => {
                        has_used(QUICK_ALLOWANCE)
                            && leave.get_or_init(|| overruns.try_acquire().ok()).is_none()
                    }
                };
                let outcome = job(&|| stop.is_set() || overran());
                (outcome.is_ok() || !overran()).then_some(outcome)
            };
            if let Some(outcome) = env.run(Lane::Search, attempt).await {
                return outcome;
            }
        }
        if env.load(Lane::Heavy).queued >= MAX_HEAVY_QUEUE {
            return Err(Refusal::Overloaded);
        }
        let stop = guard.flag();
        env.run(Lane::Heavy, move || job(&|| stop.is_set())).await
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tidemark_env::MemoryDisk;

    use super::*;

    fn with_cores(cores: usize) -> Scheduler {
        Scheduler::new(Env::real_with(Arc::new(MemoryDisk::new(0)), cores))
    }

    /// The lanes on which a job that needs this much CPU time was started.
    async fn lanes_used(scheduler: &Scheduler, needed: Duration) -> Vec<String> {
        let lanes = Arc::new(Mutex::new(Vec::new()));
        let (seen, env) = (lanes.clone(), scheduler.env.clone());
        let outcome = scheduler.run(Weight::Ordinary, move |stop| {
            seen.lock().push(std::thread::current().name().unwrap().to_owned());
            let done = env.thread_cpu_time() + needed;
            while env.thread_cpu_time() < done {
                if stop() {
                    return Err(Refusal::DeadlinePassed);
                }
            }
            Ok(7)
        });
        assert_eq!(outcome.await, Ok(7));
        lanes.lock().clone()
    }

    #[tokio::test]
    async fn a_search_that_overruns_finishes_on_the_heavy_lane_unless_a_thread_can_be_spared() {
        assert_eq!(lanes_used(&with_cores(1), 2 * QUICK_ALLOWANCE).await, ["search", "heavy"]);
        let scheduler = with_cores(4);
        assert_eq!(lanes_used(&scheduler, 2 * LONG_ALLOWANCE).await, ["search", "heavy"]);
        assert_eq!(lanes_used(&scheduler, 2 * QUICK_ALLOWANCE).await, ["search"]);
    }

    #[tokio::test]
    async fn a_trivial_job_that_turns_out_to_need_time_moves_to_the_search_lane() {
        let lane = |stop: &dyn Fn() -> bool| match stop() {
            true => Err(Refusal::DeadlinePassed),
            false => Ok(std::thread::current().name().unwrap().to_owned()),
        };
        assert_eq!(with_cores(1).run(Weight::Trivial, lane).await.unwrap(), "search");
    }

    #[tokio::test]
    async fn work_stops_when_its_caller_goes_away() {
        let scheduler = with_cores(1);
        let endless = scheduler.run(Weight::Heavy, |stop| {
            while !stop() {}
            Err::<(), _>(Refusal::DeadlinePassed)
        });
        assert!(tokio::time::timeout(Duration::from_millis(20), endless).await.is_err());
        // The lane has one thread, so this runs only if the other job ended.
        assert_eq!(scheduler.run(Weight::Heavy, |_| Ok(1)).await, Ok(1));
    }
}
