//! Some of a segment's rows: always as bits, and also as a list once that has been needed.

use fixedbitset::FixedBitSet;
use tidemark_segment::RowFilter;

use super::{
    join::{self, insert},
    wide::wide,
};

/// Probing a bitmap for one row in this many takes as long as reading it all.
const LISTED_ONE_IN: usize = 128;
/// Clearing the word of one row in this many takes as long as clearing all.
const CLEARED_ONE_IN: usize = 512;

#[derive(Clone)]
pub(super) struct RowSet {
    bits: FixedBitSet,
    count: usize,
    listed: Option<Vec<u32>>,
}

impl RowSet {
    pub fn empty(segment_rows: usize) -> Self {
        Self { bits: FixedBitSet::with_capacity(segment_rows), count: 0, listed: Some(Vec::new()) }
    }

    pub fn of_bits(bits: FixedBitSet) -> Self {
        let count = wide(
            #[inline(always)]
            || join::count(bits.as_slice()),
        );
        Self { bits, count, listed: None }
    }

    pub fn bits(&self) -> &FixedBitSet {
        &self.bits
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether it is quicker to look its rows up in a bitmap than to combine the bits.
    pub fn is_few(&self) -> bool {
        self.count * LISTED_ONE_IN <= self.bits.len()
    }

    pub fn listed(&self) -> Option<&[u32]> {
        self.listed.as_deref()
    }

    /// Ascending.
    pub fn list(&mut self) -> &[u32] {
        let (bits, count) = (self.bits.as_slice(), self.count);
        self.listed.get_or_insert_with(|| {
            wide(
                #[inline(always)]
                || join::list(bits, count),
            )
        })
    }

    /// `rows` ascend.
    pub fn replace(&mut self, rows: Vec<u32>) {
        let (segment_rows, words) = (self.bits.len(), self.bits.as_mut_slice());
        match self.listed.as_ref().filter(|old| old.len() * CLEARED_ONE_IN < segment_rows) {
            Some(old) => old.iter().for_each(|&row| words[row as usize / 64] = 0),
            None => words.fill(0),
        }
        rows.iter().for_each(|&row| insert(words, row));
        (self.count, self.listed) = (rows.len(), Some(rows));
    }

    pub fn edit(&mut self, edit: impl FnOnce(&mut FixedBitSet)) {
        edit(&mut self.bits);
        *self = Self::of_bits(std::mem::take(&mut self.bits));
    }

    pub fn apply(&mut self, filter: &dyn RowFilter) {
        let mut rows = self.list().to_vec();
        let mut passed = vec![true; rows.len()];
        filter.test(&rows, &mut passed);
        join::retain(&mut rows, |place, _| passed[place]);
        self.replace(rows);
    }
}
