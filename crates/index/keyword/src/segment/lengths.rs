//! The number of words in each row, ascending, and the zones that the rows fall into.
//!
//! Sorting by length gives the rows of a zone nearly the same length, which makes bounds tight, and lets most
//! lengths be read from a table small enough to stay in the processor's cache.

use std::{io, iter, ops::Range};

use tidemark_segment::{Damaged, SectionWriter, Sections};
use zerocopy::{IntoBytes, little_endian::U32};

use crate::encoding::{array, prefetch};

/// Each length that rows have, and how many have it.
const COUNTS: &str = "k.counts";
/// Files of 2dc3b9e have each row's length instead.
const EACH_LENGTH: &str = "k.length";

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
/// Otherwise those bits are 0, and the rest is its place among the uneven runs.
#[derive(Clone, Copy)]
struct Run(u32);

pub(crate) struct Lengths {
    rows: u32,
    runs: Vec<Run>,
    /// The lengths of the runs in which they change fast: nearly all of a small segment's, and few of a large one's.
    uneven: Vec<[u32; RUN]>,
    /// The least length in each zone, and padding.
    shortest: Vec<u32>,
    zone_shift: u32,
    /// The first rows whose positions need more than one byte, and more than two.
    wide_from: [u32; 2],
    total: u64,
}

impl Lengths {
    pub fn from_sorted(all: &[u32]) -> Self {
        let zone_shift = (all.len() as u32 / WANTED_ZONES).clamp(MIN_ZONE_ROWS, MAX_ZONE_ROWS as u32).ilog2();
        let mut uneven = Vec::new();
        let run = |lengths: &[u32]| {
            let (first, last) = (lengths[0], lengths[lengths.len() - 1]);
            if last.wrapping_sub(first) <= 1 && first < 1 << 23 {
                return Run(first << 9 | lengths.partition_point(|&length| length == first) as u32);
            }
            uneven.push(std::array::from_fn(|place| lengths.get(place).copied().unwrap_or(last)));
            Run((uneven.len() as u32 - 1) << 9)
        };
        Self {
            rows: all.len() as u32,
            runs: all.chunks(RUN).map(run).collect(),
            uneven,
            shortest: all.chunks(1 << zone_shift).map(|zone| zone[0]).chain([0; ZONES_AT_ONCE]).collect(),
            zone_shift,
            wide_from: [1 << 8, 1 << 16].map(|most| all.partition_point(|&length| length <= most) as u32),
            total: all.iter().copied().map(u64::from).sum(),
        }
    }

    /// Writes the section of these lengths, which ascend.
    pub fn write(all: &[u32], out: &mut SectionWriter<'_>) -> io::Result<Self> {
        let counts = all.chunk_by(|a, b| a == b).map(|alike| [alike[0], alike.len() as u32].map(U32::new));
        out.section(COUNTS, Vec::from_iter(counts).as_bytes())?;
        Ok(Self::from_sorted(all))
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let all: Vec<u32> = match sections.get(COUNTS) {
            Ok(counts) => {
                let counts: &[[U32; 2]] = array(&counts);
                // Each row takes some bytes of the file, so more rows than those are damage.
                if counts.iter().map(|[_, rows]| u64::from(rows.get())).sum::<u64>() > sections.size() {
                    return Err(Damaged::Malformed(COUNTS));
                }
                counts
                    .iter()
                    .flat_map(|[length, rows]| iter::repeat_n(length.get(), rows.get() as usize))
                    .collect()
            }
            Err(_) => array::<U32>(sections.paged(EACH_LENGTH)?.read_all())
                .iter()
                .map(|length| length.get())
                .collect(),
        };
        Ok(Self::from_sorted(&all))
    }

    #[inline(always)]
    pub fn rows(&self) -> u32 {
        self.rows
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
        let (Run(run), place) = (self.runs[row as usize / RUN], row % RUN as u32);
        match run & 0x1ff {
            0 => self.uneven[run as usize >> 9][place as usize],
            shorter => (run >> 9) + u32::from(place >= shorter),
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

    /// Starts loading what [`Self::of`] is likely to read. A small segment's runs are in the cache already.
    #[inline(always)]
    pub fn prefetch(&self, row: u32) {
        prefetch(&self.runs, row as usize / RUN);
        if self.rows < 1 << 16
            && let Some(&Run(run)) = self.runs.get(row as usize / RUN)
        {
            prefetch(self.uneven.as_flattened(), (run as usize >> 9) * RUN + row as usize % RUN);
        }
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
