//! From many rows of one segment to the few whose scores can matter, with no step that looks at a row by itself.
//!
//! The coarse plane rules out nearly all ordinary rows. Near-duplicates differ by less than it errs, or tie, or all score well
//! and are missing from another index. So where many rows pass it, their fine planes are read in bulk too, and the collector
//! drops what it can tell without testing. A row of such a **crowd** then takes about 5 ns, where a test takes over 100.

use super::{DenseSegment, Shortcuts, row::score, scorer::Scorer};
use crate::{
    kernel::rows_ahead,
    ranks::{extend_passing, retain_passing},
};

/// Consecutive rows are ruled out this many at a time.
const GROUP_ROWS: usize = 8;
/// Rows are a crowd if this many pass their coarse planes, and one in [`CROWD_ONE_IN`].
const LEAST_CROWD: usize = 24;
const CROWD_ONE_IN: usize = 64;

/// A row that is still in the running.
#[derive(Clone, Copy)]
pub struct Bounded {
    /// Its score is no higher.
    pub at_most: f32,
    pub row: u32,
    pub(super) coarse_dot: i32,
    /// Among the rows that were sifted.
    pub(super) place: u32,
}

/// The scores that can matter.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// None below this does.
    pub gate: f32,
    /// One below this does only if the collector would list its row.
    pub steering: f32,
}

/// Its buffers last for a search.
#[derive(Default)]
pub(super) struct Sieve {
    dots: Vec<i32>,
    rows: Vec<u32>,
    left: Vec<Bounded>,
}

impl Sieve {
    /// Sifts the first `count` rows of a segment, which comes with its place. The rest are those that come next.
    pub fn sift(
        &mut self,
        (place, segment): (usize, &DenseSegment),
        (rows, count): (&[u32], usize),
        (scorer, Limits { gate, steering }): (&Scorer, Limits),
        collector: &impl Shortcuts,
    ) -> &[Bounded] {
        scorer.kernel.run(
            #[inline(always)]
            || {
                self.by_coarse_plane(segment, (rows, count), scorer, gate);
                let passed = self.left.len();
                if passed < LEAST_CROWD.max(count / CROWD_ONE_IN) {
                    return;
                }
                collector.drop_unwanted(place, &mut self.left, steering);
                // Until something rules rows out, the best by their bounds had better be tested first.
                if gate > f32::NEG_INFINITY || self.left.len() < passed {
                    self.by_fine_plane(segment, scorer, gate);
                    collector.drop_unwanted(place, &mut self.left, steering);
                }
            },
        );
        &self.left
    }

    #[inline(always)]
    fn by_coarse_plane(
        &mut self,
        segment: &DenseSegment,
        (rows, count): (&[u32], usize),
        scorer: &Scorer,
        gate: f32,
    ) {
        let scales = segment.scales();
        // Scales lie sixteen to a cache line, so rows that follow one another need few prefetches.
        let step = if count > 8 && rows[8].wrapping_sub(rows[0]) == 8 { 8 } else { 1 };
        for &row in rows[..count].iter().step_by(step) {
            tidemark_segment::prefetch(scales.as_ptr().wrapping_add(row as usize));
        }
        self.dots.resize(count, 0);
        let coarse = segment.coarse.with_rows(&rows[..count], segment.width());
        scorer.kernel.row_dots(&scorer.query, coarse, rows, &mut self.dots);
        self.left.clear();
        let groups = rows.chunks(GROUP_ROWS).zip(self.dots.chunks(GROUP_ROWS));
        for (first, (rows, dots)) in (0..).step_by(GROUP_ROWS).zip(groups) {
            // Most groups are consecutive rows with no hope among them, which SIMD tells in a few steps.
            if let Ok(dots) = <&[i32; GROUP_ROWS]>::try_from(dots)
                && let Some(scales) = consecutive(rows, scales)
                && !(0..GROUP_ROWS)
                    .fold(false, |any, row| any | (scorer.at_most(dots[row], scales[row].get()) >= gate))
            {
                continue;
            }
            let bounded = rows.iter().zip(dots).enumerate().map(|(nth, (&row, &coarse_dot))| {
                let at_most = scorer.at_most(coarse_dot, scales[row as usize].get());
                (Bounded { at_most, row, coarse_dot, place: first + nth as u32 }, at_most >= gate)
            });
            extend_passing(&mut self.left, bounded);
        }
    }

    /// Makes each bound the score itself.
    #[inline(always)]
    fn by_fine_plane(&mut self, segment: &DenseSegment, scorer: &Scorer, gate: f32) {
        self.rows.clear();
        self.rows.extend(self.left.iter().map(|own| own.row));
        let first = self.rows.iter().take(rows_ahead(segment.width()));
        first.for_each(|&row| segment.prefetch_row(&segment.fine, row));
        self.dots.resize(self.rows.len(), 0);
        let fine = segment.fine.with_rows(&self.rows, segment.width());
        scorer.kernel.row_dots(&scorer.query, fine, &self.rows, &mut self.dots);
        let scales = segment.scales();
        for (own, &fine_dot) in self.left.iter_mut().zip(&self.dots) {
            own.at_most = score([own.coarse_dot, fine_dot], scales[own.row as usize].get(), scorer.scale);
        }
        retain_passing(&mut self.left, |own| own.at_most >= gate);
    }
}

/// The scales of a group of rows, if they follow one another.
#[inline(always)]
fn consecutive<'a, T>(rows: &[u32], scales: &'a [T]) -> Option<&'a [T; GROUP_ROWS]> {
    let rows: &[u32; GROUP_ROWS] = rows.try_into().ok()?;
    let strays = (0..).zip(rows).fold(0, |strays, (step, row)| strays | (row.wrapping_sub(step) ^ rows[0]));
    scales[rows[0] as usize..].first_chunk().filter(|_| strays == 0)
}
