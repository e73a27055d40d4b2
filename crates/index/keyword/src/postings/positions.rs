//! Finds a posting's positions in steps, so that a caller can overlap the cache misses of many.

use super::{LARGE_TF, MARK_SPACING, Postings};
use crate::encoding::prefetch;

/// Any `MARK_SPACING` bytes of this keep a prefix of as many tfs.
static PREFIX_MASKS: [u8; 2 * MARK_SPACING] = {
    let mut masks = [0; 2 * MARK_SPACING];
    masks.split_at_mut(MARK_SPACING).0.copy_from_slice(&[u8::MAX; MARK_SPACING]);
    masks
};

impl Postings<'_> {
    /// Starts loading what [`Self::positions_before`] and [`Self::tf`] read.
    #[inline(always)]
    pub fn prefetch_counts(&self, posting: usize) {
        prefetch(self.marks, (posting / MARK_SPACING).wrapping_sub(1));
        prefetch(self.small_tfs, posting / MARK_SPACING * MARK_SPACING);
        prefetch(self.small_tfs, posting / MARK_SPACING * MARK_SPACING + MARK_SPACING - 1);
    }

    /// Where in their section a posting's positions start, and how many they are.
    #[inline(always)]
    pub fn positions_of(&self, posting: usize) -> (usize, u32) {
        (self.position_offset(self.positions_before(posting)), self.tf(posting))
    }

    /// Starts loading the first of a posting's positions.
    #[inline(always)]
    pub fn prefetch_positions(&self, posting: usize) {
        let start = self.position_offset(self.positions_before(posting));
        self.section.prefetch(start..start + 1);
    }

    /// How many positions the earlier postings have.
    #[inline(always)]
    pub fn positions_before(&self, posting: usize) -> usize {
        let (mark, since) = (posting / MARK_SPACING, posting % MARK_SPACING);
        let marked = mark.checked_sub(1).map_or(0, |mark| self.marks[mark].get());
        let tfs: &[u8; MARK_SPACING] =
            self.small_tfs[posting - since..].first_chunk().expect("the record goes on");
        let masks: &[u8; MARK_SPACING] =
            PREFIX_MASKS[MARK_SPACING - since..].first_chunk().expect("there are twice as many");
        let small = (0..MARK_SPACING).map(|at| u32::from(tfs[at] & masks[at])).sum::<u32>() as usize;
        // Large tfs are rare even in a list that has some.
        if small < usize::from(LARGE_TF) || self.large_tfs.is_empty() {
            return marked + small;
        }
        let count = (0..MARK_SPACING).map(|at| u8::from(tfs[at] & masks[at] == LARGE_TF)).sum::<u8>();
        let first = if count == 0 { 0 } else { self.large_tfs_before(posting - since) };
        let large = &self.large_tfs[first..][..count.into()];
        marked + small + large.iter().map(|[_, tf]| tf.get() as usize - usize::from(LARGE_TF)).sum::<usize>()
    }
}

/// Appends the `count` positions in the first `bytes` of `stored`.
#[inline(always)]
pub(super) fn append_positions(stored: &[u8], bytes: usize, count: usize, out: &mut Vec<u32>) {
    // Nearly always they are a few bytes, and a copy of a fixed size takes no wrong branch.
    if let Some(some) = stored.first_chunk::<16>().filter(|some| bytes == count && count <= some.len()) {
        out.extend_from_slice(&std::array::from_fn::<_, 16, _>(|at| u32::from(some[at])));
        return out.truncate(out.len() - some.len() + count);
    }
    let stored = &stored[..bytes];
    match bytes {
        _ if bytes == count => out.extend(stored.iter().map(|&position| u32::from(position))),
        _ if bytes == 2 * count => {
            out.extend(stored.as_chunks().0.iter().map(|&position| u32::from(u16::from_le_bytes(position))));
        }
        _ => out.extend(stored.as_chunks().0.iter().map(|&position| u32::from_le_bytes(position))),
    }
}
