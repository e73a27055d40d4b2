//! Scoring lists of rows into a collector, while tracking what the probing rule needs to know.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{Scored, Stopped};
use zerocopy::little_endian::F32;

use super::{DenseCollector, DenseSegment};
use crate::{
    Vectors,
    kernel::{Kernel, rows_ahead},
};

/// Rows scored between two readings of the threshold.
const BLOCK_ROWS: usize = 256;
const SIFT_ROWS: usize = 8;
/// Hopeful rows wait until there are this many, so that their cache misses overlap.
const SETTLE_ROWS: usize = 24;
/// Rows of neighbouring cells are listed together, up to about this many, so prefetching runs across them.
const LIST_ROWS: usize = 8192;
/// The bytes of rows scored between two checks for a stop: about 100 µs.
const CHECK_BYTES: usize = 1 << 20;
/// Testing a hopeful row takes about as long as scoring this many bytes.
const HOPEFUL_BYTES: usize = 1024;

/// The best scores among the eligible rows scanned so far.
pub(super) struct Leaders {
    /// Descending, and at most `k`.
    scores: Vec<f32>,
    k: usize,
    /// How many more eligible rows must be seen before the search is surely not short.
    pub lacking: usize,
}

impl Leaders {
    pub fn new(k: usize, candidates: usize) -> Self {
        Self { scores: Vec::with_capacity(k + 1), k, lacking: candidates }
    }

    /// Follows nothing, for a scan that has no decision to make.
    pub fn none() -> Self {
        Self::new(0, 0)
    }

    /// The k-th best score. It is the same whatever the order of the rows.
    fn kth(&self) -> f32 {
        self.k
            .checked_sub(1)
            .map_or(f32::INFINITY, |last| self.scores.get(last).copied().unwrap_or(f32::NEG_INFINITY))
    }

    /// The middle and last of the k best scores, once there are k.
    pub fn middle_and_last(&self) -> Option<(f32, f32)> {
        (self.scores.len() == self.k).then(|| (self.scores[self.k / 2], self.kth()))
    }

    fn wants(&self, score: f32) -> bool {
        self.lacking > 0 || score > self.kth()
    }

    fn add(&mut self, score: f32) {
        self.lacking = self.lacking.saturating_sub(1);
        self.scores.insert(self.scores.partition_point(|&other| other >= score), score);
        self.scores.truncate(self.k);
    }
}

pub(super) struct Scan<'a, C> {
    pub collector: &'a mut C,
    pub leaders: Leaders,
    /// How many rows the collector has been given to test.
    pub offered: usize,
    kernel: Kernel,
    query: Vec<i16>,
    query_scale: f32,
    /// The most that a fine plane can add to a coarse dot product, in the coarse plane's units.
    slack: i32,
    unchecked_bytes: usize,
    list: Vec<u32>,
    hopeful_rows: Vec<u32>,
    hopeful_dots: Vec<i32>,
    scored: Vec<Scored>,
}

impl<'a, C: DenseCollector> Scan<'a, C> {
    pub fn new(query: &Vectors, width: usize, leaders: Leaders, collector: &'a mut C) -> Self {
        let (query, query_scale) = query.first(width);
        let slack = query.iter().map(|&value| i32::from(value).abs()).sum::<i32>() / 2 + 1;
        Self {
            collector,
            leaders,
            offered: 0,
            kernel: Kernel::best(),
            query,
            query_scale,
            slack,
            unchecked_bytes: 0,
            list: Vec::with_capacity(2 * LIST_ROWS),
            hopeful_rows: Vec::with_capacity(BLOCK_ROWS),
            hopeful_dots: Vec::with_capacity(BLOCK_ROWS),
            scored: Vec::with_capacity(BLOCK_ROWS),
        }
    }

    /// Scores the rows of these ranges that are in `mask`, or all of them.
    pub fn ranges(
        &mut self,
        place: usize,
        segment: &DenseSegment,
        ranges: &[Range<u32>],
        mask: Option<&FixedBitSet>,
    ) -> Result<(), Stopped> {
        let mut list = std::mem::take(&mut self.list);
        let mut ranges = ranges.iter().cloned();
        let mut range = 0..0;
        loop {
            self.kernel.run(
                #[inline(always)]
                || {
                    while list.len() < LIST_ROWS {
                        if range.is_empty() {
                            let Some(next) = ranges.next() else { break };
                            range = next;
                        }
                        let end = range.end.min(range.start + LIST_ROWS as u32);
                        list_rows(std::mem::replace(&mut range.start, end)..end, mask, &mut list);
                    }
                },
            );
            if list.is_empty() {
                break;
            }
            self.rows(place, segment, &list)?;
            list.clear();
        }
        self.list = list;
        Ok(())
    }

    pub fn rows(&mut self, place: usize, segment: &DenseSegment, rows: &[u32]) -> Result<(), Stopped> {
        let width = self.query.len();
        rows.iter().take(rows_ahead(width)).for_each(|&row| segment.prefetch_row(&segment.coarse, row));
        for start in (0..rows.len()).step_by(BLOCK_ROWS) {
            let count = BLOCK_ROWS.min(rows.len() - start);
            self.sift(segment, &rows[start..], count);
            self.unchecked_bytes += count * width;
            if self.hopeful_rows.len() >= SETTLE_ROWS || start + count == rows.len() {
                self.unchecked_bytes += self.hopeful_rows.len() * HOPEFUL_BYTES;
                self.settle(place, segment);
            }
            if self.unchecked_bytes >= CHECK_BYTES {
                self.unchecked_bytes = 0;
                self.collector.check()?;
            }
        }
        Ok(())
    }

