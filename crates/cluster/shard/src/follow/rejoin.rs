//! Takes a replica past a forced recovery, so that it agrees with the others of its partition.
//!
//! A replica may be ahead of the surviving log, and can't take commits back. Or it may be behind a commit whose batch
//! is lost, which another has applied. So each follows the log as far as it can, and that state is its *basis*. The
//! keyword sequencer keeps the first basis that is offered for the partition, and a replica offers its own only if no
//! peer is further on.
//!
//! Replicas with the chosen basis then apply the rest of the surviving commits, without the lost batches, and the
//! commit at which the log resumed. The others hand over what only they have, and copy one of those.
//!
//! The sequencer takes one basis for any slot, so during a split it is the parent's or its children's. A filling child goes by
//! its parent's. Once children serve, they offer their own if each of them has a copy. Otherwise the retiring parent
//! offers, since it must fill the one that has none.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, select_all, try_join_all},
};
use tidemark_core::{CommitStamp, Commits, Index, Partition, PerIndex, record::Record};
use tidemark_env::{
    Lane,
    state_file::{self, StateFileError},
};
use tidemark_rpc::CallError;
use tidemark_store::{Store, StoreError, Tier};
use tidemark_wire::{
    recovery::{Basis, Recoveries},
    shard::GetProgress,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{
    apply::{Applier, Step},
    source::Source,
    steps::{STEP_BYTES, STEP_COMMITS},
};
use crate::{
    replica::{Ended, Replica},
    shard::Shard,
    upkeep,
    usage::Work,
};

/// How long an offer waits for a peer that is further on, or has yet to open its files.
const PEER_PATIENCE: Duration = Duration::from_secs(30);
/// And for one that is silent, which may be restarting.
const SILENT_PEER_PATIENCE: Duration = Duration::from_secs(10);
const CALL_TIME: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(250);
const BASIS_VERSION: u32 = 1;

/// While a replica goes on from its basis, its stamps no longer say what it holds. So this file keeps the basis until
/// the replica is past the recovery. It goes wherever the store's folder does.
fn basis_path() -> String {
    format!("{}/basis", tidemark_store::FOLDER)
}

async fn saved_basis(shard: &Shard) -> Result<Option<Basis>, StoreError> {
    let loaded = shard.on_disk(|disk| state_file::load(disk, &basis_path(), BASIS_VERSION)).await;
    loaded.map_err(|error| match error {
        StateFileError::Io(source) => StoreError::Io { file: basis_path(), source },
        StateFileError::Damaged { .. } => {
            StoreError::Damaged { file: basis_path(), cause: error.to_string() }
        }
        StateFileError::Newer { found, .. } => StoreError::Newer { file: basis_path(), version: found },
    })
}

async fn save_basis(shard: &Shard, basis: Option<Basis>) -> Result<(), StoreError> {
    let saved = shard.on_disk(move |disk| match basis {
        Some(basis) => state_file::save(disk, &basis_path(), BASIS_VERSION, &basis),
        None => disk.remove(&basis_path()),
    });
    saved.await.map_err(|source| StoreError::Io { file: basis_path(), source })
}

/// Whether the store was closed on its way past a recovery.
pub(crate) async fn is_unfinished(shard: &Shard) -> bool {
    !matches!(saved_basis(shard).await, Ok(None))
}

/// Saves all that the replica has applied.
pub(crate) async fn save(shard: &Shard, replica: &Replica) -> Result<(), Ended> {
    for index in Index::ALL {
        let job = move |store: &Store| store.checkpoint(index);
        while upkeep::attempt(shard, replica, Lane::Io(index), Work::Checkpoint(index), job).await?.is_none()
        {
        }
    }
    Ok(())
}

/// Runs in place of following, on a store that has just been opened.
pub(crate) async fn rejoin(shard: &Shard, replica: &Replica) -> Ended {
    let mut tasks = Vec::new();
    let feeds = PerIndex::from_fn(|index| {
        let (steps, to_apply) = mpsc::channel(1);
        tasks.push(async move { Applier { shard, replica, index }.apply(to_apply).await }.boxed());
        tasks.push(async move { Applier { shard, replica, index }.merge().await }.boxed());
        tasks.push(upkeep::checkpoint(shard, replica, index).boxed());
        tasks.push(upkeep::compact(shard, replica, index, Tier::Disk).boxed());
        Feed { source: Source::new(shard, replica, index), replica, index, steps }
    });
    let reassigned = async {
        while shard.partition() == Some(replica.partition) {
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        Err(ended) = pass_recovery(shard, replica, &feeds) => ended,
        (ended, ..) = select_all(tasks) => ended,
        () = reassigned => Ended::Reassigned,
    }
}

async fn pass_recovery(
    shard: &Shard,
    replica: &Replica,
    feeds: &PerIndex<Feed<'_>>,
) -> Result<Infallible, Ended> {
    // Going on would wipe out the evidence.
    let review = super::check_kept(shard, replica).await?;
    let recoveries = &review.recoveries;
    let resumed = review.resumed();
    if review.is_stray() {
        tracing::error!(
            "this shard followed a forced recovery that the log has lost, and lacks writes that the log has kept. It keeps \
             its files until another replica of its partition is ready. If there is none to start, run `tidemark admin \
             force-recovery` on the present voters, which prints the times from which to seal and deliver again"
        );
        return Err(wait_for_ready_peer(shard, replica, feeds, resumed).await);
    }
    if !replica.store.applied().reaches(&resumed) {
        let basis = own_basis(shard, replica, feeds, recoveries).await?;
        let chosen =
            chosen_basis(shard, replica, &feeds.keyword.source, basis).await.ok_or(Ended::Recovered)?;
        if chosen != basis {
            tracing::warn!(
                "the partition goes on from another replica's files, which this shard will copy once that one is ready; if \
                 it is lost for good, force another recovery"
            );
            return Err(wait_for_ready_peer(shard, replica, feeds, resumed).await);
        }
        save_basis(shard, Some(basis)).await?;
        review.note_passed(shard, resumed, basis.stamps.map(|last| last.map(|it| it.commit))).await?;
        feeds.values().for_each(|feed| feed.source.forget_lifts());
        try_join_all(Index::ALL.map(|index| feeds[index].follow_past(&recoveries[index]))).await?;
        save(shard, replica).await?;
    }
    save_basis(shard, None).await?;
    Err(Ended::Rejoined)
}

/// Follows the log as far as the replica can, and saves the result.
async fn own_basis(
    shard: &Shard,
    replica: &Replica,
    feeds: &PerIndex<Feed<'_>>,
    recoveries: &PerIndex<Recoveries>,
) -> Result<Basis, Ended> {
    let (resumed, earlier) = (recoveries.map(Recoveries::resumed), saved_basis(shard).await?);
    if let Some(same) = earlier.filter(|earlier| earlier.resumed == resumed) {
        return Ok(same);
    }
    try_join_all(Index::ALL.map(|index| feeds[index].follow_while_whole(&recoveries[index]))).await?;
    save(shard, replica).await?;
    let stamps = PerIndex::from_fn(|index| {
        let mut stamp = replica.in_log_numbers(index, replica.store.sealed_stamp(index));
        // Halfway past an earlier recovery, its contents also depend on where it began that.
        stamp.hash ^= earlier.and_then(|earlier| earlier.stamps[index]).map_or(0, |began| began.hash);
        (stamp.commit < resumed[index]).then_some(stamp)
    });
    Ok(Basis { resumed, stamps })
}

/// The partition's basis for the recovery that `own` names, unless there has been a later one.
async fn chosen_basis(shard: &Shard, replica: &Replica, keyword: &Source<'_>, own: Basis) -> Option<Basis> {
    let store = replica.store.clone();
    let highest = shard.env.run(Lane::Heavy, move || store.highest_stamps()).await;
    let (began, mut has_warned) = (Instant::now(), false);
    loop {
        let recoveries = keyword.recoveries().await;
        if let Some(chosen) = recoveries.basis.filter(|it| it.resumed.reaches(&own.resumed)) {
            return (chosen.resumed == own.resumed).then_some(chosen);
        } else if recoveries.resumed() > own.resumed.keyword {
            return None;
        }
        let turn = turn(shard, replica.partition).await;
        let is_late = began.elapsed() >= PEER_PATIENCE;
        if turn == Turn::OfParent && is_late && !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                "a new partition of the split has no copy that is up, so this one waits for the old partition. Start the \
                 shards of either, or forget those of the old one if they are lost for good"
            );
        }
        if (turn == Turn::Own || turn == Turn::ForChildren && is_late)
            && began.elapsed() >= patience_for_peers(shard, replica).await
            && shard
                .log
                .offer_basis(replica.partition, own, highest, Instant::now() + CALL_TIME)
                .await
                .is_ok()
        {
            // A parent's offer is saved but not taken if a child was first, and must not flood the log.
            if turn == Turn::ForChildren
                && keyword.recoveries().await.basis.is_none_or(|it| it.resumed != own.resumed)
            {
                tracing::warn!(
                    "a new partition of the split has no copy that is up, and has gone on from other files than these. Start \
                     its shards, or if their disks are lost for good, force another recovery"
                );
                sleep(PEER_PATIENCE).await;
            }
            continue;
        }
        sleep(PAUSE).await;
    }
}

