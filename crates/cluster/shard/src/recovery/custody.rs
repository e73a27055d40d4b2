//! Looks after the copies on this disk, whichever partition the map gives the shard.
//!
//! The map knows a shard by its address, but disks move. So a shard that starts *claims* the partition that its
//! disk holds, and opens nothing until the map agrees. When the map later moves the shard, the copy that it
//! leaves is kept until that partition has all its replicas again, and is claimed back if it has none, or if the
//! disk takes no copy of the new one. A kept copy that has missed an erasure is [erased where it lies](kept).
//!
//! A split leaves *obsolete* copies, whose slots are those of no partition: a retired parent's, or a cancelled child's.
//! They go once every serving partition has a ready replica. Until then, it may be the map that is out of date.
//!
//! No copy goes before it has handed over what a forced recovery may have lost.

mod served;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::join_all;
use tidemark_core::{Partition, SlotRange};
use tidemark_env::Disk;
use tidemark_map::ZoneRule;
use tidemark_store::{Shelf, StoreError};
use tidemark_wire::{
    Address,
    erasure::HasCopy,
    map::{Claim, Member, NodeState},
    shard::Room,
};
use tokio::{
    sync::{Mutex, MutexGuard, Notify, futures::Notified},
    time::{Instant, sleep},
};

use super::{
    debts::{self, Debt, is_damage},
    kept, refill,
};
use crate::{health::Task, replica::Replica, room::Needs, shard::Shard};

const PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const CALL_TIME: Duration = Duration::from_secs(1);
/// Longer than the map can show a stopped replica as ready.
const DISCARD_AFTER: Duration = Duration::from_secs(5);
/// Opening a store is dear, so a kept copy that could not be erased or hand over is left alone for this long.
const OPEN_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub(super) struct Custody<'a> {
    shard: &'a Shard,
    /// Held while folders are moved or removed. The store in use is on it even before its first checkpoint.
    shelf: Mutex<Shelf>,
    /// Held while a kept copy is open. It is taken only with `shelf` held.
    kept_is_open: Mutex<()>,
    /// Asks for the open kept copy to be closed.
    kept_is_wanted: Notify,
}

impl<'a> Custody<'a> {
    /// Returns once the map gives the shard the partition on its disk, unless there is none or the shard is leaving.
    pub async fn claim_disk(shard: &'a Shard) -> Result<Self, StoreError> {
        let shelf = until_done(shard, Shelf::read).await?;
        report_copies(shard, &shelf).await;
        let is_drained =
            || shard.map().member(&shard.address).is_some_and(|me| me.draining && me.partition.is_none());
        while let Some(slots) = shelf.in_use {
            match partition_of(shard, slots) {
                Some(held) if shard.partition() != Some(held) && !is_drained() => {
                    shard.claim(Claim::Partition(held))
                }
                None if may_be_forgotten_child(shard, slots) => shard.claim(Claim::Undecided),
                _ => break,
            }
            sleep(PAUSE).await;
        }
        shard.claim(Claim::Nothing);
        Ok(Self {
            shard,
            shelf: Mutex::new(shelf),
            kept_is_open: Mutex::new(()),
            kept_is_wanted: Notify::new(),
        })
    }

    pub async fn partition_in_use(&self) -> Option<Partition> {
        partition_of(self.shard, self.shelf.lock().await.in_use?)
    }

    pub async fn has_obsolete_store(&self) -> bool {
        self.shelf.lock().await.in_use.is_some_and(|slots| partition_of(self.shard, slots).is_none())
    }

    /// Returns once the shard has this partition, or others serve its slots.
    pub async fn claim_unless_served(&self, partition: Partition) {
        // With this held, nothing else withdraws the claim.
        let _shelf = self.shelf.lock().await;
        let is_served =
            || self.shard.map().serving().overlapping(partition).all(|it| self.other_ready_replicas(it) > 0);
        while self.shard.partition() != Some(partition) && !is_served() {
            self.shard.claim(Claim::Partition(partition));
            sleep(PAUSE).await;
        }
    }

