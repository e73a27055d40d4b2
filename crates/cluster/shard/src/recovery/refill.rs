//! Replaces a store that is damaged or older than the log.
//!
//! The old files go only once there is a source: a peer, or a log that still starts at commit 1. The log waits
//! for a copy while it has room, but a large one can outlast that, so it runs in passes. Each fetches only the
//! files that the peer has written since the last, until little is left to replay.
//!
//! A split's child is filled in the same way, from a parent that cuts each file down to the child's slots.

use std::{convert::Infallible, time::Duration};

use futures::{StreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tidemark_core::{Commit, Commits, Index, Partition, SlotRange};
use tidemark_env::Disk;
use tidemark_rpc::CallError;
use tidemark_store::{Store, StoreError};
use tidemark_wire::{
    Address, Refusal,
    log::SequencerStatus,
    map::NodeState,
    replica::{CutLentFile, LendFiles, LentFile, ReadLentFile, ReturnFiles},
};
use tokio::time::{Instant, sleep};

use crate::{follow::tree, health::Task, peers::loans::IDLE_LIMIT, shard::Shard};

/// The kernel gives a file huge pages only if it is written in whole ones.
const CHUNK_BYTES: u32 = 2 << 20;
const CHUNKS_IN_FLIGHT: usize = 3;
/// After a file has come at this rate, the link is no thin one, and more chunks keep it full while the peer or the disk pauses.
const FAST_BYTES_PER_SECOND: f64 = 40e6;
const FAST_CHUNKS_IN_FLIGHT: usize = 12;
const CALL_PATIENCE: Duration = Duration::from_secs(15);
/// A merge of the largest file takes under a minute, but this one gives way to searches.
const CUT_PATIENCE: Duration = Duration::from_secs(900);
/// The longest that a loan is kept for one write to this shard's own disk. The last of a file syncs all of it.
const WRITE_PATIENCE: Duration = Duration::from_secs(120);
const SHORT_PASS: Duration = Duration::from_secs(8);
/// After this many the copy is opened as it is. If the log has moved on by then, it starts again.
const MAX_PASSES: usize = 12;
const RETRY_PAUSE_MS: u64 = 500;
/// A shard whose disk takes no copy leaves its peers' few loans to others.
const FAILING_PAUSE: Duration = Duration::from_secs(5);
const LOG_POLL: Duration = Duration::from_secs(2);
/// A log that holds less than this can be replayed by any number of replicas.
const SMALL_LOG_BYTES: u64 = 4 << 20;

#[derive(Debug, thiserror::Error)]
enum CopyError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Disk(#[from] std::io::Error),
}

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

/// Returns once the store is worth opening again, with the peer that it came from, or once the shard has been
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
        let mut peers = shard.lenders(partition);
        let outcome = if !peers.is_empty() {
            let peer = peers.swap_remove(shard.env.random() as usize % peers.len());
            let is_parent = shard.map().member(&peer).is_some_and(|it| it.partition != Some(partition));
            let copy = PeerCopy {
                shard,
                peer,
                is_parent,
                loan: shard.env.random_id(),
                writing_since: Mutex::default(),
            };
            let outcome = copy.run(slots).await;
            if matches!(outcome, Err(CopyError::Call(CallError::Refused(Refusal::Overloaded)))) {
                *shard.replica.write() = Err("the shard is waiting for its turn to copy from a peer".into());
                None
            } else {
                let deadline = Instant::now() + CALL_PATIENCE / 10;
                let _ = shard.rpc.call(&copy.peer, &ReturnFiles { loan: copy.loan }, deadline).await;
                Some(outcome.map(|()| Some(copy.peer)))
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

struct PeerCopy<'a> {
    shard: &'a Shard,
    peer: Address,
    is_parent: bool,
    loan: u128,
    writing_since: Mutex<Option<Instant>>,
}

impl PeerCopy<'_> {
    async fn run(&self, slots: SlotRange) -> Result<(), CopyError> {
        let Self { shard, peer, loan, .. } = self;
        let request = LendFiles { loan: *loan, slots };
        let mut have: Vec<LentFile> = Vec::new();
        let (mut last_took, mut in_flight) = (None, CHUNKS_IN_FLIGHT);
        let kept_after = || positions(shard, |log| log.kept.after);
        for pass in 0..MAX_PASSES {
            let started = Instant::now();
            let files = shard.rpc.call(peer, &request, started + CALL_PATIENCE).await?;
            let kept_before = kept_after().await;
            if pass == 0 {
                tracing::info!(%peer, bytes = files.iter().map(|file| file.bytes).sum::<u64>(), "copying from a peer");
                shard.on_disk(Store::wipe).await?;
            }
            for LentFile { name, .. } in have.extract_if(.., |file| !files.contains(file)).collect::<Vec<_>>()
            {
                shard.on_disk(move |disk| disk.remove(&name)).await?;
            }
            for file in files.iter().filter(|file| !have.contains(file)) {
                let began = Instant::now();
                tokio::select! {
                    biased;
                    copied = self.copy_file(file, in_flight) => copied?,
                    never = self.keep_loan(file) => match never {},
                }
                if file.bytes > u64::from(CHUNK_BYTES) * CHUNKS_IN_FLIGHT as u64 {
                    let is_fast = file.bytes as f64 > FAST_BYTES_PER_SECOND * began.elapsed().as_secs_f64();
                    in_flight = if is_fast { FAST_CHUNKS_IN_FLIGHT } else { CHUNKS_IN_FLIGHT };
                }
            }
            have = files;
            let took = started.elapsed();
            let log_waited = kept_before.is_some() && kept_after().await == kept_before;
            // In a crowd the peer relays the rest, and keeps less than the log: go on while passes get shorter.
            let gains = last_took.replace(took).is_none_or(|last| took < last / 2);
            let is_crowded =
                shard.partition().is_some_and(|partition| tree::is_crowded(&shard.map(), partition));
            if took < SHORT_PASS || (log_waited && !(is_crowded && gains)) {
                break;
            }
        }
        Ok(())
    }

    /// On a thin link, the chunks that have been asked for can take longer than the peer keeps an unused loan.
    /// A loan holds up the peer's merges and erasures, so it is left to end while this shard's own disk is stuck.
    async fn keep_loan(&self, file: &LentFile) -> Infallible {
        let nothing = ReadLentFile { loan: self.loan, name: file.name.clone(), offset: 0, length: 0 };
        loop {
            sleep(IDLE_LIMIT / 4).await;
            let is_stuck =
                |since: Instant| self.shard.health.is_failing() || since.elapsed() >= WRITE_PATIENCE;
            if !self.writing_since.lock().is_some_and(is_stuck) {
                let _ = self.shard.rpc.call(&self.peer, &nothing, Instant::now() + IDLE_LIMIT / 4).await;
            }
        }
    }

    /// Returns the size of the child's part of the file. It gives up early on a parent that is down.
    async fn cut(&self, file: &LentFile) -> Result<u64, CallError> {
        let request = CutLentFile { loan: self.loan, name: file.name.clone() };
        let mut maps = self.shard.map.clone();
        let is_down =
            maps.wait_for(|map| map.member(&self.peer).is_none_or(|it| it.state == NodeState::Down));
        tokio::select! {
            biased;
            bytes = self.shard.rpc.call(&self.peer, &request, Instant::now() + CUT_PATIENCE) => bytes,
            _ = is_down => Err(CallError::Timeout),
        }
    }

    async fn copy_file(&self, file: &LentFile, in_flight: usize) -> Result<(), CopyError> {
        let bytes = if self.is_parent { self.cut(file).await? } else { file.bytes };
        let read = |offset| async move {
            let request =
                ReadLentFile { loan: self.loan, name: file.name.clone(), offset, length: CHUNK_BYTES };
            (offset, self.shard.rpc.transfer(&self.peer, &request, Instant::now() + CALL_PATIENCE).await)
        };
        let offsets = (0..bytes.max(1)).step_by(CHUNK_BYTES as usize);
        let mut chunks = stream::iter(offsets).map(read).buffered(in_flight);
        while let Some((offset, chunk)) = chunks.next().await {
            let (name, chunk, last) = (file.name.clone(), chunk?, offset + u64::from(CHUNK_BYTES) >= bytes);
            *self.writing_since.lock() = Some(Instant::now());
            self.shard.on_disk(move |disk| Store::install(disk, &name, offset, &chunk, last)).await?;
            *self.writing_since.lock() = None;
        }
        Ok(())
    }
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
