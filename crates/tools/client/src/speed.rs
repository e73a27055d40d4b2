//! Sending less to a gateway that answers, but slowly: one whose machine is starved, say, or far away.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Added to every answer's time, so that a few milliseconds between quick gateways make no difference.
const ALLOWANCE: Duration = Duration::from_millis(20);
/// About how many of the latest answers make up a gateway's typical time.
const REMEMBERED: f64 = 32.0;
/// An answer counts for more after a pause, and for half after this one. So a gateway that gets few requests is seen to recover.
const LONG_PAUSE: Duration = Duration::from_secs(4);
/// A gateway has the least share for this long after a copy has overtaken one of its batches. Disks hang for seconds.
const SHUNNED_FOR: Duration = Duration::from_secs(3);
/// A gateway that takes twice as long gets 1/64 as much. Its queue then shortens, so shares settle in between.
const STEEPNESS: f64 = 6.0;
/// Enough to notice that a gateway has recovered, and too little to show in the 99th percentile.
const LEAST_SHARE: f64 = 0.005;

/// How long a gateway's searches take, or its writes.
#[derive(Default)]
pub(crate) struct Speed(Mutex<State>);

#[derive(Clone, Copy, Default)]
struct State {
    /// The mean of the times' logarithms, which one dear request hardly moves, and when it last changed.
    typical: Option<(f64, Instant)>,
    overtaken: Option<Instant>,
}

impl State {
    fn is_shunned(&self) -> bool {
        self.overtaken.is_some_and(|when| when.elapsed() < SHUNNED_FOR)
    }
}

impl Speed {
    pub fn note(&self, took: Duration) {
        let (typical, now) = (&mut self.0.lock().typical, Instant::now());
        let (before, noted) = typical.unwrap_or((ALLOWANCE.as_secs_f64().ln(), now));
        let weight = ((now - noted).div_duration_f64(LONG_PAUSE) / 2.0).clamp(1.0 / REMEMBERED, 0.5);
        *typical = Some((before + ((took + ALLOWANCE).as_secs_f64().ln() - before) * weight, now));
    }

    /// Another gateway has answered a copy of a request that this one has had for so long.
    pub fn note_overtaken(&self, after: Duration) {
        self.note(after);
        self.0.lock().overtaken = Some(Instant::now());
    }

    pub fn typical(&self) -> Option<Duration> {
        self.0.lock().typical.map(|(time, _)| Duration::from_secs_f64(time.exp()))
    }

    pub fn is_shunned(&self) -> bool {
        self.0.lock().is_shunned()
    }
}

/// Which of these gateways has this turn. Successive turns are spread evenly over their shares.
pub(crate) fn choose<'a>(speeds: impl Iterator<Item = &'a Speed>, turn: u64) -> usize {
    // No request takes a day, so a gateway that is shunned is slower than any other.
    let time = |state: State| if state.is_shunned() { Some(86_400_f64.ln()) } else { Some(state.typical?.0) };
    let times: Vec<_> = speeds.map(|speed| time(*speed.0.lock())).collect();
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
            speeds[chosen].note(Duration::from_millis(millis[chosen]));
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

    #[tokio::test(start_paused = true)]
    async fn a_gateway_that_gets_few_requests_is_soon_seen_to_have_recovered() {
        let speeds: [Speed; 3] = Default::default();
        send(&speeds, [100, 500, 100]);
        let mut latest = Vec::new();
        // Twenty seconds at 40 a second.
        for turn in 0..800 {
            tokio::time::advance(Duration::from_millis(25)).await;
            latest.push(choose(speeds.iter(), turn));
            speeds[latest[turn as usize]].note(Duration::from_millis(100));
        }
        assert!(latest[700..].iter().filter(|chosen| **chosen == 1).count() > 15);
    }

    #[test]
    fn one_dear_search_does_not_turn_traffic_away() {
        let speeds: [Speed; 3] = Default::default();
        send(&speeds, [30, 30, 30]);
        speeds[0].note(Duration::from_secs(5));
        assert!(send(&speeds, [30, 30, 30])[0] > 950);
    }
}
