//! How much of its disk and memory a shard keeps free, and what it refuses as they fill.

use tidemark_core::{Index, PerIndex, SLOTS};
use tidemark_env::{Lane, Space};
use tidemark_store::Store;
use tidemark_wire::shard::Room;

use crate::{replica::Replica, shard::Shard, upkeep::MAX_UNSAVED_BYTES};

/// What one delete takes in one index's file.
const TOMBSTONE_BYTES: u64 = 32;
/// What a rule and an admin may save for one filing before it is deleted: the rule's doubt, and the decision's.
const VERDICT_BYTES: u64 = 256;
/// A put takes about this many times as much in files as in the log. Texts gain their postings, and vectors are stored as they come.
const STORED_PER_BATCH_BYTE: PerIndex<u64> = PerIndex { keyword: 3, dense: 1, token: 1 };
/// A replica that is further behind may be replaying edits, which need no lasting room.
const MOST_AWAITED_BYTES: u64 = 3 * MAX_UNSAVED_BYTES;

/// Distinct words and names of fields may take one part in this many of the memory. Real text needs a tenth of that, and
/// the rest is for searches, and for the batches that were saved before puts were refused.
const VOCABULARY_ONE_IN: u64 = 4;

pub(crate) fn is_vocabulary_full(shard: &Shard, store: &Store) -> bool {
    shard.config.memory_bytes.is_some_and(|bytes| store.vocabulary_bytes() > bytes / VOCABULARY_ONE_IN)
}

fn sealing_bytes(rows: PerIndex<u64>) -> u64 {
    rows.values().sum::<u64>() * TOMBSTONE_BYTES + rows.keyword * VERDICT_BYTES
}

/// What a store asks of its disk. The default stands for no store.
#[derive(Clone, Copy, Default)]
pub(crate) struct Needs {
    stored_bytes: u64,
    /// The free bytes that it takes to rewrite the largest file.
    rewrite_bytes: u64,
    /// The free bytes that it takes to save the seals of all its rows.
    sealing_bytes: u64,
}

impl Needs {
    pub fn of(store: &Store) -> Self {
        let progress = store.progress();
        Self {
            stored_bytes: progress.disk_bytes,
            rewrite_bytes: store.room_to_rewrite_any_file(),
            sealing_bytes: sealing_bytes(progress.documents),
        }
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
        margin.max(self.rewrite_bytes + self.sealing_bytes + margin / 4)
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

pub(crate) async fn room_left(shard: &Shard, replica: &Replica) -> Option<Room> {
    let disk = shard.env.disk();
    let space = shard.env.run(Lane::Raft, move || disk.space()).await.ok()?;
    // A checkpoint that does not fit leaves the space free, and puts would go on for ever.
    let unsaved_bytes: u64 = Index::ALL.map(|index| replica.store.unsaved_bytes(index)).iter().sum();
    // Nor can a later delete be saved before the puts that wait in the log.
    let batch_bytes = replica.state().waiting_bytes;
    let awaited_bytes: u64 =
        batch_bytes.iter().map(|(index, bytes)| bytes * STORED_PER_BATCH_BYTE[index]).sum();
    let own_bytes = awaited_bytes / u64::from(SLOTS) * u64::from(replica.slots.end - replica.slots.start);
    let unsaved_bytes = unsaved_bytes + own_bytes.min(MOST_AWAITED_BYTES);
    // The reserve is there for large merges, so one that is using it must not have puts refused.
    let free_bytes = (space.free_bytes + replica.store.doubled_bytes()).saturating_sub(unsaved_bytes);
    let space = Space { free_bytes, ..space };
    Some(Needs::of(&replica.store).room(space))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(rewrite_mib: u64, free_mib: u64) -> Room {
        let needs = Needs { stored_bytes: 4 << 30, rewrite_bytes: rewrite_mib << 20, sealing_bytes: 0 };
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
    fn puts_are_refused_while_a_delete_of_every_row_can_still_be_saved() {
        let sealing_bytes = sealing_bytes(PerIndex { keyword: 0, dense: 16 << 20, token: 16 << 20 });
        let needs = Needs { stored_bytes: 4 << 30, rewrite_bytes: 400 << 20, sealing_bytes };
        let room = |free_mib: u64| needs.room(Space { total_bytes: 100 << 30, free_bytes: free_mib << 20 });
        assert_eq!([2000, 1500].map(room), [Room::Puts, Room::DeletesOnly]);
    }

    #[test]
    fn puts_are_refused_while_the_largest_file_can_still_be_rewritten() {
        assert_eq!(
            [3000, 2500, 2100].map(|free| room(2000, free)),
            [Room::Holds, Room::Puts, Room::DeletesOnly]
        );
    }
}
