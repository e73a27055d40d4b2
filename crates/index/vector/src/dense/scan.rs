//! Scoring every row of some lists into a collector.
//!
//! A row goes through up to three steps, each dearer and for far fewer rows than the last: its coarse plane, its fine
//! plane, and the collector's tests. Rows wait between steps, so that their cache misses overlap, and reach the
//! collector best first, so that its threshold rises after the fewest tests.

use std::{collections::HashSet, ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_segment::{Paged, Scored, Stopped};

use super::{
    DenseCollector, DenseSegment, Hopeful,
    finder::{Finder, Sink},
    scorer::Scorer,
    sieve::{Bounded, Limits, Sieve},
    sketch_bytes,
};
use crate::kernel::{Blocks, Kernel, Passed, SketchQuery};

/// Coarse planes are scored this many rows at a time.
const BLOCK_ROWS: usize = 256;
/// A segment's rows wait until there are this many, or the scan ends.
const MOST_PASSED: usize = 512;
/// The same for the hopeful rows of all segments.
const MOST_HOPEFUL: usize = 2048;
/// Hopeful rows are tested this many at a time.
pub(super) const SETTLE_ROWS: usize = 48;
/// Hopeful rows are weeded once this many tests have found ineligible rows, if those are most of the tests.
pub(super) const MANY_INELIGIBLE: usize = 128;
/// The bytes of rows scored between two checks for a stop: about 100 µs.
const CHECK_BYTES: usize = 1 << 20;
/// Finding a batch of rows, however few, may have taken as long as scoring this many bytes.
const BATCH_BYTES: usize = 64 << 10;
/// Coarse planes of about this many bytes are asked for in each segment before any is scored.
const ASKED_BYTES: usize = 32 << 10;
/// Testing a hopeful row takes about as long as scoring this many bytes.
const HOPEFUL_BYTES: usize = 1024;

pub(super) const ALL_SCORES: Range<f32> = f32::NEG_INFINITY..f32::INFINITY;

/// Each segment's sketches or signs.
pub(super) struct Sketches<'a> {
    paged: Vec<&'a Paged>,
    unnoted: Vec<&'a [u8]>,
}

impl<'a> Sketches<'a> {
    pub fn new(segments: &[&'a DenseSegment], are_signs: bool) -> Self {
        let paged =
            Vec::from_iter(segments.iter().map(|own| if are_signs { &own.signs } else { &own.sketches }));
        Self { unnoted: paged.iter().map(|own| own.unnoted()).collect(), paged }
    }

    /// Adds each entry whose estimate is over its bar by `least` or more.
    pub fn screen(&self, query: &SketchQuery, least: f32, blocks: &Blocks, passed: &mut Vec<Passed>) {
        Kernel::best().screen(query, least, (&self.unnoted, blocks), passed);
        let width = query.sketch_bytes();
        for run in blocks.runs.chunk_by(|a, b| a.segment == b.segment && a.first + a.count == b.first) {
            let (first, last) = (run[0], run[run.len() - 1]);
            self.paged[first.segment as usize]
                .read(first.first as usize * width..(last.first + last.count) as usize * width);
        }
        for &list in &blocks.lists {
            self.paged[list.segment as usize].with_rows(blocks.listed(list), width);
        }
    }
}

/// An exact search.
pub(super) struct Exact<'a, C> {
    pub scan: Scan<'a, C>,
    pub finder: Finder<'a>,
}

impl<C: DenseCollector> Exact<'_, C> {
    pub fn is_full(&self) -> bool {
        self.scan.collector.threshold() > f32::NEG_INFINITY
    }

    /// Offers every row whose score is in the band.
    pub fn scan_all(&mut self, band: Range<f32>) -> Result<(), Stopped> {
        self.scan.band = band;
        self.scan.seen.clear();
        self.finder.everything(&mut self.scan)?;
        self.scan.sift_passed()?;
        self.scan.settle()
    }
}

pub(super) struct Scan<'a, C> {
    pub collector: &'a mut C,
    /// Only rows with these scores are offered.
    band: Range<f32>,
    /// How many rows the collector has been given to test.
    tested: usize,
    /// The rows that have been tested. A row may have two entries, and a filter may list it twice.
    seen: HashSet<(u32, u32), foldhash::fast::FixedState>,
    segments: &'a [&'a DenseSegment],
    /// By segment: rows that need no test.
    gone: Vec<Option<Arc<FixedBitSet>>>,
    /// How many tests have found eligible rows, and others.
    outcomes: (usize, usize),
    scorer: Scorer,
    sieve: Sieve,
    unchecked_bytes: usize,
    rows_asked_for: usize,
    /// Entries, by segment.
    passed: Vec<Vec<u32>>,
    hopeful: Vec<Hopeful>,
}

