//! Chooses how to keep the files in memory, by their size against the room for caching.

use std::sync::{Weak, atomic::Ordering::Relaxed};

use super::{Guard, favouring::Favourer, locking, restoring::Restorer, witnessing::admit_most_verified};

/// The share of the room for caching that may be locked. The kernel keeps single popular pages in the rest.
const LOCKED_PERCENT: u64 = 60;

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
            self.lock_most_used(&files, room / 100 * LOCKED_PERCENT, &mut fitting.locking);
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
