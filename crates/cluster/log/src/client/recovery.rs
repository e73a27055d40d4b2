//! Finding out what a forced recovery has lost, and agreeing on what the partitions go on from, and closing the cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join, join_all, try_join_all};
use tidemark_core::{
    Commit, CommitStamp, Index, Lift, Partition, PerIndex, PutStamp, SlotRange, Timestamp,
    record::{BatchId, BatchRef},
};
use tidemark_wire::{
    Address, Refusal,
    batch::Slice,
    log::{Action, FetchBatches, RestoreTerms, StandIn},
    map::{GetCallers, NodeState, Role},
    recovery::{Basis, GetMissingBatches, GetRecoveries, Lack, Recoveries},
    shard::GetProgress,
};
use tokio::time::{Instant, sleep};

use super::{LogClient, LogError, fetch::MAX_CALL_BATCHES};
use crate::placement;

/// For a node to begin its reply.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl LogClient {
    /// The index's forced recoveries, with the partition's basis.
    pub async fn recoveries(
        &self,
        index: Index,
        partition: Partition,
        deadline: Instant,
    ) -> Result<Recoveries, Refusal> {
        self.ask_leader(index, &GetRecoveries { index, partition }, deadline).await.reply
    }

    /// The first offer for each recovery is chosen. `highest` is the basis's highest stamp in each index.
    pub async fn offer_basis(
        &self,
        partition: Partition,
        basis: Basis,
        highest: PerIndex<PutStamp>,
        deadline: Instant,
    ) -> Result<(), LogError> {
        let mut lifts = Box::<PerIndex<Option<Lift>>>::default();
        for index in Index::ALL {
            if let Some(last) = basis.stamps[index] {
                lifts[index] = self.lift_above(index, last.commit, highest[index], deadline).await?;
            }
        }
        let offer = Action::OfferLiftedBasis { partition, basis: Box::new(basis), lifts };
        self.order(Index::Keyword, offer, deadline).await.map(drop)
    }

    /// What makes the writes since the recovery beat the `highest` stamp of a replica that stopped at `last`, unless they
    /// do so already. It has the index take the step that this needs.
    async fn lift_above(
        &self,
        index: Index,
        last: Commit,
        highest: PutStamp,
        deadline: Instant,
    ) -> Result<Option<Lift>, LogError> {
        loop {
            let passed = self.pass_barrier(deadline).await.map_err(LogError::NotSaved)?;
            let numbering = &passed.terms.numbering;
            let Some(first) = numbering.steps[index].next_after(last) else { return Ok(None) };
            let least = highest.commit().next().0.saturating_sub(numbering.outer(index, first).0);
            if least == 0 {
                return Ok(None);
            } else if let Some(lift) = numbering.lift(index, first, least) {
                return Ok(Some(lift));
            }
            tracing::warn!(%index, "a lost history's stamps are above the log's numbers, which will jump past them");
            self.order(index, Action::Step { first, least }, deadline).await?;
        }
    }

    /// Keeps analysts out until [`Self::end_restore`].
    pub async fn begin_restore(
        &self,
        index: Index,
        terms: RestoreTerms,
        deadline: Instant,
    ) -> Result<(), LogError> {
        self.order(index, Action::BeginRestore(Box::new(terms)), deadline).await.map(drop)
    }

    pub async fn end_restore(
        &self,
        index: Index,
        backup: &str,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        self.remove_writer(index, &StandIn::Restore(backup.into()).to_string(), deadline).await
    }

    /// Keeps analysts out until [`Self::open`].
    pub async fn close(&self, deadline: Instant) -> Result<(), LogError> {
        self.order(Index::Keyword, Action::Close, deadline).await.map(drop)
    }

    /// A client that has forgotten how long the log was. A log that is now shorter refuses this one.
    pub fn afresh(&self) -> Self {
        let barrier = self.barrier.afresh(placement::voters(&self.map()));
        Self { barrier, ..Self::new(self.env.clone(), self.rpc.clone(), self.map.clone()) }
    }

    /// Closes the cluster, on the word of a node that has seen a commit which the log lacks. It tries until it succeeds.
    pub async fn report_loss(self, index: Index, seen: CommitStamp) {
        let insist = async |index, action: Action| {
            while self.afresh().order(index, action.clone(), Instant::now() + PATIENCE).await.is_err() {
                sleep(super::peers::RETRY_PAUSE).await;
            }
        };
        let notes = Index::ALL.map(|each| insist(each, Action::NoteLoss(index, seen)));
        join(insist(Index::Keyword, Action::Close), join_all(notes)).await;
    }

    /// Ends the closures that began at this commit time or earlier.
    pub async fn open(&self, through: Timestamp, deadline: Instant) -> Result<(), LogError> {
        try_join_all(Index::ALL.map(|index| self.order(index, Action::Open(through), deadline)))
            .await
            .map(drop)
    }

    pub(crate) async fn recover_again(
        &self,
        index: Index,
        stranded_at: Commit,
        lack: Option<Lack>,
        deadline: Instant,
    ) -> Result<(), LogError> {
        if let Some(lack) = lack {
            self.order(index, Action::NoteLack(lack), deadline).await?;
        }
        self.order(index, Action::RecoverAgain(stranded_at), deadline).await.map(drop)
    }

    /// The batches that the log still needs and that no log node which is up can supply, oldest first.
    pub async fn find_lost_batches(&self, index: Index) -> Result<Vec<(CommitStamp, BatchRef)>, Refusal> {
        let map = self.map();
        let nodes = Vec::from_iter(placement::log_nodes(&map).filter(|node| node.state != NodeState::Down));
        let request = GetMissingBatches { index };
        let calls =
            nodes.iter().map(|node| self.transfer(&node.address, &request, Instant::now() + PATIENCE));
        let missing = try_join_all(Vec::from_iter(calls)).await?.into_iter().flatten();
        let missing =
            BTreeMap::from_iter(missing.map(|(stamp, batch)| ((stamp.commit, batch.id), (stamp, batch))));
        let mut lost = BTreeSet::from_iter(missing.keys().map(|(_, id)| *id));
        for node in nodes {
            self.strike_off(index, &node.address, &mut lost).await?;
        }
        // These are read last, since a batch that was trimmed or given up meanwhile is on no node either.
        let trimmed = self.status(index, Instant::now() + PATIENCE).await?.trimmed;
        let recoveries = self.recoveries(index, 0.into(), Instant::now() + PATIENCE).await?;
        lost.retain(|id| !recoveries.has_lost(*id));
        Ok(missing
            .into_values()
            .filter(|(stamp, batch)| stamp.commit > trimmed && lost.contains(&batch.id))
            .collect())
    }

    /// Has the index go on without these batches, as after a forced recovery. It resumes a moment after this returns.
    pub async fn give_up_batches(
        &self,
        index: Index,
        batches: BTreeSet<BatchId>,
        deadline: Instant,
    ) -> Result<(), LogError> {
        self.order(index, Action::GiveUpBatches(batches), deadline).await.map(drop)
    }

    /// The batches of which no log node has a sound copy. It waits for the survivors, and not for the others.
    pub(crate) async fn lost_batches(
        &self,
        index: Index,
        batches: &[BatchRef],
        survivors: &BTreeSet<Address>,
    ) -> BTreeSet<BatchId> {
        let mut missing = BTreeSet::from_iter(batches.iter().map(|batch| batch.id));
        for survivor in survivors {
            while let Err(refusal) = self.strike_off(index, survivor, &mut missing).await {
                tracing::warn!(%index, %survivor, %refusal, "the forced recovery waits for this log node's batches");
                sleep(RETRY_PAUSE).await;
            }
        }
        let map = self.map();
        let lacked_by = async |node: Address| {
            let mut lacked = missing.clone();
            let _ = self.strike_off(index, &node, &mut lacked).await;
            lacked
        };
        let others =
            &BTreeSet::from_iter(placement::log_nodes(&map).map(|node| node.address.clone())) - survivors;
        // All at once, since most of them are silent.
        let lacked = join_all(others.into_iter().map(lacked_by)).await;
        lacked.iter().fold(missing, |missing, lacked| &missing & lacked)
    }

    /// Takes the batches that the node has off `missing`.
    async fn strike_off(
        &self,
        index: Index,
        node: &Address,
        missing: &mut BTreeSet<BatchId>,
    ) -> Result<(), Refusal> {
        let all = Vec::from_iter(missing.iter().copied());
        let mut rest = &all[..];
        while !rest.is_empty() {
            let batches = rest[..rest.len().min(MAX_CALL_BATCHES)].to_vec();
            let request = FetchBatches { index, batches, slots: SlotRange::ALL, commits: None };
            let copies = self.fetch(node, request, Slice::verify, Instant::now() + PATIENCE).await?;
            for (id, _) in rest.iter().zip(&copies).filter(|(_, copy)| copy.is_some()) {
                missing.remove(id);
            }
            rest = &rest[copies.len().max(1)..];
        }
        Ok(())
    }

    /// The highest commit that any shard which answers has applied.
    pub(crate) async fn furthest_shard(&self, index: Index) -> Commit {
        let (map, deadline) = (self.map(), Instant::now() + PATIENCE / 2);
        let calls = map.with_role(Role::Shard).map(|shard| self.call(&shard.address, &GetProgress, deadline));
        let reports = join_all(calls).await.into_iter().flatten();
        reports.map(|progress| progress.applied[index].commit).max().unwrap_or_default()
    }

    /// The last commit that any node which has called these log nodes has seen. Gateways can't be asked.
    pub(crate) async fn furthest_caller(&self, index: Index, log_nodes: &BTreeSet<Address>) -> Commit {
        let deadline = Instant::now() + PATIENCE / 2;
        let replies = join_all(log_nodes.iter().map(|node| self.call(node, &GetCallers, deadline))).await;
        replies.into_iter().flatten().map(|callers| callers.commits[index]).max().unwrap_or_default()
    }
}
