//! What scoring finds in the sparse lists of the roots that are tested, kept by row.
//!
//! Looking a row up in a sparse list means decoding a block, and a root has too many lists to do that in each.

use tidemark_text::TermId;

use crate::{KeywordSegment, encoding::prefetch};

/// A segment keeps a hit for every so many words of its texts, and [`SPARE_HITS`] more: some 7 bytes a short row.
const WORDS_A_HIT: u64 = 256;
const SPARE_HITS: usize = 4096;
/// Candidates crowd among the longest texts, and so in the last buckets.
const BUCKETS_A_ROW: usize = 2;

/// A candidate's posting in a sparse list.
#[derive(Clone, Copy)]
pub(super) struct Hit {
    row: u32,
    /// The hit before it in its bucket, counted from 1.
    previous: u32,
    pub term: u32,
    /// A place in [`Lists::all`], or [`super::join::STRAYS`].
    pub list: u32,
    /// For a stray, its place in [`Lists::kept`].
    pub posting: u32,
}

#[derive(Default)]
pub(super) struct Hits {
    /// The last hit of each bucket of rows, counted from 1.
    buckets: Vec<u32>,
    shift: u32,
    all: Vec<Hit>,
    room: usize,
    /// There were too many to keep, so the segment's candidates are tested on their texts.
    pub have_overflowed: bool,
}

impl Hits {
    /// Makes room for the hits of about so many candidates.
    pub fn new(segment: &KeywordSegment, candidates: usize) -> Self {
        let shift = (segment.rows() as usize / (BUCKETS_A_ROW * candidates).max(1)).max(1).ilog2();
        Self {
            buckets: vec![0; (segment.rows() >> shift) as usize + 1],
            shift,
            all: Vec::with_capacity(2 * candidates.min(1 << 16)),
            room: (segment.lengths.total() / WORDS_A_HIT) as usize + SPARE_HITS,
            have_overflowed: false,
        }
    }

    /// Returns whether so many more may be added. If not, all the hits are dropped.
    pub fn make_room(&mut self, more: usize) -> bool {
        self.have_overflowed |= self.all.len() + more > self.room;
        if self.have_overflowed {
            (self.all, self.buckets) = Default::default();
        } else {
            self.all.reserve(more);
        }
        !self.have_overflowed
    }

    #[inline(always)]
    pub fn add(&mut self, row: u32, term: TermId, list: u32, posting: u32) {
        let previous =
            std::mem::replace(&mut self.buckets[(row >> self.shift) as usize], self.all.len() as u32 + 1);
        self.all.push(Hit { row, previous, term: term as u32, list, posting });
    }

    /// Starts loading the row's last hit.
    #[inline(always)]
    pub fn prefetch(&self, row: u32) {
        prefetch(&self.all, (self.buckets[(row >> self.shift) as usize] as usize).wrapping_sub(1));
    }

    #[inline(always)]
    pub fn of(&self, row: u32) -> impl Iterator<Item = &Hit> {
        let hit = |number: u32| self.all.get((number as usize).wrapping_sub(1));
        let bucket =
            std::iter::successors(
                hit(self.buckets[(row >> self.shift) as usize]),
                move |it| hit(it.previous),
            );
        bucket.filter(move |hit| hit.row == row)
    }
}
