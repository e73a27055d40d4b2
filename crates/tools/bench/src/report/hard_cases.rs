//! What each hard case demands of the searches.

use crate::{
    options::Traffic,
    plan::{OVERLOAD_RECOVERY_SECONDS, WINDOW_SECONDS},
    record::Tally,
};

const SHARE_OF_CAPACITY: f64 = 0.8;
const LOSS_RECOVERY_SECONDS: usize = 5;
const LOSS_JUDGED_SECONDS: usize = 60;

/// Each condition's name, and whether it is met. `seconds` begins as the warm-up ends.
pub fn conditions(traffic: &Traffic, seconds: &[Tally]) -> Vec<(&'static str, bool)> {
    let since_upset = skip(seconds, traffic.calm as usize);
    let mut conditions = Vec::new();
    if traffic.fresh_load || traffic.drift || traffic.burst.or(traffic.skew).is_some() {
        conditions.push(("search p99 is under 200 ms in every 10 s", every_window_is_quick(seconds)));
    }
    if let Some(capacity) = traffic.overload {
        let during = take(since_upset, traffic.overload_seconds as usize);
        let is_served = |window: &[Tally]| {
            let Tally { searches, slow, .. } = window.iter().sum();
            (searches - slow) as f64 >= SHARE_OF_CAPACITY * f64::from(capacity) * window.len() as f64
        };
        let after = skip(since_upset, during.len() + OVERLOAD_RECOVERY_SECONDS as usize);
        conditions.extend([
            (
                "80% of capacity is answered in time, in every 10 s of the overload",
                during.chunks(WINDOW_SECONDS as usize).all(is_served),
            ),
            ("from 30 s after the overload, p99 is under 200 ms in every 10 s", every_window_is_quick(after)),
        ]);
    }
    if traffic.flood.is_some() {
        let Tally { searches, missed, .. } = since_upset.iter().sum();
        conditions.extend([
            (
                "in the flood, the usual key's p99 is under 200 ms in every 10 s",
                every_window_is_quick(since_upset),
            ),
            ("in the flood, the usual key misses under 0.1%", 1000 * missed < searches),
        ]);
    }
    if traffic.has_loss() {
        let Tally { searches, missed, .. } = upset_minute(traffic, seconds);
        conditions.extend([
            (
                "from 5 s after the loss, p99 is under 200 ms in every 10 s",
                every_window_is_quick(skip(since_upset, LOSS_RECOVERY_SECONDS)),
            ),
            ("under 0.1% of the searches are missed in the minute of the loss", 1000 * missed < searches),
        ]);
    }
    conditions
}

pub fn upset_minute(traffic: &Traffic, seconds: &[Tally]) -> Tally {
    take(skip(seconds, traffic.calm as usize), LOSS_JUDGED_SECONDS).iter().sum()
}

fn skip(seconds: &[Tally], count: usize) -> &[Tally] {
    &seconds[count.min(seconds.len())..]
}

fn take(seconds: &[Tally], count: usize) -> &[Tally] {
    &seconds[..count.min(seconds.len())]
}

fn every_window_is_quick(seconds: &[Tally]) -> bool {
    let is_quick = |window: &[Tally]| !window.iter().sum::<Tally>().misses_goal();
    !seconds.is_empty() && seconds.chunks(WINDOW_SECONDS as usize).all(is_quick)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Options {
        #[command(flatten)]
        traffic: Traffic,
    }

    /// The verdicts on 200 s of 3,000 searches, of which `missed` a second are missed `during` some.
    fn verdicts(options: &str, during: Range<usize>, missed: u64) -> Vec<bool> {
        let traffic = Options::parse_from(["bench"].into_iter().chain(options.split(' '))).traffic;
        let mut seconds = [Tally { searches: 3000, slow: 0, missed: 0 }; 200];
        seconds[during].fill(Tally { searches: 3000, slow: missed, missed });
        conditions(&traffic, &seconds).into_iter().map(|(_, met)| met).collect()
    }

    #[test]
    fn one_slow_window_fails_a_case_that_shifts_the_data() {
        for options in ["--fresh-load", "--drift", "--burst keyword", "--skew token --dump"] {
            assert_eq!(verdicts(options, 0..1, 300), [true]);
            assert_eq!(verdicts(options, 0..1, 301), [false]);
        }
    }

    #[test]
    fn an_overload_must_be_served_and_then_forgotten() {
        let options = "--overload 1000 --overload-seconds 60";
        assert_eq!(verdicts(options, 30..120, 2200), [true, true]);
        assert_eq!(verdicts(options, 80..90, 2201), [false, true]);
        assert_eq!(verdicts(options, 30..121, 2200), [true, false]);
    }

    #[test]
    fn a_flood_may_cost_the_usual_key_no_slow_window_and_few_searches() {
        assert_eq!(verdicts("--flood 1000", 30..31, 300), [true, true]);
        assert_eq!(verdicts("--flood 1000", 30..31, 301), [false, true]);
        assert_eq!(verdicts("--flood 1000", 30..200, 3), [true, false]);
    }

    #[test]
    fn a_loss_may_cost_five_seconds_and_few_searches() {
        for options in ["--loss kill start", "--zone kill start", "--slow-machine slow restore"] {
            assert_eq!(verdicts(options, 30..35, 35), [true, true]);
            assert_eq!(verdicts(options, 30..35, 36), [true, false]);
            assert_eq!(verdicts(options, 35..36, 301), [false, false]);
        }
    }
}