/// Who is to offer a basis for a partition's slots.
#[derive(PartialEq)]
enum Turn {
    Own,
    /// It is a retiring parent, and one of its children has no copy.
    ForChildren,
    /// It is another child of such a parent.
    OfParent,
    OfServing,
}

async fn turn(shard: &Shard, partition: Partition) -> Turn {
    let (map, deadline) = (shard.map(), Instant::now() + CALL_TIME);
    let is_open = async |child: Partition| {
        let calls = map.holders(child).map(|holder| shard.rpc.call(&holder.address, &GetProgress, deadline));
        child == partition || join_all(calls).await.iter().any(Result::is_ok)
    };
    let parent = map.partitionings().retiring().and_then(|it| it.overlapping(partition).next());
    let needs_parent = match parent.filter(|&parent| map.holders(parent).next().is_some()) {
        Some(parent) => join_all(map.serving().overlapping(parent).map(is_open)).await.contains(&false),
        None => false,
    };
    match (map.serving().has(partition), needs_parent) {
        (true, false) => Turn::Own,
        (true, true) => Turn::OfParent,
        (false, true) => Turn::ForChildren,
        (false, false) => Turn::OfServing,
    }
}

/// How long to leave the offer to peers that may have more.
async fn patience_for_peers(shard: &Shard, replica: &Replica) -> Duration {
    let total = |commits: Commits| commits.values().map(|commit| commit.0).sum::<u64>();
    let (map, own, deadline) = (shard.map(), total(replica.store.applied()), Instant::now() + CALL_TIME);
    let peers = map.holders(replica.partition).filter(|peer| peer.address != shard.address);
    let replies = join_all(peers.map(|peer| shard.rpc.call(&peer.address, &GetProgress, deadline))).await;
    let patience = replies.into_iter().map(|reply| match reply {
        Ok(progress) if total(progress.applied.map(|stamp| stamp.commit)) <= own => Duration::ZERO,
        Ok(_) | Err(CallError::Refused(_)) => PEER_PATIENCE,
        Err(_) => SILENT_PEER_PATIENCE,
    });
    patience.max().unwrap_or_default()
}

