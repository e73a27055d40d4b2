//! The results of jobs that one caller waits for.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidemark_core::Stake;
use tokio::sync::Notify;

use super::{
    lines::Kind,
    threads::{Core, Scheduler},
};

/// A job that would wait longer is refused. Its search could hardly be answered within 200 ms.
pub(super) const LONGEST_WAIT: Duration = Duration::from_millis(160);

/// Why a job has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserved {
    #[error("the queue is too long")]
    Overloaded,
    #[error("the deadline passed")]
    DeadlinePassed,
}

/// Why a job that would wait this long is not queued.
pub(super) fn refusal(wait: Duration, now: Instant, deadline: Instant) -> Option<Unserved> {
    if now >= deadline {
        return Some(Unserved::DeadlinePassed);
    }
    (wait > LONGEST_WAIT.min(deadline - now)).then_some(Unserved::Overloaded)
}

/// Only the last job to end wakes the caller. Dropping it stops the jobs that have not ended.
pub struct Batch<T>(Arc<Results<T>>);

pub(crate) struct Results<T> {
    is_dropped: AtomicBool,
    state: Mutex<State<T>>,
    all_ended: Notify,
}

struct State<T> {
    /// Each with its job's number. The outer error is the job's panic.
    ready: Vec<(u16, thread::Result<Result<T, Unserved>>)>,
    unfinished: usize,
}

impl<T> Results<T> {
    pub fn end(&self, number: u16, outcome: thread::Result<Result<T, Unserved>>) {
        let mut state = self.state.lock();
        state.ready.push((number, outcome));
        state.unfinished -= 1;
        if state.unfinished == 0 {
            drop(state);
            self.all_ended.notify_one();
        }
    }

    pub fn is_unwanted(&self, deadline: Instant, now: Instant) -> bool {
        now >= deadline || self.is_dropped.load(Relaxed)
    }

    /// Runs one job, which takes turns if it has a `core`. In a simulation it has none, and no time passes.
    pub fn run(
        &self,
        number: u16,
        deadline: Instant,
        job: impl FnOnce(&dyn Fn() -> bool) -> T,
        core: Option<&Core<'_>>,
    ) {
        let is_unwanted = |now| self.is_unwanted(deadline, now);
        if is_unwanted(tokio::time::Instant::now().into_std()) {
            return self.end(number, Ok(Err(Unserved::DeadlinePassed)));
        }
        let reason_to_stop = || {
            let (core, mut now) = (core?, Instant::now());
            if core.is_turn_over(now) && !is_unwanted(now) {
                if !core.park(is_unwanted) {
                    return Some(Unserved::Overloaded);
                }
                now = Instant::now();
            }
            is_unwanted(now).then_some(Unserved::DeadlinePassed)
        };
        let stopped = Cell::new(None);
        let stop = || {
            stopped.set(stopped.get().or_else(reason_to_stop));
            stopped.get().is_some()
        };
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| job(&stop)));
        self.end(number, outcome.map(|result| stopped.get().map_or(Ok(result), Err)));
    }
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        let state = Mutex::new(State { ready: Vec::new(), unfinished: 0 });
        Self(Arc::new(Results { is_dropped: AtomicBool::new(false), state, all_ended: Notify::new() }))
    }
}

impl<T: Send + 'static> Batch<T> {
    /// Where one more job must leave its result.
    pub(crate) fn expect(&self) -> Arc<Results<T>> {
        self.0.state.lock().unfinished += 1;
        self.0.clone()
    }

    /// Queues each job that can start in time, and refuses the others.
    pub(crate) fn submit<F>(
        &self,
        scheduler: &Arc<Scheduler>,
        kind: Kind,
        deadline: Instant,
        jobs: impl IntoIterator<Item = (u16, Stake, F)>,
    ) where
        F: FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    {
        scheduler.submit(kind, |entry| {
            for (number, stake, job) in jobs {
                let results = self.expect();
                match refusal(entry.wait(stake), entry.now, deadline) {
                    Some(refusal) => results.end(number, Ok(Err(refusal))),
                    None => entry
                        .push(stake, Box::new(move |core| results.run(number, deadline, job, Some(core)))),
                }
            }
        });
    }

    /// Waits until every job has ended.
    pub async fn ended(&self) {
        while self.0.state.lock().unfinished > 0 {
            self.0.all_ended.notified().await;
        }
    }

    /// The results that have come since the last call, each with its job's number.
    pub fn take(&self) -> Vec<(u16, Result<T, Unserved>)> {
        let ready = std::mem::take(&mut self.0.state.lock().ready);
        let unwrap = |outcome: thread::Result<_>| outcome.unwrap_or_else(|panic| panic::resume_unwind(panic));
        ready.into_iter().map(|(number, outcome)| (number, unwrap(outcome))).collect()
    }
}

impl<T> Drop for Batch<T> {
    fn drop(&mut self) {
        self.0.is_dropped.store(true, Relaxed);
    }
}
