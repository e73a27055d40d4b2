//! The program's allocator: mimalloc, behind a stack of each thread's small blocks that were freed last.
//!
//! Mimalloc goes through all of a page's free blocks before it reuses one that has just been freed. A node does other
//! work meanwhile, so nearly every block that it hands out has left the processor's caches. The block that was freed
//! last is still there. The measurements are in journal/the-rest-of-a-search.md.
//!
//! Blocks of [middling](MIDDLING_BYTES) size come in only three sizes, and [`large`] blocks come straight from the kernel.

mod large;
mod purging;

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;
use tidemark_env::note_allocated;

/// Small blocks are aligned to this, and their sizes are its multiples.
const GRAIN: usize = 16;
/// The first classes are a grain apart. The others are mimalloc's own, four to a doubling, up to the middling blocks.
const EVEN_CLASSES: usize = 32;
const CLASSES: usize = Class::holding(MIDDLING_BYTES[0]).0 + 1;
/// A thread keeps at most this many blocks of each size, and this many bytes of them. That is 1 MB in all, most of which would
/// otherwise lie free in its own pages.
const DEPTH: usize = 32;
const STACK_BYTES: usize = 48 << 10;

/// Mimalloc has twelve sizes of block above the first of these and up to the last, and gives each thread a page of 512 KiB
/// for every size that it uses. Rounding up to the next of these takes a thread's 6 MiB down to 1.5.
const MIDDLING_BYTES: [usize; 4] = [10 << 10, 20 << 10, 40 << 10, 80 << 10];

pub struct Allocator;

pub fn configure_for_a_node() {
    purging::start();
    tidemark_env::release_memory_by(share_this_threads_pages);
}

/// Lets any thread use the free parts of this thread's pages. Its blocks stay where they are.
fn share_this_threads_pages() {
    let _ = STACKS.try_with(Stacks::clear);
    // SAFETY: the pages are the calling thread's own.
    unsafe { mimalloc::sys::mi_theap_quiescent_abandon(mimalloc::sys::mi_theap_get_default()) }
}

/// The blocks of one size. Mimalloc is always asked for the whole size, so any of them serves any layout of the class.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let is_small = (1..=MIDDLING_BYTES[0]).contains(&layout.size()) && layout.align() <= GRAIN;
        is_small.then(|| Self::holding(layout.size()))
    }

    #[inline]
    const fn holding(bytes: usize) -> Self {
        let last = bytes - 1;
        if last < EVEN_CLASSES * GRAIN {
            return Self(last / GRAIN);
        }
        let doublings = (last / (EVEN_CLASSES * GRAIN)).ilog2() as usize;
        Self(EVEN_CLASSES + 4 * doublings + (last >> (last.ilog2() - 2)) % 4)
    }

    #[inline]
    fn bytes(self) -> usize {
        match self.0.checked_sub(EVEN_CLASSES) {
            None => (self.0 + 1) * GRAIN,
            Some(later) => ((5 + later % 4) * EVEN_CLASSES * GRAIN / 4) << (later / 4),
        }
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes(), GRAIN).expect("the size is small")
    }
}

/// What mimalloc is asked for.
#[inline]
fn rounded(layout: Layout) -> Layout {
    if layout.size() <= MIDDLING_BYTES[0] {
        return Class::of(layout).map_or(layout, Class::layout);
    }
    let size = MIDDLING_BYTES.into_iter().find(|&size| size >= layout.size());
    size.and_then(|size| Layout::from_size_align(size, layout.align()).ok()).unwrap_or(layout)
}

/// One thread's free blocks: in each class, the first `heights[class]` of `blocks[class]`.
struct Stacks {
    heights: [Cell<u8>; CLASSES],
    blocks: [[Cell<*mut u8>; DEPTH]; CLASSES],
}

thread_local!(static STACKS: Stacks = const {
    Stacks {
        heights: [const { Cell::new(0) }; CLASSES],
        blocks: [const { [const { Cell::new(ptr::null_mut()) }; DEPTH] }; CLASSES],
    }
});

