//! Scoring lists of rows into a collector.
//!
//! A row goes through up to four steps, each dearer and for far fewer rows than the last: its sketch, its coarse
//! plane, its fine plane, and the collector's tests. Rows wait between steps, so that their cache misses
//! overlap, and reach the collector best first, so that its threshold rises after the fewest tests.

use std::{collections::HashSet, ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_segment::{Scored, Stopped};

use super::{
    DenseCollector, DenseSegment, leaders::Leaders, segment::MOST_COPIED_SKETCH_BYTES, sketch::Screen,
    sketch_bytes,
};
use crate::{
    Vectors,
    kernel::{Blocks, Kernel, rows_ahead},
};

/// Coarse planes are scored this many rows at a time.
const BLOCK_ROWS: usize = 256;
const SIFT_ROWS: usize = 8;
/// A segment's rows that passed the screen wait until there are this many, or the round ends.
const MOST_PASSED: usize = 512;
/// The same for the hopeful rows of all segments.
const MOST_HOPEFUL: usize = 2048;
/// Hopeful rows are tested this many at a time.
const SETTLE_ROWS: usize = 48;
/// Hopeful rows are weeded once this many tests have found ineligible rows, if those are most of the tests.
const MANY_INELIGIBLE: usize = 128;
/// The bytes of rows scored between two checks for a stop: about 100 µs.
const CHECK_BYTES: usize = 1 << 20;
/// Testing a hopeful row takes about as long as scoring this many bytes.
const HOPEFUL_BYTES: usize = 1024;

pub(super) const ALL_SCORES: Range<f32> = f32::NEG_INFINITY..f32::INFINITY;

/// A row that could matter, going by its coarse plane.
#[derive(Clone, Copy)]
pub struct Hopeful {
    /// Its score is no higher.
    pub at_most: f32,
    coarse_dot: i32,
    pub segment: u32,
    pub row: u32,
}

pub(super) struct Scan<'a, C> {
    pub collector: &'a mut C,
    pub leaders: Leaders,
    /// Only rows with these scores are offered.
    pub band: Range<f32>,
    /// How many rows the collector has been given to test.
    pub tested: usize,
    /// The rows that have been tested. A row may have two entries, and a filter may list it twice.
    seen: HashSet<(u32, u32), foldhash::fast::FixedState>,
    segments: &'a [&'a DenseSegment],
    /// Each segment's sketches, whose reads must be noted.
    sketches: Vec<&'a [u8]>,
    /// By segment: rows that need no test.
    gone: Vec<Option<Arc<FixedBitSet>>>,
    /// How many tests have found eligible rows, and others.
    outcomes: (usize, usize),
    kernel: Kernel,
    query: Vec<i16>,
    query_scale: f32,
    /// The most that a fine plane can add to a coarse dot product, in the coarse plane's units.
    slack: i32,
    /// Made when it is first needed.
    screen: Option<Screen>,
    /// Whether rows are skipped if their sketches do not reach the bars of their blocks.
    pub is_screening: bool,
    unchecked_bytes: usize,
    /// The segments and rows that one call of the kernel passed.
    screened: Vec<(u32, u32)>,
    /// Entries, by segment.
    passed: Vec<Vec<u32>>,
    hopeful: Vec<Hopeful>,
}

