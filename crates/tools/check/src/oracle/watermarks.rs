//! The source time that one index must report: the least of its writers' last watermarks.

use std::{collections::BTreeMap, ops::RangeInclusive};

use tidemark_core::{Commit, Timestamp};

/// Each writer's watermarks, by the last and the first commit that each may have landed in.
#[derive(Default)]
pub struct Watermarks(BTreeMap<usize, BTreeMap<(Commit, Commit), Vec<Timestamp>>>);

impl Watermarks {
    pub fn landed(&mut self, writer: usize, time: Timestamp, commits: RangeInclusive<Commit>) {
        self.0.entry(writer).or_default().entry((*commits.end(), *commits.start())).or_default().push(time);
    }

    /// There is more than one only if the order of two of a writer's batches cannot be told from outside.
    pub fn source_times(&self, commit: Commit) -> Vec<Timestamp> {
        let lasts = self.0.values().map(|marks| {
            let mut surely_by = Commit::ZERO;
            let may_be_last =
                marks.range(..=(commit, Commit::NEVER)).rev().take_while(|((latest, earliest), _)| {
                    surely_by = surely_by.max(*earliest);
                    *latest >= surely_by
                });
            Vec::from_iter(may_be_last.flat_map(|(_, times)| times).copied())
        });
        let lasts: Vec<_> = lasts.collect();
        let highest = lasts.iter().filter_map(|times| times.iter().max()).min();
        lasts.iter().flatten().filter(|&time| Some(time) <= highest).copied().collect()
    }

    /// Drops the watermarks that had surely been replaced by `horizon`.
    pub fn forget(&mut self, horizon: Commit) {
        for marks in self.0.values_mut() {
            if let Some((&(_, earliest), _)) = marks.range(..=(horizon, Commit::NEVER)).next_back() {
                *marks = marks.split_off(&(earliest, Commit::ZERO));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_watermark_counts_and_only_an_unknown_order_leaves_a_choice() {
        let mut marks = Watermarks::default();
        for (writer, time, commit) in [(0, 50, 1), (1, 60, 1), (0, 40, 2), (0, 70, 4), (0, 45, 4), (0, 80, 5)]
        {
            marks.landed(writer, Timestamp(time), Commit(commit)..=Commit(commit));
        }
        let at = |commit| Vec::from_iter(marks.source_times(Commit(commit)).iter().map(|time| time.0));
        assert_eq!([0, 1, 3, 4, 5].map(at), [vec![], vec![50], vec![40], vec![45, 60], vec![60]]);
    }
}
