//! Scoring lists of rows into a collector, while tracking what the probing rule needs to know.

use std::ops::Range;

use tidemark_segment::{Scored, Stopped};
use zerocopy::IntoBytes;

use super::{DenseCollector, DenseSegment};
use crate::{
    Vectors,
    kernel::{Kernel, prefetch, rows_ahead},
};

/// Rows scored between two readings of the threshold.
const BLOCK_ROWS: usize = 256;
/// Rows of neighbouring cells are listed together, up to about this many, so prefetching runs across them.
const LIST_ROWS: usize = 8192;
/// The bytes of rows scored between two checks for a stop: about 100 µs.
const CHECK_BYTES: usize = 1 << 20;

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
    pub fn kth(&self) -> f32 {
        self.k
            .checked_sub(1)
            .map_or(f32::INFINITY, |last| self.scores.get(last).copied().unwrap_or(f32::NEG_INFINITY))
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
            kernel: Kernel::best(),
            query,
            query_scale,
            slack,
            unchecked_bytes: 0,
            list: Vec::new(),
            hopeful_rows: Vec::with_capacity(BLOCK_ROWS),
            hopeful_dots: Vec::with_capacity(BLOCK_ROWS),
            scored: Vec::with_capacity(BLOCK_ROWS),
        }
    }

    pub fn ranges(
        &mut self,
        place: usize,
        segment: &DenseSegment,
        ranges: &[Range<u32>],
    ) -> Result<(), Stopped> {
        let mut list = std::mem::take(&mut self.list);
        for range in ranges {
            for start in range.clone().step_by(LIST_ROWS) {
                list.extend(start..range.end.min(start + LIST_ROWS as u32));
                if list.len() >= LIST_ROWS {
                    self.rows(place, segment, &list)?;
                    list.clear();
                }
            }
        }
        self.rows(place, segment, &list)?;
        list.clear();
        self.list = list;
        Ok(())
    }

    pub fn rows(&mut self, place: usize, segment: &DenseSegment, rows: &[u32]) -> Result<(), Stopped> {
        let width = self.query.len();
        rows.iter()
            .take(rows_ahead(width))
            .for_each(|&row| prefetch(segment.plane_row(&segment.coarse, row)));
        for start in (0..rows.len()).step_by(BLOCK_ROWS) {
            let count = BLOCK_ROWS.min(rows.len() - start);
            let gate = self.collector.threshold().min(self.leaders.kth());
            self.sift(segment, &rows[start..], count, gate);
            if !self.hopeful_rows.is_empty() {
                self.settle(place, segment, gate);
            }
            self.unchecked_bytes += count * width + self.hopeful_rows.len() * BLOCK_ROWS;
            if self.unchecked_bytes >= CHECK_BYTES {
                self.unchecked_bytes = 0;
                self.collector.check()?;
            }
        }
        Ok(())
    }

    /// Finds those of the first `count` rows that could reach `gate`, whatever their fine planes hold.
    fn sift(&mut self, segment: &DenseSegment, rows: &[u32], count: usize, gate: f32) {
        let (scales, dots) = (segment.scales(), &mut [0; BLOCK_ROWS][..count]);
        rows[..count].iter().for_each(|&row| prefetch(scales[row as usize].as_bytes()));
        self.kernel.row_dots(&self.query, &segment.coarse, rows, dots);
        self.hopeful_rows.clear();
        self.hopeful_dots.clear();
        let (slack, query_scale) = (self.slack, self.query_scale);
        for (&row, &dot) in rows.iter().zip(&*dots) {
            // The same steps as the score's, on a larger number, so rounding cannot put it below the score.
            if (dot + slack) as f32 * 256.0 * scales[row as usize].get() * query_scale >= gate {
                prefetch(segment.plane_row(&segment.fine, row));
                self.hopeful_rows.push(row);
                self.hopeful_dots.push(dot);
            }
        }
    }

    /// Works out the hopeful rows' scores, and offers those that reach `gate`.
    fn settle(&mut self, place: usize, segment: &DenseSegment, gate: f32) {
        let fine_dots = &mut [0; BLOCK_ROWS][..self.hopeful_rows.len()];
        self.kernel.row_dots(&self.query, &segment.fine, &self.hopeful_rows, fine_dots);
        self.scored.clear();
        for ((&row, &coarse), &fine) in self.hopeful_rows.iter().zip(&self.hopeful_dots).zip(&*fine_dots) {
            let dot = 256 * i64::from(coarse) + i64::from(fine);
            // Adding zero turns -0 into 0, so that equal scores have equal bits.
            let score = dot as f32 * segment.scales()[row as usize].get() * self.query_scale + 0.0;
            if score >= gate {
                self.scored.push(Scored { row, score });
            }
        }
        // Best first, the thresholds rise at once and most of the rest need no test.
        self.scored.sort_unstable_by(|a, b| b.score.total_cmp(&a.score));
        for scored in &self.scored {
            if self.leaders.wants(scored.score) && self.collector.eligible(place, scored.row) {
                self.leaders.add(scored.score);
            }
        }
        self.collector.offer(place, &self.scored);
    }
}