impl<'a, C: DenseCollector> Scan<'a, C> {
    pub fn new(
        query: &Vectors,
        width: usize,
        segments: &'a [&'a DenseSegment],
        collector: &'a mut C,
    ) -> Self {
        let (query, query_scale) = query.first(width);
        Self {
            gone: (0..segments.len()).map(|segment| collector.gone(segment)).collect(),
            outcomes: (0, 0),
            collector,
            leaders: Leaders::none(),
            band: ALL_SCORES,
            tested: 0,
            seen: HashSet::with_capacity_and_hasher(MOST_PASSED, Default::default()),
            segments,
            sketches: segments.iter().map(|segment| segment.sketches.unnoted()).collect(),
            kernel: Kernel::best(),
            slack: query.iter().map(|&value| i32::from(value).abs()).sum::<i32>() / 2 + 1,
            query,
            query_scale,
            screen: None,
            is_screening: false,
            unchecked_bytes: 0,
            screened: Vec::with_capacity(MOST_PASSED),
            passed: vec![Vec::new(); segments.len()],
            hopeful: Vec::with_capacity(MOST_HOPEFUL + BLOCK_ROWS),
        }
    }

    /// Begins a pass over the rows.
    pub fn begin(&mut self, leaders: Leaders, band: Range<f32>) {
        (self.leaders, self.band, self.is_screening) = (leaders, band, false);
        self.seen.clear();
    }

    /// The bar for rows whose cells' centres score this much at most. Rows pass it if they may be among the leaders.
    pub fn bar(&mut self, centres: Option<f64>) -> f32 {
        centres.filter(|_| self.is_screening).map_or(f32::NEG_INFINITY, |centres| {
            let screen = self.screen.get_or_insert_with(|| Screen::new(&self.query, self.query_scale));
            screen.bar(f64::from(self.leaders.least()) - centres)
        })
    }

    /// Takes some rows. They may wait until [`Self::finish`].
    pub fn take(&mut self, blocks: &Blocks) -> Result<(), Stopped> {
        if let Some(screen) = self.screen.as_ref().filter(|_| self.is_screening) {
            let screened = &mut self.screened;
            self.kernel
                .screen(&screen.query, (&self.sketches, blocks), |place, row| screened.push((place, row)));
            for (place, entry) in screened.drain(..).map(|(place, entry)| (place as usize, entry)) {
                if self.query.len() <= 128 && self.passed[place].len() < MOST_PASSED {
                    self.segments[place].prefetch_entry(entry);
                }
                self.passed[place].push(entry);
            }
            self.note_sketches(blocks);
            self.unchecked_bytes += blocks.size() * sketch_bytes(self.query.len());
        } else {
            blocks.deal(&mut self.passed);
        }
        for place in 0..self.segments.len() {
            if self.passed[place].len() >= MOST_PASSED {
                self.sift_passed(place)?;
            }
        }
        self.check()
    }

    fn note_sketches(&self, blocks: &Blocks) {
        let width = sketch_bytes(self.query.len());
        if width <= MOST_COPIED_SKETCH_BYTES {
            return;
        }
        let sketches = |segment: u32| &self.segments[segment as usize].sketches;
        for run in &blocks.runs {
            sketches(run.segment).read(run.first as usize * width..(run.first + run.count) as usize * width);
        }
        blocks
            .lists
            .iter()
            .for_each(|&list| _ = sketches(list.segment).with_rows(blocks.listed(list), width));
    }

    /// Deals with all the rows that wait.
    pub fn finish(&mut self) -> Result<(), Stopped> {
        (0..self.segments.len()).try_for_each(|place| self.sift_passed(place))?;
        self.settle()
    }

    fn check(&mut self) -> Result<(), Stopped> {
        if self.unchecked_bytes >= CHECK_BYTES {
            self.unchecked_bytes = 0;
            self.collector.check()?;
        }
        Ok(())
    }

    /// A row that scores less matters neither to the collector nor to the leaders' scores.
    fn score_gate(&self) -> f32 {
        self.collector.threshold().max(self.band.start).min(self.leaders.gate())
    }

    /// A row that scores less need not even be counted.
    fn gate(&self) -> f32 {
        if self.leaders.lacking() > 0 { f32::NEG_INFINITY } else { self.score_gate() }
    }

    fn sift_passed(&mut self, place: usize) -> Result<(), Stopped> {
        if self.passed[place].is_empty() {
            return Ok(());
        }
        let mut passed = std::mem::take(&mut self.passed[place]);
        passed.iter_mut().for_each(|entry| *entry = self.segments[place].row_of(*entry));
        if let Some(gone) = &self.gone[place] {
            passed.retain(|&row| !gone.contains(row as usize));
        }
        self.sift(place, &passed)?;
        passed.clear();
        self.passed[place] = passed;
        Ok(())
    }

    /// Notes the rows that could reach the gate, whatever their fine planes hold.
    fn sift(&mut self, place: usize, rows: &[u32]) -> Result<(), Stopped> {
        let (segment, width) = (self.segments[place], self.query.len());
        rows.iter().take(rows_ahead(width)).for_each(|&row| segment.prefetch_row(&segment.coarse, row));
        for start in (0..rows.len()).step_by(BLOCK_ROWS) {
            let count = BLOCK_ROWS.min(rows.len() - start);
            self.sift_block(place, &rows[start..], count);
            self.unchecked_bytes += count * width;
            if self.hopeful.len() >= MOST_HOPEFUL {
                self.settle()?;
            }
            self.check()?;
        }
        Ok(())
    }

    /// Takes the first `count` rows. The rest are those that come next.
    fn sift_block(&mut self, place: usize, rows: &[u32], count: usize) {
        let segment = self.segments[place];
        let (scales, dots) = (segment.scales(), &mut [0; BLOCK_ROWS][..count]);
        // Scales lie sixteen to a cache line, so rows that follow one another need few prefetches.
        let step = if count > 8 && rows[8].wrapping_sub(rows[0]) == 8 { 8 } else { 1 };
        for &row in rows[..count].iter().step_by(step) {
            tidemark_segment::prefetch_far(scales.as_ptr().wrapping_add(row as usize));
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
            for (&row, &coarse_dot) in rows.iter().zip(dots) {
                let at_most = at_most(coarse_dot, scales[row as usize].get());
                if at_most >= gate {
                    self.hopeful.push(Hopeful { at_most, coarse_dot, segment: place as u32, row });
                }
            }
        }
    }

    /// Tests the hopeful rows, best first, until the rest are below the gate.
    fn settle(&mut self) -> Result<(), Stopped> {
        let mut hopeful = std::mem::take(&mut self.hopeful);
        let ascending = |a: &Hopeful, b: &Hopeful| a.at_most.total_cmp(&b.at_most);
        let mut batch_rows = SETTLE_ROWS;
        let mut is_weeded = false;
        while !hopeful.is_empty() {
            let (eligible, ineligible) = self.outcomes;
            if !is_weeded && ineligible > MANY_INELIGIBLE.max(eligible) {
                is_weeded = true;
                self.unchecked_bytes += hopeful.len() * HOPEFUL_BYTES / 8;
                self.collector.weed(&mut hopeful);
                continue;
            }
            let first = hopeful.len().saturating_sub(batch_rows.max(self.leaders.lacking() * 5 / 4));
            hopeful.select_nth_unstable_by(first, ascending);
            hopeful[first..].sort_unstable_by(ascending);
            hopeful[first..].rchunks(SETTLE_ROWS).try_for_each(|batch| self.test(batch))?;
            hopeful.truncate(first);
            let gate = self.gate();
            hopeful.retain(|row| row.at_most >= gate);
            // Many must be ineligible or tied, so choosing the best few again and again would be a waste.
            batch_rows *= 2;
        }
        self.hopeful = hopeful;
        Ok(())
    }

    /// Takes rows in ascending order.
    fn test(&mut self, batch: &[Hopeful]) -> Result<(), Stopped> {
        let (gate, score_gate) = (self.gate(), self.score_gate());
        let batch = &batch[batch.partition_point(|row| row.at_most < gate)..];
        for &Hopeful { segment, row, .. } in batch.iter().filter(|row| row.at_most >= score_gate) {
            let segment = self.segments[segment as usize];
            segment.prefetch_row(&segment.fine, row);
        }
        let failed =
            self.collector.expect(batch.iter().map(|hopeful| (hopeful.segment as usize, hopeful.row)));
        for (_, hopeful) in batch.iter().enumerate().rev().filter(|(at, _)| failed >> at & 1 == 0) {
            let (place, row) = (hopeful.segment as usize, hopeful.row);
            if hopeful.at_most < self.gate() {
                break;
            } else if !self.seen.insert((hopeful.segment, row)) {
                continue;
            }
            let score =
                if hopeful.at_most < self.score_gate() { hopeful.at_most } else { self.score(hopeful) };
            if score >= self.collector.threshold() && self.band.contains(&score) {
                self.collector.offer(place, &[Scored { row, score }]);
            }
            if !self.leaders.wants(score) {
                continue;
            } else if self.collector.eligible(place, row) {
                self.outcomes.0 += 1;
                self.leaders.add(score);
            } else {
                self.outcomes.1 += 1;
            }
        }
        self.tested += batch.len();
        self.unchecked_bytes += batch.len() * HOPEFUL_BYTES;
        self.check()
    }

    fn score(&self, &Hopeful { coarse_dot, segment, row, .. }: &Hopeful) -> f32 {
        let (segment, mut fine_dot) = (self.segments[segment as usize], [0]);
        self.kernel.row_dots(&self.query, segment.plane_row(&segment.fine, row), &[0], &mut fine_dot);
        let dot = 256 * i64::from(coarse_dot) + i64::from(fine_dot[0]);
        // Adding zero turns -0 into 0, so that equal scores have equal bits.
        dot as f32 * segment.scales()[row as usize].get() * self.query_scale + 0.0
    }
}

/// The scales of a group of rows, if they follow one another.
fn consecutive<'a, T>(rows: &[u32], scales: &'a [T]) -> Option<&'a [T; SIFT_ROWS]> {
    let rows: &[u32; SIFT_ROWS] = rows.try_into().ok()?;
    let strays = (0..).zip(rows).fold(0, |strays, (step, row)| strays | (row.wrapping_sub(step) ^ rows[0]));
    scales[rows[0] as usize..].first_chunk().filter(|_| strays == 0)
}
