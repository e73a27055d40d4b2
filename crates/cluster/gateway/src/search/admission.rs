//! Sheds searches past capacity, so that the rest stay fast.
//!
//! By Little's law, latency is the number of searches running divided by the rate at which they finish.
//! While searches are slow, the number allowed to run is therefore set to the measured rate times the
//! latency wanted. While they are fast, it grows back.
//!
//! Searches can also be slow with no queue to blame, as over a slow link. Refusing some then speeds up none
//! of the rest, and the rule above would go on until it refused nearly all. So if cutting the number has not
//! helped after a while, it is restored, and the latency wanted is raised until searches are fast again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The mean latency to hold under overload. Below it, the slowest 1% can still be within 200 ms.
const TARGET: Duration = Duration::from_millis(120);
/// Slowness beyond this is shed whatever its cause.
const HIGHEST_TARGET: Duration = Duration::from_secs(1);
/// A queue shrinks within a window or two of a cut taking effect.
const FUTILE_CUTS: u32 = 5;
const WINDOW: Duration = Duration::from_millis(100);
/// Enough to keep a few shards busy. Every gateway may run this many, so a higher floor is a standing queue.
const MIN_RUNNING: u32 = 16;
/// Enough to ride out a 200 ms stall at the highest rate that one gateway carries.
const MAX_RUNNING: u32 = 1536;

pub struct Admission {
    state: Mutex<State>,
}

struct State {
    running: u32,
    limit: u32,
    target: Duration,
    window_start: Instant,
    window: Window,
    slow_spell: Option<SlowSpell>,
}

#[derive(Default)]
struct Window {
    finished: u32,
    total_latency: Duration,
    refused: bool,
}

/// Slow windows in a row.
struct SlowSpell {
    limit_before: u32,
    /// The windows that ended with no more running than the cut limit allows.
    cuts: u32,
}

/// One running search.
pub struct Permit<'a> {
    admission: &'a Admission,
    started: Instant,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        let state = State {
            running: 0,
            limit: MAX_RUNNING,
            target: TARGET,
            window_start: now,
            window: Window::default(),
            slow_spell: None,
        };
        Self { state: Mutex::new(state) }
    }

    pub fn admit(&self, now: Instant) -> Option<Permit<'_>> {
        let mut state = self.state.lock();
        state.has_room().then(|| {
            state.running += 1;
            Permit { admission: self, started: now }
        })
    }

    /// For refusing a search before any work has gone into it.
    pub fn has_room(&self) -> bool {
        self.state.lock().has_room()
    }

    pub fn limit(&self) -> u32 {
        self.state.lock().limit
    }
}

impl State {
    fn has_room(&mut self) -> bool {
        self.window.refused |= self.running >= self.limit;
        self.running < self.limit
    }

    fn close_window(&mut self, now: Instant) {
        let length = now - std::mem::replace(&mut self.window_start, now);
        let Window { finished, total_latency, refused } = std::mem::take(&mut self.window);
        let (mean, limit) = (total_latency / finished, f64::from(self.limit));
        let limit = match &mut self.slow_spell {
            _ if mean <= self.target => {
                self.slow_spell = None;
                // A raised target comes down with the latency, and is tried lower while it costs refusals.
                let lower = self.target.mul_f64(if refused { 0.9 } else { 1.0 });
                self.target = lower.min(2 * mean).max(TARGET);
                limit * 1.1f64.powf(length.div_duration_f64(WINDOW))
            }
            // One slow window is a pause somewhere, which refusing more searches would not mend.
            None => {
                self.slow_spell = Some(SlowSpell { limit_before: self.limit, cuts: 0 });
                limit
            }
            Some(spell) if spell.cuts >= FUTILE_CUTS && mean < HIGHEST_TARGET => {
                let restored = spell.limit_before.into();
                (self.target, self.slow_spell) = (mean.mul_f64(1.25), None);
                restored
            }
            Some(spell) => {
                spell.cuts += u32::from(
                    self.running <= self.limit && self.limit < spell.limit_before.max(MIN_RUNNING + 1),
                );
                // A little under, so that a queue is sure to fall below the target.
                let sustainable = 0.9 * f64::from(finished) * self.target.div_duration_f64(length);
                sustainable.clamp(limit / 2.0, limit)
            }
        };
        self.limit = (limit as u32).clamp(MIN_RUNNING, MAX_RUNNING);
    }
}

impl Permit<'_> {
    /// Counts the search as done. One that failed says nothing about capacity, and just drops its permit.
    pub fn finish(self, now: Instant) {
        let mut state = self.admission.state.lock();
        state.window.finished += 1;
        state.window.total_latency += now - self.started;
        if now - state.window_start >= WINDOW {
            state.close_window(now);
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.admission.state.lock().running -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers searches to a server that finishes four a millisecond, none sooner than `least_ms`. Returns
    /// the last second's refusals, answers and worst latency.
    fn serve(offered_per_ms: impl Fn(u64) -> u32, least_ms: impl Fn(u64) -> u128) -> (u32, u32, Duration) {
        let start = Instant::now();
        let admission = Admission::new(start);
        let mut queue = VecDeque::<Permit>::new();
        let mut outcome = (0, 0, Duration::ZERO);
        for tick in 0..6000 {
            let now = start + Duration::from_millis(tick);
            if tick == 5000 {
                outcome = (0, 0, Duration::ZERO);
            }
            for _ in 0..offered_per_ms(tick) {
                match admission.admit(now) {
                    Some(permit) => queue.push_back(permit),
                    None => outcome.0 += 1,
                }
            }
            for _ in 0..4 {
                if let Some(permit) =
                    queue.pop_front_if(|permit| (now - permit.started).as_millis() >= least_ms(tick))
                {
                    outcome = (outcome.0, outcome.1 + 1, outcome.2.max(now - permit.started));
                    permit.finish(now);
                }
            }
        }
        outcome
    }

    #[test]
    fn overload_is_shed_and_the_rest_stay_fast() {
        let (refused, answered, worst) = serve(|_| 12, |_| 10);
        assert!(refused > 7000 && answered == 4000, "{refused} refused, {answered} answered");
        assert!(worst < Duration::from_millis(150), "{worst:?}");
    }

    #[test]
    fn overload_of_a_slow_cluster_is_shed_too() {
        // It finishes four searches every 20 ms, and is offered five times that.
        let (_, answered, worst) = serve(|_| 1, |tick| if tick % 20 == 0 { 10 } else { u128::MAX });
        assert!(
            answered == 200 && worst < Duration::from_millis(200),
            "{answered} answered, in up to {worst:?}"
        );
    }

    #[test]
    fn a_short_pause_refuses_nothing() {
        assert_eq!(serve(|_| 2, |tick| if (5100..5250).contains(&tick) { u128::MAX } else { 10 }).0, 0);
    }

    #[test]
    fn a_slow_link_is_not_taken_for_overload() {
        for slow_ms in [130, 160, 400] {
            assert_eq!(serve(|_| 2, |tick| if tick < 1000 { 10 } else { slow_ms }).0, 0, "{slow_ms} ms");
        }
    }

    #[test]
    fn overload_after_a_slow_link_is_still_shed() {
        let (.., worst) = serve(|_| 12, |tick| if tick < 1500 { 160 } else { 10 });
        assert!(worst < Duration::from_millis(150), "{worst:?}");
    }

    #[test]
    fn refusals_end_with_the_overload() {
        assert_eq!(serve(|tick| if tick < 4500 { 12 } else { 3 }, |_| 10).0, 0);
    }
}
