//! The commit numbers that clients see. The log's own are called *inner*, and those of clients *outer*.
//!
//! An `at` or a session is only three numbers. If two histories used the same ones, a client of the first would get the
//! second's hits without a word. So whenever a history may have branched, outer numbers jump far ahead:
//!
//! - A restore sets *offsets* that are above all of the old cluster's numbers.
//! - Log nodes may return with old disks, and nothing need show it. So an index takes a random *step* whenever they might
//!   have, and after a forced recovery.
//!
//! Inner numbers don't jump, because the shards are fastest while those fit 32 bits.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Commit, Commits, Index, Lift, PerIndex};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// They are 0 unless the cluster was restored.
    pub offsets: PerIndex<u64>,
    pub steps: PerIndex<Steps>,
}

impl Numbering {
    /// 0 stands for no commit, inside and out.
    pub fn outer(&self, index: Index, commit: Commit) -> Commit {
        match commit {
            Commit::ZERO => commit,
            _ => Commit(commit.0.saturating_add(self.offsets[index] + self.steps[index].added_to(commit))),
        }
    }

    pub fn outer_commits(&self, commits: Commits) -> Commits {
        Commits::from_fn(|index| self.outer(index, commits[index]))
    }

    /// The last inner number whose outer one is known to be at most `outer`, or 0 if there is none. The log leaves out a
    /// number before each step, so a number that was stepped over gives one that no commit has.
    pub fn inner(&self, index: Index, outer: Commit) -> Commit {
        self.steps[index].undo(outer.0.saturating_sub(self.offsets[index]))
    }

    pub fn inner_commits(&self, outer: Commits) -> Commits {
        Commits::from_fn(|index| self.inner(index, outer[index]))
    }

    /// Whether a step that is still remembered went over this number.
    pub fn is_stepped_over(&self, index: Index, outer: Commit) -> bool {
        let inner = self.inner(index, outer);
        self.outer(index, inner) < outer && self.steps[index].next_after(inner) == Some(inner.next())
    }

    /// A writer whose stamp comes late subtracts from it, and can't know of a step on the way. This counts on from the step's
    /// other side, as if it were not there. The numbers of a lost history lie at the bottom of the step, and stay as they are.
    pub fn counted_back(&self, index: Index, outer: Commit) -> Commit {
        /// A day's commits at their fastest.
        const MOST_SET_BACK: u64 = 1 << 22;
        if !self.is_stepped_over(index, outer) {
            return outer;
        }
        let before = self.inner(index, outer);
        let above_bottom = outer.0 - self.outer(index, before).0;
        match self.outer(index, before.next()).0.checked_sub(outer.0) {
            Some(below_top) if below_top < above_bottom.min(MOST_SET_BACK) => {
                self.outer(index, Commit(before.next().0.saturating_sub(below_top).max(1)))
            }
            _ => outer,
        }
    }

    /// Lifts the stamps from the inner commit `first` on, by the first later step that is `least` long, if there is one.
    pub fn lift(&self, index: Index, first: Commit, least: u64) -> Option<Lift> {
        let (stretches, step) = self.steps[index].until_step(first, least)?;
        let outer = |stretch: &Stretch| {
            let added = self.offsets[index] + stretch.added;
            Commit(stretch.commits.start.0 + added)..Commit(stretch.commits.end.0 + added)
        };
        Some(Lift { commits: stretches.iter().map(outer).collect(), step })
    }
}

/// One index's steps, as the stretches of commits between them, oldest first. It is empty until the first step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps(Arc<[Stretch]>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    commits: Range<Commit>,
    /// The sum of the steps before it.
    added: u64,
}

impl Steps {
    /// Every barrier carries the stretches, so older ones are forgotten unless a hold or a shard needs one of their commits.
    const KEPT: usize = 32;

    /// The inner commit that follows the last step, or 0.
    pub fn last(&self) -> Commit {
        self.0.last().map_or(Commit::ZERO, |stretch| stretch.commits.start)
    }

    /// The inner commit that follows the first step after `commit`.
    pub fn next_after(&self, commit: Commit) -> Option<Commit> {
        self.0.iter().map(|stretch| stretch.commits.start).find(|&start| start > commit)
    }

    /// Whether a step that is `least` long has been taken since the one before `first`.
    pub fn has_step(&self, first: Commit, least: u64) -> bool {
        self.until_step(first, least).is_some()
    }

    /// The stretches from `first` up to the next step that is `least` long, and that step.
    fn until_step(&self, first: Commit, least: u64) -> Option<(&[Stretch], u64)> {
        let since = &self.0[self.0.partition_point(|stretch| stretch.commits.start < first)..];
        let mut steps = since.windows(2).map(|pair| pair[1].added - pair[0].added).enumerate();
        steps.find(|&(_, step)| step >= least).map(|(last, step)| (&since[..=last], step))
    }

