//! What forced recoveries have lost of one index.
//!
//! Shards, gateways and clients may have seen commits that the survivors lack, so their numbers are never used again.
//! A recovery *interrupts* the index, which makes no commit until its leader *resumes* it at a higher number.
//!
//! Old disks can lose commits with no recovery and no trace, so numbers are *skipped* after every roll call too.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Index, Timestamp,
    record::{BatchId, Record},
};
use tidemark_wire::{
    Address,
    log::{Action, Order},
    recovery::{Basis, Recoveries, Recovery},
};

use super::{Readings, Rules, Tick, Trim};

/// Every barrier's answer lists them.
const MAX_SKIPS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryBook {
    /// The survivors, while the index is interrupted.
    pub interrupted: Option<BTreeSet<Address>>,
    /// Oldest first.
    pub past: Vec<Recovery>,
    /// By partition.
    bases: BTreeMap<u16, Basis>,
    /// The next commit comes after this number.
    pub skipping_through: Commit,
    /// The numbers that were left unused after roll calls, oldest first.
    pub skipped: Vec<(Index, Range<Commit>)>,
}

impl RecoveryBook {
    /// Numbers the commit after `last`.
    pub fn number_next(&mut self, index: Index, last: Commit) -> Commit {
        let next = last.max(self.skipping_through).next();
        if next > last.next() {
            self.skipped.drain(..self.skipped.len().saturating_sub(MAX_SKIPS - 1));
            self.skipped.push((index, last.next()..next));
        }
        next
    }

    /// `last` is the last surviving commit.
    pub fn resume<'a>(
        &mut self,
        index: Index,
        (last, resumed): (Commit, Commit),
        lost_batches: BTreeSet<BatchId>,
        mut untrimmed: impl Iterator<Item = &'a Arc<Record>>,
    ) {
        // A replica that goes without a batch has other contents than were served, from that commit on.
        let incomplete = untrimmed.find(|it| it.batches.iter().any(|batch| lost_batches.contains(&batch.id)));
        let first_lost = incomplete.map_or(last.next(), |record| record.stamp.commit);
        self.past.push(Recovery { index, lost: first_lost..resumed, lost_batches });
        (self.interrupted, self.skipping_through) = (None, Commit::ZERO);
    }

    pub fn lost_around(&self, commit: Commit) -> Option<&Range<Commit>> {
        self.past
            .iter()
            .map(|recovery| &recovery.lost)
            .chain(self.skipped.iter().map(|(_, skipped)| skipped))
            .find(|lost| lost.contains(&commit))
    }

    pub fn offer_basis(&mut self, partition: u16, basis: Basis) {
        let chosen = self.bases.entry(partition).or_insert(basis);
        if !chosen.resumed.reaches(&basis.resumed) {
            *chosen = basis;
        }
    }

    pub fn of_partition(&self, partition: u16) -> Recoveries {
        Recoveries { all: self.past.clone(), basis: self.bases.get(&partition).copied() }
    }
}

/// An order for a tick of its own, which no client waits for.
pub fn sole_order(action: Action) -> Vec<Arc<Order>> {
    vec![Arc::new(Order { id: 0, expires: Commit::ZERO, action })]
}

impl Tick {
    pub fn interruption(index: Index, survivors: BTreeSet<Address>) -> Self {
        Self::without_commit(index, Action::Interrupt(survivors))
    }

    pub fn without_commit(index: Index, action: Action) -> Self {
        Self {
            rules: Rules::Format2,
            index,
            time: Timestamp::default(),
            since: None,
            retention_ms: 0,
            trim: Trim::default(),
            orders: sole_order(action),
            leads: Vec::new(),
            readings: Readings::default(),
        }
    }
}
