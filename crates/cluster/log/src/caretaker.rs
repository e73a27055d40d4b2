//! Keeps one node's batch store in step with an index's records: frees what nobody needs, and fetches what
//! this node should have. Every log node follows the records, voter or not, and looks after only itself.

mod ledger;
mod own_replica;

use std::{sync::Arc, time::Duration};

use futures::future;
use parking_lot::Mutex;
use tidemark_core::{
    Commit, CommitStamp, Index,
    record::{BatchRef, Record},
};
use tidemark_env::Env;
use tidemark_wire::{
    Address, Refusal,
    log::{CopiesStatus, Records},
    map::{ClusterMap, TrimPoint},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use self::ledger::Ledger;
pub use self::own_replica::OwnReplica;
use crate::{LogClient, placement, sequencer::one_reply, store::BatchStore};

/// Ample for the largest batch on a slow link. A call that runs out of it is made again.
const CALL_TIME: Duration = Duration::from_secs(30);

/// How often the store is checked when there is nothing to repair, or no way to.
const REPAIR_PAUSE: Duration = Duration::from_millis(250);

/// Nothing here is urgent, so records are read many at a time: a call for each commit costs more than its record.
const FOLLOW_PAUSE: Duration = Duration::from_millis(250);

/// A replica whose checkpoint is older has missed several, and will soon be older than the log's slack.
const LEFT_BEHIND_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Caretaker {
    index: Index,
    store: BatchStore,
    client: LogClient,
    trim_point: watch::Receiver<TrimPoint>,
    ledger: Arc<Mutex<Ledger>>,
}

impl Caretaker {
    pub fn start(
        env: &Env,
        index: Index,
        own: OwnReplica,
        store: BatchStore,
        client: LogClient,
        map: watch::Receiver<Arc<ClusterMap>>,
        trim_point: watch::Receiver<TrimPoint>,
    ) -> Self {
        let caretaker = Self { index, store, client, trim_point, ledger: Arc::default() };
        env.spawn(caretaker.clone().collect(own.clone(), map.clone()));
        env.spawn(caretaker.clone().repair(own.me, map));
        caretaker
    }

    pub fn status(&self) -> CopiesStatus {
        let (untrimmed, under_replicated) = self.ledger.lock().counts();
        let unfound = self.ledger.lock().count_unfound();
        CopiesStatus { disk_bytes: self.store.disk_bytes(), untrimmed, under_replicated, unfound }
    }

    pub fn missing(&self) -> Vec<(CommitStamp, BatchRef)> {
        self.ledger.lock().missing()
    }

    /// The node has all the batches that it should, of this commit and those before it.
    pub fn held_through(&self) -> Commit {
        self.ledger.lock().held_through()
    }

    /// The node has released the batches of this commit and those before it, and will not fetch them again.
    pub fn trimmed(&self) -> Commit {
        let ledger = self.ledger.lock();
        let first = ledger.records_after(Commit::ZERO).next();
        first.map_or(ledger.followed(), |first| Commit(first.stamp.commit.0 - 1))
    }

    /// A batch goes when its commit is trimmed, or when it has expired and no untrimmed record names it. The
    /// second is safe because the ledger has every untrimmed record up to the commit that it is judged by,
    /// and the sequencer orders no batch past its expiry.
    async fn collect(self, own: OwnReplica, map: watch::Receiver<Arc<ClusterMap>>) {
        let mut has_own_failed = false;
        loop {
            let after = self.ledger.lock().followed();
            let own_reply = if has_own_failed { None } else { own.records(&map, after).await };
            has_own_failed = own_reply.is_none();
            let reply = match own_reply {
                Some(reply) => reply,
                None => self.client.kept_records(self.index, after, Instant::now() + CALL_TIME).await,
            };
            if self.take_in(reply).await {
                has_own_failed = false;
                sleep(FOLLOW_PAUSE).await;
            }
        }
    }

    /// Returns whether there are no more records yet.
    async fn take_in(&self, reply: Result<Records, Refusal>) -> bool {
        match reply {
            Ok(reply) if self.ledger.lock().leads_to(&reply.records[0]) => {
                for record in &reply.records {
                    let has_skipped = record.stamp.commit > self.ledger.lock().followed().next();
                    if has_skipped && self.give_up_lost_batches().await.is_err() {
                        return false;
                    }
                    self.ledger.lock().note(record, Instant::now());
                }
                self.archive_through(self.soon_trimmed(reply.trimmed)).await;
                let mut ledger = self.ledger.lock();
                self.store.release(ledger.trim(reply.trimmed));
                let expired = self.store.take_expired(ledger.followed());
                self.store.release(expired.into_iter().filter(|id| !ledger.contains(*id)));
                return ledger.followed() >= reply.newest;
            }
            Ok(_) => {
                let commit = std::mem::take(&mut *self.ledger.lock()).followed();
                tracing::warn!(index = %self.index, %commit, "the log's history has been replaced");
                self.store.renew_expiries();
            }
            Err(Refusal::Expired { oldest, .. }) => {
                self.archive_through(oldest).await;
                self.store.release(self.ledger.lock().skip_to(oldest));
            }
            Err(_) => {}
        }
        false
    }

    /// Stops looking for the batches that a forced recovery has lost, without which the node would never be ready.
    async fn give_up_lost_batches(&self) -> Result<(), Refusal> {
        let recoveries = self.client.recoveries(self.index, 0.into(), Instant::now() + CALL_TIME).await?;
        self.ledger.lock().give_up(|id| recoveries.has_lost(id));
        Ok(())
    }

    /// While the archive is in use or about to be, it keeps ahead of trimming. The ledger is only in memory, so a record
    /// that was trimmed first would be lost if all log nodes restarted before archiving it.
    fn soon_trimmed(&self, trimmed: Commit) -> Commit {
        let TrimPoint { checkpointed, unwanted, .. } = *self.trim_point.borrow();
        let (unwanted, ledger) = (unwanted[self.index], self.ledger.lock());
        let is_wanted = unwanted < trimmed || ledger.age_after(unwanted) > LEFT_BEHIND_AFTER;
        if is_wanted { trimmed.max(checkpointed[self.index].min(ledger.held_through())) } else { trimmed }
    }

    /// Archives those of the records about to be trimmed that some replica has yet to checkpoint.
    async fn archive_through(&self, trimmed: Commit) {
        let unwanted = self.trim_point.borrow().unwanted[self.index];
        let is_trimmed = |record: &&Arc<Record>| record.stamp.commit <= trimmed;
        let wanted = self.ledger.lock().records_after(unwanted).take_while(is_trimmed).cloned().collect();
        self.store.add_to_archive(wanted).await;
    }

    /// Some of the trimmed records after `after`, or none. A record leaves the ledger only once it is archived.
    pub async fn archived(&self, after: Commit) -> Vec<Arc<Record>> {
        let noted = {
            let ledger = self.ledger.lock();
            let mut records = ledger.records_after(after).peekable();
            records.peek().is_some_and(|first| first.may_follow(after)).then(|| one_reply(records))
        };
        match noted {
            Some(records) if records[0].stamp.commit == after.next() => records,
            // The numbers in between were either skipped or archived.
            _ => {
                let archived = self.store.archived_records(after).await;
                if archived.is_empty() { noted.unwrap_or_default() } else { archived }
            }
        }
    }

    async fn repair(self, me: Address, map: watch::Receiver<Arc<ClusterMap>>) {
        let mut checked_under = None;
        loop {
            let nodes = placement::log_nodes_seen_by(&me, &map.borrow());
            let lacks = |batch: &BatchRef| {
                !self.store.contains(batch.id) && placement::keepers(batch, &nodes).any(|node| *node == me)
            };
            let (more_to_check, missing) = {
                let mut ledger = self.ledger.lock();
                let conditions = Some((nodes.clone(), self.store.damaged()));
                if checked_under != conditions {
                    ledger.check_all_again(Instant::now());
                    checked_under = conditions;
                }
                (ledger.check(Instant::now(), lacks), ledger.next_missing(lacks))
            };
            if self.copy(&missing).await || more_to_check {
                tokio::task::yield_now().await;
            } else {
                sleep(REPAIR_PAUSE).await;
            }
        }
    }

    /// Returns whether it stored any of the batches.
    async fn copy(&self, batches: &[BatchRef]) -> bool {
        let bytes: u64 = batches.iter().map(|batch| u64::from(batch.bytes)).sum();
        if batches.is_empty() || self.store.room().await < bytes {
            return false;
        }
        let fetched = self.client.whole_batches(self.index, batches, Instant::now() + CALL_TIME).await;
        if fetched.is_empty() {
            self.ledger.lock().note_unfound(batches);
        }
        let stored = future::join_all(fetched.into_iter().map(|batch| self.store.store(batch))).await;
        stored.iter().any(Result::is_ok)
    }
}
