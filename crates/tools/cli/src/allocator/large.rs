//! Large blocks, each in a mapping of its own.
//!
//! In mimalloc's arenas, the buffers of merges and the arrays that outlive them lie among small blocks. What is freed
//! there is given back late or never, and giving it back splits the huge pages of its neighbours. A mapping is in huge
//! pages up to its last whole one, takes memory only where it is written, and gives all of it back at once.
//! See journal/large-blocks.md.

use std::{alloc::Layout, ptr};

use rustix::mm::{self, MapFlags, ProtFlags};
use tidemark_env::disk::HUGE_PAGE_BYTES;

#[inline]
pub fn is_large(layout: Layout) -> bool {
    layout.size() >= HUGE_PAGE_BYTES && layout.align() <= HUGE_PAGE_BYTES
}

/// A block of zeros that begins at a huge page, or null.
#[cold]
pub fn allocate(bytes: usize) -> *mut u8 {
    let bytes = bytes.next_multiple_of(rustix::param::page_size());
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, and only what lies outside the block is freed.
    unsafe {
        let Ok(padded) =
            mm::mmap_anonymous(ptr::null_mut(), bytes + HUGE_PAGE_BYTES, access, MapFlags::PRIVATE)
        else {
            return ptr::null_mut();
        };
        let before = padded.addr().wrapping_neg() % HUGE_PAGE_BYTES;
        let block = padded.cast::<u8>().add(before);
        free(padded.cast(), before);
        free(block.add(bytes), HUGE_PAGE_BYTES - before);
        #[cfg(target_os = "linux")]
        let _ = mm::madvise(block.cast(), bytes, mm::Advice::LinuxHugepage);
        block
    }
}

/// # Safety
///
/// The bytes must come from [`allocate`], and never be used again.
#[cold]
pub unsafe fn free(block: *mut u8, bytes: usize) {
    if bytes > 0 {
        // SAFETY: the caller vouches for it. If it fails, the memory is only lost.
        let _ = unsafe { mm::munmap(block.cast(), bytes) };
    }
}

/// Moves a block's pages, and copies none. If it returns null, the block is as it was.
///
/// # Safety
///
/// The block must come from [`allocate`] or from here, and have `bytes`.
#[cold]
#[cfg(target_os = "linux")]
pub unsafe fn resize(block: *mut u8, bytes: usize, wanted: usize) -> *mut u8 {
    // SAFETY: the caller vouches for the block, and the place to which it moves is ours and unused.
    let resized = unsafe {
        if wanted <= bytes {
            mm::mremap(block.cast(), bytes, wanted, mm::MremapFlags::empty())
        } else {
            // The kernel's own choice of a place need not begin at a huge page.
            let place = allocate(wanted);
            if place.is_null() {
                return place;
            }
            mm::mremap_fixed(block.cast(), bytes, wanted, mm::MremapFlags::MAYMOVE, place.cast())
        }
    };
    resized.map_or(ptr::null_mut(), |block| block.cast())
}
