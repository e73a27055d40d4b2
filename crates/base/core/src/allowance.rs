//! What must be added to an age that was worked out from timestamps, because a clock was wrong.
//!
//! A sequencer sees two errors that no stamp shows: commit times that advanced by less than the time that
//! passed, and watermarks from a clock that is ahead. It keeps upper bounds on both, and barriers report them.
//! They also report the one thing that is taken off staleness: an admin's waiver.

use serde::{Deserialize, Serialize};

use crate::{Commit, Timestamp, Waiver};

/// Every barrier carries the steps. Joining two only makes an allowance larger.
const MAX_STEPS: usize = 8;

/// Smaller losses are mostly jitter in reading the clocks, which the next commits make up for.
const LEAST_SETBACK_MS: u64 = 50;

/// One index's allowances, as of one commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// By commit time: what has been lost since, apart from `slipped_ms`.
    setbacks: Steps<Timestamp>,
    /// The most that commit times have lost over any stretch from the last setback to now.
    slipped_ms: u64,
    /// By commit: its lead.
    leads: Steps<Commit>,
    pub waiver: Option<Waiver>,
}

impl Allowances {
    /// Takes over the bounds that an older format stored.
    pub fn from_steps(setbacks: Vec<(Timestamp, u64)>, slipped_ms: u64, leads: Vec<(Commit, u64)>) -> Self {
        Self { setbacks: Steps(setbacks), slipped_ms, leads: Steps(leads), waiver: None }
    }

    /// Notes that at most `passed_ms` went by while commit times went from `previous` to `time`.
    pub fn note_tick(&mut self, previous: Timestamp, time: Timestamp, passed_ms: u64) {
        self.slipped_ms = (self.slipped_ms + passed_ms).saturating_sub(time.millis_since(previous));
        if self.slipped_ms >= LEAST_SETBACK_MS {
            self.setbacks.add(time, std::mem::take(&mut self.slipped_ms));
        }
    }

    /// Notes how far a commit's source time may be ahead of the truth.
    pub fn note_lead(&mut self, commit: Commit, lead_ms: u64) {
        self.leads.set(commit, lead_ms);
    }

    /// At most this much more time has passed since `time` than commit times show.
    pub fn lost_since_ms(&self, time: Timestamp) -> u64 {
        self.setbacks.at(time).saturating_add(self.slipped_ms)
    }

    /// The commit's source time is at most this far ahead of the truth.
    pub fn lead_ms(&self, commit: Commit) -> u64 {
        self.leads.at(commit)
    }
}

/// A step function. Each step gives the value up to and including its key; after the last it is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Steps<K>(Vec<(K, u64)>);

impl<K: Copy + Ord> Steps<K> {
    fn at(&self, key: K) -> u64 {
        self.0.iter().find(|step| step.0 >= key).map_or(0, |step| step.1)
    }

    /// Adds a step. If there is no room, it first levels the two neighbours for which that costs least.
    fn push(&mut self, step: (K, u64), cost: impl Fn((K, u64), (K, u64)) -> f64) {
        let steps = &mut self.0;
        if steps.len() == MAX_STEPS {
            let cost = |later: usize| cost(steps[later - 1], steps[later]);
            let later = (1..MAX_STEPS).min_by(|&a, &b| cost(a).total_cmp(&cost(b)));
            let later = later.expect("there are several steps");
            let (key, value) = steps.remove(later);
            steps[later - 1] = (key, value.max(steps[later - 1].1));
        }
        steps.push(step);
    }
}

impl Steps<Timestamp> {
    /// Adds to every value up to `key`, which is the highest so far.
    fn add(&mut self, key: Timestamp, amount: u64) {
        self.0.iter_mut().for_each(|step| step.1 = step.1.saturating_add(amount));
        if self.0.last().is_none_or(|last| last.0 < key) {
            self.push((key, amount), |earlier, later| earlier.1.abs_diff(later.1) as f64);
        }
    }
}

impl Steps<Commit> {
    /// Gives a value to one commit, which is the highest so far.
    fn set(&mut self, commit: Commit, value: u64) {
        if value == 0 {
            return;
        }
        // An error matters less the older a commit is, and most reads are at the last few.
        let cost = |earlier: (Commit, u64), later: (Commit, u64)| {
            let raised = if earlier.1 < later.1 { earlier.0 } else { later.0 };
            earlier.1.abs_diff(later.1) as f64 / (commit.0.saturating_sub(raised.0) + 1) as f64
        };
        let previous = Commit(commit.0.saturating_sub(1));
        if self.0.last().map_or(Commit::ZERO, |last| last.0) < previous {
            self.push((previous, 0), cost);
        }
        self.0.pop_if(|last| last.1 == value);
        self.push((commit, value), cost);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn allowances_cover_every_loss_and_lead(ticks in vec((0u64..300, 0u64..300, 0u64..50), 1..200)) {
            let (mut allowances, mut time, mut now_ms) = (Allowances::default(), Timestamp(0), 0);
            let mut commits = Vec::new();
            for (&(passed_ms, advance_ms, lead_ms), commit) in ticks.iter().zip((1..).map(Commit)) {
                allowances.note_tick(time, time.plus_millis(advance_ms), passed_ms);
                allowances.note_lead(commit, lead_ms);
                (time, now_ms) = (time.plus_millis(advance_ms), now_ms + passed_ms);
                commits.push((commit, time, now_ms, lead_ms));
            }
            for (commit, stamped, made_ms, lead_ms) in commits {
                prop_assert!(time.millis_since(stamped) + allowances.lost_since_ms(stamped) >= now_ms - made_ms);
                prop_assert!(allowances.lead_ms(commit) >= lead_ms);
            }
        }
    }

    #[test]
    fn a_lead_counts_only_for_the_commits_that_have_it() {
        let mut allowances = Allowances::default();
        let lead_ms = |commit: u64| if commit % 100 == 50 { 60_000 } else { 0 };
        for commit in 1..2000 {
            allowances.note_lead(Commit(commit), lead_ms(commit));
            for recent in commit.saturating_sub(60).max(1)..=commit {
                assert_eq!(allowances.lead_ms(Commit(recent)), lead_ms(recent), "{recent} at {commit}");
            }
        }
    }

    #[test]
    fn jitter_costs_little_and_a_fault_only_the_times_before_it() {
        let mut allowances = Allowances::default();
        allowances.note_tick(Timestamp(0), Timestamp(0), 60_000);
        allowances.note_lead(Commit(1), 60_000);
        let time = |tick: i64| Timestamp(100 * tick + 10 * (tick % 2));
        for tick in 1..1000 {
            allowances.note_tick(time(tick - 1), time(tick), 100);
            allowances.note_lead(Commit(1 + tick as u64), 1000 - tick as u64);
        }
        assert!(allowances.lost_since_ms(Timestamp(1)) <= 10);
        assert_eq!(allowances.lead_ms(Commit(1000)), 1);
        assert!(allowances.lead_ms(Commit(2)) < 1000);
    }
}
