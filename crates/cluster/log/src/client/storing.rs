//! Storing a batch on enough log nodes, in enough zones, that it may be ordered.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use tidemark_core::{Index, record::BatchId};
use tidemark_map::Redundancy;
use tidemark_wire::{
    Address, Refusal,
    log::{SequencerStatus, StoreBatch},
    map::{ClusterMap, Member, NodeState},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    LogClient, LogError,
    peers::{RETRY_PAUSE, patience},
};
use crate::placement;

/// How much longer the last copy may take once enough are synced. This bounds the memory that a slow node
/// ties up; past it, that node fetches the batch itself.
const LAST_COPY_GRACE: Duration = Duration::from_secs(1);

/// The nodes that may be working on one batch. When all disks are slow, asking more would only slow them further.
const MAX_ASKED: usize = placement::COPIES + 2;

/// A full log keeps no slack, so it reaches back only to the replicas' last checkpoints.
const USUAL_BACKLOG_MS: u64 = 10_000;

/// Log nodes have removed their files this long after a trim.
const TRIMMING_PAUSE: Duration = Duration::from_millis(750);

/// Where each log node stands with one batch. A node that is in none of the lists can't take the batch.
struct Targets<'a> {
    needed: Redundancy,
    /// The nodes that have yet to be asked, best first.
    untried: Vec<&'a Member>,
    pending: Vec<&'a Member>,
    synced: Vec<&'a Member>,
    /// These nodes are asked again after a pause.
    failed: Vec<&'a Member>,
}

impl<'a> Targets<'a> {
    /// How many more nodes must sync the batch.
    fn lacking(&self) -> usize {
        self.needed.lacking(self.synced.iter().map(|node| &node.zone))
    }

    fn asked(&self) -> impl Iterator<Item = &'a Member> {
        self.synced.iter().chain(&self.pending).copied()
    }

    /// Whether the batch will have its copies if every pending call succeeds.
    fn are_enough_asked(&self) -> bool {
        self.needed.is_met_by(self.asked().map(|node| &node.zone))
    }

    /// Makes one more node pending and returns it, unless no untried node would help.
    fn ask_another(&mut self) -> Option<&'a Member> {
        let counts_zones = self.needed.zones > 1;
        let helps = |node: &Member| !counts_zones || self.synced.iter().all(|other| other.zone != node.zone);
        let crowding =
            |node: &Member| self.asked().filter(|other| counts_zones && other.zone == node.zone).count();
        let helpful = self.untried.iter().enumerate().filter(|(_, node)| helps(node));
        let (place, _) = helpful.min_by_key(|(_, node)| (node.state == NodeState::Down, crowding(node)))?;
        let node = self.untried.remove(place);
        self.pending.push(node);
        Some(node)
    }

    /// How many more nodes to ask, now that the pending ones are overdue.
    fn reinforcements(&self) -> usize {
        let useful_copies = self.needed.copies - self.lacking();
        MAX_ASKED.saturating_sub(self.pending.len() + useful_copies).min(self.lacking())
    }
}

impl LogClient {
    /// Returns the nodes that have synced the batch, and those that are still at it.
    pub(super) async fn store(
        &self,
        request: StoreBatch,
        id: BatchId,
        deadline: Instant,
    ) -> Result<(Vec<Address>, BTreeSet<Address>), LogError> {
        let terms = |map: &ClusterMap| {
            let nodes = Vec::from_iter(placement::log_nodes(map).map(|node| node.address.clone()));
            (placement::needed_to_order(map), nodes)
        };
        let mut maps = self.map.clone();
        loop {
            let map = maps.borrow_and_update().clone();
            // A batch that waits for nodes which are gone starts afresh once the map has others.
            let is_outdated =
                |newer: &Arc<ClusterMap>| !Arc::ptr_eq(newer, &map) && terms(newer) != terms(&map);
            tokio::select! {
                biased;
                stored = self.store_by(&map, &request, id, deadline) => return stored,
                Ok(()) = async { maps.wait_for(is_outdated).await.map(drop) } => {}
            }
        }
    }

