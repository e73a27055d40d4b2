//! How much of its disk and memory a shard keeps free, and what it refuses as they fill.

use std::{collections::VecDeque, time::Duration};

use tidemark_core::{Index, PerIndex, SLOTS};
use tidemark_env::{Lane, Space};
use tidemark_store::Store;
use tidemark_wire::shard::Room;
use tokio::time::Instant;

use crate::{replica::Replica, shard::Shard, upkeep::MAX_UNSAVED_BYTES};

/// A put takes about this many times as much in files as in the log. Texts gain their postings, and vectors are stored as they come.
const STORED_PER_BATCH_BYTE: PerIndex<u64> = PerIndex { keyword: 3, dense: 1, token: 1 };
/// A replica that is further behind may be replaying edits, which need no lasting room.
const MOST_AWAITED_BYTES: u64 = 3 * MAX_UNSAVED_BYTES;
/// File systems have been seen to stall for some seconds over a removal.
const LONGEST_DIP: Duration = Duration::from_secs(10);

/// Distinct words and names of fields may take one part in this many of the memory. Real text needs a tenth of that, and
/// the rest is for searches, and for the batches that were saved before puts were refused.
const VOCABULARY_ONE_IN: u64 = 4;

/// What they take of that part.
pub(crate) fn vocabulary_fill(shard: &Shard, store: &Store) -> f64 {
    shard
        .config
        .memory_bytes
        .map_or(0.0, |bytes| store.vocabulary_bytes() as f64 / (bytes / VOCABULARY_ONE_IN) as f64)
}

/// What a store asks of its disk. The default stands for no store.
#[derive(Clone, Copy, Default)]
pub(crate) struct Needs {
    stored_bytes: u64,
    /// The free bytes that it takes to seal any of its rows, and to free them.
    sealing_bytes: u64,
}

impl Needs {
    pub fn of(store: &Store) -> Self {
        Self { stored_bytes: store.progress().disk_bytes, sealing_bytes: store.room_to_seal() }
    }

    /// The margin is for what must go on when puts are refused: those already saved, and the merges that free
    /// space. It follows the store's size, so that a small store on a big, shared disk is not refused early.
    fn margin_bytes(self, space: Space) -> u64 {
        ((128 << 20) + self.stored_bytes / 8).min(space.total_bytes / 10)
    }

    /// Puts are refused below this. The margin covers a file that was made for this disk. A larger file, such as one
    /// copied from a larger disk, raises the reserve, because sealed rows leave a file only when it is rewritten.
    /// So do many short filings: no row leaves its file before its delete is saved, and all may be deleted at once.
    pub fn reserve_bytes(self, space: Space) -> u64 {
        let margin = self.margin_bytes(space);
        margin.max(self.sealing_bytes + margin / 4)
    }

    pub fn room(self, space: Space) -> Room {
        let reserve = self.reserve_bytes(space);
        match space.free_bytes {
            free if free < reserve => Room::DeletesOnly,
            free if free < reserve + self.margin_bytes(space) => Room::Puts,
            _ => Room::Holds,
        }
    }
}

/// What a replica's disk has space for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Allowance {
    pub room: Room,
    pub reserve_bytes: u64,
    /// How far the free space is below the reserve.
    pub lacking_bytes: u64,
}

impl Allowance {
    /// It follows the store's growth commit by commit, since a disk can fill between two readings of the [`Gauge`].
    pub fn of(replica: &Replica) -> Self {
        replica.state().disk.map(|reading| Self::by(reading, replica)).unwrap_or_default()
    }

    pub fn by(Reading { space, dip_bytes, stored_before_dip }: Reading, replica: &Replica) -> Self {
        let needs = Needs::of(&replica.store);
        // What is unsaved counts too. A checkpoint that does not fit leaves the space free, and puts would go on for ever.
        let taken_bytes = needs.stored_bytes + awaited_bytes(replica);
        // Should the dip last, the puts that were taken meanwhile must still leave room for the seals.
        let may_pass = needs.stored_bytes <= stored_before_dip + needs.margin_bytes(space) / 4;
        let free_bytes =
            (space.free_bytes + if may_pass { dip_bytes } else { 0 }).saturating_sub(taken_bytes);
        let space = Space { free_bytes, ..space };
        let reserve_bytes = needs.reserve_bytes(space);
        Self {
            room: needs.room(space),
            reserve_bytes,
            lacking_bytes: reserve_bytes.saturating_sub(free_bytes),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    /// As if the store had no files.
    space: Space,
    /// How much more of that there has lately been.
    dip_bytes: u64,
    stored_before_dip: u64,
}

/// Tells a shortage that lasts from one that passes.
///
/// Free space dips while a merge or a checkpoint is being written, and until the file system has freed what that replaced.
/// The reserve is there for just that. So the store is taken to have the most space that it has lately had.
#[derive(Default)]
pub(crate) struct Gauge {
    /// Each has more space than those after it.
    peaks: VecDeque<(Instant, Reading)>,
}

impl Gauge {
    pub async fn read(&mut self, shard: &Shard, store: &Store) -> Option<Reading> {
        // Before the free space, or a file that is saved in between would count twice.
        let stored_bytes = store.progress().disk_bytes;
        let unsaved_bytes: u64 = Index::ALL.map(|index| store.unsaved_bytes(index)).iter().sum();
        // A large merge takes longer than a dip may.
        let own_bytes = stored_bytes.saturating_sub(unsaved_bytes) + store.doubled_bytes();
        let disk = shard.env.disk();
        let mut space = shard.env.run(Lane::Raft, move || disk.space()).await.ok()?;
        space.free_bytes += own_bytes;

        while self.peaks.pop_back_if(|(_, it)| it.space.free_bytes <= space.free_bytes).is_some() {}
        while self.peaks.pop_front_if(|(then, _)| then.elapsed() > LONGEST_DIP).is_some() {}
        self.peaks
            .push_back((Instant::now(), Reading { space, dip_bytes: 0, stored_before_dip: stored_bytes }));
        let peak = self.peaks[0].1;
        // More than any file of its own could take is another program's doing.
        let dip_bytes = (peak.space.free_bytes - space.free_bytes).min(store.room_to_rewrite_any_file());
        Some(Reading { space, dip_bytes, ..peak })
    }
}

/// What the puts that wait in the log will take. No later delete can be saved before them.
fn awaited_bytes(replica: &Replica) -> u64 {
    let batch_bytes = replica.state().waiting_bytes;
    let all: u64 = batch_bytes.iter().map(|(index, bytes)| bytes * STORED_PER_BATCH_BYTE[index]).sum();
    (all / u64::from(SLOTS) * u64::from(replica.slots.end - replica.slots.start)).min(MOST_AWAITED_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(sealing_mib: u64, free_mib: u64) -> Room {
        let needs = Needs { stored_bytes: 4 << 30, sealing_bytes: sealing_mib << 20 };
        needs.room(Space { total_bytes: 100 << 30, free_bytes: free_mib << 20 })
    }

    #[test]
    fn a_filling_disk_refuses_holds_and_then_puts() {
        assert_eq!(
            [2000, 1000, 500].map(|free| room(400, free)),
            [Room::Holds, Room::Puts, Room::DeletesOnly]
        );
    }

    #[test]
    fn puts_are_refused_while_every_row_can_still_be_sealed_and_freed() {
        assert_eq!(
            [3000, 2500, 2100].map(|free| room(2000, free)),
            [Room::Holds, Room::Puts, Room::DeletesOnly]
        );
    }
}
