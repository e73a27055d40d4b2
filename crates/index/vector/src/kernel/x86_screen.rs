//! Testing sketches in AVX2, eight rows at a time.

use std::{arch::x86_64::*, ops::Range};

use tidemark_segment::prefetch;
use zerocopy::transmute;

use super::{CACHE_LINE, Rows, SketchQuery, rows_ahead};

const GROUP: usize = 8;
/// Runs of rows are asked for this far ahead of their use, and this many rows at a time.
const BYTES_AHEAD: usize = 6 << 10;
const PIECE_ROWS: u32 = 64;

#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn screen(query: &SketchQuery, sketches: &[u8], rows: Rows<'_>, bar: f32, passed: &mut Vec<u32>) {
    match (query.values.len(), rows) {
        (1, Rows::List(rows)) => Screen::<1> { query, sketches, bar }.list(rows, passed),
        (_, Rows::List(rows)) => Screen::<0> { query, sketches, bar }.list(rows, passed),
        (1, Rows::Runs(runs)) => Screen::<1> { query, sketches, bar }.runs(runs, passed),
        (_, Rows::Runs(runs)) => Screen::<0> { query, sketches, bar }.runs(runs, passed),
    }
}

/// `STEPS` is the query's length, or zero to read that at run time.
#[derive(Clone, Copy)]
struct Screen<'a, const STEPS: usize> {
    query: &'a SketchQuery,
    sketches: &'a [u8],
    bar: f32,
}

impl<const STEPS: usize> Screen<'_, STEPS> {
    #[inline(always)]
    fn steps(self) -> usize {
        if STEPS == 0 { self.query.values.len() } else { STEPS }
    }

    #[inline(always)]
    fn width(self) -> usize {
        self.steps() * 16 + 2
    }

    #[inline(always)]
    fn start(self, row: u32) -> *const u8 {
        self.sketches.as_ptr().wrapping_add(row as usize * self.width())
    }

    #[inline(always)]
    fn prefetch(self, first: u32, count: usize) {
        let (start, bytes) = (self.start(first), count * self.width());
        (0..(bytes - 1).div_ceil(CACHE_LINE))
            .for_each(|line| prefetch(start.wrapping_add(line * CACHE_LINE)));
        prefetch(start.wrapping_add(bytes - 1));
    }

    #[target_feature(enable = "avx2,popcnt,bmi1")]
    fn list(self, rows: &[u32], passed: &mut Vec<u32>) {
        let rows_needed = rows.iter().copied().max().map_or(0, |last| last as usize + 1);
        assert!(rows_needed * self.width() <= self.sketches.len());
        let (first, later) = rows.split_at(rows_ahead(self.width()).min(rows.len()));
        first.iter().for_each(|&row| self.prefetch(row, 1));
        let mut ahead = later.chunks(GROUP);
        for own in rows.chunks(GROUP) {
            ahead.next().unwrap_or_default().iter().for_each(|&row| self.prefetch(row, 1));
            let group =
                own.try_into().unwrap_or_else(|_| std::array::from_fn(|place| own[place % own.len()]));
            // SAFETY: the assertion put every row in the plane.
            let reached = unsafe { self.test(group.map(|row| self.start(row))) };
            push(reached, own.len(), |place| group[place], passed);
        }
    }

    #[target_feature(enable = "avx2,popcnt,bmi1")]
    fn runs(self, runs: &[Range<u32>], passed: &mut Vec<u32>) {
        let plane_rows = self.sketches.len() / self.width();
        let (mut coming, mut unasked, mut lead) = (runs.iter(), 0..0, 0_isize);
        for run in runs {
            assert!(run.end as usize <= plane_rows);
            let mut first = run.start;
            while first < run.end {
                while lead * (self.width() as isize) < BYTES_AHEAD as isize {
                    if unasked.is_empty() {
                        let Some(next) = coming.next() else { break };
                        unasked = next.clone();
                    }
                    let count = (unasked.len() as u32).clamp(1, PIECE_ROWS);
                    self.prefetch(unasked.start, count as usize);
                    (unasked.start, lead) = (unasked.start + count, lead + count as isize);
                }
                let end = run.end.min(first.saturating_add(PIECE_ROWS));
                lead -= (end - first) as isize;
                for first in (first..end).step_by(GROUP) {
                    let start = self.start(first);
                    let reached = if first as usize + GROUP <= plane_rows {
                        // SAFETY: all these rows are in the plane, though some may be past the run.
                        unsafe { self.test(std::array::from_fn(|place| start.add(place * self.width()))) }
                    } else {
                        let row = |place: usize| self.start(first + (place as u32).min(end - first - 1));
                        // SAFETY: these rows are in the run, which the assertion put in the plane.
                        unsafe { self.test(std::array::from_fn(row)) }
                    };
                    push(reached, (end - first) as usize, |place| first + place as u32, passed);
                }
                first = end;
            }
        }
    }

    /// A bit for each of these sketches that reaches the bar.
    ///
    /// # Safety
    /// The processor must have AVX2, and each pointer must be to the start of a whole sketch.
    #[inline(always)]
    unsafe fn test(self, starts: [*const u8; GROUP]) -> u32 {
        // SAFETY: the caller vouches for AVX2, and every load is within a sketch.
        unsafe {
            let (threes, ones) = (_mm256_set1_epi8(3), _mm256_set1_epi16(1));
            let mut sums = [_mm256_setzero_si256(); 4];
            for (step, values) in self.query.values[..self.steps()].iter().enumerate() {
                let quarters: [__m128i; 4] = transmute!(*values);
                for (pair, sum) in sums.iter_mut().enumerate() {
                    let [high, low] = [starts[pair + 4].add(16 * step), starts[pair].add(16 * step)];
                    let (mut codes, mut dots) =
                        (_mm256_loadu2_m128i(high.cast(), low.cast()), _mm256_setzero_si256());
                    for quarter in quarters {
                        let (own, values) =
                            (_mm256_and_si256(codes, threes), _mm256_broadcastsi128_si256(quarter));
                        dots = _mm256_add_epi16(dots, _mm256_maddubs_epi16(own, values));
                        codes = _mm256_srli_epi16::<2>(codes);
                    }
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(dots, ones));
                }
            }
            let dots =
                _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
            let dots = _mm256_cvtepi32_ps(_mm256_add_epi32(dots, _mm256_set1_epi32(self.query.offset)));
            // A factor is the upper half of a sketch's last four bytes.
            let ends = starts.map(|start| start.add(self.width() - 4).cast::<u32>().read_unaligned());
            let factors =
                _mm256_castsi256_ps(_mm256_and_si256(transmute!(ends), _mm256_set1_epi32(-1 << 16)));
            let reached = _mm256_cmp_ps::<_CMP_GE_OQ>(_mm256_mul_ps(dots, factors), _mm256_set1_ps(self.bar));
            _mm256_movemask_ps(reached) as u32
        }
    }
}

/// Adds the rows of a group whose bits are set, of its first `count`.
#[inline(always)]
fn push(mut reached: u32, count: usize, row: impl Fn(usize) -> u32, passed: &mut Vec<u32>) {
    reached &= (1 << count.min(GROUP)) - 1;
    while reached != 0 {
        passed.push(row(reached.trailing_zeros() as usize % GROUP));
        reached &= reached - 1;
    }
}
