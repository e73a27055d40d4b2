//! Jobs that were submitted together, and their results.

use std::{
    cell::Cell,
    future::poll_fn,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    queue::Kind,
    threads::{Core, Scheduler},
};

/// A job that would wait longer is refused. It leaves a search time for its other rounds within 200 ms.
const LONGEST_WAIT: Duration = Duration::from_millis(120);

/// Why a job has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserved {
    #[error("the queue is too long")]
    Overloaded,
    #[error("the deadline passed")]
    DeadlinePassed,
}

/// Dropping it stops the jobs that have not ended.
pub struct Batch<T>(Arc<Results<T>>);

pub(crate) struct Results<T> {
    is_dropped: AtomicBool,
    state: Mutex<State<T>>,
}

struct State<T> {
    /// By the job's place in the batch. The outer error is the job's panic.
    ready: Vec<(usize, thread::Result<Result<T, Unserved>>)>,
    unfinished: usize,
    /// The unfinished jobs that have outlasted a turn.
    slow: usize,
    /// The caller, and how many results it waits for.
    waiting: Option<(Waker, usize)>,
}

impl<T> State<T> {
    fn can_answer(&self, wanted: usize) -> bool {
        self.unfinished == 0
            || !self.ready.is_empty() && (self.ready.len() >= wanted || self.unfinished == self.slow)
    }
}

impl<T> Results<T> {
    fn update(&self, change: impl FnOnce(&mut State<T>)) {
        let mut state = self.state.lock();
        change(&mut state);
        if state.waiting.as_ref().is_some_and(|(_, wanted)| state.can_answer(*wanted)) {
            let waiting = state.waiting.take();
            drop(state);
            waiting.into_iter().for_each(|(waker, _)| waker.wake());
        }
    }

    fn refuse(&self, place: usize, reason: Unserved) {
        self.update(|state| {
            state.ready.push((place, Ok(Err(reason))));
            state.unfinished -= 1;
        });
    }

    /// Runs one job, which takes turns if it has a `core`. In a simulation it has none, and no time passes.
    pub fn run(
        &self,
        place: usize,
        deadline: Instant,
        job: impl FnOnce(&dyn Fn() -> bool) -> T,
        core: Option<&Core<'_>>,
    ) {
        let is_unwanted = |now| now >= deadline || self.is_dropped.load(Relaxed);
        if is_unwanted(tokio::time::Instant::now().into_std()) {
            return self.refuse(place, Unserved::DeadlinePassed);
        }
        let (stopped, is_slow) = (Cell::new(None), Cell::new(false));
        let reason_to_stop = || {
            let (core, mut now) = (core?, Instant::now());
            if core.is_turn_over(now) && !is_unwanted(now) {
                let is_first_turn = !is_slow.replace(true);
                if is_first_turn {
                    self.update(|state| state.slow += 1);
                }
                if !core.park(is_first_turn, is_unwanted) {
                    return Some(Unserved::Overloaded);
                }
                now = Instant::now();
            }
            is_unwanted(now).then_some(Unserved::DeadlinePassed)
        };
        let stop = || {
            stopped.set(stopped.get().or_else(reason_to_stop));
            stopped.get().is_some()
        };
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| job(&stop)));
        let outcome = outcome.map(|result| stopped.get().map_or(Ok(result), Err));
        self.update(|state| {
            state.ready.push((place, outcome));
            state.unfinished -= 1;
            state.slow -= usize::from(is_slow.get());
        });
    }
}

impl<T: Send + 'static> Batch<T> {
    pub(crate) fn new(jobs: usize) -> Self {
        let state = State { ready: Vec::with_capacity(jobs), unfinished: jobs, slow: 0, waiting: None };
        Self(Arc::new(Results { is_dropped: AtomicBool::new(false), state: Mutex::new(state) }))
    }

    pub(crate) fn results(&self) -> Arc<Results<T>> {
        self.0.clone()
    }

    /// Queues each job that can start in time, and refuses the others.
    pub(crate) fn submit<F>(
        &self,
        scheduler: &Arc<Scheduler>,
        kind: Kind,
        jobs: Vec<(tokio::time::Instant, F)>,
    ) where
        F: FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    {
        scheduler.submit(kind, |entry| {
            for (place, (deadline, job)) in jobs.into_iter().enumerate() {
                let deadline = deadline.into_std();
                if entry.now >= deadline {
                    self.0.refuse(place, Unserved::DeadlinePassed);
                } else if entry.wait() > LONGEST_WAIT.min(deadline - entry.now) {
                    self.0.refuse(place, Unserved::Overloaded);
                } else {
                    let results = self.results();
                    entry.push(Box::new(move |core| results.run(place, deadline, job, Some(core))));
                }
            }
        });
    }

    /// The results that are ready, each with its job's place in the batch. Empty once all have been taken.
    ///
    /// It waits for `wanted` of them, to save wake-ups and messages, but no result waits for a job that has
    /// outlasted its first turn. Nothing is lost if the future is dropped.
    pub async fn next(&mut self, wanted: usize) -> Vec<(usize, Result<T, Unserved>)> {
        let ready = poll_fn(|context| {
            let mut state = self.0.state.lock();
            if state.can_answer(wanted) {
                return Poll::Ready(std::mem::take(&mut state.ready));
            }
            state.waiting = Some((context.waker().clone(), wanted));
            Poll::Pending
        });
        let unwrap = |outcome: thread::Result<_>| outcome.unwrap_or_else(|panic| panic::resume_unwind(panic));
        ready.await.into_iter().map(|(place, outcome)| (place, unwrap(outcome))).collect()
    }
}

impl<T> Drop for Batch<T> {
    fn drop(&mut self) {
        self.0.is_dropped.store(true, Relaxed);
    }
}
