//! Some of a segment's rows: as bits, and also as a list once that has been needed.
//!
//! A set of few rows can be *packed*, which frees its bits. The next segment then gets memory that is still in the cache.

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
    segment_rows: usize,
    /// Empty while it is packed.
    bits: FixedBitSet,
    count: usize,
    listed: Option<Vec<u32>>,
}

impl RowSet {
    pub fn empty(segment_rows: usize) -> Self {
        Self {
            segment_rows,
            bits: FixedBitSet::with_capacity(segment_rows),
            count: 0,
            listed: Some(Vec::new()),
        }
    }

    /// `rows` ascend.
    pub fn packed(rows: Vec<u32>, segment_rows: u32) -> Self {
        Self {
            segment_rows: segment_rows as usize,
            bits: FixedBitSet::new(),
            count: rows.len(),
            listed: Some(rows),
        }
    }

    pub fn pack(&mut self) {
        if self.count * CLEARED_ONE_IN < self.segment_rows {
            self.list();
            self.bits = FixedBitSet::new();
        }
    }

    pub fn unpack(&mut self) {
        if self.bits.is_empty() {
            self.bits = FixedBitSet::with_capacity(self.segment_rows);
            self.listed.iter().flatten().for_each(|&row| self.bits.insert(row as usize));
        }
    }

    pub fn contains(&self, row: u32) -> bool {
        match &self.listed {
            Some(rows) if self.bits.is_empty() => rows.binary_search(&row).is_ok(),
            _ => self.bits.contains(row as usize),
        }
    }

    pub fn of_bits(bits: FixedBitSet) -> Self {
        let count = wide(
            #[inline(always)]
            || join::count(bits.as_slice()),
        );
        Self { segment_rows: bits.len(), bits, count, listed: None }
    }

    /// It must not be packed.
    pub fn bits(&self) -> &FixedBitSet {
        assert_eq!(self.bits.len(), self.segment_rows);
        &self.bits
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether it is quicker to look its rows up in a bitmap than to combine the bits.
    pub fn is_few(&self) -> bool {
        self.count * LISTED_ONE_IN <= self.segment_rows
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
        let mut is_applied = false;
        if self.count * CLEARED_ONE_IN > self.segment_rows {
            self.edit(|bits| is_applied = filter.sift(0, bits.as_mut_slice()));
        }
        if is_applied {
            return;
        }
        let mut rows = self.list().to_vec();
        filter.retain(&mut rows);
        self.replace(rows);
    }
}
