//! The holds of one index.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Index, Level, record::HeldChange};
use tidemark_wire::log::{Hold, Owner, Rejection};

/// For one owner: one for each of 9,000 analysts who share a key, and some to spare.
pub const MAX_OWN_HOLDS: usize = 10_000;

/// For all keys together. A key may add a hold only while it has fewer than there are places free, so however
/// many it asks for, it leaves as many places as it takes.
pub const MAX_HOLDS: usize = 40_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    /// Each hold with the `elapsed_ms` at which it ends. No wall clock has a say in that.
    pub(super) by_id: BTreeMap<String, (Hold, u64)>,
    /// How many of those each owner has. None has 0.
    pub(super) owned: BTreeMap<Owner, usize>,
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
        let own = self.count(&hold.owner);
        let free = MAX_HOLDS.saturating_sub(self.by_id.len() - self.count(&Owner::Backup));
        if own >= MAX_OWN_HOLDS || (own >= free && hold.owner != Owner::Backup) {
            return Err(Rejection::TooManyHolds { limit: own as u32 });
        }
        *self.owned.entry(hold.owner.clone()).or_default() += 1;
        if let Some((replaced, _)) = self.by_id.insert(hold.id.clone(), (hold, ends_ms)) {
            uncount(&mut self.owned, &replaced.owner);
        }
        self.next_change_ms = 0;
        Ok(())
    }

    fn count(&self, owner: &Owner) -> usize {
        self.owned.get(owner).copied().unwrap_or(0)
    }

    pub fn release(&mut self, id: &str, owner: Option<&Owner>) -> Result<(), Rejection> {
        let (hold, _) =
            self.by_id.get(id).filter(|(hold, _)| is_of(hold, owner)).ok_or(Rejection::NotFound)?;
        uncount(&mut self.owned, &hold.owner);
        self.by_id.remove(id);
        self.next_change_ms = 0;
        Ok(())
    }

    /// Ends the holds on this commit and later ones.
    pub fn release_from(&mut self, index: Index, first: Commit) {
        for (_, (hold, _)) in self.by_id.extract_if(.., |_, (hold, _)| hold.at[index] >= first) {
            uncount(&mut self.owned, &hold.owner);
        }
        self.next_change_ms = 0;
    }

    /// Ends the holds that are due, and returns how the held commits differ from the last record's.
    pub fn advance(&mut self, level: Level, index: Index, now_ms: u64) -> HeldChange {
        if now_ms < self.next_change_ms {
            return HeldChange::Same;
        }
        for (_, (hold, _)) in self.by_id.extract_if(.., |_, (_, ends_ms)| now_ms >= *ends_ms) {
            uncount(&mut self.owned, &hold.owner);
        }
        self.next_change_ms = self.by_id.values().map(|(_, ends_ms)| *ends_ms).min().unwrap_or(u64::MAX);
        let held = self.by_id.values().map(|(hold, _)| hold.at[index]).collect();
        let before = std::mem::replace(&mut self.announced, held);
        match level {
            _ if before == self.announced => HeldChange::Same,
            Level::L1 => HeldChange::All(self.announced.iter().copied().collect()),
            _ => HeldChange::Some {
                added: self.announced.difference(&before).copied().collect(),
                removed: before.difference(&self.announced).copied().collect(),
            },
        }
    }

    pub fn list(&self, owner: Option<&Owner>) -> Vec<Hold> {
        self.by_id.values().map(|(hold, _)| hold).filter(|hold| is_of(hold, owner)).cloned().collect()
    }
}

/// `None` stands for any owner.
fn is_of(hold: &Hold, owner: Option<&Owner>) -> bool {
    owner.is_none_or(|owner| hold.owner == *owner)
}

fn uncount(owned: &mut BTreeMap<Owner, usize>, owner: &Owner) {
    match owned.get_mut(owner) {
        Some(count @ 2..) => *count -= 1,
        _ => drop(owned.remove(owner)),
    }
}
