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
        self.0.is_none_or(|groups| {
            let end = groups.len().min((last / GROUP_ROWS) as usize + 1);
            groups.contains_any_in_range(end.min((first / GROUP_ROWS) as usize)..end)
        })
    }

    /// Keeps the listed rows that it has.
    pub fn retain(self, rows: &mut Vec<u32>) {
        if let Some(groups) = self.0 {
            super::bits::retain(rows, |_, row| groups.contains((row / GROUP_ROWS) as usize));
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
