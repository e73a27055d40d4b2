//! Reading evicted pages back, where all the files fit in memory.
//!
//! A merge pushes pages out for a while, and some machines evict idle pages although there is room. Left to jobs, one
//! huge page would come back in 512 faults, each of which begins an epoch. So upkeep reads back what is missing. It knows
//! which pages those are and verifies them, so they need no epoch.

use std::sync::Arc;

use super::{GuardedFile, favouring::Need, file::windows_of, paging::WINDOW_BYTES};

/// Looking at this many windows takes a few milliseconds, and 20 GB get their turn in a few seconds.
pub(super) const WINDOWS_A_ROUND: usize = 512;
/// Bounds the reading, should the machine evict pages as fast as they come back.
const MOST_RESTORED_A_ROUND: u64 = 16;
/// That many are restored where the room exceeds the files by this share of them. With less to spare, what comes back
/// is likelier to push out something else, so fewer are.
const AMPLE_SPARE_PERCENT: u64 = 20;
/// With less to spare than this, idle windows are left out, since the next large merge would evict them again.
const IDLE_SPARE_PERCENT: u64 = 12;

/// One round of restoring.
pub(super) struct Restorer {
    windows_left: u64,
    least_restored: Need,
}

impl Restorer {
    pub fn new(file_bytes: u64, room: u64) -> Self {
        let spare_for_each = (file_bytes / 100 * AMPLE_SPARE_PERCENT / MOST_RESTORED_A_ROUND).max(1);
        let spare = room.saturating_sub(file_bytes);
        let is_tight = spare < file_bytes / 100 * IDLE_SPARE_PERCENT;
        Self {
            windows_left: (spare / spare_for_each).min(MOST_RESTORED_A_ROUND),
            least_restored: if is_tight { Need::Scattered } else { Need::Idle },
        }
    }

    /// Restores a window, if it needs that and the round allows it. False, if it is left with pages missing.
    pub fn make_whole(&mut self, file: &GuardedFile, number: usize) -> bool {
        if !file.is_cached(file.window_range(number)) {
            let Some(left) = self.windows_left.checked_sub(1) else { return false };
            self.windows_left = left;
            file.restore(number);
        }
        true
    }

    /// Goes on from the window `next`, counted through all the files.
    pub fn go_round(mut self, files: &[Arc<GuardedFile>], next: &mut usize) {
        let all = windows_of(files);
        if *next >= all.clone().count() {
            *next = 0;
        }
        let turn = all.skip(*next).take(WINDOWS_A_ROUND);
        let done = turn.take_while(|&(file, number)| {
            !file.is_needed(number, self.least_restored) || self.make_whole(file, number)
        });
        *next += done.count();
    }
}

impl GuardedFile {
    /// What is left of the window is dropped first, so that it can come back as one huge page.
    fn restore(&self, number: usize) {
        let (window, blocks) = (self.window_bytes(number), self.blocks_of_window(number));
        let uncached = self.uncached.as_ref().filter(|_| window.len() == WINDOW_BYTES);
        self.guard.disk.read_in(window, &|| {
            if uncached.is_some() {
                self.dismiss(number);
                // A page that was read wrongly must be found before it goes, so only those that were verified do.
                self.verified_cached_parts(blocks.clone()).into_iter().for_each(|part| self.evict(part));
            }
            uncached.inspect(|file| file.read_huge_page(number * WINDOW_BYTES));
            self.guard.disk.read_ahead(window);
            self.verify_in_place(blocks.clone());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restoring_slows_by_degrees_as_the_room_shrinks() {
        let restored = |room_gb: u64| Restorer::new(20 << 30, room_gb << 30).windows_left;
        assert_eq!([10, 20, 21, 22, 23, 24, 100].map(restored), [0, 0, 4, 8, 12, 16, 16]);
        let least = |room_gb: u64| Restorer::new(20 << 30, room_gb << 30).least_restored;
        assert_eq!([22, 23].map(least), [Need::Scattered, Need::Idle]);
    }
}
