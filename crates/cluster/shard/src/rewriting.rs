//! Takes one store through an erasure, a file at a time.
//!
//! A file is normally rewritten beside the old one. If the disk has no room for that, all other files go first. The
//! new file is then built in memory, and the shard closes its store to put it in the old one's place. A crash at that
//! moment damages the store, so the shard does it only while enough other replicas have the partition.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tidemark_core::{Commit, Commits, Index, SlotRange};
use tidemark_env::Lane;
use tidemark_store::{Erasing, Replacement, Store, StoreError};
use tidemark_wire::erasure::{Goal, HasCopy};
use tokio::time::{Instant, sleep};

use crate::{
    erasure::Obstacle,
    replica::{Ended, Replica},
    shard::Shard,
    upkeep,
    usage::Work,
};

const PAUSE: Duration = Duration::from_millis(250);
const CALL_TIME: Duration = Duration::from_secs(1);
/// A shard that lacks room rests for one to two times this, at random, so that replicas seldom close their stores together.
const ROOM_PAUSE_MS: u64 = 3000;
/// After this many failed writes of a replacement, the store counts as damaged, and the shard copies a peer's.
const INSTALL_ATTEMPTS: u32 = 20;

type Step = fn(&Store, Index, Commit, Commits, Commit) -> Result<Erasing, StoreError>;

/// How far an erasure had got when the store was closed for a replacement. Without this, newer seals could have the
/// same file replaced for ever.
#[derive(Clone, Copy)]
pub(crate) struct Cleaned {
    goal: Goal,
    index: Index,
    before: Commit,
}

pub(crate) struct Rewriter<'a> {
    pub shard: &'a Shard,
    pub replica: &'a Replica,
    pub goal: Goal,
}

impl Rewriter<'_> {
    /// Returns once the store's manifests have the goal's cut.
    pub async fn run(&self, cleaned: Option<Cleaned>) -> Result<(), Ended> {
        while !self.replica.store.checkpointed().reaches(&self.goal.settled) {
            sleep(PAUSE).await;
        }
        let mut from = Commits::default();
        if let Some(cleaned) = cleaned.filter(|it| it.goal == self.goal) {
            from[cleaned.index] = cleaned.before;
        }
        for index in Index::ALL {
            from[index] = self.clean_what_fits(index, from[index]).await?;
        }
        for index in Index::ALL {
            self.clean_the_rest(index, from[index]).await?;
        }
        Ok(())
    }

    fn is_clean(&self, index: Index) -> bool {
        self.replica.store.erased()[index] >= self.goal.cut[index]
    }

    /// Passes over the files that the disk has no room to rewrite. All files before the returned commit are clean.
    async fn clean_what_fits(&self, index: Index, mut from: Commit) -> Result<Commit, Ended> {
        let mut first_skipped = None;
        while !self.is_clean(index) {
            let step =
                if first_skipped.is_some() { Store::erase_step_after_a_skip } else { Store::erase_step };
            match self.take(step, index, from).await? {
                Erasing::Next(next) => from = next,
                Erasing::NeedsRoom { next, .. } => {
                    first_skipped.get_or_insert(from);
                    from = next;
                }
                _ => break,
            }
        }
        Ok(first_skipped.unwrap_or(from))
    }

    async fn clean_the_rest(&self, index: Index, mut from: Commit) -> Result<(), Ended> {
        while !self.is_clean(index) {
            match self.take(Store::erase_step, index, from).await? {
                Erasing::Next(next) => from = next,
                Erasing::NeedsRoom { bytes, .. } => {
                    self.shard.erasure.note_obstacle(Some(Obstacle::NeedsBytes(bytes)));
                    sleep(Duration::from_millis(ROOM_PAUSE_MS + self.shard.env.random() % ROOM_PAUSE_MS))
                        .await;
                    if self.may_close().await
                        && let Erasing::Built(file) =
                            self.take(Store::erase_step_in_memory, index, from).await?
                        && self.may_close().await
                    {
                        return Err(Ended::Replacing(Arc::new(file), self.goal));
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Takes a step when the shard has its turn, and repeats it for as long as the store is busy or a write fails.
    async fn take(&self, step: Step, index: Index, from: Commit) -> Result<Erasing, Ended> {
        let Self { shard, replica, goal } = *self;
        loop {
            while replica.is_ready() && !shard.erasure.has_turn() {
                sleep(PAUSE).await;
            }
            let began = Instant::now();
            let job = move |store: &Store| step(store, index, goal.cut[index], goal.forced, from);
            let outcome =
                upkeep::attempt(shard, replica, Lane::Compact(index), Work::Compact(index), job).await?;
            let Some(outcome) = outcome else {
                shard.erasure.note_obstacle(Some(Obstacle::FailedWrite));
                continue;
            };
            if !matches!(outcome, Erasing::NeedsRoom { .. }) {
                shard.erasure.note_obstacle(None);
            }
            // Searches, and the ordinary merges that had to wait, get as long again.
            if replica.is_ready() && matches!(outcome, Erasing::Next(_)) {
                sleep(began.elapsed()).await;
            }
            if outcome != Erasing::Busy {
                return Ok(outcome);
            }
            sleep(PAUSE).await;
        }
    }

    /// Whether this is the store in use, and the partition can do without it.
    async fn may_close(&self) -> bool {
        let Self { shard, replica, .. } = *self;
        shard.open_replica().is_ok_and(|open| open.slots == replica.slots)
            && others_have_enough_copies(shard, replica.partition, replica.slots).await
    }
}

async fn others_have_enough_copies(shard: &Shard, partition: u16, slots: SlotRange) -> bool {
    let mut peers = shard.ready_replicas(partition);
    peers.retain(|peer| *peer != shard.address);
    let call = HasCopy { slots };
    let deadline = Instant::now() + CALL_TIME;
    let replies = join_all(peers.iter().map(|peer| shard.rpc.call(peer, &call, deadline))).await;
    replies.iter().filter(|reply| matches!(reply, Ok(true))).count() >= shard.map().settings.copies_needed()
}

/// Puts a file that was built in memory into the closed store. Returns nothing if the file was not replaced.
pub(crate) async fn replace_file(
    shard: &Shard,
    partition: u16,
    slots: SlotRange,
    file: Arc<Replacement>,
    goal: Goal,
) -> Option<Cleaned> {
    // A closed store counts as no copy. Each shard asks after closing its own, so no two can count on each other.
    if !others_have_enough_copies(shard, partition, slots).await {
        return None;
    }
    let checked = file.clone();
    if !shard.on_disk(move |disk| checked.fits(disk)).await.is_ok_and(|fits| fits) {
        return None;
    }
    for _ in 0..INSTALL_ATTEMPTS {
        let installed = file.clone();
        match shard.on_disk(move |disk| installed.install(disk)).await {
            Ok(()) => return Some(Cleaned { goal, index: file.index, before: file.next }),
            Err(error) => tracing::warn!(%error, "the disk did not take a rewritten file"),
        }
        sleep(PAUSE).await;
    }
    None
}
