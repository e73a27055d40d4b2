//! Chooses how to keep the files in memory, by their size against the room for caching.

use std::sync::{Weak, atomic::Ordering::Relaxed};

use super::{
    Guard,
    favouring::Favourer,
    locking::{self, Allowance},
    restoring::Restorer,
    witnessing::admit_most_verified,
};

/// The share of the room for caching that may be locked. The kernel keeps single popular pages in the rest.
const LOCKED_PERCENT: u64 = 60;
/// More may be, if that keeps what searches sweep in memory. Then little else comes through the cache,
const LOCKED_PERCENT_WITH_SWEPT: u64 = 85;
/// but this much stays free, for the heap to grow into before the next round.
const UNLOCKED_BYTES: u64 = 1 << 30;

/// What to lock, where memory is short. Searches sweep so many bytes of the files.
fn allowance(room: u64, swept_bytes: u64) -> Allowance {
    let (usual, swept_first) = (room / 100 * LOCKED_PERCENT, swept_bytes <= room);
    let most = (room / 100 * LOCKED_PERCENT_WITH_SWEPT).min(room.saturating_sub(UNLOCKED_BYTES));
    Allowance { bytes: if swept_first { most.max(usual) } else { usual }, swept_first }
}

/// What one call of [`Guard::fit_to_memory`] leaves for the next.
#[derive(Default)]
pub(super) struct Fitting {
    locking: locking::Rounds,
    favourer: Favourer,
    next_restored: usize,
}

impl Guard {
    /// Takes the size of all the files, and keeps all or the most used of them in memory. Call it about twice a second.
    pub fn fit_to_memory(&self, bytes: u64) {
        let Some(mut fitting) = self.fitting.try_lock() else { return };
        self.opened.lock().retain(|file| file.strong_count() > 0);
        let files = Vec::from_iter(self.opened.lock().iter().filter_map(Weak::upgrade));
        let room = self.disk.cache_room().saturating_add(locking::locked_bytes(&files));
        // A quarter of the files is texts and positions that few searches read, and the kernel can be left to evict those.
        let is_short = bytes / 4 * 3 > room;
        self.is_memory_short.store(is_short, Relaxed);
        if is_short {
            self.lock_most_used(&files, allowance(room, locking::swept_bytes(&files)), &mut fitting.locking);
        } else {
            locking::unlock_all(&files);
            if let Some(count) = self.disk.page_ins() {
                fitting.favourer.note_page_ins(count);
            }
            fitting.favourer.go_round(&files, bytes, room);
        }
        let mut restorer = Restorer::new(bytes, room);
        admit_most_verified(&files, |file, number| restorer.make_whole(file, number));
        restorer.go_round(&files, &mut fitting.next_restored);
        self.trust.note_news();
    }
}

#[test]
fn more_is_locked_only_where_that_keeps_what_is_swept_and_leaves_the_heap_room() {
    let allowed = |room_mib: u64, swept_mib: u64| {
        let Allowance { bytes, swept_first } = allowance(room_mib << 20, swept_mib << 20);
        (bytes >> 20, swept_first)
    };
    assert_eq!(allowed(20_000, 15_000), (17_000, true));
    assert_eq!(allowed(20_000, 25_000), (12_000, false));
    assert_eq!(allowed(4000, 3000), (2976, true));
    assert_eq!(allowed(1000, 500), (600, true));
}
