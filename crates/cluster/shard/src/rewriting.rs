//! Takes one store through an erasure, a file at a time.
//!
//! A file is normally rewritten beside the old one. If the disk has no room for that, all other files go first. The
//! shard then closes its store, and puts the new file in the old one's place. Meanwhile the new file must wait somewhere.
//! Memory will do if enough other replicas have the partition, since a crash then damages only this store. Otherwise,
//! or if the file is too large for memory, it is [parked](crate::parking) on log nodes.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tidemark_core::{Commit, Commits, Index, Partition};
use tidemark_env::{Disk, Lane};
use tidemark_store::{Erasing, Replacement, Store, StoreError};
use tidemark_wire::{
    Address,
    erasure::{Goal, HasCopy},
};
use tokio::time::{Instant, sleep};

use crate::{
    erasure::Obstacle,
    parking::{self, Parked, ParkingError},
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

/// A clean file that is ready to take an old one's place.
pub(crate) struct Swap {
    file: Replacement,
    new: NewFile,
}

enum NewFile {
    InMemory(Bytes),
    Parked(Parked),
}

impl fmt::Debug for Swap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Swap").field("file", &self.file).finish_non_exhaustive()
    }
}

impl Swap {
    /// Whether the new file fits, and the partition can do without the old one just now.
    async fn is_safe(&self, shard: &Shard, partition: Partition) -> bool {
        let peers = other_copies(shard, partition).await;
        let map = shard.map();
        let (has_enough_copies, new_bytes) = match &self.new {
            NewFile::InMemory(bytes) => (peers.len() >= map.settings.copies_needed(), bytes.len() as u64),
            NewFile::Parked(parked) => {
                let is_safe = parking::is_safe(&map, &shard.address, &peers, &parked.hosts);
                (is_safe && parked.is_there(shard).await, parked.bytes)
            }
        };
        let file = self.file;
        has_enough_copies
            && shard.on_disk(move |disk| file.fits(disk, new_bytes)).await.is_ok_and(|fits| fits)
    }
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
                Erasing::NeedsRoom(file) => {
                    first_skipped.get_or_insert(from);
                    from = file.next;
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
                Erasing::NeedsRoom(file) => {
                    self.note_lack_of_room(file);
                    sleep(Duration::from_millis(ROOM_PAUSE_MS + self.shard.env.random() % ROOM_PAUSE_MS))
                        .await;
                    if let Some(swap) = self.prepare(from, file).await? {
                        return Err(Ended::Replacing(Box::new(swap), self.goal));
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn note_lack_of_room(&self, file: Replacement) {
        self.shard.erasure.note_obstacle(Some(Obstacle::NeedsBytes(file.room_beside())));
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
            if !matches!(outcome, Erasing::NeedsRoom(_)) {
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

    /// Builds the clean file that has the commit `from`, if it has a safe place to wait.
    async fn prepare(&self, from: Commit, file: Replacement) -> Result<Option<Swap>, Ended> {
        let Self { shard, replica, .. } = *self;
        let index = file.index;
        // A kept copy is left as it is until other shards have replaced it.
        if !shard.open_replica().is_ok_and(|open| open.slots == replica.slots) {
            return Ok(None);
        }
        let peers = other_copies(shard, replica.partition).await;
        let memory = shard.on_disk(|disk| disk.cache_room()).await;
        let mut hosts = None;
        if peers.len() < shard.map().settings.copies_needed() || file.old_bytes > memory / 2 {
            // A cancelled split would leave nobody to say that a child's parked file can go.
            if !shard.map().serving().has(replica.partition) {
                return Ok(None);
            }
            hosts = parking::choose_hosts(shard, &peers, file.kept_bytes).await;
            if hosts.is_none() {
                return Ok(None);
            }
        }
        let Erasing::Rebuild(rebuilder) = self.take(Store::erase_step_in_memory, index, from).await? else {
            return Ok(None);
        };
        let began = Instant::now();
        // A merge may have put another file there meanwhile.
        let file = rebuilder.file;
        let build = move |wanted| rebuilder.part(wanted);
        let built = match hosts {
            Some(hosts) => {
                parking::park(shard, replica.partition, file, build, hosts, memory).await.map(NewFile::Parked)
            }
            None => {
                let build = move || Ok(NewFile::InMemory(build(0..u64::MAX)?.0));
                shard.meter.run(Lane::Compact(index), Work::Compact(index), build).await
            }
        };
        match built.map(|new| Swap { file, new }) {
            Ok(swap) if swap.is_safe(shard, replica.partition).await => return Ok(Some(swap)),
            Ok(_) => {}
            Err(ParkingError::Store(error @ StoreError::Damaged { .. })) => return Err(error.into()),
            Err(error) => tracing::warn!(%error, "a rewritten file found no place to wait; trying again"),
        }
        *shard.parked.lock() = None;
        self.note_lack_of_room(file);
        sleep(began.elapsed()).await;
        Ok(None)
    }
}

/// The other ready replicas that say, when asked, that they have the partition.
pub(crate) async fn other_copies(shard: &Shard, partition: Partition) -> Vec<Address> {
    let mut peers = shard.ready_replicas(partition);
    peers.retain(|peer| *peer != shard.address);
    let call = HasCopy { slots: shard.map().slots(partition) };
    let deadline = Instant::now() + CALL_TIME;
    let replies = join_all(peers.iter().map(|peer| shard.rpc.call(peer, &call, deadline))).await;
    peers.into_iter().zip(replies).filter(|(_, reply)| matches!(reply, Ok(true))).map(|it| it.0).collect()
}

/// Swaps a file of the closed store. Returns nothing if the old file may still be there. A parked file arrives
/// later, with [`parking::fetch_back`].
pub(crate) async fn replace_file(
    shard: &Shard,
    partition: Partition,
    swap: Swap,
    goal: Goal,
) -> Option<Cleaned> {
    // A closed store counts as no copy. Each shard asks after closing its own, so no two can count on each other.
    if !swap.is_safe(shard, partition).await {
        return None;
    }
    let Swap { file, new } = swap;
    let change = Arc::new(move |disk: &dyn Disk| match &new {
        NewFile::InMemory(bytes) => {
            file.remove_old(disk).and_then(|()| Store::install(disk, &file.path(), 0, bytes, true))
        }
        NewFile::Parked(parked) => parked.save_note(disk).and_then(|()| file.remove_old(disk)),
    });
    for _ in 0..INSTALL_ATTEMPTS {
        let change = change.clone();
        match shard.on_disk(move |disk| change(disk)).await {
            Ok(()) => return Some(Cleaned { goal, index: file.index, before: file.next }),
            Err(error) => tracing::warn!(%error, "the disk did not take a rewritten file"),
        }
        sleep(PAUSE).await;
    }
    None
}
