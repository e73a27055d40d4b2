//! The number of words in each row, ascending, and the zones that the rows fall into.
//!
//! Sorting by length gives the rows of a zone nearly the same length, which makes bounds tight, and lets most
//! lengths be read from a table small enough to stay in the processor's cache.

use std::ops::Range;

use bytes::Bytes;
use zerocopy::little_endian::U32;

use crate::encoding::{array, prefetch};

/// The most rows in a zone: a byte for each fits the first-level cache.
pub(crate) const MAX_ZONE_ROWS: usize = 1 << 14;
/// A zone has at least the strips that are swept together.
const MIN_ZONE_ROWS: u32 = 1 << 10;
/// A segment has at least this many zones if it can, to keep each zone's lengths alike.
const WANTED_ZONES: u32 = 16;
/// A value for each of this many zones fills two vector registers, which one instruction can look up in.
pub(crate) const ZONES_AT_ONCE: usize = 32;
/// Rows for each entry of the small table.
const RUN: usize = 256;

/// A run's first length, and in the low 9 bits how many rows have it, if the others are one word longer.
/// Otherwise 0.
#[derive(Clone, Copy)]
struct Run(u32);

impl Run {
    fn new(lengths: &[U32]) -> Self {
        let (first, last) = (lengths[0].get(), lengths[lengths.len() - 1].get());
        let shorter = lengths.partition_point(|length| length.get() == first) as u32;
        Self(if last - first <= 1 && first < 1 << 23 { first << 9 | shorter } else { 0 })
    }
}

pub(crate) struct Lengths {
    stored: Bytes,
    runs: Vec<Run>,
    /// The least length in each zone, and padding.
    shortest: Vec<u32>,
    zone_shift: u32,
    /// The first rows whose positions need more than one byte, and more than two.
    wide_from: [u32; 2],
    total: u64,
}

impl Lengths {
    pub fn new(stored: Bytes) -> Self {
        let all: &[U32] = array(&stored);
        let total = all.iter().map(|length| u64::from(length.get())).sum();
        let zone_rows = (all.len() as u32 / WANTED_ZONES).clamp(MIN_ZONE_ROWS, MAX_ZONE_ROWS as u32);
        let zone_shift = zone_rows.ilog2();
        Self {
            runs: all.chunks(RUN).map(Run::new).collect(),
            shortest: all
                .chunks(1 << zone_shift)
                .map(|zone| zone[0].get())
                .chain([0; ZONES_AT_ONCE])
                .collect(),
            zone_shift,
            wide_from: [1 << 8, 1 << 16]
                .map(|most| all.partition_point(|length| length.get() <= most) as u32),
            total,
            stored,
        }
    }

    pub fn from_sorted(lengths: impl Iterator<Item = u32>) -> Self {
        Self::new(lengths.flat_map(u32::to_le_bytes).collect())
    }

    pub fn stored(&self) -> &[u8] {
        &self.stored
    }

    #[inline(always)]
    pub fn rows(&self) -> u32 {
        (self.stored.len() / 4) as u32
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// How many bounds a long list has, if it has any: one for each run of some 1/16 of the rows.
    #[inline(always)]
    pub fn stored_bounds(&self) -> usize {
        self.rows().div_ceil(1 << (self.rows() / 16).clamp(1 << 9, 1 << 14).ilog2()) as usize
    }

    #[inline(always)]
    pub fn of(&self, row: u32) -> u32 {
        match self.guess(row) {
            (length, true) => length,
            _ => self.read(row),
        }
    }

    /// The bytes of each of a row's positions: 1, 2 or 4.
    #[inline(always)]
    pub fn position_width(&self, row: u32) -> usize {
        1 + usize::from(row >= self.wide_from[0]) + 2 * usize::from(row >= self.wide_from[1])
    }

    /// Starts loading what a search reads first.
    pub fn prefetch_start(&self) {
        (0..3).for_each(|line| prefetch(&self.shortest, 16 * line));
        prefetch(&self.runs, 0);
    }

    /// Starts loading what [`Self::of`] is likely to read. The stored array is read only where lengths change fast.
    #[inline(always)]
    pub fn prefetch(&self, row: u32) {
        prefetch(&self.runs, row as usize / RUN);
        if self.rows() < 1 << 16 {
            prefetch(&self.stored, row as usize * size_of::<u32>());
        }
    }

    /// The length from the small table, and whether it is right.
    #[inline(always)]
    pub fn guess(&self, row: u32) -> (u32, bool) {
        let Run(run) = self.runs[row as usize / RUN];
        ((run >> 9) + u32::from(row % RUN as u32 >= run & 0x1ff), run != 0)
    }

    /// The length from the stored array, which is seldom in the cache.
    #[inline(always)]
    pub fn read(&self, row: u32) -> u32 {
        u32::from_le_bytes(self.stored.as_chunks().0[row as usize])
    }

    #[inline(always)]
    pub fn zone_of(&self, row: u32) -> usize {
        (row >> self.zone_shift) as usize
    }

    #[inline(always)]
    pub fn zone_rows(&self, zone: usize) -> Range<u32> {
        let start = (zone as u32) << self.zone_shift;
        start..(start + (1 << self.zone_shift)).min(self.rows())
    }

    #[inline(always)]
    pub fn zone_shift(&self) -> u32 {
        self.zone_shift
    }

    /// The least length in each zone from `first` on. Past the last zone it is 0.
    #[inline(always)]
    pub fn shortest_from(&self, first: usize) -> [u32; ZONES_AT_ONCE] {
        *self.shortest[first..].first_chunk().expect("the zones are padded")
    }
}
