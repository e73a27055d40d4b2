//! Opens a kept copy beside the store in use, if it has missed an erasure or a forced recovery. It answers no call.
//!
//! - After an erasure, the shard may not serve while the copy has sealed content. The copy may be its partition's second,
//!   so it must not be removed. It follows the log, and is rewritten like any other.
//! - After a recovery, it may be the last copy of lost writes, which it [hands over](super::handover).

use futures::{FutureExt, future::select_all};
use tidemark_core::{Index, Partition, Partitioning, SLOTS, SlotRange};
use tidemark_env::Lane;
use tidemark_store::{Shelf, StoreError, Tier};
use tidemark_wire::erasure::Goal;

use super::{handover, store_config, until_unused};
use crate::{
    follow::{self, ancestry::Review},
    peers::parents::Parents,
    replica::{Ended, Replica},
    rewriting::Rewriter,
    shard::Shard,
    upkeep,
};

async fn open(shard: &Shard, partition: Partition, slots: SlotRange) -> Result<Replica, StoreError> {
    let disk = shard.env.disk();
    let config = store_config(shard, slots);
    let store = shard.env.run(Lane::Background, move || Shelf::open_kept(disk, config)).await?;
    let mut replica = Replica::new(store, partition, slots, Parents::new(None));
    replica.folder = Shelf::folder(slots);
    Ok(replica)
}

/// The name that a copy's slots have or once had. The map forgets a retired parent's.
pub(super) fn name_of(shard: &Shard, slots: SlotRange) -> Option<Partition> {
    let initial = shard.map().serving().initial;
    (1..=SLOTS / initial).find_map(|factor| {
        let partitioning = Partitioning { initial, factor };
        Some(partitioning.of_slot(slots.start)).filter(|it| partitioning.slots(*it) == slots)
    })
}

/// It opens no store.
pub(super) async fn review(shard: &Shard, partition: Partition, slots: SlotRange) -> Result<Review, Ended> {
    let saved = shard.on_disk(move |disk| Shelf::saved(disk, slots)).await;
    Ok(Box::pin(Review::of_folder(shard, partition, &Shelf::folder(slots), saved)).await?)
}

/// Fails if `is_wanted` completes first. The copy is closed by the time that this returns.
pub(super) async fn hand_over(
    shard: &Shard,
    partition: Partition,
    slots: SlotRange,
    is_wanted: impl Future<Output = ()>,
) -> Result<(), Ended> {
    let replica = open(shard, partition, slots).await?;
    let steps = async {
        match follow::check_kept(shard, &replica).await {
            // Old disks have lost its commits, so the cluster is now closed. No recovery will choose this copy.
            Ok(_) | Err(Ended::Diverged(..)) => handover::of_kept_copy(shard, &replica).await,
            Err(ended) => Err(ended),
        }
    };
    let outcome = tokio::select! {
        biased;
        () = is_wanted => Err(Ended::Reassigned),
        outcome = Box::pin(steps) => outcome,
    };
    until_unused(replica.into()).await;
    outcome
}

/// Stops early if `is_wanted` completes. The copy is closed by the time that this returns.
pub(super) async fn erase(
    shard: &Shard,
    partition: Partition,
    slots: SlotRange,
    goal: Goal,
    is_wanted: impl Future<Output = ()>,
) -> Result<(), Ended> {
    let replica = open(shard, partition, slots).await?;
    let outcome = {
        let mut tasks = Vec::new();
        for index in Index::ALL {
            tasks.push(follow::follow(shard, &replica, index).boxed());
            tasks.push(upkeep::checkpoint(shard, &replica, index).boxed());
            tasks.push(upkeep::compact(shard, &replica, index, Tier::Disk).boxed());
        }
        let rewriter = Rewriter { shard, replica: &replica, goal };
        tokio::select! {
            biased;
            () = is_wanted => Ok(()),
            outcome = rewriter.run(None) => outcome,
            (ended, ..) = select_all(tasks) => Err(ended),
        }
    };
    // An open store says with its own next checkpoints whether the disk works.
    if shard.open_replica().is_err() {
        shard.health.forget_checkpoints();
    }
    until_unused(replica.into()).await;
    outcome
}