    /// Makes way for the store of these slots.
    pub async fn switch_to(&self, slots: SlotRange) -> Result<(), StoreError> {
        let mut shelf = self.shelf.lock().await;
        if shelf.kept.contains(&slots) {
            self.close_kept_copy().await;
        }
        self.shard.debts.handed_over.lock().remove(&slots);
        let switch = move |disk: &dyn Disk| Shelf::switch_to(disk, slots).and_then(|()| Shelf::read(disk));
        *shelf = Shelf { in_use: Some(slots), ..until_done(self.shard, switch).await? };
        report_copies(self.shard, &shelf).await;
        Ok(())
    }

    pub async fn has_files(&self) -> bool {
        !self.shard.on_disk(Shelf::folders).await.is_ok_and(|folders| !folders.has_store && !folders.has_kept)
    }

    /// Treats the store of a shard that has no partition as a kept copy, so that it comes to be removed.
    pub async fn put_away(&self) {
        let mut shelf = self.shelf.lock().await;
        match self.shard.on_disk(|disk| Shelf::put_away(disk).and_then(|()| Shelf::read(disk))).await {
            Ok(read) => *shelf = read,
            Err(error) => tracing::warn!(%error, "cannot put the store away"),
        }
        report_copies(self.shard, &shelf).await;
    }

    pub async fn tend_kept_copies(&self) -> Infallible {
        let (mut replaced_since, mut noted) = (BTreeMap::new(), Weak::new());
        loop {
            sleep(2 * PAUSE).await;
            let mut shelf = self.shelf.lock().await;
            note_switch(self.shard, &shelf, &mut noted).await;
            let mut claim = Claim::Nothing;
            for slots in shelf.kept.clone() {
                let is_replaced = match partition_of(self.shard, slots) {
                    Some(partition) if Some(partition) == self.shard.partition() => continue,
                    Some(partition) => {
                        let ready = self.other_ready_replicas(partition);
                        // In a trade, the other shard keeps its old copy too, and so gets its place back.
                        let gives_up = ready < self.replicas() && self.shard.health.fails_at(Task::Copy);
                        if (ready == 0 || gives_up)
                            && self.shard.map().serving().has(partition)
                            && self.can_leave().await
                        {
                            claim = Claim::Partition(partition);
                        }
                        self.is_replaced(partition, slots).await
                    }
                    None => self.has_every_partition_a_copy().await,
                };
                if !is_replaced {
                    replaced_since.remove(&slots);
                } else if replaced_since.entry(slots).or_insert_with(Instant::now).elapsed() >= DISCARD_AFTER
                    && debts::of_kept_copy(self.shard, slots).await == Debt::None
                    && self.discard(slots).await.is_ok()
                {
                    tracing::info!(?slots, "removed a copy that other shards have replaced");
                    replaced_since.remove(&slots);
                    shelf.kept.retain(|other| *other != slots);
                    report_copies(self.shard, &shelf).await;
                }
            }
            self.shard.claim(claim);
        }
    }

    async fn has_every_partition_a_copy(&self) -> bool {
        let serving = self.shard.map().serving();
        for partition in serving.partitions() {
            if self.shard.ready_replicas(partition).is_empty()
                && self.unready_copies(partition, serving.slots(partition)).await.is_empty()
            {
                return false;
            }
        }
        true
    }

    async fn discard(&self, slots: SlotRange) -> Result<(), StoreError> {
        self.close_kept_copy().await;
        self.shard.on_disk(move |disk| Shelf::discard(disk, slots)).await
    }

    /// The caller holds `shelf`, and no kept copy is opened again until it lets go.
    async fn close_kept_copy(&self) {
        self.kept_is_wanted.notify_waiters();
        drop(self.kept_is_open.lock().await);
    }

    /// Takes the kept copies through the recoveries and erasures that they have missed.
    pub async fn catch_up_kept_copies(&self) -> Infallible {
        loop {
            sleep(RETRY_PAUSE).await;
            let kept = self.shelf.lock().await.kept.clone();
            for slots in kept {
                self.hand_over_if_owed(slots).await;
                if self.shard.erasure.keeps_overdue_copy() {
                    self.erase_if_overdue(slots).await;
                }
            }
        }
    }

