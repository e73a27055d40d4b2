//! How fast a simulated process runs, if at all.

use std::{
    collections::VecDeque,
    future::poll_fn,
    ops::Range,
    pin::pin,
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_core::Stake;
use tokio::time::Instant;
use tracing::Span;

use crate::{Kind, Lane, scheduler::simulated::SimulatedCore, theft};

/// A process starts unpaused, with jobs that take no time.
pub struct Speed {
    /// Names the process in the log, which many share.
    span: Span,
    started: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    paused: Option<Instant>,
    /// The recent ones that have ended, oldest first.
    pauses: VecDeque<Range<Instant>>,
    is_overloaded: bool,
    held_back: Vec<Waker>,
    cpu_time: Duration,
    catch_up_time: Duration,
    search_time: Duration,
    disk_time: Duration,
    core: Option<SimulatedCore>,
    rivals: u32,
}

impl Speed {
    pub(crate) fn new(span: Span) -> Self {
        Self { span, started: Instant::now(), state: Mutex::default() }
    }

    /// Freezes the process's tasks and jobs, as SIGSTOP does. Its connections stay open, and time goes on.
    pub fn pause(&self) {
        self.state.lock().paused.get_or_insert_with(Instant::now);
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        let pause = state.paused.take().map(|since| since..Instant::now());
        state.pauses.extend(pause);
        while state.pauses.front().is_some_and(|pause| pause.end.elapsed() > theft::INTERVAL * theft::LOOKS) {
            state.pauses.pop_front();
        }
        state.held_back.drain(..).for_each(Waker::wake);
    }

    /// What the looks of [`theft`] would have found of the pauses.
    pub(crate) fn stolen_share(&self) -> f64 {
        let State { pauses, .. } = &*self.state.lock();
        let made = self.started.elapsed().div_duration_f64(theft::INTERVAL) as u32;
        let looks = (made.saturating_sub(theft::LOOKS)..made).map(|it| self.started + theft::INTERVAL * it);
        let lost = looks.flat_map(|start| {
            let end = start + theft::LOOK;
            let from = pauses.partition_point(|pause| pause.end <= start);
            let within = pauses.range(from..).take_while(move |pause| pause.start < end);
            within.map(move |pause| pause.end.min(end) - pause.start.max(start))
        });
        lost.sum::<Duration>().div_duration_f64(theft::LOOK * theft::LOOKS)
    }

    /// Each job that computes takes a random time, up to this.
    pub fn set_cpu_time(&self, longest: Duration) {
        self.state.lock().cpu_time = longest;
    }

    /// A job on [`Lane::CatchUp`] takes up to this much longer, as when other programs leave no core idle.
    pub fn set_catch_up_time(&self, longest: Duration) {
        self.state.lock().catch_up_time = longest;
    }

    /// Each search or look-up first waits for just this long.
    pub fn set_search_time(&self, time: Duration) {
        self.state.lock().search_time = time;
    }

    pub(crate) fn search_time(&self) -> Duration {
        self.state.lock().search_time
    }

    /// From now on searches and look-ups queue for one core, as on a real machine, and each needs this much of it.
    pub fn set_search_cost(&self, cost: impl Fn(Stake, Kind) -> Duration + Send + Sync + 'static) {
        let (core, cost) = (&mut self.state.lock().core, Arc::new(cost));
        match core {
            Some(core) => core.cost = cost,
            None => *core = Some(SimulatedCore::new(cost)),
        }
    }

    /// So many other programs take that core in turns with the searches.
    pub fn set_rivals(&self, rivals: u32) {
        self.state.lock().rivals = rivals;
    }

    pub(crate) fn search_slowdown(&self) -> u32 {
        1 + self.state.lock().rivals
    }

    pub(crate) fn core(&self) -> Option<SimulatedCore> {
        self.state.lock().core.clone()
    }

    /// Each job that waits for the disk takes a random time, up to this.
    pub fn set_disk_time(&self, longest: Duration) {
        self.state.lock().disk_time = longest;
    }

    /// Has the process refuse all searches and look-ups, as it does while their queue is too long.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.state.lock().is_overloaded = is_overloaded;
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.state.lock().is_overloaded
    }

    pub(crate) fn longest_job(&self, lane: Lane) -> Duration {
        let state = self.state.lock();
        match lane {
            Lane::Io(_) | Lane::Raft | Lane::Compact(_) => state.disk_time,
            Lane::CatchUp => state.cpu_time + state.catch_up_time,
            _ => state.cpu_time,
        }
    }

    /// Runs `task`, except while the process is paused.
    pub(crate) async fn govern<T>(speed: Option<Arc<Self>>, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        poll_fn(|context| {
            let Some(speed) = &speed else { return task.as_mut().poll(context) };
            let mut state = speed.state.lock();
            if state.paused.is_some() {
                state.held_back.push(context.waker().clone());
                return Poll::Pending;
            }
            drop(state);
            speed.span.in_scope(|| task.as_mut().poll(context))
        })
        .await
    }
}
