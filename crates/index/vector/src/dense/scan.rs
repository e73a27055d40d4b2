//! Scoring lists of rows into a collector.
//!
//! A row goes through up to four steps, each dearer and for far fewer rows than the last: its sketch, its coarse
//! plane, its fine plane, and the collector's tests. Rows wait between steps, so that their cache misses
//! overlap, and reach the collector best first, so that its threshold rises after the fewest tests.

use std::{collections::HashSet, ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_segment::{Paged, Scored, Stopped};

use super::{
    DenseCollector, DenseSegment, Hopeful, Standing,
    by_level::ByLevel,
    finder::Sink,
    leaders::{Leaders, Noted},
    scorer::Scorer,
    segment::MOST_COPIED_SKETCH_BYTES,
    sketch::{Screen, sign_bytes},
    sketch_bytes,
};
use crate::{
    cells::LEVELS,
    kernel::{Blocks, Kernel, Passed, SketchQuery},
};

/// Coarse planes are scored this many rows at a time.
const BLOCK_ROWS: usize = 256;
const SIFT_ROWS: usize = 8;
/// A segment's rows that passed the screen wait until there are this many, or the round ends.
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

/// In a ranked round, the grade of a sketch that promises as much as the best centre scores.
const GRADE_OF_CENTRE: f32 = 64.0;

pub(super) const ALL_SCORES: Range<f32> = f32::NEG_INFINITY..f32::INFINITY;
/// The band of a pass that only finds the leaders.
pub(super) const NO_SCORES: Range<f32> = f32::INFINITY..f32::INFINITY;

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
        if width <= MOST_COPIED_SKETCH_BYTES {
            return;
        }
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

/// Which of a round's rows are scored.
#[derive(Clone, Copy)]
enum Taking {
    All,
    /// Those whose sketches reach their bars.
    Screened,
    /// There is no bar yet. Rows are graded by what their sketches promise, in steps of one level from the round's
    /// best centre. Whole grades are taken from the top until no rows are lacking, and that sets a bar for the rest.
    Ranked {
        centre: f64,
        step: f64,
    },
}

pub(super) struct Scan<'a, C> {
    pub collector: &'a mut C,
    pub leaders: Leaders,
    /// Only rows with these scores are offered.
    pub band: Range<f32>,
    /// How many rows the collector has been given to test.
    tested: usize,
    /// Whether the coming rounds' sketches get the margin of strays.
    pub has_wide_margin: bool,
    /// The rows that have been tested. A row may have two entries, and a filter may list it twice.
    seen: HashSet<(u32, u32), foldhash::fast::FixedState>,
    segments: &'a [&'a DenseSegment],
    /// As the screen wants them.
    sketches: Sketches<'a>,
    /// By segment: rows that need no test.
    gone: Vec<Option<Arc<FixedBitSet>>>,
    /// How many tests have found eligible rows, and others.
    outcomes: (usize, usize),
    scorer: Scorer,
    is_of_signs: bool,
    /// Made when it is first needed.
    screen: Option<Screen>,
    taking: Taking,
    unchecked_bytes: usize,
    rows_asked_for: usize,
    /// What one call of the kernel passed, or all the calls of a ranked round.
    screened: Vec<Passed>,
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
            leaders: Leaders::none(),
            band: ALL_SCORES,
            tested: 0,
            has_wide_margin: false,
            seen: HashSet::with_capacity_and_hasher(MOST_PASSED, Default::default()),
            segments,
            sketches: Sketches::new(&[], false),
            is_of_signs: false,
            rows_asked_for: ASKED_BYTES / scorer.query.len(),
            scorer,
            screen: None,
            taking: Taking::All,
            unchecked_bytes: 0,
            screened: Vec::with_capacity(4 * MOST_PASSED),
            passed: segments
                .iter()
                .map(|segment| Vec::with_capacity(MOST_PASSED.min(segment.rows() as usize / 64)))
                .collect(),
            hopeful: Vec::with_capacity(MOST_HOPEFUL + BLOCK_ROWS),
        }
    }

    /// Begins a pass over the rows.
    pub fn begin(&mut self, leaders: Leaders, band: Range<f32>) {
        (self.leaders, self.band, self.taking) = (leaders, band, Taking::All);
        self.seen.clear();
    }

    /// Says whether the coming rounds may be screened by signs, which only a version 3 codebook allows.
    pub fn allow_signs(&mut self, is_allowed: bool) {
        self.is_of_signs = is_allowed && sign_bytes(self.scorer.query.len()) > 0;
        self.screen.take_if(|screen| screen.query.is_of_signs != self.is_of_signs);
    }

    /// If the round's rows have sketches, `lowest` is the most that the centres of some of them score. If it may be
    /// ranked, `ranking` is the most that any does, and the score that a level is worth.
    pub fn begin_round(&mut self, lowest: Option<f64>, ranking: Option<(f64, f64)>) {
        // No row is skipped until there are enough.
        self.taking = match (self.leaders.lacking(), lowest, ranking) {
            (0, Some(_), _) => Taking::Screened,
            (1.., _, Some((centre, step))) => Taking::Ranked { centre, step },
            _ => Taking::All,
        };
    }

    fn is_ranking(&self) -> bool {
        matches!(self.taking, Taking::Ranked { .. })
    }

    fn screen(&mut self) -> &Screen {
        if self.screen.is_none() {
            self.sketches = Sketches::new(self.segments, self.is_of_signs);
        }
        self.screen
            .get_or_insert_with(|| Screen::new(&self.scorer.query, self.scorer.scale, self.is_of_signs))
            .with_wide_margin(self.has_wide_margin)
    }

    /// The bar for rows whose cells' centres score this much at most. Rows pass it if they may be among the leaders.
    pub fn bar(&mut self, centres: Option<f64>) -> f32 {
        let score = match self.taking {
            Taking::All => None,
            Taking::Screened => Some(self.leaders.least().into()),
            Taking::Ranked { centre, .. } => Some(centre),
        };
        score.zip(centres).map_or(f32::NEG_INFINITY, |(score, centres)| self.screen().bar(score - centres))
    }

    #[inline]
    fn admit(&mut self, Passed { segment, entry, .. }: Passed) {
        let passed = &mut self.passed[segment as usize];
        if passed.len() < self.rows_asked_for {
            self.segments[segment as usize].prefetch_entry(entry);
        }
        passed.push(entry);
    }

    /// Deals with all the rows that wait.
    pub fn finish(&mut self) -> Result<(), Stopped> {
        if let Taking::Ranked { centre, step } = self.taking {
            self.take_best_first(centre, step)?;
        }
        self.sift_passed()?;
        self.settle()
    }

    /// A step takes only grades that would be taken even if all before them were eligible. So dead rows, and rows that
    /// are named twice, change the number of steps and nothing else.
    fn take_best_first(&mut self, centre: f64, step: f64) -> Result<(), Stopped> {
        let grades_per_lead = 1.0 / self.screen().bar(step);
        let grade = |lead: f32| (lead * grades_per_lead + GRADE_OF_CENTRE) as u8;
        let graded = Vec::from_iter(self.screened.drain(..).map(|passed| (passed, grade(passed.lead))));
        let (graded, mut grades) = (ByLevel::new(&graded), LEVELS as u16..LEVELS as u16);
        while self.leaders.lacking() > 0 && grades.start > 0 {
            grades.end = grades.start;
            while grades.start > 0 && graded.at(&grades).len() < self.leaders.lacking() {
                grades.start -= 1;
            }
            graded.at(&grades).iter().for_each(|&passed| self.admit(passed));
            self.sift_passed()?;
            self.settle()?;
        }
        let gap = f64::from(self.leaders.least()) - centre;
        let least = u16::from(grade(self.screen().bar(gap))).min(grades.start);
        graded.at(&(least..grades.start)).iter().for_each(|&passed| self.admit(passed));
        Ok(())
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

    fn sift_passed(&mut self) -> Result<(), Stopped> {
        let mut all = std::mem::take(&mut self.passed);
        for ((passed, segment), gone) in all.iter_mut().zip(self.segments).zip(&self.gone) {
            passed.iter_mut().for_each(|entry| *entry = segment.row_of(*entry));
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
            tidemark_segment::prefetch(scales.as_ptr().wrapping_add(row as usize));
        }
        let coarse = segment.coarse.with_rows(&rows[..count], segment.width());
        self.scorer.kernel.row_dots(&self.scorer.query, coarse, rows, dots);
        let gate = self.gate();
        let at_most = |dot: i32, scale: f32| self.scorer.at_most(dot, scale);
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
                    self.hopeful.push(Hopeful {
                        at_most,
                        promise: f32::INFINITY,
                        coarse_dot,
                        segment: place as u32,
                        row,
                    });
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
        let (mut unseen, mut count) = ([batch[0]; SETTLE_ROWS], 0);
        for &hopeful in batch.iter().rev().take_while(|row| row.at_most >= gate) {
            unseen[count] = hopeful;
            count += usize::from(self.seen.insert((hopeful.segment, hopeful.row)));
        }
        let batch = &unseen[..count];
        for &Hopeful { segment, row, .. } in batch.iter().take_while(|row| row.at_most >= score_gate) {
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
            let score = if hopeful.at_most < self.score_gate() {
                hopeful.at_most
            } else {
                self.scorer.score(self.segments[place], hopeful)
            };
            let is_offered = score >= self.collector.threshold() && self.band.contains(&score);
            let is_surely_eligible = is_offered && self.collector.offer(place, Scored { row, score });
            if !self.leaders.wants(score) {
                continue;
            }
            let standing =
                if is_surely_eligible { Standing::Eligible } else { self.collector.standing(place, row) };
            if standing == Standing::Ineligible {
                self.outcomes.1 += 1;
                continue;
            }
            self.outcomes.0 += 1;
            self.leaders.add(score);
            self.leaders.note(Noted { score, segment: place, row, standing });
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

    /// Takes some rows. They may wait until [`Self::finish`].
    fn take(&mut self, blocks: &Blocks) -> Result<(), Stopped> {
        if let (Some(screen), Taking::Screened | Taking::Ranked { .. }) = (&self.screen, self.taking) {
            let least = if self.is_ranking() { f32::NEG_INFINITY } else { 0.0 };
            self.sketches.screen(&screen.query, least, blocks, &mut self.screened);
            if !self.is_ranking() {
                let mut screened = std::mem::take(&mut self.screened);
                screened.drain(..).for_each(|passed| self.admit(passed));
                self.screened = screened;
            }
        } else {
            blocks.deal(&mut self.passed);
        }
        self.unchecked_bytes += blocks.size() * sketch_bytes(self.scorer.query.len()) + BATCH_BYTES;
        if self.passed.iter().any(|passed| passed.len() >= MOST_PASSED) {
            self.sift_passed()?;
        }
        self.check()
    }

    fn lacks_rows(&self) -> bool {
        self.leaders.lacking() > 0
    }

    fn count_tests(&mut self) -> usize {
        std::mem::take(&mut self.tested)
    }
}

/// The scales of a group of rows, if they follow one another.
fn consecutive<'a, T>(rows: &[u32], scales: &'a [T]) -> Option<&'a [T; SIFT_ROWS]> {
    let rows: &[u32; SIFT_ROWS] = rows.try_into().ok()?;
    let strays = (0..).zip(rows).fold(0, |strays, (step, row)| strays | (row.wrapping_sub(step) ^ rows[0]));
    scales[rows[0] as usize..].first_chunk().filter(|_| strays == 0)
}
