//! Where a shard's CPU time goes.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_core::Index;
use tidemark_env::{Env, Lane};
use tidemark_wire::shard::Usage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Work {
    Prepare,
    Stage(Index),
    Fetch,
    Read,
    Apply(Index),
    Compact(Index),
    Checkpoint(Index),
    Train,
    Scrub,
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Prepare => f.write_str("prepare"),
            Self::Stage(index) => index.fmt(f),
            Self::Fetch => f.write_str("fetch"),
            Self::Read => f.write_str("read"),
            Self::Apply(index) => write!(f, "apply_{index}"),
            Self::Compact(index) => write!(f, "compact_{index}"),
            Self::Checkpoint(index) => write!(f, "checkpoint_{index}"),
            Self::Train => f.write_str("train"),
            Self::Scrub => f.write_str("scrub"),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Meter {
    env: Env,
    totals: Arc<Mutex<BTreeMap<Work, Duration>>>,
}

impl Meter {
    pub fn new(env: Env) -> Self {
        Self { env, totals: Arc::default() }
    }

    /// Each call of the result counts this thread's time since the last, or since now.
    pub fn laps(&self) -> impl FnMut(Work) {
        let mut last = self.env.thread_cpu_time();
        move |work| {
            let now = self.env.thread_cpu_time();
            *self.totals.lock().entry(work).or_default() += now - std::mem::replace(&mut last, now);
        }
    }

    pub fn time<T>(&self, work: Work, job: impl FnOnce() -> T) -> T {
        let mut lap = self.laps();
        let outcome = job();
        lap(work);
        outcome
    }

    /// Runs a job on a lane, and counts its time.
    pub async fn run<T: Send + 'static>(
        &self,
        lane: Lane,
        work: Work,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let meter = self.clone();
        self.env.run(lane, move || meter.time(work, job)).await
    }

    pub fn usage(&self) -> Usage {
        let totals = self.totals.lock().clone();
        let work_micros =
            totals.iter().map(|(work, time)| (work.to_string(), time.as_micros() as u64)).collect();
        Usage { work_micros, ..tidemark_rpc::process_usage(&self.env) }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_env::MemoryDisk;

    use super::*;

    #[test]
    fn a_lap_counts_its_work_and_not_its_waiting() {
        let meter = Meter::new(Env::real_with(Arc::new(MemoryDisk::default()), 1));
        let mut lap = meter.laps();
        lap(Work::Prepare);
        std::thread::sleep(Duration::from_millis(50));
        lap(Work::Fetch);
        let until = meter.env.thread_cpu_time() + Duration::from_millis(20);
        while meter.env.thread_cpu_time() < until {}
        lap(Work::Read);
        let micros = BTreeMap::from_iter(meter.usage().work_micros);
        assert!(micros["fetch"] < 10_000 && (19_000..30_000).contains(&micros["read"]), "{micros:?}");
    }
}
