//! Tells which copies on this disk have yet to [hand over](super::handover).
//!
//! They may hold the last record of a delete, so a closed cluster is not opened before they have. The answer comes from
//! the disk and the log each time, since a shard may not have noticed the last recovery yet.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_core::{Commits, Index, Partition, SlotRange};
use tidemark_rpc::{CallError, Router};
use tidemark_store::{FOLDER, Shelf, StoreError};
use tidemark_wire::{Address, Refusal, map::NodeState, recovery::OwesHandover, shard::GetProgress};
use tokio::time::{Instant, timeout};

use super::{has_parcels, kept};
use crate::{follow::ancestry::Review, replica::Ended, shard::Shard};

/// For a barrier and a call to each leader, between distant sites too.
const REVIEW_TIME: Duration = Duration::from_secs(5);
const CALL_TIME: Duration = Duration::from_secs(1);

/// What a kept copy owes the log before it may go.
#[derive(PartialEq)]
pub(super) enum Debt {
    None,
    /// For the recoveries up to those that resumed at these commits.
    Handover(Partition, Commits),
    /// The log or the disk did not answer.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Debts {
    /// Where the indexes had last resumed when each kept copy handed over.
    pub(super) handed_over: Mutex<BTreeMap<SlotRange, Commits>>,
    /// The store in use, if any, has nothing more to give: it is being refilled, or the shard has left its partition.
    is_store_spent: AtomicBool,
}

impl Debts {
    pub(super) fn set_store_spent(&self, is_spent: bool) {
        self.is_store_spent.store(is_spent, Relaxed);
    }
}

pub(crate) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    shard.route(router, async |shard, OwesHandover, _| {
        Box::pin(owes_handover(&shard)).await.map_err(|error| Refusal::NotReady(error.to_string()))
    });
}

async fn owes_handover(shard: &Shard) -> Result<bool, StoreError> {
    let shelf = shard.on_disk(Shelf::read).await?;
    let mut kept = shelf.kept;
    kept.retain(|&slots| !servers(shard, slots).is_empty());
    if let Some(slots) = shelf.in_use
        && store_owes(shard).await?
        && may_be_passed_over(shard, slots).await
    {
        return Ok(true);
    }
    Ok(is_any_owed(shard, kept).await || shard.ready_replica().is_err() && has_parcels(shard).await)
}

/// The running shards that have a serving partition with some of these slots. If there are none, nothing of the slots is
/// shown, and a handover could not end.
fn servers(shard: &Shard, slots: SlotRange) -> Vec<Address> {
    let map = shard.map();
    let serving = kept::name_of(shard, slots).into_iter().flat_map(|copy| map.serving().overlapping(copy));
    let running = serving.flat_map(|it| map.holders(it)).filter(|it| it.state != NodeState::Down);
    running.map(|it| it.address.clone()).collect()
}

/// Whether another shard may answer for the slots of the store in use. A peer with no open store does not: it will copy
/// this one, or leave the basis to the one that is further on.
async fn may_be_passed_over(shard: &Shard, slots: SlotRange) -> bool {
    let is_peer = kept::name_of(shard, slots).is_some_and(|it| shard.map().serving().has(it));
    let deadline = Instant::now() + CALL_TIME;
    let may_answer = async |other: Address| {
        !is_peer
            || !matches!(shard.rpc.call(&other, &GetProgress, deadline).await, Err(CallError::Refused(_)))
    };
    let others = servers(shard, slots).into_iter().filter(|it| *it != shard.address);
    join_all(others.map(may_answer)).await.contains(&true)
}

async fn store_owes(shard: &Shard) -> Result<bool, StoreError> {
    match shard.open_replica().map(|replica| (replica.partition, replica.store.sealed())) {
        Ok((partition, last)) => Ok(Review::of_folder(shard, partition, FOLDER, last).await?.must_rejoin()),
        Err(_) => Ok(!shard.debts.is_store_spent.load(Relaxed)),
    }
}

/// Whether any of these kept copies may be the last of some lost writes.
pub(super) async fn is_any_owed(shard: &Shard, kept: impl IntoIterator<Item = SlotRange>) -> bool {
    join_all(kept.into_iter().map(|slots| of_kept_copy(shard, slots)))
        .await
        .iter()
        .any(|it| *it != Debt::None)
}

pub(super) async fn of_kept_copy(shard: &Shard, slots: SlotRange) -> Debt {
    let Some(partition) = kept::name_of(shard, slots) else { return Debt::None };
    let review = match timeout(REVIEW_TIME, kept::review(shard, partition, slots)).await {
        Ok(Ok(review)) => review,
        Ok(Err(ended)) if is_damage(&ended) => return Debt::None,
        _ => return Debt::Unknown,
    };
    let may_have_lost_writes =
        review.must_rejoin() || Index::ALL.iter().any(|&index| review.hidden_loss(index).is_some());
    match may_have_lost_writes && shard.debts.handed_over.lock().get(&slots) != Some(&review.resumed()) {
        true => Debt::Handover(partition, review.resumed()),
        false => Debt::None,
    }
}

pub(super) fn is_damage(ended: &Ended) -> bool {
    matches!(
        ended,
        Ended::Unreadable { .. } | Ended::Store(StoreError::Damaged { .. } | StoreError::Mismatch(_))
    )
}
