//! Deals with all the remaining lists of a segment together, a window of one zone at a time.
//!
//! Each row of the window has a byte, and each posting adds its score to it, rounded up on a scale where
//! [`MARK`] is what a row needs. The rows of a zone have nearly one length, so the score follows from the tf
//! by a table of 16 entries, and a dense list is added 64 rows at a time. Rows that reach the mark become
//! candidates. The cost is linear in the postings, however many terms there are.

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{
    Run,
    candidates::BATCH,
    kernels::{Dense, Kernels, LINE, Table},
    plan::{List, Plan},
};
use crate::{
    bm25,
    encoding::ones,
    postings::{BLOCK, Blocks, Decoded, Rows},
    segment::MAX_ZONE_ROWS,
};

/// Near the top of a byte, for precision; sums saturate at 255.
pub(super) const MARK: u8 = 250;
/// The lightest lists are left to the probes while together they bound less than this share of the threshold.
/// They are the longest, and tell least about which rows are good.
const UNSWEPT_SHARE: f32 = 0.25;
/// If a filter allows no more than one row in this many, probing for them all is quicker than a sweep.
const PROBED_ONE_IN: u32 = 512;

const LINE_ROWS: u32 = 64 * LINE as u32;

/// How many rows to sweep at once. The mark is set before each window, so while the threshold is low or rising
/// fast, a large one would make candidates of far too many rows.
pub(super) struct Window(u32);

impl Window {
    pub const FIRST: Self = Self(LINE_ROWS);
    /// Windows grow while they yield fewer candidates than this, and shrink at four times as many.
    const CANDIDATES: u32 = 32;

    fn adapt(&mut self, candidates: u32) {
        if candidates < Self::CANDIDATES {
            self.0 = (self.0 * 2).min(MAX_ZONE_ROWS as u32);
        } else if candidates > 4 * Self::CANDIDATES {
            self.0 = (self.0 / 2).max(Self::FIRST.0);
        }
    }
}

/// A byte for each row of a window. All are 0 between windows.
#[repr(C, align(64))]
pub(super) struct Sums {
    pub rows: [[u8; 64]; MAX_ZONE_ROWS / 64],
    /// Whether a sparse list has been added in this window.
    pub touched: bool,
}

impl Sums {
    #[inline(always)]
    pub fn add(&mut self, row_in_window: u32, tf: u8, table: &Table) {
        let sum = &mut self.rows.as_flattened_mut()[row_in_window as usize % MAX_ZONE_ROWS];
        *sum = sum.saturating_add(table[usize::from(tf.min(15))]);
    }

    #[inline(always)]
    fn add_sparse(
        &mut self,
        blocks: &Blocks<'_>,
        tfs: &[u8],
        rows: &Range<u32>,
        table: &Table,
        decoded: &mut Decoded,
    ) {
        blocks.seek(rows.start, decoded);
        let mut start = decoded.rank(rows.start);
        loop {
            // The padding of the last block is in no window.
            let (first, end) = (decoded.first_posting(), decoded.rank(rows.end));
            self.touched |= start < end;
            for (&row, &tf) in decoded.rows[start..end].iter().zip(&tfs[first + start..]) {
                self.add(row - rows.start, tf, table);
            }
            let next = first / BLOCK + 1;
            if end < BLOCK || next == blocks.blocks() {
                return;
            }
            blocks.decode(next, decoded);
            start = 0;
        }
    }
}

/// For each tf up to 15, which stands for all higher ones too, at least its score times `scale`.
#[inline(always)]
fn table(list: &List<'_>, bound: f32, least_damping: f32, scale: f32) -> Table {
    let mut table = [0; 16];
    for (tf, entry) in (0..).zip(&mut table) {
        let score = if tf == 15 { bound } else { bm25::score(list.weight, tf, least_damping) };
        let scaled = score * scale + 1.0;
        // Adding 2^23 rounds to the nearest whole number, and leaves it in the low bits.
        *entry = (if scaled < 255.0 { scaled - 0.499 } else { 255.0 } + 8_388_608.0).to_bits() as u8;
    }
    table
}

