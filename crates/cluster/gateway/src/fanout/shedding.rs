//! Refuses searches past capacity, so that the rest stay fast, and bounds the extra calls that hedges make.
//!
//! The share of searches let in is what it has lately been, scaled up or down as their queue is shorter or longer than
//! it should be. So under any overload the queue settles at one length, and the shards never run dry. Scaling matters:
//! if an empty queue let everything in, a large overload would fill it many times over before that was reported.
//!
//! That length is a trade. A search that is refused is lost, so a rush or a merge may make a long queue. But a queue
//! that lasts only makes every search late, so it is cut once searches have been refused for a while.
//!
//! A slow link or a slow search makes no queue, and sheds nothing.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_api::ApiError;

use crate::error::overloaded;

/// Leaves most searches time for all else within 200 ms.
const LONGEST_QUEUE: Duration = Duration::from_millis(90);
/// Under a lasting overload. It is still enough to keep every replica busy.
const STANDING_QUEUE: Duration = Duration::from_millis(35);
/// Refuses every search, a little before the shards would refuse work themselves. Its distance from the length wanted sets
/// how sharply the share answers. An overloaded gateway hears of its searches late, and a sharp answer would swing.
const FULL_QUEUE: Duration = Duration::from_millis(145);
/// About how many waves make up "lately", and "a while".
const REMEMBERED_WAVES: f64 = 32.0;
const LASTING_WAVES: f64 = 256.0;
/// A gateway with no requests makes few waves. So this much of its idle time counts as one.
const IDLE_WAVE: Duration = Duration::from_millis(2);
/// An overload is lasting once this share of searches has been refused for a while.
const LASTING_SHARE: f64 = 0.1;
/// What scaling starts from after a long stall, so that searches are all let in again within a second or so.
const LEAST_SHARE: f64 = 0.05;

#[derive(Default)]
pub struct Shedding(Mutex<State>);

#[derive(Default)]
struct State {
    queue_wait: Duration,
    /// The share of searches to refuse, and its two moving means.
    share: f64,
    lately: f64,
    for_a_while: f64,
    /// The shares that searches have been charged since the last refusal.
    charged: f64,
}

/// Leave to make one search.
pub struct Admitted;

impl Shedding {
    /// Once for each wave. `idle` is how much later than its pace it began, for lack of requests.
    pub fn set_queue_wait(&self, wait: Duration, idle: Duration) {
        let state = &mut *self.0.lock();
        // One report of a long queue must not count as many.
        let missed = if wait < STANDING_QUEUE { idle.div_duration_f64(IDLE_WAVE) as u32 } else { 0 };
        for _ in 0..=missed {
            let cut = (LONGEST_QUEUE - STANDING_QUEUE).mul_f64((state.for_a_while / LASTING_SHARE).min(1.0));
            let scale = FULL_QUEUE.saturating_sub(wait).div_duration_f64(FULL_QUEUE - (LONGEST_QUEUE - cut));
            let let_in = (1.0 - state.lately).max(LEAST_SHARE) * scale;
            (state.queue_wait, state.share) = (wait, 1.0 - let_in.min(1.0));
            state.lately += (state.share - state.lately) / REMEMBERED_WAVES;
            state.for_a_while += (state.share - state.for_a_while) / LASTING_WAVES;
        }
    }

    pub fn queue_wait(&self) -> Duration {
        self.0.lock().queue_wait
    }

    pub fn admit(&self) -> Result<Admitted, ApiError> {
        let state = &mut *self.0.lock();
        state.charged += state.share;
        if state.charged < 1.0 {
            return Ok(Admitted);
        }
        state.charged -= 1.0;
        Err(overloaded("there are more searches than can be answered in time"))
    }
}

/// Bounds the extra calls caused by slowness, which under overload would only add to it. Calls that
/// replace those to a silent, lagging or dead replica are free, as are those that one has refused.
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

    /// Offers searches to shards that finish four a millisecond, and whose queue is known 100 ms late. Returns the
    /// last second's refusals, answers and longest wait in milliseconds.
    fn serve(offered_per_ms: impl Fn(u64) -> u64) -> (u64, u64, u64) {
        let (shedding, mut queued, mut reports) = (Shedding::default(), 0, VecDeque::from([0; 100]));
        let mut outcome = (0, 0, 0);
        for tick in 0..6000 {
            if tick == 5000 {
                outcome = (0, 0, 0);
            }
            reports.push_back(queued / 4);
            let report = Duration::from_millis(reports.pop_front().unwrap());
            if tick % 10 == 0 {
                shedding.set_queue_wait(report, Duration::ZERO);
            }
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
        for offered in [5, 8, 12, 24] {
            let (_, answered, longest) = serve(|_| offered);
            assert!(
                answered == 4000 && longest < 60,
                "{offered}: {answered} answered, after up to {longest} ms"
            );
        }
    }

    #[test]
    fn an_idle_gateway_stops_refusing_within_a_second() {
        let (shedding, mut waves) = (Shedding::default(), 0);
        (0..500).for_each(|_| shedding.set_queue_wait(FULL_QUEUE, Duration::ZERO));
        while (0..100).any(|_| shedding.admit().is_err()) {
            shedding.set_queue_wait(Duration::ZERO, Duration::from_millis(35));
            waves += 1;
        }
        assert!(waves <= 25, "it took {waves} waves of 40 ms");
    }

    #[test]
    fn a_short_rush_refuses_nothing() {
        assert_eq!(serve(|tick| if (5100..5180).contains(&tick) { 8 } else { 3 }).0, 0);
    }

    #[test]
    fn refusals_end_within_a_second_of_the_overload() {
        assert_eq!(serve(|tick| if tick < 4000 { 12 } else { 3 }).0, 0);
        let after_half_a_second = serve(|tick| if tick < 4500 { 12 } else { 3 }).0;
        assert!(after_half_a_second < 300, "{after_half_a_second} of 3,000 were refused");
    }
}
