//! The holds of one index.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Index};
use tidemark_wire::log::{Hold, Rejection};

/// One for each of 9,000 analysts, and some to spare. A record lists every held commit when the set changes.
pub const MAX_HOLDS: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    /// Each hold with the `elapsed_ms` at which it ends. No wall clock has a say in that.
    pub(super) by_id: BTreeMap<String, (Hold, u64)>,
    /// The commits that the records have announced as held.
    pub(super) announced: BTreeSet<Commit>,
    /// Nothing changes before this `elapsed_ms`.
    pub(super) next_change_ms: u64,
}

impl Holds {
    /// `readable` is the commits that need no hold.
    pub fn place(
        &mut self,
        index: Index,
        hold: Hold,
        readable: RangeInclusive<Commit>,
        ends_ms: u64,
    ) -> Result<(), Rejection> {
        let (wanted, (oldest, newest)) = (hold.at[index], readable.into_inner());
        if wanted > newest {
            return Err(Rejection::CommitAhead { index, wanted, newest });
        }
        if wanted < oldest && !self.announced.contains(&wanted) {
            return Err(Rejection::CommitExpired { index, wanted, oldest });
        }
        if self.by_id.len() >= MAX_HOLDS {
            return Err(Rejection::TooManyHolds { limit: MAX_HOLDS as u32 });
        }
        self.by_id.insert(hold.id.clone(), (hold, ends_ms));
        self.next_change_ms = 0;
        Ok(())
    }

    pub fn release(&mut self, id: &str) -> Result<(), Rejection> {
        self.by_id.remove(id).ok_or(Rejection::NotFound)?;
        self.next_change_ms = 0;
        Ok(())
    }

    /// Ends the holds that are due, and returns the held commits if they differ from the last record's.
    pub fn advance(&mut self, index: Index, now_ms: u64) -> Option<Vec<Commit>> {
        if now_ms < self.next_change_ms {
            return None;
        }
        self.by_id.retain(|_, (_, ends_ms)| now_ms < *ends_ms);
        self.next_change_ms = self.by_id.values().map(|(_, ends_ms)| *ends_ms).min().unwrap_or(u64::MAX);
        let held = self.by_id.values().map(|(hold, _)| hold.at[index]).collect();
        let before = std::mem::replace(&mut self.announced, held);
        (before != self.announced).then(|| self.announced.iter().copied().collect())
    }

    pub fn list(&self) -> Vec<Hold> {
        self.by_id.values().map(|(hold, _)| hold.clone()).collect()
    }
}
