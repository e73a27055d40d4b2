//! The time that a leader puts on its ticks: the voters' median clock, but no further ahead than time has passed.
//!
//! Commit times never go back, so following a clock that jumps 15 minutes ahead for a moment would stop them for 15
//! minutes. But a jump may also be a slow clock being set right, and only its lasting tells the two apart. Until then
//! gateways count the difference as staleness, which errs on the safe side.

use std::time::Duration;

use tidemark_consensus::VoterClocks;
use tidemark_core::Timestamp;
use tokio::time::Instant;

/// A step of the clocks up to this size is followed at once.
const SMALL_STEP_MS: u64 = 500;

/// The ceiling moves towards the clocks by one part in this many of the time that passes, which is far more than
/// clocks drift.
const DRIFT: u64 = 200;

/// A larger step is followed once every voter has shown it for this long.
const WAIT_FOR_ALL: Duration = Duration::from_secs(20);

/// While a voter's clock agrees with commit times, the others are probably the wrong ones.
const WAIT_FOR_MAJORITY: Duration = Duration::from_secs(300);

/// Lasts for one leader's unbroken run of ticks.
pub struct CommitClock {
    /// The latest time that a tick may have `counted_ms` after `started`. It runs on while the clocks are set
    /// back, so that their return is not taken for a jump.
    ceiling: Timestamp,
    started: Instant,
    counted_ms: u64,
    majority_ahead_since: Option<Instant>,
    all_ahead_since: Option<Instant>,
}

impl CommitClock {
    /// `expected` is the time that it should be by the last commit and the time since.
    pub fn start(expected: Timestamp, now: Instant) -> Self {
        let ceiling = expected.plus_millis(SMALL_STEP_MS);
        Self { ceiling, started: now, counted_ms: 0, majority_ahead_since: None, all_ahead_since: None }
    }

    pub fn read(&mut self, clocks: &VoterClocks, now: Instant) -> Timestamp {
        let now_ms = (now - self.started).as_millis() as u64;
        let then_ms = std::mem::replace(&mut self.counted_ms, now_ms);
        let (carried, drift_ms) =
            (self.ceiling.plus_millis(now_ms - then_ms), now_ms / DRIFT - then_ms / DRIFT);
        // Of two middle clocks the earlier counts, unless only the later agrees with commit times.
        let later = clocks.voters[clocks.voters.len() / 2].1;
        let agrees = |clock: Timestamp| (carried.minus_millis(2 * SMALL_STEP_MS)..=carried).contains(&clock);
        let median = if agrees(later) && !agrees(clocks.median) { later } else { clocks.median };
        let wanted = median.plus_millis(SMALL_STEP_MS);
        self.ceiling = wanted.clamp(carried.minus_millis(drift_ms), carried.plus_millis(drift_ms));

        let slowest = clocks.voters.iter().map(|(_, clock)| *clock).min().unwrap_or(clocks.median);
        for (clock, ahead_since, wait) in [
            (slowest, &mut self.all_ahead_since, WAIT_FOR_ALL),
            (clocks.median, &mut self.majority_ahead_since, WAIT_FOR_MAJORITY),
        ] {
            *ahead_since = (clock > self.ceiling).then(|| ahead_since.unwrap_or(now));
            if ahead_since.take_if(|since| now - *since >= wait).is_some() {
                self.ceiling = clock.plus_millis(SMALL_STEP_MS);
            }
        }
        median.min(self.ceiling)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JUMP_MS: i64 = 900_000;

    /// Runs stretches of seconds with three voters' clock errors, and returns the error in the time after each.
    fn errors_after<const N: usize>(stretches: [(i64, [i64; 3]); N]) -> [i64; N] {
        let (origin, mut true_ms) = (Instant::now(), 0);
        let mut clock = CommitClock::start(Timestamp(0), origin);
        stretches.map(|(seconds, mut errors)| {
            errors.sort_unstable();
            let ticks = (0..seconds * 10).map(|_| {
                true_ms += 100;
                let voters = Vec::from_iter(errors.map(|error| ("voter".into(), Timestamp(true_ms + error))));
                let now = origin + Duration::from_millis(true_ms as u64);
                clock.read(&VoterClocks { median: voters[1].1, voters }, now).0 - true_ms
            });
            ticks.fold(0, |_, error| error)
        })
    }

    #[test]
    fn a_passing_jump_moves_commit_times_only_a_little() {
        assert_eq!(errors_after([(4, [0, JUMP_MS, JUMP_MS]), (1, [0; 3])]), [520, 0]);
        assert_eq!(errors_after([(15, [JUMP_MS; 3]), (1, [0; 3])]), [575, 0]);
        assert!(errors_after([(290, [0, JUMP_MS, JUMP_MS])])[0] < 2000);
    }

    #[test]
    fn of_two_voters_the_one_that_agrees_with_commit_times_counts() {
        for errors in [[-JUMP_MS, 0], [0, JUMP_MS]] {
            let origin = Instant::now();
            let mut clock = CommitClock::start(Timestamp(0), origin);
            for true_ms in (0..600_000).step_by(100) {
                let voters = Vec::from_iter(errors.map(|error| ("voter".into(), Timestamp(true_ms + error))));
                let now = origin + Duration::from_millis(true_ms as u64);
                assert_eq!(clock.read(&VoterClocks { median: voters[0].1, voters }, now), Timestamp(true_ms));
            }
        }
    }

    #[test]
    fn a_lasting_jump_is_followed() {
        assert_eq!(errors_after([(21, [JUMP_MS; 3])]), [JUMP_MS]);
        assert_eq!(errors_after([(301, [0, JUMP_MS, JUMP_MS])]), [JUMP_MS]);
    }

    #[test]
    fn small_steps_and_a_return_from_behind_are_followed_at_once() {
        assert_eq!(errors_after([(1, [400; 3]), (5, [-JUMP_MS; 3]), (1, [400; 3])]), [400, -JUMP_MS, 400]);
    }
}
