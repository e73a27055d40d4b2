//! Which pages of a mapped file are in memory, and keeping them there.

use std::{io, ops::Range};

/// The stretches of a part of a mapped file that are in memory just now. A page takes about a microsecond to ask
/// about, and further pages a few nanoseconds each.
pub fn cached_parts(mapped: &[u8]) -> Vec<Range<usize>> {
    let page = rustix::param::page_size();
    let skipped = mapped.as_ptr().addr() % page;
    let mut flags = vec![0u8; (skipped + mapped.len()).div_ceil(page)];
    let start = mapped.as_ptr().wrapping_sub(skipped).cast_mut();
    // SAFETY: the call reads no memory, and writes one flag for each page. If it fails, none counts as cached.
    unsafe { libc::mincore(start.cast(), skipped + mapped.len(), flags.as_mut_ptr().cast()) };
    let (mut parts, mut end) = (Vec::new(), 0usize);
    for run in flags.chunk_by(|a, b| a & 1 == b & 1) {
        let start = end;
        end += run.len() * page;
        if run[0] & 1 == 1 {
            parts.push(start.saturating_sub(skipped)..(end - skipped).min(mapped.len()));
        }
    }
    parts
}

/// Keeps the pages of a part of a mapped file from being evicted, until they are unlocked or unmapped. It fails past
/// the process's limit on locked memory, which is usually a few megabytes.
pub fn lock_in_memory(mapped: &[u8]) -> io::Result<()> {
    // SAFETY: locking changes no memory.
    Ok(unsafe { rustix::mm::mlock(mapped.as_ptr().cast_mut().cast(), mapped.len()) }?)
}

pub fn unlock_in_memory(mapped: &[u8]) {
    // SAFETY: unlocking changes no memory. If it fails, the pages stay locked until they are unmapped.
    let _ = unsafe { rustix::mm::munlock(mapped.as_ptr().cast_mut().cast(), mapped.len()) };
}
