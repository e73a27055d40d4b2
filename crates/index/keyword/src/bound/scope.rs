//! The parts of a segment where its filter may pass a row.

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{GROUP_ROWS, RowFilter};

const GROUP_WORDS: usize = GROUP_ROWS as usize / 64;

/// The default is the whole segment.
#[derive(Clone, Copy, Default)]
pub(super) struct Scope<'a>(Option<&'a FixedBitSet>);

impl<'a> Scope<'a> {
    pub fn of(filter: Option<&'a dyn RowFilter>) -> Self {
        Self(filter.and_then(RowFilter::groups))
    }

    pub fn is_whole(self) -> bool {
        self.0.is_none()
    }

    /// The part of the segment's rows that it has.
    pub fn share(self) -> f32 {
        self.0.map_or(1.0, |groups| groups.count_ones(..) as f32 / groups.len() as f32)
    }

    /// Whether it has any row from `first` to `last`, which may be past the segment's end.
    #[inline(always)]
    pub fn touches(self, first: u32, last: u32) -> bool {
        let Some(groups) = self.0 else { return true };
        let (first, last) = ((first / GROUP_ROWS) as usize, (last / GROUP_ROWS) as usize);
        if last - first >= 64 {
            return groups.contains_any_in_range(groups.len().min(first)..groups.len().min(last + 1));
        }
        let word = |place: usize| groups.as_slice().get(place).copied().unwrap_or(0);
        let from_first = word(first / 64) >> (first % 64) | word(first / 64 + 1) << 1 << (63 - first % 64);
        from_first << (63 - (last - first)) != 0
    }

    /// Keeps the listed rows that it has.
    pub fn retain(self, rows: &mut Vec<u32>) {
        if let Some(groups) = self.0 {
            super::bits::retain(rows, |_, row| super::bits::has(groups.as_slice(), row / GROUP_ROWS));
        }
    }

    /// Clears the bits of the rows that it lacks.
    pub fn clear_others(self, bits: &mut [Block]) {
        let Some(groups) = self.0 else { return };
        for (group, words) in bits.chunks_mut(GROUP_WORDS).enumerate() {
            if !groups.contains(group) {
                words.fill(0);
            }
        }
    }
}
