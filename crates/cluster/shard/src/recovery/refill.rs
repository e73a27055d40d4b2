//! Replaces a store that is damaged or older than the log.
//!
//! The old files go only once there is a source: peers to [copy](super::copy), or a log that still starts at commit 1.
//!
//! A split's child is filled in the same way, from a parent that cuts each file down to the child's slots.

use std::{convert::Infallible, time::Duration};

use futures::future::try_join_all;
use tidemark_core::{Commit, Commits, Index, Partition, SlotRange};
use tidemark_env::Disk;
use tidemark_rpc::CallError;
use tidemark_store::{Store, StoreError};
use tidemark_wire::{Address, Refusal, log::SequencerStatus};
use tokio::time::{Instant, sleep};

use super::copy::{self, CALL_PATIENCE, CHUNK_BYTES, CopyError};
use crate::{follow::tree, health::Task, shard::Shard};

const RETRY_PAUSE_MS: u64 = 500;
/// A shard whose disk takes no copy leaves its peers' few loans to others.
const FAILING_PAUSE: Duration = Duration::from_secs(5);
const LOG_POLL: Duration = Duration::from_secs(2);
/// A log that holds less than this can be replayed by any number of replicas.
const SMALL_LOG_BYTES: u64 = 4 << 20;

/// Whether an empty store should be copied even if the log is whole: in a crowd, each would read all of it.
/// A split's child never starts from the log, whose early directives and recoveries were for its parent.
pub(super) async fn spares_the_log(shard: &Shard, store: &Store, partition: Partition) -> bool {
    let has_peers = || shard.ready_replicas(partition).iter().any(|peer| *peer != shard.address);
    let bytes = |log: &SequencerStatus| log.backlog_bytes + log.kept.archived_bytes;
    let is_large = |logs: [SequencerStatus; 3]| logs.iter().map(bytes).sum::<u64>() > SMALL_LOG_BYTES;
    store.applied() == Commits::default()
        && (partition.factor > 1
            || tree::is_crowded(&shard.map(), partition)
                && has_peers()
                && logs(shard).await.is_none_or(is_large))
}

/// Returns once the store is worth opening again, with a peer that it came from, or once the shard has been
/// given another partition. If the trouble is an `unreadable` file, the store stays as it is should that pass.
pub(super) async fn refill(
    shard: &Shard,
    partition: Partition,
    slots: SlotRange,
    unreadable: Option<&str>,
) -> Option<Address> {
    let lender = keep_trying(shard, partition, slots, unreadable).await;
    shard.health.set_stuck(Task::Copy, false);
    lender
}

async fn keep_trying(
    shard: &Shard,
    partition: Partition,
    slots: SlotRange,
    unreadable: Option<&str>,
) -> Option<Address> {
    while shard.partition() == Some(partition) {
        if let Some(path) = unreadable.map(String::from)
            && shard.on_disk(move |disk| is_readable_or_gone(disk, &path)).await
        {
            return None;
        }
        let peers = shard.lenders(partition);
        let outcome = if !peers.is_empty() {
            let outcome = copy::from_peers(shard, partition, slots, peers).await;
            if matches!(outcome, Err(CopyError::Call(CallError::Refused(Refusal::Overloaded)))) {
                *shard.replica.write() = Err("the shard is waiting for its turn to copy from a peer".into());
                None
            } else {
                Some(outcome.map(Some))
            }
        } else if partition.factor == 1 && log_is_whole(shard).await {
            Some(shard.on_disk(Store::wipe).await.map(|()| None).map_err(CopyError::from))
        } else {
            *shard.replica.write() = Err("the shard is waiting for a peer to copy its partition from".into());
            None
        };
        match outcome {
            Some(Ok(lender)) => return lender,
            Some(Err(error @ (CopyError::Disk(_) | CopyError::Store(StoreError::Io { .. })))) => {
                tracing::warn!(%error, "the disk did not take the copy; trying again");
                shard.health.set_stuck(Task::Copy, true);
                if shard.health.is_failing() {
                    sleep(FAILING_PAUSE).await;
                }
            }
            Some(Err(error)) => tracing::info!(%error, "the copy did not finish; trying again"),
            None => {}
        }
        sleep(Duration::from_millis(RETRY_PAUSE_MS + shard.env.random() % RETRY_PAUSE_MS)).await;
    }
    None
}

/// A merge may have replaced the file since. If the store still needs it, opening the store finds that out.
fn is_readable_or_gone(disk: &dyn Disk, path: &str) -> bool {
    read_through(disk, path).err().is_none_or(|error| error.kind() == std::io::ErrorKind::NotFound)
}

fn read_through(disk: &dyn Disk, path: &str) -> std::io::Result<()> {
    let file = disk.open(path)?;
    let size = file.size()?;
    let read =
        |offset| file.read_past_cache(offset, (size - offset).min(CHUNK_BYTES.into()) as usize).map(drop);
    (0..size).step_by(CHUNK_BYTES as usize).try_for_each(read)
}

/// Lets the map's leader know while a partition that has no peer to copy from could be filled from the log.
pub(super) async fn tell_of_whole_log(shard: &Shard) -> Infallible {
    loop {
        sleep(LOG_POLL).await;
        let serving = shard.map().serving();
        let lacks_peer = serving.partitions().any(|it| shard.ready_replicas(it).is_empty());
        let is_whole = lacks_peer && serving.factor == 1 && log_is_whole(shard).await;
        shard.membership.update_report(|report| report.log_is_whole = is_whole);
    }
}

async fn log_is_whole(shard: &Shard) -> bool {
    positions(shard, |log| log.trimmed).await == Some(Commits::default())
}

/// What each index's leader says of its log, if all three answer.
async fn logs(shard: &Shard) -> Option<[SequencerStatus; 3]> {
    let deadline = Instant::now() + CALL_PATIENCE / 10;
    try_join_all(Index::ALL.map(|index| shard.log.status(index, deadline))).await.ok()?.try_into().ok()
}

pub(super) async fn positions(shard: &Shard, of: fn(SequencerStatus) -> Commit) -> Option<Commits> {
    let [keyword, dense, token] = logs(shard).await?.map(of);
    Some(Commits { keyword, dense, token })
}

#[cfg(test)]
mod tests {
    use tidemark_env::MemoryDisk;

    use super::*;

    #[test]
    fn an_unreadable_file_is_not_waited_for_once_a_merge_has_removed_it() {
        let disk = MemoryDisk::default();
        disk.create("segment").unwrap().append(b"rows").unwrap();
        disk.set_bad_sector("segment", Some(0)).unwrap();
        assert!(!is_readable_or_gone(&disk, "segment"));
        disk.remove("segment").unwrap();
        assert!(is_readable_or_gone(&disk, "segment"));
    }
}
