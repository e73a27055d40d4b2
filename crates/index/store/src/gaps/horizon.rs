//! Which closed gaps are kept.
//!
//! A view that includes the event which closed a gap has no use for it, and nor has one whose commits are all earlier than
//! the gap's time. So a hold keeps only the gaps from about its own time or before, and none for the filings that come later.
//!
//! The store does not know which held commits belong together, and a search may name any three. A view whose commits are
//! more than [`SPREAD_MS`] apart may therefore need gaps that are gone, and goes through the table for those.

use std::sync::Arc;

use tidemark_core::{CommitStamp, Commits, Index, PerIndex, Timestamp, View};

/// The newest commits of the three indexes are within a quarter of a second of each other, unless one index lags.
const SPREAD_MS: u64 = 2000;

#[derive(Clone, Default)]
pub struct Horizon {
    pub floor: Commits,
    /// The held commits below each floor, ascending.
    pub held: PerIndex<Arc<[CommitStamp]>>,
}

impl Horizon {
    /// A gap of this time or later is kept only if this view lacks the event that closed it.
    pub fn oldest_for(&self, since: Timestamp) -> View {
        let at = Commits::from_fn(|index| {
            let held = &self.held[index];
            let first = held.partition_point(|stamp| stamp.time.plus_millis(SPREAD_MS) < since);
            held.get(first).map_or(self.floor[index], |stamp| stamp.commit.min(self.floor[index]))
        });
        View { at, seals: at }
    }

    /// The time up to which a readable view finds all its gaps, if it may not find them all. `times` are those of its commits.
    pub fn complete_through(&self, view: &View, times: PerIndex<Timestamp>) -> Option<Timestamp> {
        let held = Index::ALL.into_iter().filter(|&index| view.at[index] < self.floor[index]);
        held.map(|index| times[index].plus_millis(SPREAD_MS)).min()
    }
}