    /// Whether a kept copy may be the last of some lost writes.
    pub async fn owes_handover(&self) -> bool {
        let kept = self.shelf.lock().await.kept.clone();
        debts::is_any_owed(self.shard, kept).await
    }

    async fn hand_over_if_owed(&self, slots: SlotRange) {
        let Debt::Handover(partition, resumed) = debts::of_kept_copy(self.shard, slots).await else { return };
        let Some((is_open, is_wanted)) = self.reserve_kept_copy(slots).await else { return };
        match kept::hand_over(self.shard, partition, slots, is_wanted).await {
            Err(reason) if !is_damage(&reason) => {
                drop(is_open);
                tracing::warn!(%partition, %reason, "a kept copy could not hand over; trying again");
                sleep(OPEN_AGAIN_AFTER).await;
            }
            outcome => {
                if let Err(reason) = outcome {
                    tracing::warn!(%partition, %reason, "a kept copy is damaged, and hands nothing more over");
                }
                self.shard.debts.handed_over.lock().insert(slots, resumed);
            }
        }
    }

    /// Lets the caller open a copy that is still kept. It must close it, and drop the guard, once it is notified.
    async fn reserve_kept_copy(&self, slots: SlotRange) -> Option<(MutexGuard<'_, ()>, Notified<'_>)> {
        let shelf = self.shelf.lock().await;
        if !shelf.kept.contains(&slots) || shelf.in_use == Some(slots) {
            return None;
        }
        Some((self.kept_is_open.lock().await, self.kept_is_wanted.notified()))
    }

    async fn erase_if_overdue(&self, slots: SlotRange) {
        let shard = self.shard;
        let Some(partition) = partition_of(shard, slots) else { return };
        let erased = shard.on_disk(move |disk| Shelf::erased(disk, slots)).await;
        let Some(goal) = shard.erasure.overdue_goal(erased) else { return };
        if self.is_left_behind(slots).await {
            return;
        }
        let Some((is_open, is_wanted)) = self.reserve_kept_copy(slots).await else { return };
        let outcome = kept::erase(shard, partition, slots, goal, is_wanted).await;
        drop(is_open);
        report_copies(shard, &*self.shelf.lock().await).await;
        if let Err(reason) = outcome {
            tracing::warn!(%partition, %reason, "a kept copy could not be erased; trying again");
            sleep(OPEN_AGAIN_AFTER).await;
        }
    }

    fn other_ready_replicas(&self, partition: Partition) -> usize {
        self.shard.ready_replicas(partition).iter().filter(|peer| **peer != self.shard.address).count()
    }

    /// The partition's replicas that are up to date but not ready, if this shard can't be ready before its copy has gone.
    /// Two that have traded places would otherwise wait for each other.
    async fn unready_copies(&self, partition: Partition, slots: SlotRange) -> Vec<Address> {
        if !self.shard.erasure.keeps_overdue_copy() {
            return Vec::new();
        }
        let (map, call, deadline) = (self.shard.map(), HasCopy { slots }, Instant::now() + CALL_TIME);
        let unready = map.holders(partition).filter(|peer| peer.state == NodeState::CatchingUp);
        let ask = async |peer: &Member| {
            self.shard.rpc.call(&peer.address, &call, deadline).await.ok()?.then(|| peer.address.clone())
        };
        join_all(unready.map(ask)).await.into_iter().flatten().collect()
    }

    /// Whether the shard's present partition would lose nothing that it needs.
    async fn can_leave(&self) -> bool {
        self.shard
            .partition()
            .filter(|it| self.shard.map().serving().has(*it))
            .is_none_or(|partition| self.other_ready_replicas(partition) > 0)
            || self.shard.on_disk(Shelf::read).await.is_ok_and(|shelf| shelf.in_use.is_none())
    }

    fn replicas(&self) -> usize {
        self.shard.map().settings.replicas.into()
    }

