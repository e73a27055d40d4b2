//! The token rows whose vectors are all zeros.
//!
//! Once an index has one such row, a search asks of each document that it considers whether its row is blank. Finding
//! the row misses the cache twice, so a segment that has few keeps their versions in a set.

use fixedbitset::FixedBitSet;
use foldhash::HashSet;
use tidemark_core::Commit;
use tidemark_vector::TokenSegment;

use super::Pinned;
use crate::{
    segment::{self, Segment},
    table::Ordinal,
};

/// A larger set would miss the cache too, and hold up the search that makes it.
const MOST_IN_A_SET: usize = 1 << 16;

/// A bit for each of some documents, which others share. Where few rows are blank, it clears most documents with no cache miss.
#[derive(Clone, Copy, Default)]
pub struct OrdinalBits(u128);

impl OrdinalBits {
    fn of(ordinal: Ordinal) -> u128 {
        1 << (ordinal.0 % u128::BITS)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn may_have(self, ordinal: Ordinal) -> bool {
        self.0 & Self::of(ordinal) != 0
    }
}

/// What a token segment's blank rows come to, dead ones too.
pub struct BlankTokens {
    count: usize,
    ordinals: OrdinalBits,
    /// Nothing, if there are too many.
    versions: Option<HashSet<(u32, Commit)>>,
}

impl Segment<TokenSegment> {
    fn blank_tokens(&self) -> &BlankTokens {
        self.blank_tokens.get_or_init(|| {
            let rows = self.format.blank_rows();
            let count = rows.count_ones(..);
            let versions = rows.ones().map(|row| (self.ordinal(row as u32).0, self.born(row as u32)));
            let ordinals = rows.ones().fold(0, |all, row| all | OrdinalBits::of(self.ordinal(row as u32)));
            BlankTokens {
                count,
                ordinals: OrdinalBits(ordinals),
                versions: (count <= MOST_IN_A_SET).then(|| versions.collect()),
            }
        })
    }

    /// No more than the live rows that are not blank.
    pub(super) fn least_live_real_rows(&self) -> usize {
        self.live_rows().saturating_sub(self.blank_tokens().count)
    }
}

impl Pinned<TokenSegment> {
    /// Has every document with a blank row.
    pub(super) fn blank_ordinals(&self) -> OrdinalBits {
        let segments = self.snapshot.segments.iter().filter(|own| !own.format.blank_rows().is_empty());
        OrdinalBits(segments.fold(0, |all, segment| all | segment.blank_tokens().ordinals.0))
    }

    pub(super) fn is_blank(&self, ordinal: Ordinal, born: Commit) -> bool {
        let segments = &self.snapshot.segments;
        let Some((_, segment)) = segment::covering(segments, born) else { return false };
        match &segment.blank_tokens().versions {
            Some(versions) => versions.contains(&(ordinal.0, born)),
            None => segment::locate(segments, ordinal, born)
                .is_some_and(|found| segment.format.blank_rows().contains(found.row as usize)),
        }
    }

    /// Each segment with the rows that the index holds there: the blank ones, or the others.
    pub(super) fn held_rows(
        &self,
        are_blank: bool,
    ) -> impl Iterator<Item = (&Segment<TokenSegment>, FixedBitSet)> {
        self.snapshot.segments.iter().map(move |segment| {
            let (mut rows, blank) = (segment.visible_set(self.stamp.commit), segment.format.blank_rows());
            if are_blank {
                rows.intersect_with(blank)
            } else {
                rows.difference_with(blank)
            }
            (&**segment, rows)
        })
    }
}