impl Run<'_> {
    #[inline(always)]
    pub(super) fn sweep(&mut self, kernels: impl Kernels, plan: &mut Plan<'_>) -> Result<(), Stopped> {
        if !plan.prepare(self.cut()) {
            return Ok(());
        }
        self.enter(plan);
        let mut sums = Sums { rows: [[0; 64]; _], touched: false };
        let mut dense = Vec::with_capacity(plan.lists.len());
        let mut swept = vec![Decoded::default(); plan.lists.len()];
        let mut chosen = [0; MAX_ZONE_ROWS / 64];
        let mut next_row = 0;
        while next_row < plan.lengths.rows() {
            let zone = plan.lengths.zone_of(next_row);
            let zone_end = plan.lengths.zone_rows(zone).end;
            if plan.rest(plan.done)[zone] < self.cut() {
                next_row = zone_end;
                continue;
            }
            let length = self.window.0.min(zone_end - next_row);
            // The end of a segment is a window of its own, so that the others are whole lines.
            let odd = if length > LINE_ROWS { length % LINE_ROWS } else { 0 };
            let rows = next_row..next_row + length - odd;
            next_row = rows.end;
            let words = rows.start as usize / 64..(rows.end as usize).div_ceil(64);
            let allowed = plan.allowed().map(|allowed| &allowed.as_slice()[words.clone()]);
            let chosen = &mut chosen[..words.len()];
            let allowed_rows = allowed.map(|words| words.iter().map(|word| word.count_ones()).sum::<u32>());
            if allowed_rows.is_some_and(|allowed| allowed <= rows.len() as u32 / PROBED_ONE_IN) {
                chosen.fill(u64::MAX);
            } else {
                let lists = self.add_up(plan, &rows, &mut sums, &mut swept, &mut dense);
                kernels.choose(&mut sums, &dense, words.start, chosen);
                self.spend(lists * words.len())?;
            }
            for (chosen, &allowed) in chosen.iter_mut().zip(allowed.unwrap_or(&[])) {
                *chosen &= allowed as u64;
            }
            let count = chosen.iter().map(|word| word.count_ones()).sum();
            self.window.adapt(count);
            if count > 0 {
                self.take_chosen(kernels, plan, rows, chosen)?;
            }
        }
        self.finish_batch(kernels, plan, plan.done)
    }

    /// Adds the sparse lists' postings in some rows of one zone to their sums, and readies the dense lists.
    /// Returns the number of lists that take part.
    #[inline(always)]
    fn add_up<'a>(
        &self,
        plan: &Plan<'a>,
        rows: &Range<u32>,
        sums: &mut Sums,
        swept: &mut [Decoded],
        dense: &mut Vec<Dense<'a>>,
    ) -> usize {
        dense.clear();
        sums.touched = false;
        let (cut, zone) = (self.cut(), plan.lengths.zone_of(rows.start));
        let unswept = |first: usize| plan.rest(first)[zone];
        let mut end = plan.lists.len();
        while end > plan.done && unswept(end - 1) < cut * UNSWEPT_SHARE {
            end -= 1;
        }
        // With no threshold yet the scale is infinite, and any posting reaches the mark.
        let scale = f32::from(MARK) / (cut - unswept(end));
        let least_damping = self.damping.of(plan.lengths.of(rows.start));
        for (list, decoded) in plan.lists[..end].iter().zip(swept).skip(plan.done) {
            let (bound, tfs) = (list.zone_bound(zone), list.postings.small_tfs);
            if bound == 0.0 {
                continue;
            }
            let table = table(list, bound, least_damping, scale);
            match &list.postings.rows {
                Rows::Dense(bitmap) => dense.push(Dense { bitmap: *bitmap, tfs, table }),
                Rows::Sparse(blocks) => sums.add_sparse(blocks, tfs, rows, &table, decoded),
            }
        }
        end - plan.done
    }

    /// Makes candidates of the `rows` whose bits are set.
    #[inline(always)]
    fn take_chosen(
        &mut self,
        kernels: impl Kernels,
        plan: &mut Plan<'_>,
        rows: Range<u32>,
        chosen: &[u64],
    ) -> Result<(), Stopped> {
        for (first_row, words) in rows.clone().step_by(64 * 64).zip(chosen.chunks(64)) {
            let occupied =
                words.iter().enumerate().fold(0, |bits, (at, &word)| bits | u64::from(word != 0) << at);
            for word in ones(occupied) {
                let found = ones(words[word as usize]).map(|bit| first_row + 64 * word + bit);
                self.candidates.extend(found.map(|row| (row, 0, row < rows.end)));
                if self.candidates.count >= BATCH {
                    self.finish_batch(kernels, plan, plan.done)?;
                }
            }
        }
        // A small batch is less efficient, but raises the threshold sooner.
        if self.candidates.count >= BATCH / 8 { self.finish_batch(kernels, plan, plan.done) } else { Ok(()) }
    }
}