    /// Whether a kept copy's partition has all its replicas again, and a second zone if it is to have one. One replica fewer
    /// will do on a full disk or while an erasure waits, but always enough that one of them may be lost.
    async fn is_replaced(&self, partition: Partition, slots: SlotRange) -> bool {
        let mut copies = self.unready_copies(partition, slots).await;
        copies.extend(
            self.shard.ready_replicas(partition).into_iter().filter(|peer| *peer != self.shard.address),
        );
        // A copy that can't follow the log would make up for no such loss, so it is not worth this shard's service.
        if self.shard.erasure.keeps_overdue_copy() && self.is_left_behind(slots).await {
            return !copies.is_empty();
        }
        let space = self.shard.on_disk(|disk| disk.space()).await;
        let is_full = space.is_ok_and(|space| Needs::default().room(space) != Room::Holds);
        let is_urgent = is_full || self.shard.erasure.has_turn() || self.shard.erasure.keeps_overdue_copy();
        let map = self.shard.map();
        let awaited = map.holders(partition).filter(|peer| peer.state != NodeState::Down);
        let present = map.holders(partition).filter(|peer| copies.contains(&peer.address));
        copies.len() >= (self.replicas() - usize::from(is_urgent)).max(map.settings.copies_needed())
            && ZoneRule::for_copies(&map.settings, &map.members)
                .allows(awaited.map(|peer| &peer.zone), present.map(|peer| &peer.zone))
    }

    /// Whether a kept copy can't follow the log: that is trimmed past it, or has lost commits that it has now handed over.
    async fn is_left_behind(&self, slots: SlotRange) -> bool {
        if self.shard.debts.handed_over.lock().contains_key(&slots) {
            return true;
        }
        let Some(kept_after) = refill::positions(self.shard, |log| log.kept.after).await else {
            return false;
        };
        self.shard.on_disk(move |disk| Shelf::is_behind(disk, slots, kept_after)).await
    }
}

/// Has a ready child note that it [serves](served), once for each opening of its store. A failure waits for the next call.
async fn note_switch(shard: &Shard, shelf: &Shelf, noted: &mut Weak<Replica>) {
    let Ok(replica) = shard.ready_replica() else { return };
    let (partition, slots, opening) = (replica.partition, replica.slots, Arc::downgrade(&replica));
    if partition.factor > 1
        && shard.map().serving().has(partition)
        && !noted.ptr_eq(&opening)
        && shard.on_disk(move |disk| served::note(disk, slots)).await.is_ok()
    {
        *noted = opening;
        report_copies(shard, shelf).await;
    }
}

/// Tells the map which copies the disk has, and the shard's erasure how clean the kept ones are.
async fn report_copies(shard: &Shard, shelf: &Shelf) {
    let mut left = shelf.kept.clone();
    left.retain(|slots| Some(*slots) != shelf.in_use);
    let cuts = move |disk: &dyn Disk| left.into_iter().map(|slots| Shelf::erased(disk, slots)).collect();
    shard.erasure.note_kept(shard.on_disk(cuts).await);
    let copies = shelf.in_use.iter().chain(&shelf.kept).copied().collect();
    let shelf = shelf.clone();
    let served = shard.on_disk(move |disk| served::copies(disk, &shelf)).await;
    shard.membership.update_report(|report| (report.disk.copies, report.disk.served) = (copies, served));
}

fn partition_of(shard: &Shard, slots: SlotRange) -> Option<Partition> {
    shard.map().partitionings().with_slots(slots)
}

/// Whether obsolete slots are part of a serving partition, while one of those has no ready replica.
fn may_be_forgotten_child(shard: &Shard, slots: SlotRange) -> bool {
    let serving = shard.map().serving();
    serving.partitions().any(|it| serving.slots(it).covers(slots))
        && serving.partitions().any(|it| shard.ready_replicas(it).is_empty())
}

/// Repeats a job for as long as the disk fails.
async fn until_done<T: Send + 'static>(
    shard: &Shard,
    job: impl Fn(&dyn Disk) -> Result<T, StoreError> + Copy + Send + 'static,
) -> Result<T, StoreError> {
    loop {
        let outcome = shard.on_disk(job).await;
        shard.health.set_stuck(Task::Shelve, matches!(outcome, Err(StoreError::Io { .. })));
        match outcome {
            Err(error @ StoreError::Io { .. }) => tracing::warn!(%error, "the disk failed; trying again"),
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}
