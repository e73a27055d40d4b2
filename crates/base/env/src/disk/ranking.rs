//! Telling Linux which cached pages to evict first, with no special rights.
//!
//! It evicts from its *inactive* list, and moves a page to the *active* one when a read call has used it twice. Uses
//! through a mapping that has no read-ahead count for nothing. So a file that was written and then mapped would rank with any that another
//! program wrote once, and go first for being older. See journal/staying-level.md.
//!
//! Its first byte stands for each whole huge page. So these calls do little where files are cached in small pages, which
//! would cost a hundred times as much to move.

use std::{fs::File, io, ops::Range};

use super::HUGE_PAGE_BYTES;

/// Caches a part of a file, by a way of reading that copies nothing.
#[cfg(target_os = "linux")]
pub(super) fn read_through(file: &File, part: Range<u64>) -> io::Result<()> {
    let nowhere = File::options().write(true).open("/dev/null")?;
    let mut next = part.start;
    while next < part.end {
        let left = (part.end - next) as usize;
        if rustix::fs::sendfile(&nowhere, file, Some(&mut next), left)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_through(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(super) fn evict_last(file: &File, part: Range<u64>) -> io::Result<()> {
    for start in part.clone().step_by(HUGE_PAGE_BYTES) {
        let end = if part.end - start >= HUGE_PAGE_BYTES as u64 { start + 1 } else { part.end };
        read_through(file, start..end)?;
        read_through(file, start..end)?;
    }
    Ok(())
}

/// Counts as one use of each huge page, and unlike a read, tells inotify nothing. A page that is missing comes in by a fault.
#[cfg(target_os = "linux")]
pub(super) fn report_uses(file: &File, parts: impl Iterator<Item = Range<usize>>) -> io::Result<()> {
    // SAFETY: its bytes are never read.
    let mapping = unsafe { memmap2::Mmap::map(file) }?;
    mapping.advise(memmap2::Advice::Random)?;
    for part in parts {
        mapping.advise_range(memmap2::Advice::PopulateRead, part.start, 1)?;
    }
    // The uses are counted as the mapping ends, if it then has read-ahead.
    mapping.advise(memmap2::Advice::Normal)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn report_uses(_: &File, _: impl Iterator<Item = Range<usize>>) -> io::Result<()> {
    Ok(())
}

#[cfg(target_os = "linux")]
pub(super) fn evict_first(file: &File) -> io::Result<()> {
    // SAFETY: its bytes are never read.
    let mapping = unsafe { memmap2::Mmap::map(file) }?;
    mapping.advise(memmap2::Advice::Random)?;
    // The advice reaches only mapped pages. Mapping one that is not cached would read it, or on tmpfs, take room.
    for part in super::cached_parts(&mapping) {
        for start in (part.start.next_multiple_of(HUGE_PAGE_BYTES)..part.end).step_by(HUGE_PAGE_BYTES) {
            mapping.advise_range(memmap2::Advice::PopulateRead, start, 1)?;
        }
    }
    let start = mapping.as_ptr().cast_mut().cast();
    // SAFETY: this advice changes no memory.
    Ok(unsafe { rustix::mm::madvise(start, mapping.len(), rustix::mm::Advice::LinuxCold) }?)
}