    async fn store_by(
        &self,
        map: &ClusterMap,
        request: &StoreBatch,
        id: BatchId,
        deadline: Instant,
    ) -> Result<(Vec<Address>, BTreeSet<Address>), LogError> {
        let index = request.index;
        let patience = patience(request.batch.len());
        let needed = placement::needed_to_order(map);
        let (mut untried, doubted) = self.indexes[index].slow_for_batches.sort(map, &id.0);
        let mut pending = Vec::new();
        placement::spread(&mut pending, &mut untried);
        untried.extend(doubted.into_iter().filter(|node| placement::keeps_copies(node)));
        let mut with_room = [&pending[..], &untried[..]].concat();
        let mut targets = Targets { needed, untried, pending, synced: Vec::new(), failed: Vec::new() };

        let call = |node: &Member| self.clone().store_on(node.address.clone(), request.clone(), deadline);
        let mut calls = FuturesUnordered::from_iter(targets.asked().map(call));
        let mut to_start = 0;
        let mut has_met_full_disk = false;
        let mut cause = None;
        let mut due = Instant::now() + patience;
        while targets.lacking() > 0 {
            while (to_start > 0 || !targets.are_enough_asked())
                && let Some(node) = targets.ask_another()
            {
                calls.push(call(node));
                to_start = usize::saturating_sub(to_start, 1);
            }
            to_start = 0;
            // Past the deadline, only calls whose bytes are still moving go on.
            let is_late = Instant::now() >= deadline;
            let is_too_late = is_late && !targets.are_enough_asked();
            if has_met_full_disk
                && (is_too_late || !needed.is_met_by(with_room.iter().map(|node| &node.zone)))
            {
                return Err(LogError::DiskFull);
            } else if is_too_late {
                let too_few = || {
                    Refusal::NotReady(format!(
                        "the batch needs {needed}, which the log nodes did not store in time"
                    ))
                };
                return Err(LogError::NotSaved(cause.unwrap_or_else(too_few)));
            }
            tokio::select! {
                biased;
                Some((reply, address)) = calls.next() => {
                    let node = map.member(&address).expect("only the map's nodes are asked");
                    targets.pending.retain(|other| other.address != address);
                    let Err(refusal) = reply else {
                        targets.synced.push(node);
                        continue;
                    };
                    self.indexes[index].slow_for_batches.add(&address);
                    match refusal {
                        Refusal::DiskFull => {
                            has_met_full_disk = true;
                            with_room.retain(|other| other.address != address);
                        }
                        Refusal::DeadlinePassed => {}
                        refusal => {
                            cause = Some(refusal);
                            targets.failed.push(node);
                        }
                    }
                    match targets.ask_another() {
                        Some(node) => calls.push(call(node)),
                        None => due = due.min(Instant::now() + RETRY_PAUSE),
                    }
                }
                () = sleep_until(due.min(deadline)), if !is_late => {
                    targets.untried.append(&mut targets.failed);
                    to_start = targets.reinforcements();
                    due = Instant::now() + patience;
                }
            }
        }

        let pending = BTreeSet::from_iter(targets.pending.iter().map(|node| node.address.clone()));
        let client = self.clone();
        let mut unfinished = pending.clone();
        self.env.spawn(async move {
            let finish = async {
                while let Some((reply, node)) = calls.next().await {
                    if reply.is_ok() {
                        unfinished.remove(&node);
                    }
                }
            };
            let _ = timeout(LAST_COPY_GRACE + patience, finish).await;
            unfinished.iter().for_each(|node| client.indexes[index].slow_for_batches.add(node));
        });
        Ok((targets.synced.iter().map(|node| node.address.clone()).collect(), pending))
    }

    /// Waits if a full log is about to free `bytes`, as when a replica has just returned. Returns whether it has freed any.
    pub(super) async fn await_trimming(&self, bytes: u64, deadline: Instant) -> bool {
        let can_be_trimmed = || {
            let map = self.map();
            let ready = |partition| map.replicas(partition).filter(|it| it.state == NodeState::Ready).count();
            (0..map.settings.partitions).all(|partition| ready(partition) >= map.settings.copies_needed())
        };
        let is_overdue =
            |log: &&SequencerStatus| log.saved.time.millis_since(log.kept.since) > USUAL_BACKLOG_MS;
        let mut before = 0;
        while can_be_trimmed() && Instant::now() + 2 * TRIMMING_PAUSE < deadline {
            let logs = Index::ALL.map(|index| self.status(index, Instant::now() + TRIMMING_PAUSE));
            let Ok(logs) = try_join_all(logs).await else { break };
            let overdue_bytes = logs.iter().filter(is_overdue).map(|log| log.backlog_bytes).sum();
            let has_freed = overdue_bytes < std::mem::replace(&mut before, overdue_bytes);
            if !has_freed && overdue_bytes < bytes {
                break;
            }
            sleep(TRIMMING_PAUSE).await;
            if has_freed {
                return true;
            }
        }
        false
    }

    async fn store_on(
        self,
        node: Address,
        request: StoreBatch,
        deadline: Instant,
    ) -> (Result<(), Refusal>, Address) {
        (self.transfer(&node, &request, deadline).await, node)
    }
}
