//! Sheds searches past capacity, so that the rest stay fast.
//!
//! By Little's law, latency is the number of searches running divided by the rate at which they finish.
//! While searches are slow, the number allowed to run is therefore set to the measured rate times the
//! latency wanted. While they are fast, it grows back.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The mean latency to hold under overload. Below it, the slowest 1% can still be within 200 ms.
const TARGET: Duration = Duration::from_millis(100);
const WINDOW: Duration = Duration::from_millis(100);
/// Enough to keep the shards busy, and for a modest number of clients never to be refused.
const MIN_RUNNING: u32 = 64;
/// Enough to ride out a 200 ms stall at the highest rate that one gateway carries.
const MAX_RUNNING: u32 = 1536;

pub struct Admission {
    state: Mutex<State>,
}

struct State {
    running: u32,
    limit: u32,
    window_start: Instant,
    finished: u32,
    total_latency: Duration,
    was_slow: bool,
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
            window_start: now,
            finished: 0,
            total_latency: Duration::ZERO,
            was_slow: false,
        };
        Self { state: Mutex::new(state) }
    }

    pub fn admit(&self, now: Instant) -> Option<Permit<'_>> {
        let mut state = self.state.lock();
        (state.running < state.limit).then(|| {
            state.running += 1;
            Permit { admission: self, started: now }
        })
    }

    pub fn limit(&self) -> u32 {
        self.state.lock().limit
    }
}

impl State {
    fn close_window(&mut self, now: Instant) {
        let windows = (now - self.window_start).div_duration_f64(WINDOW);
        let slow = self.total_latency > TARGET * self.finished;
        let limit = f64::from(self.limit);
        // One slow window is a pause somewhere, which refusing more searches would not mend.
        let limit = match (slow, self.was_slow) {
            (true, true) => {
                let sustainable = f64::from(self.finished) / windows * TARGET.div_duration_f64(WINDOW);
                sustainable.clamp(limit / 2.0, limit)
            }
            (true, false) => limit,
            (false, _) => limit * 1.1f64.powf(windows),
        };
        self.limit = (limit as u32).clamp(MIN_RUNNING, MAX_RUNNING);
        (self.window_start, self.finished, self.total_latency) = (now, 0, Duration::ZERO);
        self.was_slow = slow;
    }
}

impl Permit<'_> {
    /// Counts the search as done. One that failed says nothing about capacity, and just drops its permit.
    pub fn finish(self, now: Instant) {
        let mut state = self.admission.state.lock();
        state.finished += 1;
        state.total_latency += now - self.started;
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

    /// Offers searches to a server that finishes four a millisecond, none in under 10 ms. Returns the
    /// last second's refusals, answers and worst latency.
    fn serve(offered_per_ms: impl Fn(u64) -> u32, paused: impl Fn(u64) -> bool) -> (u32, u32, Duration) {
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
            for _ in 0..if paused(tick) { 0 } else { 4 } {
                if let Some(permit) = queue.pop_front_if(|permit| (now - permit.started).as_millis() >= 10) {
                    outcome = (outcome.0, outcome.1 + 1, outcome.2.max(now - permit.started));
                    permit.finish(now);
                }
            }
        }
        outcome
    }

    #[test]
    fn overload_is_shed_and_the_rest_stay_fast() {
        let (refused, answered, worst) = serve(|_| 12, |_| false);
        assert!(refused > 7000 && answered == 4000, "{refused} refused, {answered} answered");
        assert!(worst < Duration::from_millis(130), "{worst:?}");
    }

    #[test]
    fn a_short_pause_refuses_nothing() {
        assert_eq!(serve(|_| 2, |tick| (5100..5250).contains(&tick)).0, 0);
    }

    #[test]
    fn refusals_end_with_the_overload() {
        assert_eq!(serve(|tick| if tick < 4500 { 12 } else { 3 }, |_| false).0, 0);
    }
}
