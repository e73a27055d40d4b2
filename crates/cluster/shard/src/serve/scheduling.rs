//! Shares the search threads so that no slow search holds up the quick ones.
//!
//! A search's cost can't be told from its query: two common words may take longer than twenty rare ones. So
//! each starts on the search lane with a small allowance. One that overruns it is stopped and starts again on
//! the heavy lane, where it competes only with its like. The answer is the same on either.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_env::{Env, Lane};
use tidemark_wire::Refusal;
use tokio::time::Instant;

/// Several times the slowest 1% of ordinary searches, and a tenth of the latency goal.
const QUICK_ALLOWANCE: Duration = Duration::from_millis(20);
/// A search that would wait longer than this for a thread is refused, and may go to another replica.
const LONGEST_QUICK_WAIT: Duration = Duration::from_millis(100);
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
    /// Bounded, and cheaper than handing it to another thread.
    Trivial,
    Ordinary,
    Heavy,
}

/// Runs a job that gives up, with any refusal, once the function passed to it returns true.
pub(super) async fn run<T: Send + 'static>(
    env: &Env,
    weight: Weight,
    job: impl Fn(&dyn Fn() -> bool) -> Result<T, Refusal> + Send + Sync + 'static,
) -> Result<T, Refusal> {
    if weight == Weight::Trivial {
        return job(&|| false);
    }
    let (job, guard) = (Arc::new(job), StopOnDrop::default());
    if weight == Weight::Ordinary {
        if env.load(Lane::Search).oldest_wait > LONGEST_QUICK_WAIT {
            return Err(Refusal::Overloaded);
        }
        let (job, stop, clocks) = (job.clone(), guard.flag(), env.clone());
        let attempt = move || {
            let (started, cpu_before) = (Instant::now(), clocks.thread_cpu_time());
            // The wall clock is the cheaper to read, but counts time spent waiting for a core.
            let overran = || {
                started.elapsed() > QUICK_ALLOWANCE && clocks.thread_cpu_time() - cpu_before > QUICK_ALLOWANCE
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

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tidemark_env::MemoryDisk;

    use super::*;

    #[tokio::test]
    async fn a_search_that_overruns_finishes_on_the_heavy_lane() {
        let env = Env::real_with(Arc::new(MemoryDisk::new(0)), 1);
        let lanes = Arc::new(Mutex::new(Vec::new()));
        let seen = lanes.clone();
        let outcome = run(&env, Weight::Ordinary, move |stop| {
            let lane = std::thread::current().name().unwrap().to_owned();
            seen.lock().push(lane.clone());
            if lane == "search" {
                while !stop() {}
                return Err(Refusal::DeadlinePassed);
            }
            Ok(7)
        });
        assert_eq!(outcome.await, Ok(7));
        assert_eq!(*lanes.lock(), ["search", "heavy"]);
    }

    #[tokio::test]
    async fn work_stops_when_its_caller_goes_away() {
        let env = Env::real_with(Arc::new(MemoryDisk::new(0)), 1);
        let endless = run(&env, Weight::Heavy, |stop| {
            while !stop() {}
            Err::<(), _>(Refusal::DeadlinePassed)
        });
        assert!(tokio::time::timeout(Duration::from_millis(20), endless).await.is_err());
        // The lane has one thread, so this runs only if the other job ended.
        assert_eq!(run(&env, Weight::Heavy, |_| Ok(1)).await, Ok(1));
    }
}