    pub fn sum(&self) -> u64 {
        self.added_to(Commit::NEVER)
    }

    /// Adds `step` to the outer numbers of the commits from `first` on, none of which has been made.
    pub fn take(&mut self, first: Commit, step: u64, is_needed: impl Fn(Range<Commit>) -> bool) {
        let whole = Stretch { commits: Commit::ZERO..Commit::NEVER, added: 0 };
        let mut stretches = if self.0.is_empty() { vec![whole] } else { self.0.to_vec() };
        stretches.retain(|stretch| stretch.commits.start < first);
        if let Some(last) = stretches.last_mut() {
            last.commits.end = first.min(last.commits.end);
        }
        stretches.push(Stretch { commits: first..Commit::NEVER, added: self.sum() + step });
        let recent = stretches.split_off(stretches.len().saturating_sub(Self::KEPT));
        self.0 = stretches
            .into_iter()
            .filter(|stretch| is_needed(stretch.commits.clone()))
            .chain(recent)
            .collect();
    }

    fn added_to(&self, commit: Commit) -> u64 {
        self.0.iter().rfind(|stretch| stretch.commits.start <= commit).map_or(0, |stretch| stretch.added)
    }

    fn undo(&self, stepped: u64) -> Commit {
        match self.0.iter().rfind(|stretch| stretch.commits.start.0 + stretch.added <= stepped) {
            Some(stretch) => Commit((stepped - stretch.added).min(stretch.commits.end.0 - 1)),
            None if self.0.is_empty() => Commit(stepped),
            None => Commit::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lifts, PutStamp};

    const INDEX: Index = Index::Dense;

    /// It steps by 1,000 after every ten numbers, and a hold keeps commit 25.
    fn after_steps(count: u64) -> Numbering {
        let mut numbering = Numbering { offsets: PerIndex::from_fn(|_| 1_000_000), ..Numbering::default() };
        for step in 1..=count {
            numbering.steps[INDEX].take(Commit(10 * step), 1000, |commits| commits.contains(&Commit(25)));
        }
        numbering
    }

    #[test]
    fn a_number_that_was_stepped_over_names_the_unused_one_before_the_step() {
        let inner = |outer: u64| after_steps(2).inner(INDEX, Commit(1_000_000 + outer)).0;
        assert_eq!([8, 10, 1009, 1010, 1020, 2020, 9000].map(inner), [8, 9, 9, 10, 19, 20, 7000]);
    }

    #[test]
    fn a_stamp_that_was_set_back_into_a_step_is_counted_on_past_it() {
        let back = |outer: u64| after_steps(2).counted_back(INDEX, Commit(1_000_000 + outer)).0 - 1_000_000;
        assert_eq!([2020, 2019, 2015, 2008, 1900].map(back), [2020, 1019, 1015, 8, 1]);
        assert_eq!([8, 12, 1015, 1025].map(back), [8, 12, 1015, 1025]);
    }

    #[test]
    fn a_lift_puts_the_used_numbers_above_a_lost_historys_and_below_those_after_its_step() {
        let mut numbering = after_steps(2);
        let first = numbering.steps[INDEX].next_after(Commit(5)).unwrap();
        let lost = PutStamp::after(Commit(numbering.outer(INDEX, first).0 + 4000));
        assert_eq!(numbering.lift(INDEX, first, 4001), None);
        numbering.steps[INDEX].take(Commit(30), 4001, |_| false);
        let mut lifts = Lifts::default();
        lifts.add(numbering.lift(INDEX, first, 4001).unwrap());

        let stamp = |commit| PutStamp::at(numbering.outer(INDEX, Commit(commit)));
        let log = [
            stamp(9),
            lost,
            stamp(10),
            PutStamp(stamp(10).0 + 1),
            stamp(19),
            stamp(20),
            stamp(29),
            stamp(30),
        ];
        let stored = log.map(|stamp| lifts.apply(stamp));
        assert!(stored.is_sorted_by(|earlier, later| earlier < later), "{stored:?}");
        for unchanged in [PutStamp::ZERO, stamp(9), lost, stamp(30), PutStamp::MAX] {
            assert_eq!(lifts.apply(unchanged), unchanged);
        }
    }

    #[test]
    fn a_recent_or_held_commit_keeps_its_number_and_a_forgotten_one_is_never_taken_for_a_later() {
        let latest = after_steps(50);
        for commit in (1..510).map(Commit) {
            let shown = after_steps(commit.0 / 10).outer(INDEX, commit);
            if commit.0 == 25 || commit.0 >= 190 {
                assert_eq!((latest.outer(INDEX, commit), latest.inner(INDEX, shown)), (shown, commit));
            }
            assert!(latest.inner(INDEX, shown) <= commit);
        }
    }
}
