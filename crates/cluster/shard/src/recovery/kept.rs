//! Erases a kept copy that has missed an erasure.
//!
//! The copy may be its partition's second, so it must not be removed, and the shard may not serve while it has sealed
//! content. So it is opened beside the store in use, follows the log, and is rewritten like any other. It answers no call.

use futures::{FutureExt, future::select_all};
use tidemark_core::{Index, Partition, SlotRange};
use tidemark_env::Lane;
use tidemark_store::{Shelf, Tier};
use tidemark_wire::erasure::Goal;

use super::{store_config, until_unused};
use crate::{
    follow,
    peers::parents::Parents,
    replica::{Ended, Replica},
    rewriting::Rewriter,
    shard::Shard,
    upkeep,
};

/// Stops early if `is_wanted` completes. The copy is closed by the time that this returns.
pub(super) async fn erase(
    shard: &Shard,
    partition: Partition,
    slots: SlotRange,
    goal: Goal,
    is_wanted: impl Future<Output = ()>,
) -> Result<(), Ended> {
    let disk = shard.env.disk();
    let config = store_config(shard, slots);
    let store = shard.env.run(Lane::Background, move || Shelf::open_kept(disk, config)).await?;
    let replica = Replica::new(store, partition, slots, Parents::new(None));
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
