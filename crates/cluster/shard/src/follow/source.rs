//! Where a replica gets commits from.
//!
//! The first few replicas of a partition read the log. The rest hang from them in a tree, so that the log
//! nodes' work does not grow with the number of replicas. The tree is only a short cut: a replica whose
//! parent fails it, or whose map is out of date, reads the log for a while.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_core::{Commit, Index};
use tidemark_rpc::CallError;
use tidemark_wire::{
    Address, Call, Refusal,
    record::{Changes, Record},
    replica::{RelayChanges, RelayRecords},
};
use tokio::time::{Instant, sleep};

use crate::{
    Shard,
    replica::{Ended, Replica},
};

/// As many as the copies, so that a cluster of the usual size has no tree.
const ROOTS: usize = 3;
/// Gives 125 replicas a depth of three.
const CHILDREN: usize = 4;
/// An idle index commits every 250 ms at most, so a parent that is silent for longer is in trouble.
const PARENT_PATIENCE: Duration = Duration::from_millis(400);
const PARENT_REST: Duration = Duration::from_secs(5);
const LOG_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// The place of a replica's parent among the ready replicas, or `None` for a root.
fn parent_of(place: usize) -> Option<usize> {
    place.checked_sub(ROOTS).map(|place| place / CHILDREN)
}

pub(super) struct Source<'a> {
    shard: &'a Shard,
    replica: &'a Replica,
    index: Index,
    tree: Mutex<Tree>,
}

/// This replica's place in the tree, as of one version of the map.
#[derive(Default)]
struct Tree {
    map_version: Option<u64>,
    parent: Option<Address>,
    avoid_parent_until: Option<Instant>,
}

impl<'a> Source<'a> {
    pub fn new(shard: &'a Shard, replica: &'a Replica, index: Index) -> Self {
        Self { shard, replica, index, tree: Mutex::default() }
    }

    /// At least one record, from the commit after `after`.
    pub async fn records(&self, after: Commit) -> Result<Vec<Arc<Record>>, Ended> {
        let index = self.index;
        let sound = |records: &Vec<Arc<Record>>| {
            !records.is_empty() && records.iter().all(|record| record.digest() == record.stamp.hash)
        };
        if let Some(records) = self.ask_parent(RelayRecords { index, after }).await.filter(sound) {
            return Ok(records);
        }
        Ok(self.ask_log(|deadline| self.shard.log.records(index, after, deadline)).await?.records)
    }

    /// This partition's part of each record's batches.
    pub async fn changes(&self, records: &[Arc<Record>]) -> Result<Vec<Changes>, Ended> {
        let (index, slots) = (self.index, self.replica.slots);
        let (first, last) = (records[0].stamp, records[records.len() - 1].stamp);
        let after = Commit(first.commit.0 - 1);
        let changes = if records.iter().all(|record| record.batches.is_empty()) {
            vec![Changes::default(); records.len()]
        } else {
            let request = RelayChanges { index, slots, after, through: last.commit, hash: last.hash };
            match self.ask_parent(request).await.filter(|changes| changes.len() == records.len()) {
                Some(changes) => changes.into_iter().map(Arc::unwrap_or_clone).collect(),
                None => {
                    self.ask_log(|deadline| self.shard.log.changes(index, records, slots, deadline)).await?
                }
            }
        };
        self.replica.relays[index].add_changes(&changes);
        Ok(changes)
    }

    async fn ask_log<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        ask: impl Fn(Instant) -> F,
    ) -> Result<T, Ended> {
        loop {
            match ask(Instant::now() + LOG_PATIENCE).await {
                Ok(answer) => return Ok(answer),
                Err(Refusal::Expired { .. }) => return Err(Ended::LeftBehind(self.index)),
                Err(refusal) => tracing::debug!(index = %self.index, %refusal, "the log did not answer"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn ask_parent<C: Call>(&self, request: C) -> Option<C::Reply> {
        let parent = self.parent()?;
        match self.shard.rpc.call(&parent, &request, Instant::now() + PARENT_PATIENCE).await {
            Ok(reply) => return Some(reply),
            // The parent is well; this replica is behind what it keeps.
            Err(CallError::Refused(Refusal::Expired { .. })) => {}
            Err(_) => self.tree.lock().avoid_parent_until = Some(Instant::now() + PARENT_REST),
        }
        None
    }

    fn parent(&self) -> Option<Address> {
        let mut tree = self.tree.lock();
        let version = self.shard.map.borrow().version;
        if tree.map_version.replace(version) != Some(version) {
            let ready = self.shard.ready_replicas(self.replica.partition);
            let place = ready.iter().position(|address| *address == self.shard.address);
            tree.parent = place.and_then(parent_of).map(|parent| ready[parent].clone());
            let has_children = place.is_some_and(|place| ROOTS + place * CHILDREN < ready.len());
            self.replica.relays[self.index].set_wanted(has_children);
        }
        tree.parent.clone().filter(|_| tree.avoid_parent_until.is_none_or(|until| until <= Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_roots_read_the_log_and_no_parent_has_many_children() {
        let parents: Vec<_> = (0..125).map(parent_of).collect();
        assert_eq!(parents.iter().filter(|parent| parent.is_none()).count(), ROOTS);
        for place in 0..125 {
            assert!(parents[place].is_none_or(|parent| parent < place));
            assert!(parents.iter().filter(|&&parent| parent == Some(place)).count() <= CHILDREN);
            assert!(std::iter::successors(Some(place), |&place| parents[place]).count() <= 4);
        }
    }
}
