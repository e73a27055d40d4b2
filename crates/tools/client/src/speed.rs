//! Sending less to a gateway that answers, but slowly: one whose machine is starved, say, or far away.

use std::time::Duration;

use parking_lot::Mutex;

/// Added to every answer's time, so that a few milliseconds between quick gateways make no difference.
const ALLOWANCE: Duration = Duration::from_millis(20);
/// About how many of the latest searches make up a gateway's typical time.
const REMEMBERED: f64 = 32.0;
/// A gateway that takes twice as long gets 1/64 as much. Its queue then shortens, so shares settle in between.
const STEEPNESS: f64 = 6.0;
/// Enough to notice that a gateway has recovered, and too little to show in the 99th percentile.
const LEAST_SHARE: f64 = 0.005;

/// How long a gateway's searches take. It is the mean of their logarithms, which one dear search hardly moves.
#[derive(Default)]
pub(crate) struct Speed(Mutex<Option<f64>>);

impl Speed {
    pub fn note_search(&self, took: Duration) {
        let (mut typical, latest) = (self.0.lock(), (took + ALLOWANCE).as_secs_f64().ln());
        let before = typical.unwrap_or(ALLOWANCE.as_secs_f64().ln());
        *typical = Some(before + (latest - before) / REMEMBERED);
    }
}

/// Which of these gateways has this turn. Successive turns are spread evenly over their shares.
pub(crate) fn choose<'a>(speeds: impl Iterator<Item = &'a Speed>, turn: u64) -> usize {
    let times: Vec<_> = speeds.map(|speed| *speed.0.lock()).collect();
    let best = times.iter().flatten().copied().fold(f64::INFINITY, f64::min);
    let share =
        |time: &Option<f64>| time.map_or(1.0, |time| (STEEPNESS * (best - time)).exp().max(LEAST_SHARE));
    // Multiples of the golden ratio fall evenly between 0 and 1.
    let fraction = turn.wrapping_mul(0x9E37_79B9_7F4A_7C15) as f64 / u64::MAX as f64;
    let mut left = fraction * times.iter().map(share).sum::<f64>();
    let is_reached = |time| {
        left -= share(time);
        left <= 0.0
    };
    times.iter().position(is_reached).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 3,000 searches, and counts each gateway's.
    fn send(speeds: &[Speed; 3], millis: [u64; 3]) -> [u32; 3] {
        let mut counts = [0; 3];
        for turn in 0..3000 {
            let chosen = choose(speeds.iter(), turn);
            speeds[chosen].note_search(Duration::from_millis(millis[chosen]));
            counts[chosen] += 1;
        }
        counts
    }

    #[test]
    fn a_slow_gateway_gets_under_a_hundredth_until_it_recovers() {
        let speeds = Default::default();
        assert!(send(&speeds, [30, 31, 30]).iter().all(|count| (900..1100).contains(count)));
        send(&speeds, [30, 150, 30]);
        assert!((1..30).contains(&send(&speeds, [30, 150, 30])[1]));
        send(&speeds, [30, 30, 30]);
        send(&speeds, [30, 30, 30]);
        assert!(send(&speeds, [30, 30, 30])[1] > 900);
    }

    #[test]
    fn one_dear_search_does_not_turn_traffic_away() {
        let speeds: [Speed; 3] = Default::default();
        send(&speeds, [30, 30, 30]);
        speeds[0].note_search(Duration::from_secs(5));
        assert!(send(&speeds, [30, 30, 30])[0] > 950);
    }
}