/// Keeps the files until there is a replica to copy, since another recovery may yet choose them.
async fn wait_for_ready_peer(
    shard: &Shard,
    replica: &Replica,
    feeds: &PerIndex<Feed<'_>>,
    resumed: Commits,
) -> Ended {
    loop {
        for peer in shard.lenders(replica.partition) {
            let progress = shard.rpc.call(&peer, &GetProgress, Instant::now() + CALL_TIME).await;
            if progress.is_ok_and(|it| it.ready && it.applied.map(|stamp| stamp.commit).reaches(&resumed)) {
                return Ended::Superseded;
            }
        }
        for (index, feed) in feeds.iter() {
            if feed.source.recoveries().await.resumed() != resumed[index] {
                return Ended::Recovered;
            }
        }
        sleep(PAUSE).await;
    }
}

/// Gives one index's records to its applier.
struct Feed<'a> {
    source: Source<'a>,
    replica: &'a Replica,
    index: Index,
    steps: mpsc::Sender<Step>,
}

impl Feed<'_> {
    /// Applies the commits that go on from the replica's own and have all their batches.
    async fn follow_while_whole(&self, recoveries: &Recoveries) -> Result<(), Ended> {
        self.follow(recoveries, |last, record| {
            let is_whole = !record.batches.iter().any(|batch| recoveries.has_lost(batch.id));
            let resumes = recoveries.all.iter().any(|recovery| recovery.lost.end == record.stamp.commit);
            (record.previous_hash == last.hash && !resumes && is_whole).then(|| record.clone())
        })
        .await
    }

    async fn follow_past(&self, recoveries: &Recoveries) -> Result<(), Ended> {
        self.follow(recoveries, |_, record| {
            let mut record = Record::clone(record);
            record.batches.retain(|batch| !recoveries.has_lost(batch.id));
            Some(Arc::new(record))
        })
        .await
    }

    /// Applies what `admit` makes of each record, up to the first that it refuses or the last recovery's.
    async fn follow(
        &self,
        recoveries: &Recoveries,
        admit: impl Fn(CommitStamp, &Arc<Record>) -> Option<Arc<Record>>,
    ) -> Result<(), Ended> {
        let Self { replica, index, .. } = *self;
        let mut last = replica.store.sealed_stamp(index);
        let (mut step, mut bytes) = (Vec::new(), 0);
        'log: while last.commit < recoveries.resumed() {
            for record in self.source.records_in_log(last).await? {
                let Some(record) = admit(last, &record).filter(|_| last.commit < recoveries.resumed()) else {
                    break 'log;
                };
                // Within a step, the store needs consecutive numbers.
                if record.stamp.commit != last.commit.next()
                    || bytes >= STEP_BYTES
                    || step.len() >= STEP_COMMITS
                {
                    self.send(std::mem::take(&mut step)).await?;
                    bytes = 0;
                }
                (last, bytes) = (record.stamp, bytes + record.batch_bytes());
                step.push(record);
            }
        }
        self.send(step).await?;
        replica.until(|state| state.applied[index] >= last.commit).await;
        Ok(())
    }

    async fn send(&self, records: Vec<Arc<Record>>) -> Result<(), Ended> {
        if !records.is_empty() {
            let changes = self.source.changes_in_log(&records).await?;
            let _ =
                self.steps.send(records.into_iter().map(Arc::unwrap_or_clone).zip(changes).collect()).await;
        }
        Ok(())
    }
}
