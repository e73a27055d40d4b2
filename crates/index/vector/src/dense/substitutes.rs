//! Letting neighbours that a search missed take the places of withheld rows, and no others.
//!
//! Say that a search found rows scoring 9, 7, 5 and 3, and missed two scoring 8 and 6. If the 7 is then withheld, the 6 may take
//! its place. The 8 may not, since it would pass the 7's place: if the cluster's candidates ended above that, it would push one out.

use std::collections::BTreeSet;

use super::{Standing, leaders::Noted};

/// The places that withheld rows have left, as a search goes down its bands.
#[derive(Default)]
pub(super) struct Places {
    /// Those of the higher bands that no row has taken.
    free: usize,
}

impl Places {
    /// The missed rows of the next band that may be listed, each for a withheld row of its own that scored higher. Both lists are
    /// best first. Rows that tie are taken all or none, since their order depends on how they are stored.
    pub fn fill(&mut self, found: &[Noted], all: &[Noted]) -> Vec<Noted> {
        let is_withheld = |row: &&Noted| row.standing == Standing::Withheld;
        let withheld = Vec::from_iter(found.iter().filter(is_withheld).map(|row| row.score));
        let found = BTreeSet::from_iter(found.iter().map(|row| (row.segment, row.row)));
        let is_missed = |row: &&Noted| !is_withheld(row) && !found.contains(&(row.segment, row.row));
        let missed = Vec::from_iter(all.iter().filter(is_missed).copied());
        let mut taken = Vec::new();
        for tied in missed.chunk_by(|a, b| a.score == b.score) {
            let places = self.free + withheld.partition_point(|&score| score > tied[0].score);
            if taken.len() + tied.len() <= places {
                taken.extend(tied);
            }
        }
        self.free = self.free + withheld.len() - taken.len();
        taken
    }
}
