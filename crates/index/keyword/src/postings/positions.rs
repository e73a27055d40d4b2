//! Finds a posting's positions in steps, so that a caller can overlap the cache misses of many.

use super::{MARK_SPACING, Postings};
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
        if self.large_tfs.is_empty() {
            return marked + small;
        }
        let large = &self.large_tfs[self.large_tfs_before(posting - since)..self.large_tfs_before(posting)];
        marked + small + large.iter().map(|[_, tf]| tf.get() as usize - usize::from(u8::MAX)).sum::<usize>()
    }
}

/// Appends the `count` positions that `stored` holds.
#[inline(always)]
pub(crate) fn append_positions(stored: &[u8], count: usize, out: &mut Vec<u32>) {
    match stored {
        &[only] => out.push(only.into()),
        _ if stored.len() == count => out.extend(stored.iter().map(|&position| u32::from(position))),
        _ if stored.len() == 2 * count => {
            out.extend(stored.as_chunks().0.iter().map(|&position| u32::from(u16::from_le_bytes(position))));
        }
        _ => out.extend(stored.as_chunks().0.iter().map(|&position| u32::from_le_bytes(position))),
    }
}
