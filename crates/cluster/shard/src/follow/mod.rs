//! Brings one index's commits into the store.
//!
//! Three steps run side by side: *seal* notes each record's deletes and doubts the moment it arrives, *fetch* gets its
//! puts, and *apply* makes it readable. Sealing never waits for the other two, so a delete hides a filing
//! however far applying has fallen behind.

pub(crate) mod ancestry;
mod apply;
mod catch_up;
pub(crate) mod rejoin;
mod source;
mod steps;
pub(crate) mod tree;

use std::{sync::Arc, time::Duration};

use ancestry::Review;
use apply::{Applier, Step};
use source::Source;
use steps::{Steps, Waiting};
use tidemark_core::{Index, record::Record};
use tidemark_env::Lane;
use tokio::{
    sync::{Semaphore, mpsc},
    time::Instant,
};

use crate::{
    erasure,
    replica::{Ended, Replica},
    shard::Shard,
    usage::Work,
};

/// How far sealing may run ahead of applying, in deletes, with each record counted as [`RECORD_WEIGHT`] more.
/// That is about 200 MB, or 15 minutes of full load. Past it, searches go to other replicas.
const BACKLOG_WEIGHT: usize = 6_000_000;
const RECORD_WEIGHT: usize = 16;
/// An erasure can finish without a shard that has been silent for 4 s. After nearly as long without records, the shard
/// asks whether one has, before the next records let it answer searches again.
const ABSENCE: Duration = Duration::from_secs(3);

pub(crate) async fn follow(shard: &Shard, replica: &Replica, index: Index) -> Ended {
    let backlog = Semaphore::new(BACKLOG_WEIGHT);
    let follower = Follower { shard, replica, index, source: Source::new(shard, replica, index), backlog };
    let partitions = shard.map().serving().initial * replica.partition.factor;
    let applier = Applier { shard, replica, index };
    let (sealed, to_fetch) = mpsc::unbounded_channel();
    let (fetched, to_apply) = mpsc::channel(1);
    tokio::select! {
        biased;
        ended = follower.seal(sealed) => ended,
        ended = follower.fetch(Steps::new(to_fetch, partitions), fetched) => ended,
        ended = applier.apply(to_apply) => ended,
        ended = applier.merge() => ended,
    }
}

/// Closes the cluster if the replica has a commit that old disks have lost, unless a forced recovery has named that
/// loss.
pub(crate) async fn check_kept(shard: &Shard, replica: &Replica) -> Result<Review, Ended> {
    let review = Review::of_replica(shard, replica).await?;
    for index in Index::ALL {
        let Some(commit) = review.hidden_loss(index) else { continue };
        let last = replica.store.sealed_stamp(index);
        tracing::error!(%index, %commit, "old disks have lost a commit; closing the cluster");
        shard.log.afresh().report_loss(index, replica.in_log_numbers(index, last)).await;
        if review.resumed()[index] <= commit && replica.state().lacks[index].is_none() {
            return Err(Ended::Diverged(index, commit));
        }
    }
    Ok(review)
}

struct Follower<'a> {
    shard: &'a Shard,
    replica: &'a Replica,
    index: Index,
    source: Source<'a>,
    /// Bounds the queue between sealing and fetching.
    backlog: Semaphore,
}

fn weight(record: &Record) -> u32 {
    (RECORD_WEIGHT + record.seal_weight()).min(BACKLOG_WEIGHT) as u32
}

impl Follower<'_> {
    async fn seal(&self, sealed: mpsc::UnboundedSender<Waiting>) -> Ended {
        let Self { replica, index, .. } = *self;
        let mut last = replica.store.sealed_stamp(index);
        let mut heard = Instant::now();
        loop {
            let records = match self.source.records(last).await {
                Ok(records) => records,
                Err(ended) => return ended,
            };
            if index == Index::Keyword && heard.elapsed() > ABSENCE {
                erasure::look_up(self.shard, replica).await;
            }
            heard = Instant::now();
            for record in records {
                if let Err(ended) = self.source.check_link(last, &record).await {
                    return ended;
                }
                self.backlog.acquire_many(weight(&record)).await.expect("it is never closed").forget();
                self.note_seals(&record).await;
                last = record.stamp;
                replica.update(|state| {
                    state.sealed[index] = last.commit;
                    state.waiting_bytes[index] += record.batch_bytes();
                });
                replica.relays[index].add_record(&record);
                let _ = sealed.send((record, Instant::now() + self.shard.config.apply_delay[index]));
            }
        }
    }

    /// A sweep's record has thousands of facts, and each may have to find its filing on the disk. Every search waits for
    /// the result, so it takes the one lane on which a shard has no queue.
    async fn note_seals(&self, record: &Arc<Record>) {
        let index = self.index;
        if record.veils.is_empty() && record.facts.is_empty() {
            return self.replica.store.seal(index, record);
        }
        let store = self.replica.store.clone();
        let record = record.clone();
        self.shard.meter.run(Lane::Raft, Work::Apply(index), move || store.seal(index, &record)).await
    }

    async fn fetch(&self, mut steps: Steps, fetched: mpsc::Sender<Step>) -> Ended {
        loop {
            // Waiting for room first lets commits gather into one step while the last is being applied.
            let room = fetched.reserve().await.expect("the steps end together");
            let records = steps.next().await;
            self.backlog.add_permits(records.iter().map(|record| weight(record) as usize).sum());
            match self.source.changes(&records).await {
                Ok(changes) => {
                    room.send(records.into_iter().map(Arc::unwrap_or_clone).zip(changes).collect())
                }
                Err(ended) => return ended,
            }
        }
    }
}
