//! The chores of an open store: checkpoints, compaction, scrubbing, and telling the map how it is.

use std::time::Duration;

use tidemark_core::{Commit, Index, Partition};
use tidemark_env::{Lane, URGENT_BACKLOG};
use tidemark_store::{Store, StoreConfig, StoreError, Tier};
use tidemark_wire::map::Report;
use tokio::time::{Instant, sleep};

use crate::{
    health::{self, Task},
    replica::{Ended, Replica},
    room::{Allowance, Gauge},
    shard::Shard,
    usage::Work,
};

/// The log keeps what is newer than the last checkpoint, and a restart replays it.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);
const CHECKPOINT_BYTES: u64 = 48 << 20;
/// Applying pauses here at the latest, so a slow or full disk shows as lag rather than as memory.
pub(crate) const MAX_UNSAVED_BYTES: u64 = 4 * CHECKPOINT_BYTES;
/// Merges free a full disk within this time, if they can. After it, a disk that holds up an erasure counts as failing.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// After checking a file, scrubbing rests this many times as long as that took. So a small store is read
/// through every few seconds, 10 GB in half an hour at 500 MB/s, and the disk is left mostly to searches.
const SCRUB_REST: u32 = 100;
const LONGEST_SCRUB_REST: Duration = Duration::from_secs(300);

pub(crate) async fn checkpoint(shard: &Shard, replica: &Replica, index: Index) -> Ended {
    // Every larger file is made of a number of checkpoints. At one pace, all replicas would make each merge together.
    let percent = 80 + shard.env.random() % 41;
    let mut failing_since: Option<Instant> = None;
    loop {
        let due = Instant::now() + CHECKPOINT_EVERY * percent as u32 / 100;
        // All that is unsaved becomes one file. The rest of its size is left for the steps that are being applied.
        let file_bytes = rewritable_bytes(shard).await;
        let large_bytes = CHECKPOINT_BYTES.min(file_bytes / 2) * percent / 100;
        // A disk that can't save may need the deletes that follow to make room.
        let pause_bytes = if failing_since.is_some() { u64::MAX } else { file_bytes / 3 * 2 };
        replica.update(|state| state.max_unsaved_bytes[index] = pause_bytes.min(MAX_UNSAVED_BYTES));
        let is_large = || replica.store.unsaved_bytes(index) > large_bytes;
        // Only a checkpoint says which partition a folder holds, should it move to another address.
        let is_first = || replica.state().caught_up && replica.store.checkpointed()[index] == Commit::ZERO;
        sleep(POLL).await;
        while Instant::now() < due && !is_large() && !is_first() {
            sleep(POLL).await;
        }
        let job = move |store: &Store| store.checkpoint(index);
        match attempt(shard, replica, Lane::Io(index), Work::Checkpoint(index), job).await {
            Ok(saved) => failing_since = saved.is_none().then(|| failing_since.unwrap_or_else(Instant::now)),
            Err(ended) => return ended,
        }
        let stays_full = failing_since.is_some_and(|since| since.elapsed() >= FULL_DISK_PATIENCE);
        shard.health.set_stuck(Task::Erase(index), stays_full && shard.erasure.awaits(&replica.store));
    }
}

async fn rewritable_bytes(shard: &Shard) -> u64 {
    let disk = shard.env.disk();
    let space = shard.env.run(Lane::Raft, move || disk.space()).await;
    space.map_or(u64::MAX, |space| StoreConfig::rewritable_bytes(space.total_bytes))
}

pub(crate) async fn compact(shard: &Shard, replica: &Replica, index: Index, tier: Tier) -> Ended {
    loop {
        // Merges are what frees the disk, so they wait for nothing once puts are refused for lack of room.
        let least_backlog = if Allowance::of(replica).lacking_bytes > 0 { URGENT_BACKLOG } else { 0.0 };
        let env = shard.env.clone();
        let job = move |store: &Store| {
            env.as_upkeep(store.merge_backlog(index)?.max(least_backlog), || store.maintain(index, tier))
        };
        match attempt(shard, replica, Lane::Compact(index), Work::Compact(index), job).await {
            Ok(Some(true)) => {}
            Ok(Some(false) | None) => sleep(5 * POLL).await,
            Err(ended) => return ended,
        }
    }
}

pub(crate) async fn scrub(shard: &Shard, replica: &Replica) -> Ended {
    loop {
        let began = Instant::now();
        if let Err(ended) = attempt(shard, replica, Lane::Background, Work::Scrub, Store::scrub).await {
            return ended;
        }
        sleep((began.elapsed() * SCRUB_REST).clamp(5 * POLL, LONGEST_SCRUB_REST)).await;
    }
}

/// Runs one chore. A failed write, as on a full disk, leaves the store sound, so that only costs a pause.
pub(crate) async fn attempt<T: Send + 'static>(
    shard: &Shard,
    replica: &Replica,
    lane: Lane,
    work: Work,
    job: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
) -> Result<Option<T>, Ended> {
    let store = replica.store.clone();
    let outcome = shard.meter.run(lane, work, move || job(&store)).await.map_err(Ended::from);
    if let Work::Checkpoint(index) = work {
        let fails = match &outcome {
            Err(Ended::Store(StoreError::Io { source, .. })) => {
                let reading = Gauge::default().read(shard, &replica.store).await;
                !reading.is_some_and(|it| health::is_excused(source, Allowance::by(it, replica).room))
            }
            _ => false,
        };
        shard.health.set_stuck(Task::Checkpoint(index), fails);
    }
    match outcome {
        Err(Ended::Store(error @ StoreError::Io { .. })) => {
            tracing::warn!(%work, %error, "the disk failed; trying again");
            sleep(RETRY_PAUSE).await;
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

/// Keeps the node's report current. Ends when the map gives the node another partition, or a read meets damage.
pub(crate) async fn report(shard: &Shard, replica: &Replica) -> Ended {
    let mut checkpointed = replica.store.checkpointed();
    let (mut gauge, mut lacked_bytes) = (Gauge::default(), 0);
    while shard.partition() == Some(replica.partition) {
        if let Err(error) = replica.store.ensure_sound() {
            return error.into();
        }
        let progress = replica.store.progress();
        // A drain ends when two other replicas reach the trim point. This one's newer checkpoints would move
        // that point on, and could keep ahead of them for ever.
        if !has_successors(shard, replica.partition) {
            checkpointed = replica.store.checkpointed();
        }
        shard.report(Report {
            ready: replica.is_ready(),
            partition: Some(replica.partition),
            checkpointed: Some(checkpointed),
            applied_ms: progress.applied.map(|stamp| stamp.elapsed_ms),
            documents: progress.documents,
            stored_bytes: progress.disk_bytes,
            ..Report::default()
        });
        if let Some(reading) = gauge.read(shard, &replica.store).await {
            replica.update(|state| state.disk = Some(reading));
        }
        let Allowance { lacking_bytes, reserve_bytes, .. } = Allowance::of(replica);
        match (std::mem::replace(&mut lacked_bytes, lacking_bytes), lacking_bytes) {
            (0, 1..) => tracing::warn!(lacking_bytes, reserve_bytes, "the disk has no room for puts"),
            (1.., 0) => tracing::info!("the disk has room for puts again"),
            _ => {}
        }
        replica.loans.expire();
        sleep(2 * POLL).await;
    }
    Ended::Reassigned
}

/// Whether this shard is draining, and the partition's other replicas could do without it.
fn has_successors(shard: &Shard, partition: Partition) -> bool {
    let map = shard.map();
    map.member(&shard.address).is_some_and(|me| tidemark_map::has_successors(&map, me, partition))
}
