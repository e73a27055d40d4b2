//! Counts the reads of a device that may have brought in a mapped page.
//!
//! Major faults alone would not do: one is counted only once the faulting thread runs again, and by then another
//! may have used the page. Blocks are counted when they are asked for. But the kernel also counts those that a
//! write reads, such as a file system's bitmaps, and each would have searches verify their pages anew. So
//! blocks read during the disk's own calls are excused. Where such a call reads a mapped file, its
//! [`super::Watch`] tells.
//!
//! A page that is read ahead causes no major fault at all, so only its blocks tell of it. On a file system or
//! kernel that counts none, nothing may be read ahead.

use std::{
    io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

// The kernel counts for the whole process, so these do too.
static CALLS_UNDER_WAY: AtomicU64 = AtomicU64::new(0);
static EXCUSED_BLOCKS: AtomicU64 = AtomicU64::new(0);
/// The other blocks, when they were last known exactly.
static KNOWN_BLOCKS: AtomicU64 = AtomicU64::new(0);

fn usage(whose: libc::c_int) -> libc::rusage {
    // SAFETY: the structure is plain numbers, and the call only fills it in.
    unsafe {
        let mut usage = std::mem::zeroed();
        assert_eq!(libc::getrusage(whose, &mut usage), 0, "a process can read its own usage");
        usage
    }
}

fn blocks_of_this_thread() -> u64 {
    #[cfg(target_os = "linux")]
    return usage(libc::RUSAGE_THREAD).ru_inblock as u64;
    #[cfg(not(target_os = "linux"))]
    0
}

/// Runs a call that touches no mapping, or verifies all that it reads into one. Calls must not nest.
pub(super) fn excused<T>(call: impl FnOnce() -> T) -> T {
    CALLS_UNDER_WAY.fetch_add(1, SeqCst);
    let before = blocks_of_this_thread();
    let result = call();
    EXCUSED_BLOCKS.fetch_add(blocks_of_this_thread() - before, SeqCst);
    CALLS_UNDER_WAY.fetch_sub(1, SeqCst);
    result
}

/// Writes a file at `path`, evicts it and reads it ahead, to see whether the blocks are counted as they are asked for.
#[cfg(target_os = "linux")]
pub(super) fn counts_read_ahead(path: &Path) -> io::Result<bool> {
    use rustix::fs::{Advice, fadvise};
    // Too large to be kept in the file's inode.
    std::fs::write(path, [1; 16 << 10])?;
    let file = std::fs::File::open(path)?;
    file.sync_data()?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    let before = blocks_of_this_thread();
    fadvise(&file, 0, None, Advice::WillNeed)?;
    Ok(blocks_of_this_thread() > before)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn counts_read_ahead(_: &Path) -> io::Result<bool> {
    Ok(false)
}

pub(super) fn count_with_excused() -> u64 {
    let process = usage(libc::RUSAGE_SELF);
    (process.ru_inblock + process.ru_majflt) as u64
}

/// Nothing, while there are new blocks that may yet be excused.
pub(super) fn count() -> Option<u64> {
    let excused = EXCUSED_BLOCKS.load(SeqCst);
    let process = usage(libc::RUSAGE_SELF);
    let at_most = (process.ru_inblock as u64).checked_sub(excused)?;
    if at_most != KNOWN_BLOCKS.load(SeqCst) {
        if CALLS_UNDER_WAY.load(SeqCst) > 0 || EXCUSED_BLOCKS.load(SeqCst) != excused {
            return None;
        }
        KNOWN_BLOCKS.fetch_max(at_most, SeqCst);
    }
    // Faults cover file systems that count no blocks.
    Some(at_most + process.ru_majflt as u64)
}
