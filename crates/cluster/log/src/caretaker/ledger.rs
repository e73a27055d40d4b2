//! The batches that an index's untrimmed records name, and which of them this node is missing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
    time::Duration,
};

use tidemark_core::{
    Commit, CommitStamp,
    record::{BatchId, BatchRef, Record},
};
use tokio::time::Instant;

/// A batch is ordered once two copies are synced. The third gets this long to arrive from the gateway.
const SETTLING: Duration = Duration::from_secs(1);

/// A few milliseconds' work, after which other tasks get a turn.
const CHECKS_AT_ONCE: usize = 4096;

/// What one round of repair holds in memory, unless a single batch is larger.
const REPAIR_BYTES: u64 = 8 << 20;

/// A batch, and the commit that names it.
type Ordered = (Commit, BatchId);

#[derive(Default)]
pub struct Ledger {
    /// Every untrimmed record up to this one has been noted.
    followed: Commit,
    /// Of the record at `followed`, unless that was skipped.
    hash: Option<u64>,
    batches: BTreeMap<BatchId, BatchRef>,
    /// In order, up to `followed`.
    records: VecDeque<Arc<Record>>,
    /// Batches to look for in the store, oldest first, each with the time from which it counts as missing.
    unchecked: VecDeque<(Instant, Ordered)>,
    missing: BTreeSet<Ordered>,
    /// Those of `missing` that no node supplied when they were last sought. It may list others that are missing no more.
    unfound: BTreeSet<BatchId>,
    /// Repair goes round `missing`, so that a batch that nobody has blocks no other.
    last_tried: Option<Ordered>,
}

impl Ledger {
    pub fn followed(&self) -> Commit {
        self.followed
    }

    /// The node has been found to have all that it should of this commit and those before it.
    pub fn held_through(&self) -> Commit {
        let doubtful = self.unchecked.front().map(|(_, batch)| batch).into_iter().chain(self.missing.first());
        doubtful.map(|(commit, _)| Commit(commit.0 - 1)).fold(self.followed, Commit::min)
    }

    pub fn leads_to(&self, next: &Record) -> bool {
        self.hash.is_none_or(|hash| hash == next.previous_hash)
    }

    pub fn note(&mut self, record: &Arc<Record>, now: Instant) {
        (self.followed, self.hash) = (record.stamp.commit, Some(record.stamp.hash));
        for batch in &record.batches {
            self.batches.insert(batch.id, batch.clone());
            self.unchecked.push_back((now + SETTLING, (record.stamp.commit, batch.id)));
        }
        self.records.push_back(record.clone());
    }

    /// The noted records after a commit that have not been trimmed.
    pub fn records_after(&self, after: Commit) -> impl Iterator<Item = &Arc<Record>> {
        self.records.range(self.records.partition_point(|record| record.stamp.commit <= after)..)
    }

    /// How long before the newest noted record the first after a commit was made.
    pub fn age_after(&self, after: Commit) -> Duration {
        let ends = self.records_after(after).next().zip(self.records.back());
        Duration::from_millis(ends.map_or(0, |(first, last)| last.stamp.elapsed_ms - first.stamp.elapsed_ms))
    }

    /// Forgets the batches up to a commit, and returns them.
    pub fn trim(&mut self, through: Commit) -> Vec<BatchId> {
        let mut trimmed = Vec::new();
        while let Some(record) = self.records.pop_front_if(|record| record.stamp.commit <= through) {
            for batch in &record.batches {
                self.batches.remove(&batch.id);
                self.missing.remove(&(record.stamp.commit, batch.id));
                trimmed.push(batch.id);
            }
        }
        trimmed
    }

    /// Moves past records that were trimmed before they could be read.
    pub fn skip_to(&mut self, oldest: Commit) -> Vec<BatchId> {
        (self.followed, self.hash) = (Commit(oldest.0 - 1), None);
        self.trim(self.followed)
    }

    pub fn give_up(&mut self, is_lost: impl Fn(BatchId) -> bool) {
        self.batches.retain(|&id, _| !is_lost(id));
        self.missing.retain(|&(_, id)| !is_lost(id));
    }

    pub fn contains(&self, id: BatchId) -> bool {
        self.batches.contains_key(&id)
    }

    /// How many batches are untrimmed, and how many are missing.
    pub fn counts(&self) -> (u64, u64) {
        (self.batches.len() as u64, self.missing.len() as u64)
    }

    pub fn note_unfound(&mut self, batches: &[BatchRef]) {
        self.unfound.extend(batches.iter().map(|batch| batch.id));
        self.unfound.retain(|id| self.batches.contains_key(id));
    }

    pub fn count_unfound(&self) -> u64 {
        self.missing.iter().filter(|(_, id)| self.unfound.contains(id)).count() as u64
    }

    /// The missing batches, each with the commit that names it.
    pub fn missing(&self) -> Vec<(CommitStamp, BatchRef)> {
        let all =
            self.records.iter().flat_map(|record| record.batches.iter().map(|batch| (record.stamp, batch)));
        let missing = all.filter(|(stamp, batch)| self.missing.contains(&(stamp.commit, batch.id)));
        missing.map(|(stamp, batch)| (stamp, batch.clone())).collect()
    }

    pub fn check_all_again(&mut self, now: Instant) {
        let ordered = |record: &Arc<Record>| {
            Vec::from_iter(record.batches.iter().map(|batch| (now, (record.stamp.commit, batch.id))))
        };
        self.unchecked = self.records.iter().flat_map(ordered).collect();
    }

    /// Checks some of the batches that have arrived or are due. Returns whether more may be.
    pub fn check(&mut self, now: Instant, lacks: impl Fn(&BatchRef) -> bool) -> bool {
        for _ in 0..CHECKS_AT_ONCE {
            let Some(&(due, (commit, id))) = self.unchecked.front() else { return false };
            if self.batches.get(&id).is_some_and(&lacks) {
                if now < due {
                    return false;
                }
                self.missing.insert((commit, id));
            }
            self.unchecked.pop_front();
        }
        true
    }

    /// The missing batches to fetch next.
    pub fn next_missing(&mut self, lacks: impl Fn(&BatchRef) -> bool) -> Vec<BatchRef> {
        let start = self.last_tried.unwrap_or((Commit::ZERO, BatchId([0; 16])));
        let round = self.missing.range((Excluded(start), Unbounded)).chain(self.missing.range(..=start));
        let (mut chosen, mut bytes) = (Vec::new(), 0);
        for (commit, id) in round.take(CHECKS_AT_ONCE).copied().collect::<Vec<_>>() {
            if !lacks(&self.batches[&id]) {
                self.missing.remove(&(commit, id));
            } else if bytes < REPAIR_BYTES {
                bytes += u64::from(self.batches[&id].bytes);
                chosen.push(self.batches[&id].clone());
                self.last_tried = Some((commit, id));
            }
        }
        chosen
    }
}
