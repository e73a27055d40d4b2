//! Large blocks, each in a mapping of its own.
//!
//! In mimalloc's arenas, the buffers of merges and the arrays that outlive them lie among small blocks. What is freed
//! there is given back late or never, and giving it back splits the huge pages of its neighbours. A mapping is in huge
//! pages up to its last whole one, takes memory only where it is written, and gives all of it back at once.
//! See journal/large-blocks.md.
//!
//! New pages must be cleared, and on some virtual machines fetched from the host, which takes far longer than filling them.
//! So a few of those that were freed last are *kept* for blocks of whole huge pages, as most buffers are.

use std::{alloc::Layout, ptr, sync::Mutex};

use rustix::mm::{self, MapFlags, ProtFlags};
use tidemark_env::disk::HUGE_PAGE_BYTES;

#[inline]
pub fn is_large(layout: Layout) -> bool {
    layout.size() >= HUGE_PAGE_BYTES && layout.align() <= HUGE_PAGE_BYTES
}

/// Stretches of whole huge pages, as addresses and sizes, the newest last. Nothing here may allocate.
struct Kept {
    stretches: [(usize, usize); Self::MOST_STRETCHES],
    count: usize,
    /// What the stretches may take in all.
    most_bytes: usize,
}

static KEPT: Mutex<Kept> = Mutex::new(Kept::NONE);

impl Kept {
    const MOST_STRETCHES: usize = 16;
    const NONE: Self = Self { stretches: [(0, 0); Self::MOST_STRETCHES], count: 0, most_bytes: 0 };

    /// From the smallest stretch that has room.
    fn take(&mut self, bytes: usize) -> Option<usize> {
        let fitting = (0..self.count).filter(|&place| self.stretches[place].1 >= bytes);
        let place = fitting.min_by_key(|&place| self.stretches[place].1)?;
        let (start, whole) = self.stretches[place];
        self.stretches[place] = (start + bytes, whole - bytes);
        if whole == bytes {
            self.remove(place);
        }
        Some(start)
    }

    fn remove(&mut self, place: usize) -> (usize, usize) {
        self.stretches[place..self.count].rotate_left(1);
        self.count -= 1;
        self.stretches[self.count]
    }

    /// Keeps the start of a block, and returns how much. The older stretches that make way for it go to `dropped`.
    fn keep(
        &mut self,
        start: usize,
        bytes: usize,
        dropped: &mut [(usize, usize); Self::MOST_STRETCHES],
    ) -> usize {
        let bytes = bytes.min(self.most_bytes / 2) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if bytes == 0 {
            return 0;
        }
        for dropped in dropped {
            let kept_bytes: usize = self.stretches[..self.count].iter().map(|stretch| stretch.1).sum();
            if self.count == Self::MOST_STRETCHES || kept_bytes + bytes > self.most_bytes {
                *dropped = self.remove(0);
            }
        }
        self.stretches[self.count] = (start, bytes);
        self.count += 1;
        bytes
    }
}

fn with_kept<T>(work: impl FnOnce(&mut Kept) -> T) -> T {
    work(&mut KEPT.lock().unwrap_or_else(std::sync::PoisonError::into_inner))
}

/// No pages are kept until this is called.
pub fn keep_up_to(bytes: usize) {
    with_kept(|kept| kept.most_bytes = bytes);
}

/// A block that begins at a huge page, or null.
#[cold]
pub fn allocate(bytes: usize) -> *mut u8 {
    take_kept(bytes).unwrap_or_else(|| allocate_zeroed(bytes))
}

fn take_kept(bytes: usize) -> Option<*mut u8> {
    let start = bytes.is_multiple_of(HUGE_PAGE_BYTES).then(|| with_kept(|kept| kept.take(bytes)))?;
    start.map(ptr::with_exposed_provenance_mut)
}

#[cold]
pub fn allocate_zeroed(bytes: usize) -> *mut u8 {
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
        unmap(padded.cast(), before);
        unmap(block.add(bytes), HUGE_PAGE_BYTES - before);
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
    let mut dropped = [(0, 0); Kept::MOST_STRETCHES];
    let kept_bytes = with_kept(|kept| kept.keep(block.expose_provenance(), bytes, &mut dropped));
    // SAFETY: the caller vouches for the block, and nobody else has the stretches that were dropped.
    unsafe {
        unmap(block.add(kept_bytes), bytes - kept_bytes);
        dropped.into_iter().for_each(|(start, bytes)| unmap(ptr::with_exposed_provenance_mut(start), bytes));
    }
}

/// # Safety
///
/// The bytes must be mapped, and never be used again.
unsafe fn unmap(block: *mut u8, bytes: usize) {
    if bytes > 0 {
        // SAFETY: the caller vouches for it. If it fails, the memory is only lost.
        let _ = unsafe { mm::munmap(block.cast(), bytes) };
    }
}

/// Moves a block's pages, unless kept ones will hold a copy. If it returns null, the block is as it was.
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
        } else if let Some(place) = take_kept(wanted) {
            place.copy_from_nonoverlapping(block, bytes);
            free(block, bytes);
            return place;
        } else {
            // The kernel's own choice of a place need not begin at a huge page.
            let place = allocate_zeroed(wanted);
            if place.is_null() {
                return place;
            }
            mm::mremap_fixed(block.cast(), bytes, wanted, mm::MremapFlags::MAYMOVE, place.cast())
        }
    };
    resized.map_or(ptr::null_mut(), |block| block.cast())
}

#[test]
fn kept_pages_are_each_given_out_once_and_stay_within_their_limit() {
    let mut kept = Kept { most_bytes: 40 * HUGE_PAGE_BYTES, ..Kept::NONE };
    let (mut free, mut next, mut reused) = (std::collections::BTreeSet::new(), 1, 0);
    let pages = |(start, bytes): (usize, usize)| (start..start + bytes).step_by(HUGE_PAGE_BYTES);
    for turn in 0..2000_usize {
        let count = 1 + turn * turn % [3, 31][turn / 500 % 2];
        if turn % 3 == 0 {
            let taken = kept.take(count * HUGE_PAGE_BYTES).map(|start| (start, count * HUGE_PAGE_BYTES));
            assert!(taken.into_iter().flat_map(pages).all(|page| free.remove(&page)));
            reused += usize::from(taken.is_some());
        } else {
            let (start, mut dropped) = (next * HUGE_PAGE_BYTES, [(0, 0); Kept::MOST_STRETCHES]);
            free.extend(pages((start, kept.keep(start, count * HUGE_PAGE_BYTES + 5, &mut dropped))));
            assert!(dropped.into_iter().flat_map(pages).all(|page| free.remove(&page)));
            next += count + 1;
        }
        assert!(free.len() <= 40);
    }
    assert!(reused > 300, "{reused}");
}
