//! Finds the words that a root stands for with few cache misses.
//!
//! A binary search of a large dictionary waits for memory some forty times. The guide has the first bytes of every
//! few words, so it leaves a short run of entries, which are fetched together.

use std::sync::OnceLock;

/// The words for each of the guide's. It takes half a byte a word.
pub(super) const SPACING: usize = 16;

/// It is made when a root is first looked up.
#[derive(Default)]
pub(super) struct Guide(OnceLock<Box<[u64]>>);

impl Guide {
    /// The places in the dictionary's order that cover every word with this prefix. `starts` gives
    /// [`super::Entry::start`] of every [`SPACING`]th word.
    pub fn around(&self, prefix: &[u8], starts: impl FnOnce() -> Box<[u64]>) -> std::ops::Range<usize> {
        let starts = self.0.get_or_init(starts);
        let padded =
            |filler| u64::from_be_bytes(std::array::from_fn(|at| *prefix.get(at).unwrap_or(&filler)));
        let (least, most) = (padded(0), padded(u8::MAX));
        let first = starts.partition_point(|&start| start < least);
        let count = starts[first..].iter().take_while(|&&start| start <= most).count();
        first.saturating_sub(1) * SPACING..(first + count) * SPACING
    }
}