impl<'a, C: DenseCollector> Scan<'a, C> {
    pub fn new(scorer: Scorer, segments: &'a [&'a DenseSegment], collector: &'a mut C) -> Self {
        Self {
            gone: (0..segments.len()).map(|segment| collector.rows_to_skip(segment)).collect(),
            outcomes: (0, 0),
            collector,
            band: ALL_SCORES,
            tested: 0,
            seen: HashSet::with_capacity_and_hasher(MOST_PASSED, Default::default()),
            segments,
            rows_asked_for: ASKED_BYTES / scorer.query.len(),
            scorer,
            sieve: Sieve::default(),
            unchecked_bytes: 0,
            passed: segments
                .iter()
                .map(|segment| Vec::with_capacity(MOST_PASSED.min(segment.rows() as usize / 64)))
                .collect(),
            hopeful: Vec::with_capacity(MOST_HOPEFUL + BLOCK_ROWS),
        }
    }

    fn check(&mut self) -> Result<(), Stopped> {
        if self.unchecked_bytes >= CHECK_BYTES {
            self.unchecked_bytes = 0;
            self.collector.check()?;
        }
        Ok(())
    }

    /// A row that scores less does not matter.
    fn gate(&self) -> f32 {
        self.collector.threshold().max(self.band.start)
    }

    fn sift_passed(&mut self) -> Result<(), Stopped> {
        let mut all = std::mem::take(&mut self.passed);
        for ((passed, segment), gone) in all.iter_mut().zip(self.segments).zip(&self.gone) {
            segment.entries_to_rows(passed);
            if let Some(gone) = gone {
                passed.retain(|&row| !gone.contains(row as usize));
            }
            passed.iter().take(self.rows_asked_for).for_each(|&row| segment.prefetch_coarse(row));
        }
        for (place, passed) in all.iter_mut().enumerate() {
            self.sift(place, passed)?;
            passed.clear();
        }
        self.passed = all;
        Ok(())
    }

    /// Notes the rows that could reach the gate, whatever their fine planes hold.
    fn sift(&mut self, place: usize, rows: &[u32]) -> Result<(), Stopped> {
        let width = self.scorer.query.len();
        for start in (0..rows.len()).step_by(BLOCK_ROWS) {
            let count = BLOCK_ROWS.min(rows.len() - start);
            let (segment, limits) =
                (self.segments[place], Limits { gate: self.gate(), steering: f32::INFINITY });
            let left = self.sieve.sift(
                (place, segment),
                (&rows[start..], count),
                (&self.scorer, limits),
                self.collector,
            );
            self.hopeful.extend(left.iter().map(|&Bounded { at_most, row, coarse_dot, .. }| Hopeful {
                at_most,
                promise: f32::INFINITY,
                round: 0,
                coarse_dot,
                segment: place as u32,
                row,
            }));
            self.unchecked_bytes += count * width;
            if self.hopeful.len() >= MOST_HOPEFUL {
                self.settle()?;
            }
            self.check()?;
        }
        Ok(())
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
            let first = hopeful.len().saturating_sub(batch_rows);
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
        let gate = self.gate();
        let (mut unseen, mut count) = ([batch[0]; SETTLE_ROWS], 0);
        for &hopeful in batch.iter().rev().take_while(|row| row.at_most >= gate) {
            unseen[count] = hopeful;
            count += usize::from(self.seen.insert((hopeful.segment, hopeful.row)));
        }
        let batch = &unseen[..count];
        for &Hopeful { segment, row, .. } in batch {
            let segment = self.segments[segment as usize];
            segment.prefetch_row(&segment.fine, row);
        }
        let failed = if batch.is_empty() {
            0
        } else {
            self.collector.expect(batch.iter().map(|row| (row.segment as usize, row.row)))
        };
        for (_, hopeful) in batch.iter().enumerate().filter(|(at, _)| failed >> at & 1 == 0) {
            let (place, row) = (hopeful.segment as usize, hopeful.row);
            if hopeful.at_most < self.gate() {
                break;
            }
            let score = self.scorer.score(self.segments[place], hopeful);
            if score >= self.collector.threshold() && self.band.contains(&score) {
                let counts = self.collector.offer(place, Scored { row, score });
                *(if counts { &mut self.outcomes.0 } else { &mut self.outcomes.1 }) += 1;
            }
        }
        self.tested += batch.len();
        self.unchecked_bytes += batch.len() * HOPEFUL_BYTES;
        self.check()
    }
}

impl<'a, C: DenseCollector> Sink<'a> for Scan<'a, C> {
    fn collector(&mut self) -> &mut (impl DenseCollector + 'a) {
        self.collector
    }

    /// Takes some rows. They may wait until the scan ends.
    fn take(&mut self, blocks: &Blocks) -> Result<(), Stopped> {
        blocks.deal(&mut self.passed);
        self.unchecked_bytes += blocks.size() * sketch_bytes(self.scorer.query.len()) + BATCH_BYTES;
        if self.passed.iter().any(|passed| passed.len() >= MOST_PASSED) {
            self.sift_passed()?;
        }
        self.check()
    }

    fn lacks_rows(&self) -> bool {
        false
    }

    fn finds(&self) -> usize {
        self.outcomes.0
    }

    fn count_tests(&mut self) -> usize {
        std::mem::take(&mut self.tested)
    }
}
