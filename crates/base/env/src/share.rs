//! How much of the CPU one index may use for applying while searches queue.
//!
//! Each write that is applied brings more work after it, in checkpoints and merges, and makes searches dearer until that
//! is done. So a burst is flattened to a little over what the index usually takes, and becomes lag. That also keeps
//! replicas of unequal speed in step, where an equal share would let the fastest run ahead and take all the searches.

use std::time::{Duration, Instant};

/// The share is this many times the lane's usual use, so a rate of writes that lasts is soon met.
const HEADROOM: f64 = 1.5;
/// About how far back "usual" goes. It is several times the length of a burst.
const REMEMBERED: Duration = Duration::from_secs(60);
/// The least and the greatest share, as parts of the cores. Three indexes together leave searches more than half.
const LEAST: f64 = 0.05;
const MOST: f64 = 0.15;
/// A lane may run this far ahead of its share. Steady writes come in lumps, and a rest after each merge would
/// make the replica lag although it is well within its share.
const CREDIT: Duration = Duration::from_millis(500);
/// Keeps one very long job from adding as much lag again afterwards.
const LONGEST_REST: Duration = Duration::from_millis(500);

pub(crate) struct Share {
    cores: f64,
    /// A moving mean of the part of the cores that the lane has used, up to `counted_at`.
    usual: f64,
    counted_at: Instant,
    /// When the share will have paid for the work that was done while searches queued.
    paid_at: Instant,
}

impl Share {
    pub fn new(cores: usize, now: Instant) -> Self {
        Self { cores: cores as f64, usual: MOST, counted_at: now, paid_at: now }
    }

    /// How long the lane must rest before its next job.
    pub fn rest(&self, now: Instant) -> Duration {
        (self.paid_at - now).saturating_sub(CREDIT)
    }

    /// Counts a job that has just ended. It `is_charged` if it took its time from searches.
    pub fn count(&mut self, started: Instant, cpu: Duration, is_charged: bool, now: Instant) {
        let faded = (now - std::mem::replace(&mut self.counted_at, now)).div_duration_f64(REMEMBERED);
        self.usual = (self.usual * (-faded).exp() + cpu.div_duration_f64(REMEMBERED) / self.cores).min(MOST);
        if is_charged {
            // The job's own time pays too, so waiting for a core can't push the lane below its share.
            let price = cpu.div_f64(self.cores * (HEADROOM * self.usual).clamp(LEAST, MOST));
            self.paid_at = (self.paid_at.max(started) + price).min(now + CREDIT + LONGEST_REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores that a lane with endless work gets over each of some spans of seconds, after five minutes of using
    /// `usual` cores of eight.
    fn burst<const N: usize>(usual: f64, is_crowded: bool, spans: [u64; N]) -> [f64; N] {
        let (job, mut now) = (Duration::from_millis(20), Instant::now());
        let mut share = Share::new(8, now);
        let mut run = |seconds: u64, gap: Duration| {
            let (end, mut used) = (now + Duration::from_secs(seconds), Duration::ZERO);
            while now < end {
                let started = now + share.rest(now).max(gap);
                (now, used) = (started + job, used + job);
                share.count(started, job, is_crowded, now);
            }
            (used.as_secs_f64() / seconds as f64 * 10.0).round() / 10.0
        };
        assert_eq!(run(300, job.div_f64(usual) - job), usual);
        spans.map(|seconds| run(seconds, Duration::ZERO))
    }

    #[test]
    fn a_burst_beside_queued_searches_is_flattened_but_a_lasting_rate_is_met() {
        assert_eq!(burst(0.4, true, [15, 90, 15]), [0.7, 0.9, 1.0]);
        assert_eq!(burst(0.1, true, [15]), [0.4]);
    }

    #[test]
    fn there_is_no_cap_while_no_search_waits() {
        assert_eq!(burst(0.4, false, [15]), [1.0]);
    }
}
