//! Telling Linux which cached pages to evict first, with no special rights.
//!
//! It evicts from its *inactive* list, and moves a page to the *active* one when a read call has used it twice. Uses
//! through a mapping that has no read-ahead count for nothing. So a file that was written and then mapped would rank with any that another
//! program wrote once, and go first for being older. See journal/staying-level.md.

use std::{fs::File, io, ops::Range};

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
    read_through(file, part.clone())?;
    read_through(file, part)
}

/// Counts as one use of each part, and unlike a read, tells inotify nothing. A page that is missing comes in by a fault.
#[cfg(target_os = "linux")]
pub(super) fn report_uses(file: &File, parts: impl Iterator<Item = Range<usize>>) -> io::Result<()> {
    // SAFETY: its bytes are never read.
    let mapping = unsafe { memmap2::Mmap::map(file) }?;
    mapping.advise(memmap2::Advice::Random)?;
    for part in parts {
        mapping.advise_range(memmap2::Advice::PopulateRead, part.start, part.len())?;
    }
    // The uses are counted as the mapping ends, if it then has read-ahead.
    mapping.advise(memmap2::Advice::Normal)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn report_uses(_: &File, _: impl Iterator<Item = Range<usize>>) -> io::Result<()> {
    Ok(())
}

/// The whole file should be cached, or this reads the rest by faults.
#[cfg(target_os = "linux")]
pub(super) fn evict_first(file: &File) -> io::Result<()> {
    // SAFETY: its bytes are never read.
    let mapping = unsafe { memmap2::Mmap::map(file) }?;
    // The advice reaches only the pages that are mapped.
    mapping.advise(memmap2::Advice::Random)?;
    mapping.advise(memmap2::Advice::PopulateRead)?;
    let start = mapping.as_ptr().cast_mut().cast();
    // SAFETY: this advice changes no memory.
    Ok(unsafe { rustix::mm::madvise(start, mapping.len(), rustix::mm::Advice::LinuxCold) }?)
}
