//! Where a replica gets commits from: its [parents](super::tree), or else the log.
//!
//! Parents are only a short cut, but every replica leaving it at once would swamp the log. So a parent that lacks
//! what was asked for says so, and its child waits with it: the cause is further up, an election say, and the
//! replica nearest to it finds the way round.
//!
//! Puts come with their stamps as the partition stores them: see [`tidemark_core::Lift`].

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_core::{
    Commit, CommitStamp, Index, Lifts, Partition,
    record::{Changes, Record},
};
use tidemark_log::LogClient;
use tidemark_rpc::CallError;
use tidemark_wire::{
    Call, Refusal,
    recovery::Recoveries,
    replica::{RelayChanges, RelayRecords},
};
use tokio::time::{Instant, sleep};

use crate::{
    peers::relay::LONGEST_WAIT,
    replica::{Ended, Replica},
    shard::Shard,
};

/// A parent that is silent for longer is in trouble.
const PARENT_PATIENCE: Duration = LONGEST_WAIT.saturating_mul(2);
/// No search waits for a replica that is catching up, and its calls are large and on new connections.
const CATCHING_UP_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than an election. Past it, one call goes to the log although the parents are well.
const UPSTREAM_PATIENCE: Duration = Duration::from_secs(4);
/// For a log that sends nothing. A long reply may take any time.
const LOG_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(25);

pub(super) struct Source<'a> {
    shard: &'a Shard,
    replica: &'a Replica,
    index: Index,
    /// They change only when a basis is chosen. Until then no replica gets past the recovery.
    lifts: Mutex<Option<Lifts>>,
}

impl<'a> Source<'a> {
    pub fn new(shard: &'a Shard, replica: &'a Replica, index: Index) -> Self {
        Self { shard, replica, index, lifts: Mutex::default() }
    }

    /// Has the lifts read again, since a basis has been chosen.
    pub fn forget_lifts(&self) {
        *self.lifts.lock() = None;
    }

    async fn lifts(&self) -> Lifts {
        if let Some(known) = self.lifts.lock().clone() {
            return known;
        }
        // The shard's own client may expect a longer log than there now is.
        let recoveries =
            recoveries_by(&self.shard.log.afresh(), Index::Keyword, self.replica.partition).await;
        self.lifts.lock().insert(recoveries.lifts[self.index].clone()).clone()
    }

    /// At least one record, from the commit after `last`.
    pub async fn records(&self, last: CommitStamp) -> Result<Vec<Arc<Record>>, Ended> {
        let (index, after) = (self.index, last.commit);
        let sound = |records: &Vec<Arc<Record>>| {
            !records.is_empty() && records.iter().all(|record| record.digest() == record.stamp.hash)
        };
        if let Some(records) = self.ask_parents(RelayRecords { index, after }).await.filter(sound) {
            return Ok(records);
        }
        self.records_in_log(last).await
    }