impl Stacks {
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let top = self.heights[class.0].get().checked_sub(1)?;
        self.heights[class.0].set(top);
        Some(self.blocks[class.0][usize::from(top)].get())
    }

    /// False if the stack is full.
    fn push(&self, class: Class, block: *mut u8) -> bool {
        let height = self.heights[class.0].get();
        let has_room = (usize::from(height) + 1) * class.bytes() <= STACK_BYTES;
        let Some(place) = self.blocks[class.0].get(usize::from(height)).filter(|_| has_room) else {
            return false;
        };
        place.set(block);
        self.heights[class.0].set(height + 1);
        true
    }

    fn clear(&self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.pop(class) {
                // SAFETY: mimalloc made the block with this layout, and only the stack had it.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
        }
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        self.clear();
    }
}

// SAFETY: every block that is not large comes from mimalloc with its rounded layout, and goes back with the same. A block
// on a stack is on no other and in nobody's use. Once a thread's stacks are gone, as the thread ends, it uses mimalloc alone.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note_allocated(layout.size() as isize);
        if large::is_large(layout) {
            return large::allocate(layout.size());
        }
        let class = Class::of(layout);
        let kept = class.and_then(|class| STACKS.try_with(|stacks| stacks.pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        note_allocated(-(layout.size() as isize));
        if large::is_large(layout) {
            // SAFETY: the block is a mapping of this size.
            return unsafe { large::free(block, layout.size()) };
        }
        let class = Class::of(layout);
        if !class.is_some_and(|class| STACKS.try_with(|stacks| stacks.push(class, block)) == Ok(true)) {
            // SAFETY: mimalloc made the block with this layout.
            unsafe { MiMalloc.dealloc(block, rounded(layout)) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty, a block that was made has its size, and a large one is made of zeros.
        unsafe {
            if large::is_large(layout) {
                note_allocated(layout.size() as isize);
                return large::allocate_zeroed(layout.size());
            }
            if Class::of(layout).is_none() && rounded(layout) == layout {
                note_allocated(layout.size() as isize);
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new size. Two blocks in use never overlap.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            let resized = match (Class::of(layout), Class::of(wanted)) {
                #[cfg(target_os = "linux")]
                _ if large::is_large(layout) && large::is_large(wanted) => {
                    large::resize(block, layout.size(), size)
                }
                _ if rounded(layout) == rounded(wanted) => block,
                // To shrink a block, mimalloc would give its end back to the kernel, and so split a huge page.
                (None, None) if size > layout.size() && !large::is_large(wanted) => {
                    MiMalloc.realloc(block, rounded(layout), rounded(wanted).size())
                }
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    return moved;
                }
            };
            note_allocated(size as isize - layout.size() as isize);
            resized
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// The tests' own program uses the allocator too.
    #[test]
    fn the_block_that_was_freed_last_is_used_next_and_comes_zeroed_if_asked() {
        for size in [100, 3000] {
            let used = std::hint::black_box(vec![7u8; size]);
            let address = used.as_ptr().addr();
            drop(used);
            let zeroed = std::hint::black_box(vec![0u8; size + 10]);
            assert_eq!(zeroed.as_ptr().addr(), address);
            assert!(zeroed.iter().all(|&byte| byte == 0));
        }
    }

    #[test]
    fn each_size_has_the_least_class_that_holds_it_and_mimalloc_adds_nothing_to_the_larger_ones() {
        for bytes in 1..=MIDDLING_BYTES[0] {
            let class = Class::holding(bytes);
            assert!(
                bytes <= class.bytes() && (class.0 == 0 || Class(class.0 - 1).bytes() < bytes),
                "{bytes}"
            );
        }
        for class in (EVEN_CLASSES..CLASSES).map(Class) {
            let block = std::hint::black_box(vec![7u8; class.bytes() - 1]);
            // SAFETY: mimalloc made the block.
            assert_eq!(unsafe { mimalloc::usable_size(block.as_ptr()) }, class.bytes());
        }
    }

    #[test]
    fn large_blocks_begin_at_a_huge_page_and_keep_their_content_as_they_grow_and_shrink() {
        const HUGE: usize = tidemark_env::disk::HUGE_PAGE_BYTES;
        let content = Vec::from_iter((0..5 * HUGE).map(|place| (place % 251) as u8));
        let mut block = Vec::new();
        for size in
            [100, HUGE, HUGE + 1, HUGE + 2, 5 * HUGE, 2 * HUGE - 1, 3 * HUGE, HUGE - 1, 4 * HUGE + 5, 7]
        {
            block.truncate(size);
            block.reserve_exact(size - block.len());
            block.extend_from_slice(&content[block.len()..size]);
            block.shrink_to_fit();
            assert!(block == content[..size], "{size}");
            assert!(size < HUGE || block.as_ptr().addr().is_multiple_of(HUGE), "{size}");
            assert!(std::hint::black_box(vec![0u8; size]).iter().all(|&byte| byte == 0));
        }
        assert!(block.try_reserve_exact(isize::MAX as usize - 7).is_err());
    }

    #[test]
    fn middling_blocks_come_in_three_sizes_and_outlast_the_sharing_of_their_pages() {
        let sizes = (MIDDLING_BYTES[0] + 1..=MIDDLING_BYTES[3]).step_by(997);
        let mut blocks = Vec::from_iter(sizes.clone().map(|size| vec![size as u8; size]));
        // SAFETY: mimalloc made each block.
        let usable = blocks.iter().map(|block| unsafe { mimalloc::usable_size(block.as_ptr()) });
        assert_eq!(std::collections::BTreeSet::from_iter(usable).len(), 3);
        for round in 1..20 {
            share_this_threads_pages();
            for (block, size) in blocks.iter_mut().zip(sizes.clone()) {
                assert!(block.iter().all(|&byte| byte == size as u8));
                block.resize(size * round * 7 % 100_000, size as u8);
                block.shrink_to_fit();
                assert!(std::hint::black_box(vec![0u8; size]).iter().all(|&byte| byte == 0));
            }
        }
    }

    #[test]
    fn a_block_that_shrinks_moves_so_that_its_huge_page_stays_whole() {
        let mut block = std::hint::black_box(vec![7u8; 1 << 20]);
        let address = block.as_ptr().addr();
        block.truncate(800 << 10);
        block.shrink_to_fit();
        assert!(block.as_ptr().addr() != address && block.iter().all(|&byte| byte == 7));
    }

    #[test]
    fn blocks_keep_their_content_and_alignment_across_sizes_and_threads() {
        fn churn<T: Clone + PartialEq>(
            mut lists: Vec<Vec<T>>,
            item: fn(usize) -> T,
            round: usize,
        ) -> Vec<Vec<T>> {
            for (number, list) in lists.iter_mut().enumerate() {
                assert!(list.iter().all(|it| *it == item(number)) && list.as_ptr().is_aligned());
                let most_bytes = if number % 4 == 0 { MIDDLING_BYTES[1] } else { 2 * EVEN_CLASSES * GRAIN };
                let length = (number * 37 + round * round * 101) % (most_bytes / size_of::<T>());
                list.resize(length, item(number));
                list.shrink_to_fit();
            }
            lists
        }
        fn check<T: Clone + PartialEq + Send + 'static>(item: fn(usize) -> T) {
            let mut lists = vec![Vec::new(); 4 * CLASSES * DEPTH];
            for round in 0..10 {
                lists = thread::spawn(move || churn(lists, item, 2 * round)).join().unwrap();
                lists = churn(lists, item, 2 * round + 1);
            }
        }
        #[derive(Clone, PartialEq)]
        #[repr(align(64))]
        struct Line(usize);

        check(|number| number as u8);
        check(|number| number as u128);
        check(Line);
    }
}
