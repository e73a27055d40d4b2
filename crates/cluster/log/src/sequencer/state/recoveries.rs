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
    Commit, CommitStamp, Index, Level, Lifts, Partition, PerIndex, Timestamp, WholeThrough,
    record::{BatchId, Record},
};
use tidemark_wire::{
    Address,
    log::{Action, Order},
    recovery::{Basis, Recoveries, Recovery},
};

use super::{Loss, Readings, Tick, Trim};
use crate::sequencer::driver::SHORTEST_GAP;

/// Every barrier's answer lists them, so older ones are forgotten once they are below the retention floor.
const MAX_SKIPS: usize = 32;

const MS_PER_COMMIT: u64 = SHORTEST_GAP.as_millis() as u64;
/// Eight months of commits at their fastest. A clock that is years fast must not take the numbers past 32 bits.
const MOST_SKIPPED: u64 = 1 << 30;
/// For clocks that have gone back, and so can't tell how long a lost history ran. Orders in flight outlive it.
const BLIND_SKIP: u64 = 1000;

/// Numbers that were left unused after a roll call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Gap {
    index: Index,
    commits: Range<Commit>,
    /// By the commit before it.
    whole: WholeThrough,
}

impl Gap {
    /// Whether this is where the log lost `seen`, or the other indexes' commits of its time.
    fn hides(&self, index: Index, seen: CommitStamp) -> bool {
        let length_ms = (self.commits.end.0 - self.commits.start.0) * MS_PER_COMMIT;
        match index == self.index {
            true => self.commits.contains(&seen.commit),
            false => seen.time <= self.whole.seals.plus_millis(length_ms),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecoveryBook {
    /// The survivors, while the index is interrupted.
    pub interrupted: Option<BTreeSet<Address>>,
    /// Oldest first.
    pub past: Vec<Recovery>,
    /// By partition.
    bases: BTreeMap<Partition, Basis>,
    /// The next commit comes after this number.
    pub skipping_through: Commit,
    /// The voters' clock at the last skip. Commit times may stay far behind it.
    skipped_at: Timestamp,
    /// Oldest first.
    gaps: Vec<Gap>,
    /// Before the first gap that there ever was.
    whole_before_gaps: Option<WholeThrough>,
    /// Before the gaps that are known to have lost commits, until a forced recovery answers for them.
    whole_before_losses: Option<WholeThrough>,
}

impl RecoveryBook {
    /// The highest number that a history which went on from `last` can have used by `now`. Skipping no more than that
    /// keeps the promises of orders' lifetimes, which are counted in commits at the same pace.
    pub fn reachable(&self, last: CommitStamp, now: Timestamp) -> Commit {
        if now < last.time {
            return Commit(last.commit.0 + BLIND_SKIP);
        }
        let (from, since) = match (last.time..=now).contains(&self.skipped_at) {
            true => (last.commit.max(self.skipping_through), self.skipped_at),
            false => (last.commit, last.time),
        };
        Commit(from.0 + (now.millis_since(since) / MS_PER_COMMIT).min(MOST_SKIPPED))
    }

    pub fn skip(&mut self, through: Commit, now: Timestamp) {
        (self.skipping_through, self.skipped_at) = (self.skipping_through.max(through), now);
    }

    /// Numbers the commit after `last`, at which the index was `whole`.
    pub fn number_next(
        &mut self,
        index: Index,
        last: Commit,
        whole: WholeThrough,
        readable_from: Commit,
    ) -> Commit {
        let next = last.max(self.skipping_through).next();
        if next > last.next() {
            self.whole_before_gaps.get_or_insert(whole);
            let expired = self.gaps.iter().take_while(|gap| gap.commits.end <= readable_from).count();
            self.gaps.drain(..expired.min(self.gaps.len().saturating_sub(MAX_SKIPS - 1)));
            self.gaps.push(Gap { index, commits: last.next()..next, whole });
        }
        next
    }

    pub fn skipped(&self) -> Vec<(Index, Range<Commit>)> {
        self.gaps.iter().map(|gap| (gap.index, gap.commits.clone())).collect()
    }

    /// If no gap accounts for the commit, any of them may be where the loss began.
    pub fn note_loss(&mut self, index: Index, seen: CommitStamp) {
        let gap = self.gaps.iter().find(|gap| gap.hides(index, seen));
        let whole = gap.map(|gap| gap.whole).or(self.whole_before_gaps);
        self.whole_before_losses =
            whole.into_iter().chain(self.whole_before_losses).reduce(WholeThrough::earliest);
    }

    /// How far the index is whole, by the losses that witnesses have reported and by `recovered`.
    pub fn whole_through(&self, recovered: Option<WholeThrough>) -> Option<WholeThrough> {
        self.whole_before_losses.into_iter().chain(recovered).reduce(WholeThrough::earliest)
    }

    /// How far the index is whole at a forced recovery, whose surviving log alone would be whole through `surviving`.
    pub fn take_losses(&mut self, surviving: WholeThrough) -> WholeThrough {
        self.whole_before_losses.take().map_or(surviving, |whole| whole.earliest(surviving))
    }

    /// `last` is the last commit that counts as kept.
    pub fn resume<'a>(
        &mut self,
        index: Index,
        (last, resumed): (Commit, Commit),
        lost_batches: BTreeSet<BatchId>,
        mut untrimmed: impl Iterator<Item = &'a Arc<Record>>,
    ) {
        // A replica that goes without a batch has other contents than were served, from that commit on.
        let incomplete = untrimmed.find(|it| it.batches.iter().any(|batch| lost_batches.contains(&batch.id)));
        let first_lost = incomplete.map_or(last.next(), |record| record.stamp.commit.min(last.next()));
        self.past.push(Recovery { index, lost: first_lost..resumed, lost_batches });
        (self.interrupted, self.skipping_through) = (None, Commit::ZERO);
    }

    pub fn lost_around(&self, commit: Commit) -> Option<&Range<Commit>> {
        self.past
            .iter()
            .map(|recovery| &recovery.lost)
            .chain(self.gaps.iter().map(|gap| &gap.commits))
            .find(|lost| lost.contains(&commit))
    }

    /// Returns whether it is chosen. A parent and its child must have the same contents, so they never both choose.
    pub fn offer_basis(&mut self, partition: Partition, basis: Basis) -> bool {
        let mut rivals = self.bases.iter().filter(|(owner, _)| owner.overlaps(partition));
        let is_first = rivals.all(|(_, chosen)| !chosen.resumed.reaches(&basis.resumed));
        if is_first {
            self.bases.insert(partition, basis);
        }
        is_first
    }

    /// Whether there has been a recovery, and some shard has come through the last one with its files.
    pub fn has_survivor(&self) -> bool {
        let has_passed =
            |last: &Recovery| self.bases.values().any(|it| it.resumed[last.index] >= last.lost.end);
        self.past.last().is_some_and(has_passed)
    }

    pub fn of_partition(&self, partition: Partition, loss: &Loss, lifts: PerIndex<Lifts>) -> Recoveries {
        let hidden = self.gaps.iter().filter(|gap| !loss.was_named(gap.commits.start, gap.whole));
        let skipped = hidden.map(|gap| gap.commits.clone()).collect();
        // A retiring parent's may be later than its child's own.
        let bases = self.bases.iter().filter(|(owner, _)| owner.covers(partition)).map(|(_, basis)| *basis);
        Recoveries {
            all: self.past.clone(),
            whole: loss.past.clone(),
            basis: bases.max_by_key(|basis| basis.resumed.keyword),
            lifts,
            skipped,
        }
    }
}

/// An order for a tick of its own, which no client waits for.
pub fn sole_order(id: u128, action: Action) -> Vec<Arc<Order>> {
    vec![Arc::new(Order { id, expires: Commit::ZERO, action })]
}

impl Tick {
    pub fn interruption(index: Index, survivors: BTreeSet<Address>) -> Self {
        Self::without_commit(index, sole_order(0, Action::Interrupt(survivors)))
    }

    pub fn without_commit(index: Index, orders: Vec<Arc<Order>>) -> Self {
        Self {
            level: Level::OLDEST,
            index,
            time: Timestamp::default(),
            since: None,
            retention_ms: 0,
            trim: Trim::default(),
            orders,
            leads: Vec::new(),
            readings: Readings::default(),
        }
    }
}
