//! Refuses searches past capacity, so that the rest stay fast, and bounds the extra calls that hedges make.
//!
//! The share of searches let in falls as the queue that they would meet grows. So under any overload the queue settles
//! between two lengths, and the shards never run dry. A slow link or a slow search makes no queue, and sheds nothing.

use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidemark_api::ApiError;

use crate::error::overloaded;

/// Longer than the queues that chance makes below capacity.
const SHED_SOME: Duration = Duration::from_millis(60);
/// Leaves a search time for its other steps within 200 ms, and is short of where shards refuse work themselves.
const SHED_ALL: Duration = Duration::from_millis(110);

#[derive(Default)]
pub struct Shedding {
    queue_wait_micros: AtomicU64,
    /// The shares of a refusal that searches have been charged. Each whole one refuses a search.
    charged: AtomicU64,
}

/// Leave to make one search.
pub struct Admitted;

impl Shedding {
    pub fn set_queue_wait(&self, wait: Duration) {
        self.queue_wait_micros.store(wait.as_micros() as u64, Relaxed);
    }

    pub fn queue_wait(&self) -> Duration {
        Duration::from_micros(self.queue_wait_micros.load(Relaxed))
    }

    pub fn admit(&self) -> Result<Admitted, ApiError> {
        let whole = (SHED_ALL - SHED_SOME).as_micros() as u64;
        let share = self.queue_wait().min(SHED_ALL).saturating_sub(SHED_SOME).as_micros() as u64;
        if share > 0 && self.charged.fetch_add(share, Relaxed) % whole + share >= whole {
            return Err(overloaded("there are more searches than can be answered in time"));
        }
        Ok(Admitted)
    }
}

/// Bounds the extra calls caused by slowness, which under overload would only add to it. Calls that
/// replace those to a silent, lagging or dead replica are free.
#[derive(Default)]
pub struct HedgeBudget {
    /// In calls: each ordinary one pays back one.
    spent: AtomicI64,
}

impl HedgeBudget {
    /// One hedge for this many calls, in the long run.
    const PRICE: i64 = 100;
    /// Covers the calls that a busy gateway sends to a replica before noticing that it is slow.
    const BURST: i64 = 256 * Self::PRICE;

    pub fn earn(&self, calls: usize) {
        if self.spent.load(Relaxed) > 0 {
            self.spent.fetch_sub(calls as i64, Relaxed);
        }
    }

    pub fn spend(&self) -> bool {
        let pay = |spent| (spent < Self::BURST).then_some(spent + Self::PRICE);
        self.spent.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers searches to shards that finish four a millisecond, and whose queue is known 30 ms late. Returns the
    /// last second's refusals, answers and longest wait in milliseconds.
    fn serve(offered_per_ms: impl Fn(u64) -> u64) -> (u64, u64, u64) {
        let (shedding, mut queued, mut reports) = (Shedding::default(), 0, VecDeque::from([0; 30]));
        let mut outcome = (0, 0, 0);
        for tick in 0..6000 {
            if tick == 5000 {
                outcome = (0, 0, 0);
            }
            reports.push_back(queued / 4);
            shedding.set_queue_wait(Duration::from_millis(reports.pop_front().unwrap()));
            let admitted = (0..offered_per_ms(tick)).filter(|_| shedding.admit().is_ok()).count() as u64;
            let answered = (queued + admitted).min(4);
            queued = queued + admitted - answered;
            outcome = (
                outcome.0 + offered_per_ms(tick) - admitted,
                outcome.1 + answered,
                outcome.2.max(queued / 4),
            );
        }
        outcome
    }

    #[test]
    fn overload_is_shed_and_the_rest_stay_fast() {
        for offered in [5, 8, 12] {
            let (_, answered, longest) = serve(|_| offered);
            assert!(
                answered == 4000 && longest < 150,
                "{offered}: {answered} answered, after up to {longest} ms"
            );
        }
    }

    #[test]
    fn a_short_rush_refuses_nothing() {
        assert_eq!(serve(|tick| if (5100..5150).contains(&tick) { 8 } else { 3 }).0, 0);
    }

    #[test]
    fn refusals_end_with_the_overload() {
        assert_eq!(serve(|tick| if tick < 4500 { 12 } else { 3 }).0, 0);
    }
}
