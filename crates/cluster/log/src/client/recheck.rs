//! Making sure that a batch still has its copies once it is ordered.
//!
//! Log nodes repair only the batches that a record names. So while a client is held up between storing and ordering, disks
//! can be replaced one after another, and each become ready without the batch. A disk that is replaced after the commit is
//! not ready until it has its share. So one look after the commit is enough.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tidemark_core::{Commit, Index, SlotRange, record::BatchRef};
use tidemark_wire::{
    Refusal,
    log::{FetchBatches, StoreBatch},
};
use tokio::time::Instant;

use super::{LogClient, LogError};
use crate::placement;

/// A holder that is silent for this long does not count.
const TIME_TO_ASK: Duration = Duration::from_secs(1);

impl LogClient {
    /// Stores the batch of `commit` again, if too few of its holders have it.
    pub(super) async fn recheck(
        &self,
        request: StoreBatch,
        batch: &BatchRef,
        commit: Commit,
        deadline: Instant,
    ) -> Result<(), LogError> {
        if self.has_copies(request.index, batch).await {
            return Ok(());
        }
        // The shards have what is trimmed.
        let status = self.status(request.index, Instant::now() + TIME_TO_ASK).await;
        if status.is_ok_and(|status| status.trimmed >= commit) {
            return Ok(());
        }
        let stored = self.store(request, batch.id, deadline.max(Instant::now() + TIME_TO_ASK)).await;
        let too_few = |_| LogError::Unknown(Refusal::InDoubt("its batch has too few copies".into()));
        stored.map(drop).map_err(too_few)
    }

    async fn has_copies(&self, index: Index, batch: &BatchRef) -> bool {
        let (map, deadline) = (self.map(), Instant::now() + TIME_TO_ASK);
        let slots = SlotRange { start: 0, end: 1 };
        let request = &FetchBatches { index, batches: vec![batch.id], slots, commits: None };
        let holders = batch.holders.iter().filter_map(|address| map.member(address));
        let mut answers = FuturesUnordered::from_iter(
            holders.map(|node| async move { (self.transfer(&node.address, request, deadline).await, node) }),
        );
        let mut zones = Vec::new();
        while let Some((slices, node)) = answers.next().await {
            if matches!(slices.as_deref(), Ok([Some(_)])) {
                zones.push(&node.zone);
            }
            if placement::needed_to_order(&map).is_met_by(zones.iter().copied()) {
                return true;
            }
        }
        false
    }
}
