//! Prefetches of scattered lines, made back to back.
//!
//! A prefetch holds up the instructions behind it until its page is found in the page table. Many such walks overlap,
//! but only if little lies between them. So the addresses are worked out first: see `journal/keyword-fixed-costs.md`.

const ADDRESSES: usize = 64;

/// Asks for its lines whenever it is full, and when it is fired.
pub(crate) struct Burst {
    addresses: [*const u8; ADDRESSES],
    count: usize,
}

impl Burst {
    #[inline(always)]
    pub fn new() -> Self {
        Self { addresses: [std::ptr::null(); ADDRESSES], count: 0 }
    }

    /// Adds the line of an item, which need not exist.
    #[inline(always)]
    pub fn add<T>(&mut self, slice: &[T], index: usize) {
        if self.count >= ADDRESSES {
            self.fire();
        }
        self.addresses[self.count] = slice.as_ptr().wrapping_add(index).cast();
        self.count += 1;
    }

    #[inline(always)]
    pub fn fire(&mut self) {
        let count = std::mem::take(&mut self.count);
        self.addresses[..count].iter().for_each(|&address| tidemark_segment::prefetch(address));
    }
}
