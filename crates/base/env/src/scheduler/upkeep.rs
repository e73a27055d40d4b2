//! The one rule by which merges, training and moves share the cores with searches.
//!
//! Upkeep runs at a low priority, on what searches leave. While searches queue it stands still, but for its *share* of a
//! core, which it has in turns that the [queue](super::queue) takes from the searches. The share grows with the work's
//! backlog, and with how long the job has already stood. So upkeep fills the valleys of a load, and under an overload that
//! lasts it gets as much as it needs to keep its backlog, and with it the files, the garbage and the memory, bounded.
//!
//! The measurements are in journal/upkeep-gives-way.md.

use std::{
    cell::RefCell,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use super::threads::Scheduler;
use crate::{Env, Lane};

/// Upkeep that is this far behind has a whole core, and never stands.
pub const URGENT_BACKLOG: f64 = 2.0;
/// How long upkeep has a core that searches want.
pub(super) const TURN: Duration = Duration::from_millis(20);
/// Upkeep gives way to a queue of this length. A wave that arrives at once makes a shorter one.
const QUEUE: Duration = Duration::from_millis(10);
/// How often a job that works looks at the queue, and one that stands.
const LOOK_EVERY: Duration = Duration::from_millis(1);
const STANDING_POLL: Duration = Duration::from_millis(4);
/// The share of a job whose work is not behind, and which has not stood for long. It may hold a lock that others want.
const LEAST_SHARE: f64 = 0.1;
/// A job that has stood for this much longer than it has worked has a whole core. So no long job has less than half of one.
const LONGEST_DEBT: Duration = Duration::from_secs(20);

thread_local!(static JOB: RefCell<Option<Job>> = const { RefCell::new(None) });

/// The part of a core that upkeep has while searches queue.
fn share(backlog: f64, debt: Duration) -> f64 {
    let urgency = (backlog - 1.0).max(0.0) / (URGENT_BACKLOG - 1.0) + debt.div_duration_f64(LONGEST_DEBT);
    (LEAST_SHARE + (1.0 - LEAST_SHARE) * urgency).min(1.0)
}

/// How long upkeep stands for so much work, should searches go on queueing.
fn rest(worked: Duration, share: f64) -> Duration {
    worked.mul_f64(1.0 / share - 1.0)
}

/// Decides when one job works. It has no threads and reads no clock.
struct Pace {
    backlog: f64,
    /// By how much it has stood for longer than it has worked.
    debt: Duration,
    looked: Instant,
    is_standing: bool,
    turn_ends: Instant,
    next_turn: Instant,
}

impl Pace {
    fn new(backlog: f64, now: Instant) -> Self {
        let next_turn = now + rest(TURN, share(backlog, Duration::ZERO));
        Self { backlog, debt: Duration::ZERO, looked: now, is_standing: false, turn_ends: now, next_turn }
    }

    /// Whether the job stands for now. `take_turn` asks the queue for a core.
    fn stands(&mut self, searches_queue: bool, take_turn: impl FnOnce() -> bool, now: Instant) -> bool {
        let since = now - std::mem::replace(&mut self.looked, now);
        self.debt = if self.is_standing { self.debt + since } else { self.debt.saturating_sub(since) };
        let share = share(self.backlog, self.debt);
        if searches_queue && now >= self.next_turn && take_turn() {
            self.turn_ends = now + TURN;
            self.next_turn = self.turn_ends + rest(TURN, share);
        }
        // With a whole share and no turn to be had, it takes what the kernel gives it.
        self.is_standing = searches_queue && now >= self.turn_ends && share < 1.0;
        self.is_standing
    }
}

struct Job {
    scheduler: Arc<Scheduler>,
    pace: Pace,
}

impl Job {
    fn give_way(&mut self) {
        if self.pace.looked.elapsed() < LOOK_EVERY {
            return;
        }
        let Self { scheduler, pace } = self;
        while pace.stands(scheduler.load().wait > QUEUE, || scheduler.lend_core(), Instant::now()) {
            thread::sleep(STANDING_POLL);
        }
    }
}

/// Lets searches have the core, if the calling thread runs a job of [`Env::as_upkeep`] and they are short of cores.
///
/// Long work calls it every few milliseconds at least. It may take a fifth of a second, so the caller should hold no lock
/// that searches or writes need. On other threads it does nothing.
pub fn give_way() {
    JOB.with_borrow_mut(|job| job.iter_mut().for_each(Job::give_way));
}

/// Forgets the thread's job even if that panics.
struct Ending;

impl Drop for Ending {
    fn drop(&mut self) {
        JOB.set(None);
    }
}

impl Env {
    /// Runs a part of a lane's job as upkeep, which stands inside [`give_way`] while searches queue.
    ///
    /// Its `backlog` is the work that waits, as a multiple of the most that a healthy replica has waiting.
    pub fn as_upkeep<T>(&self, backlog: f64, job: impl FnOnce() -> T) -> T {
        let Some(lanes) = &self.0.lanes else { return job() };
        JOB.set(Some(Job { scheduler: lanes.scheduler.clone(), pace: Pace::new(backlog, Instant::now()) }));
        let _ending = Ending;
        job()
    }

    /// The same rule for upkeep that goes in steps which can't stand: waits after a step that took this long.
    pub async fn give_way_after(&self, step: Duration, backlog: f64) {
        let until = tokio::time::Instant::now() + rest(step, share(backlog, Duration::ZERO));
        while self.load(Lane::Search).wait > QUEUE && tokio::time::Instant::now() < until {
            tokio::time::sleep(TURN).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hundredths of the time for which a job works, in each of some spans of seconds.
    fn worked<const N: usize>(backlog: f64, queues: fn(u32) -> bool, spans: [u32; N]) -> [u32; N] {
        let began = Instant::now();
        let (mut pace, mut millis) = (Pace::new(backlog, began), 0..);
        spans.map(|seconds| {
            let works = |&at: &u32| !pace.stands(queues(at), || true, began + LOOK_EVERY * at);
            millis.by_ref().take(1000 * seconds as usize).filter(works).count() as u32 / (10 * seconds)
        })
    }

    #[test]
    fn upkeep_fills_the_valleys_of_a_load() {
        assert_eq!(worked(0.0, |_| false, [10]), [100]);
        assert_eq!(worked(1.0, |millis| millis % 300 < 100, [10]), [72]);
    }

    #[test]
    fn under_a_lasting_overload_its_share_grows_with_its_backlog_and_its_wait() {
        assert_eq!(worked(1.0, |_| true, [1, 60, 60]), [10, 43, 50]);
        assert_eq!(worked(1.75, |_| true, [1, 60]), [76, 76]);
        assert_eq!(worked(2.0, |_| true, [1]), [100]);
    }
}
