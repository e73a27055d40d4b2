//! How much of its disk a shard keeps free, and what it refuses as the disk fills.

use tidemark_core::Index;
use tidemark_env::{Lane, Space};
use tidemark_store::Store;
use tidemark_wire::shard::Room;

use crate::{replica::Replica, shard::Shard};

/// What a store asks of its disk. The default stands for no store.
#[derive(Clone, Copy, Default)]
pub(crate) struct Needs {
    stored_bytes: u64,
    /// The free bytes that it takes to rewrite the largest file.
    rewrite_bytes: u64,
}

impl Needs {
    pub fn of(store: &Store) -> Self {
        Self { stored_bytes: store.progress().disk_bytes, rewrite_bytes: store.room_to_rewrite_any_file() }
    }

    /// The margin is for what must go on when puts are refused: those already saved, and the merges that free
    /// space. It follows the store's size, so that a small store on a big, shared disk is not refused early.
    fn margin_bytes(self, space: Space) -> u64 {
        ((128 << 20) + self.stored_bytes / 8).min(space.total_bytes / 10)
    }

    /// Puts are refused below this. The margin covers a file that was made for this disk. A larger file, such as one
    /// copied from a larger disk, raises the reserve, because sealed rows leave a file only when it is rewritten.
    pub fn reserve_bytes(self, space: Space) -> u64 {
        let margin = self.margin_bytes(space);
        margin.max(self.rewrite_bytes + margin / 4)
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
    let unsaved_bytes = Index::ALL.map(|index| replica.store.unsaved_bytes(index)).iter().sum();
    // The reserve is there for large merges, so one that is using it must not have puts refused.
    let free_bytes = (space.free_bytes + replica.store.doubled_bytes()).saturating_sub(unsaved_bytes);
    let space = Space { free_bytes, ..space };
    Some(Needs::of(&replica.store).room(space))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(rewrite_mib: u64, free_mib: u64) -> Room {
        let needs = Needs { stored_bytes: 4 << 30, rewrite_bytes: rewrite_mib << 20 };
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
    fn puts_are_refused_while_the_largest_file_can_still_be_rewritten() {
        assert_eq!(
            [3000, 2500, 2100].map(|free| room(2000, free)),
            [Room::Holds, Room::Puts, Room::DeletesOnly]
        );
    }
}
