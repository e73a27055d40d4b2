//! Sending less to a gateway that answers, but slowly: one whose machine is starved, say, or far away. Or to one
//! that refuses more searches than the others, and so is quick with the rest.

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

/// About how many of the latest searches make up the share that is refused. Each says only yes or no, so it takes many.
const REMEMBERED_OUTCOMES: f64 = 512.0;
/// Refusing a tenth more of the searches is like taking a fifth longer, which leaves a gateway a third as much.
const REFUSAL_WEIGHT: f64 = 2.0;

/// How long a gateway's searches take, or its writes.
#[derive(Default)]
pub(crate) struct Speed(Mutex<State>);

#[derive(Clone, Copy, Default)]
struct State {
    /// The mean of the times' logarithms, which one dear request hardly moves, and when it last changed.
    typical: Option<(f64, Instant)>,
    overtaken: Option<Instant>,
    /// The mean share of the searches that were shed, and when it last changed.
    shed: Option<(f64, Instant)>,
}

impl State {
    fn is_shunned(&self) -> bool {
        self.overtaken.is_some_and(|when| when.elapsed() < SHUNNED_FOR)
    }

    /// The logarithm of its typical time, if that is known.
    fn slowness(&self) -> Option<f64> {
        if self.is_shunned() {
            // No request takes a day, so it is slower than any other.
            return Some(86_400_f64.ln());
        }
        Some(self.typical?.0)
    }
}

/// Moves a mean of about so many values, which starts from `first`.
fn move_mean(mean: &mut Option<(f64, Instant)>, first: f64, value: f64, remembered: f64) {
    let now = Instant::now();
    let (before, noted) = mean.unwrap_or((first, now));
    let weight = ((now - noted).div_duration_f64(LONG_PAUSE) / 2.0).clamp(1.0 / remembered, 0.5);
    *mean = Some((before + (value - before) * weight, now));
}

impl Speed {
    pub fn note(&self, took: Duration) {
        let state = &mut *self.0.lock();
        let logarithm = |time: Duration| (time + ALLOWANCE).as_secs_f64().ln();
        move_mean(&mut state.typical, logarithm(Duration::ZERO), logarithm(took), REMEMBERED);
        move_mean(&mut state.shed, 0.0, 0.0, REMEMBERED_OUTCOMES);
    }

    /// The gateway has refused a search for lack of capacity.
    pub fn note_shed(&self) {
        move_mean(&mut self.0.lock().shed, 0.0, 1.0, REMEMBERED_OUTCOMES);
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
    let states = Vec::from_iter(speeds.map(|speed| *speed.0.lock()));
    // One that has answered nothing yet counts as the quickest.
    let quickest = states.iter().filter_map(State::slowness).reduce(f64::min).unwrap_or(0.0);
    let time =
        |it: &State| it.slowness().unwrap_or(quickest) + REFUSAL_WEIGHT * it.shed.map_or(0.0, |it| it.0);
    let times = Vec::from_iter(states.iter().map(time));
    let best = times.iter().copied().fold(f64::INFINITY, f64::min);
    let share = |time: &f64| (STEEPNESS * (best - time)).exp().max(LEAST_SHARE);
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

    /// Sends 6,000 searches, of which each gateway sheds so many tenths, and counts each gateway's of the last half.
    fn send_shedding(speeds: &[Speed; 3], tenths: [u64; 3]) -> [u32; 3] {
        let (mut counts, mut owed) = ([0; 3], [0; 3]);
        for turn in 0..6000 {
            let chosen = choose(speeds.iter(), turn);
            owed[chosen] += tenths[chosen];
            match owed[chosen].checked_sub(10) {
                Some(rest) => {
                    owed[chosen] = rest;
                    speeds[chosen].note_shed();
                }
                None => speeds[chosen].note(Duration::from_millis(30)),
            }
            counts[chosen] += u32::from(turn >= 3000);
        }
        counts
    }

    #[test]
    fn a_gateway_gets_less_for_shedding_only_if_the_others_shed_less() {
        assert!(send_shedding(&Default::default(), [0, 5, 0])[1] < 200);
        assert!(send_shedding(&Default::default(), [0, 10, 0])[1] < 100);
        assert!(send_shedding(&Default::default(), [5; 3]).iter().all(|count| (900..1100).contains(count)));
    }

    #[test]
    fn one_dear_search_does_not_turn_traffic_away() {
        let speeds: [Speed; 3] = Default::default();
        send(&speeds, [30, 30, 30]);
        speeds[0].note(Duration::from_secs(5));
        assert!(send(&speeds, [30, 30, 30])[0] > 950);
    }
}
