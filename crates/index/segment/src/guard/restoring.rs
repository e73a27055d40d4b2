//! Reading evicted pages back, where all the files fit in memory.
//!
//! Some machines evict idle pages although there is room. Left to a job's fault, each such page would begin an epoch,
//! in which all jobs verify their reads anew. So upkeep goes round the files and reads back what is missing. It knows
//! which pages those are and verifies them, so they need no epoch.

use std::sync::Arc;

use super::{GuardedFile, file::windows_of, paging::WINDOW_BYTES};

/// Looking at this many windows takes about a millisecond, and 20 GB get their turn in several seconds.
const WINDOWS_A_ROUND: usize = 256;
/// Bounds the reading, should the machine evict pages as fast as they come back.
const RESTORED_A_ROUND: usize = 8;

/// Goes on from the window `next`, counted through all the files.
pub(super) fn restore_some(files: &[Arc<GuardedFile>], next: &mut usize) {
    let all = windows_of(files);
    if *next >= all.clone().count() {
        *next = 0;
    }
    let mut restored = 0;
    for (file, number) in all.skip(*next).take(WINDOWS_A_ROUND) {
        *next += 1;
        let window = file.window_bytes(number);
        if !file.is_cached(number * WINDOW_BYTES..number * WINDOW_BYTES + window.len()) {
            file.guard.disk.read_in(window, &|| _ = file.verify_in_place(file.blocks_of_window(number)));
            restored += 1;
        }
        if restored == RESTORED_A_ROUND {
            return;
        }
    }
}