    /// A row that scores less matters neither to the collector nor to the probing rule.
    fn gate(&self) -> f32 {
        self.collector.threshold().min(self.leaders.kth())
    }

    /// Notes those of the first `count` rows that could reach the gate, whatever their fine planes hold.
    fn sift(&mut self, segment: &DenseSegment, rows: &[u32], count: usize) {
        let (scales, dots) = (segment.scales(), &mut [0; BLOCK_ROWS][..count]);
        // Scales lie sixteen to a cache line, so rows that follow one another need few prefetches.
        let step = if count > 8 && rows[8].wrapping_sub(rows[0]) == 8 { 8 } else { 1 };
        for &row in rows[..count].iter().step_by(step) {
            tidemark_segment::prefetch(scales.as_ptr().wrapping_add(row as usize));
        }
        let coarse = segment.coarse.with_rows(&rows[..count], segment.width());
        self.kernel.row_dots(&self.query, coarse, rows, dots);
        let (slack, query_scale, gate) = (self.slack, self.query_scale, self.gate());
        // The score's own steps, on a larger number, so rounding cannot put this below the score.
        let at_most = |dot: i32, scale: f32| (dot + slack) as f32 * 256.0 * scale * query_scale;
        for (rows, dots) in rows.chunks(SIFT_ROWS).zip(dots.chunks(SIFT_ROWS)) {
            // Most groups are consecutive rows with no hope among them, which SIMD tells in a few steps.
            if let Ok(dots) = <&[i32; SIFT_ROWS]>::try_from(dots)
                && let Some(scales) = consecutive(rows, scales)
                && !(0..SIFT_ROWS)
                    .fold(false, |any, row| any | (at_most(dots[row], scales[row].get()) >= gate))
            {
                continue;
            }
            for (&row, &dot) in rows.iter().zip(dots) {
                if at_most(dot, scales[row as usize].get()) >= gate {
                    segment.prefetch_row(&segment.fine, row);
                    self.hopeful_rows.push(row);
                    self.hopeful_dots.push(dot);
                }
            }
        }
    }

    /// Works out the hopeful rows' scores, and offers those that reach the gate.
    fn settle(&mut self, place: usize, segment: &DenseSegment) {
        let (gate, fine_dots) = (self.gate(), &mut [0; BLOCK_ROWS + SETTLE_ROWS][..self.hopeful_rows.len()]);
        let fine = segment.fine.with_rows(&self.hopeful_rows, segment.width());
        self.kernel.row_dots(&self.query, fine, &self.hopeful_rows, fine_dots);
        self.scored.clear();
        for ((row, coarse), &fine) in
            self.hopeful_rows.drain(..).zip(self.hopeful_dots.drain(..)).zip(&*fine_dots)
        {
            let dot = 256 * i64::from(coarse) + i64::from(fine);
            // Adding zero turns -0 into 0, so that equal scores have equal bits.
            let score = dot as f32 * segment.scales()[row as usize].get() * self.query_scale + 0.0;
            if score >= gate {
                self.scored.push(Scored { row, score });
            }
        }
        // Best first, the thresholds rise at once and most of the rest need no test.
        self.scored.sort_unstable_by(|a, b| b.score.total_cmp(&a.score));
        self.collector.offer(place, &self.scored);
        self.offered += self.scored.len();
        // The collector has just brought most of these into the cache.
        for scored in &self.scored {
            if self.leaders.wants(scored.score) && self.collector.eligible(place, scored.row) {
                self.leaders.add(scored.score);
            }
        }
    }
}

/// Adds the rows of a range that are in `mask`, or all of them.
#[inline(always)]
pub(super) fn list_rows(range: Range<u32>, mask: Option<&FixedBitSet>, list: &mut Vec<u32>) {
    let Some(mask) = mask else { return list.extend(range) };
    let mut first = range.start;
    while first < range.end {
        let count = (Block::BITS - first % Block::BITS).min(range.end - first);
        let block = mask.as_slice().get((first / Block::BITS) as usize).copied().unwrap_or(0);
        let mut bits = (block >> (first % Block::BITS)) & (Block::MAX >> (Block::BITS - count));
        // Taking four rows at a time, and dropping those that weren't there, spares most wrong branches.
        let length = list.len() + bits.count_ones() as usize;
        loop {
            let mut four = [0; 4];
            for row in &mut four {
                *row = first.wrapping_add(bits.trailing_zeros());
                bits &= bits.wrapping_sub(1);
            }
            list.extend_from_slice(&four);
            if bits == 0 {
                break;
            }
        }
        list.truncate(length);
        first += count;
    }
}

/// The scales of a group of rows, if they follow one another.
fn consecutive<'a>(rows: &[u32], scales: &'a [F32]) -> Option<&'a [F32; SIFT_ROWS]> {
    let rows: &[u32; SIFT_ROWS] = rows.try_into().ok()?;
    let strays = (0..).zip(rows).fold(0, |strays, (step, row)| strays | (row.wrapping_sub(step) ^ rows[0]));
    scales[rows[0] as usize..].first_chunk().filter(|_| strays == 0)
}