    pub async fn records_in_log(&self, last: CommitStamp) -> Result<Vec<Arc<Record>>, Ended> {
        loop {
            match self.shard.log.records_following(self.index, last, Instant::now() + LOG_PATIENCE).await {
                Ok(records) => return Ok(records),
                Err(Refusal::Expired { .. }) => return Err(Ended::LeftBehind(self.index)),
                Err(refusal) => tracing::debug!(index = %self.index, %refusal, "the log did not answer"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether the replica may go on from `last` to `record`. If the log has lost `last`, the cluster is closed, since
    /// other replicas may be behind the loss and know of no seal that went with it.
    pub async fn check_link(&self, last: CommitStamp, record: &Record) -> Result<(), Ended> {
        if record.continues(last) {
            return Ok(());
        }
        let is_linked = record.previous_hash == last.hash && record.may_follow(last.commit);
        let log = if is_linked { self.shard.log.clone() } else { self.shard.log.afresh() };
        if recoveries_by(&log, self.index, self.replica.partition).await.resumed() > last.commit {
            return Err(Ended::Recovered);
        } else if !is_linked {
            self.shard.env.spawn(log.report_loss(self.index, last));
            return Err(Ended::Diverged(self.index, last.commit));
        }
        Ok(())
    }

    /// Waits for the index's leader.
    pub async fn recoveries(&self) -> Recoveries {
        recoveries_by(&self.shard.log, self.index, self.replica.partition).await
    }

    /// This partition's part of each record's batches. A parent has lifted its stamps already.
    pub async fn changes(&self, records: &[Arc<Record>]) -> Result<Vec<Changes>, Ended> {
        let (index, slots) = (self.index, self.replica.slots);
        let (first, last) = (records[0].stamp, records[records.len() - 1].stamp);
        let after = Commit(first.commit.0 - 1);
        let changes = if records.iter().all(|record| record.batches.is_empty()) {
            vec![Changes::default(); records.len()]
        } else {
            let request = RelayChanges { index, slots, after, through: last.commit, hash: last.hash };
            match self.ask_parents(request).await.filter(|changes| changes.len() == records.len()) {
                Some(changes) => changes.into_iter().map(Arc::unwrap_or_clone).collect(),
                None => self.changes_in_log(records).await?,
            }
        };
        self.replica.relays[index].add_changes(records, &changes);
        Ok(changes)
    }

    pub async fn changes_in_log(&self, records: &[Arc<Record>]) -> Result<Vec<Changes>, Ended> {
        let Self { shard, replica, index, .. } = *self;
        let lifts = self.lifts().await;
        loop {
            match shard.log.changes(index, records, replica.slots, Instant::now() + LOG_PATIENCE).await {
                Ok(changes) => return Ok(lift_puts(&lifts, changes)),
                Err(Refusal::Expired { .. }) => return Err(Ended::LeftBehind(index)),
                Err(refusal) => tracing::warn!(%index, %refusal, "the shard is waiting for a batch"),
            }
            // Sealing may be too far ahead to meet the commit at which the log has resumed.
            let recoveries =
                shard.log.recoveries(index, replica.partition, Instant::now() + UPSTREAM_PATIENCE);
            let mut batches = records.iter().flat_map(|record| &record.batches);
            if recoveries.await.is_ok_and(|recoveries| batches.any(|batch| recoveries.has_lost(batch.id))) {
                return Err(Ended::Recovered);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn ask_parents<C: Call>(&self, request: C) -> Option<C::Reply> {
        let parents = &self.replica.parents;
        let patience = if self.replica.is_ready() { PARENT_PATIENCE } else { CATCHING_UP_PATIENCE };
        let (mut line, give_up) = (VecDeque::from_iter(parents.usable()), Instant::now() + UPSTREAM_PATIENCE);
        while let Some(parent) = line.pop_front().filter(|_| Instant::now() < give_up) {
            match self.shard.rpc.transfer(&parent, &request, Instant::now() + patience).await {
                Ok(reply) => return Some(reply),
                Err(CallError::Refused(Refusal::Behind { .. })) => {
                    parents.note_behind(&parent);
                    // Looking again lets go of a parent that the map has taken away meanwhile.
                    line = parents.usable().collect();
                }
                // This replica is behind what the parent keeps.
                Err(CallError::Refused(Refusal::Expired { .. })) => {}
                Err(_) => parents.note_failed(&parent),
            }
        }
        None
    }
}

/// Waits for the index's leader.
pub(super) async fn recoveries_by(log: &LogClient, index: Index, partition: Partition) -> Recoveries {
    loop {
        if let Ok(recoveries) = log.recoveries(index, partition, Instant::now() + LOG_PATIENCE).await {
            return recoveries;
        }
        sleep(RETRY_PAUSE).await;
    }
}

fn lift_puts(lifts: &Lifts, mut changes: Vec<Changes>) -> Vec<Changes> {
    for put in changes.iter_mut().flat_map(|changes| &mut changes.puts) {
        put.stamp = lifts.apply(put.stamp);
    }
    changes
}
