//! Brings a partition's old keyword rows under the newest rules for words, a few at a time.
//!
//! The partition's first ready replica sends [directives](tidemark_store::Resplit) through the log for as long as such rows are left.
//! It keeps no state, so another replica, or the same one after a crash, simply goes on. It does no harm if two
//! replicas both think that the job is theirs.

use std::time::Duration;

use futures::future::join_all;
use tidemark_core::{Commit, Index, Partition};
use tidemark_env::Lane;
use tidemark_log::Submission;
use tidemark_wire::{
    Refusal,
    shard::{Room, WatchProgress},
};
use tokio::time::{Instant, sleep};

use crate::{
    replica::{Ended, Replica},
    shard::Shard,
};

/// A step of this size is about as much work as a busy partition's own writes of a tenth of a second.
const STEP_ROWS: u32 = 2048;
const STEP_TEXT_BYTES: u32 = 1 << 20;
/// After a step, the job rests this many times as long as its own replica took to apply it. So it slows down as lag grows.
const REST: u32 = 2;
const SHORTEST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(1);
const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) async fn resplit(shard: &Shard, replica: &Replica) -> Ended {
    let mut last_step = Commit::ZERO;
    loop {
        let left = count(replica);
        let has_job =
            replica.is_ready() && shard.ready_replicas(replica.partition).first() == Some(&shard.address);
        // Children must catch up with their parents, and nobody checks their disks here.
        let is_splitting = shard.map().splits.other.is_some();
        if left == 0 || !has_job || is_splitting || !can_all_go_on(shard, replica.partition, last_step).await
        {
            sleep(PAUSE).await;
            continue;
        }
        let store = replica.store.clone();
        let choose = move || store.next_resplit(STEP_ROWS, STEP_TEXT_BYTES);
        let directive = match shard.env.run(Lane::Background, choose).await {
            Ok(directive) => directive,
            Err(error) => return error.into(),
        };
        let submission = Submission { directives: vec![directive.encode()], ..Submission::default() };
        match shard.log.submit(Index::Keyword, submission, Instant::now() + SUBMIT_PATIENCE).await {
            Ok(stamp) => {
                let saved = Instant::now();
                last_step = stamp.commit;
                replica.until(|state| state.applied.keyword >= last_step).await;
                sleep((saved.elapsed() * REST).clamp(SHORTEST_REST, LONGEST_REST)).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a directive to resplit filings was not saved; trying again");
                sleep(PAUSE).await;
            }
        }
    }
}

/// Refuses unless a child can follow the log from the last checkpoint of a ready replica. That has caught up since the
/// upgrade, and so has met every directive of 0.4.0.
pub(crate) fn ensure_saved(replica: &Replica) -> Result<(), Refusal> {
    if replica.store.checkpointed().keyword < replica.state().children_start_at {
        return Err(Refusal::NotReady("the shard has yet to save the filings that it has resplit".into()));
    }
    Ok(())
}

/// Counts the documents that are left, and notes that for the status.
fn count(replica: &Replica) -> u64 {
    let left = replica.store.documents_to_resplit();
    if left != replica.state().documents_to_resplit {
        replica.update(|state| state.documents_to_resplit = left);
        if left == 0 {
            tracing::info!("every filing of this partition is under the newest rules for words");
        }
    }
    left
}

/// Whether every ready replica has applied the last step, and has disk to spare. Holds keep the rows that a step replaces.
async fn can_all_go_on(shard: &Shard, partition: Partition, last_step: Commit) -> bool {
    let deadline = Instant::now() + PAUSE;
    let can_go_on = async |address| {
        let reply = shard.rpc.call(&address, &WatchProgress { beyond: None }, deadline).await;
        reply.is_ok_and(|(it, _)| it.room == Room::Holds && it.applied.keyword.commit >= last_step)
    };
    join_all(shard.ready_replicas(partition).into_iter().map(can_go_on)).await.into_iter().all(|can| can)
}
