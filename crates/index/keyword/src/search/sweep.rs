//! Deals with all the remaining lists of a segment together, a zone at a time.
//!
//! Each row of the zone has a byte, and each posting adds its score to it, rounded up on a scale where
//! [`MARK`] is what a row needs. The rows of a zone have nearly one length, so the score follows from the tf
//! by a table of 16 entries, and a dense list is added 64 rows at a time. Rows that reach the mark become
//! candidates. The cost is linear in the postings, however many terms there are.

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{
    Run,
    candidates::BATCH,
    kernels::{Kernels, Table},
    plan::{List, Plan},
};
use crate::{
    bm25,
    postings::{BLOCK, Blocks, Decoded, Rows},
    segment::MAX_ZONE_ROWS,
};

/// Near the top of a byte, for precision; sums saturate at 255.
const MARK: u8 = 250;
/// The lightest lists are left to the probes while together they bound less than this share of the threshold.
/// They are the longest, and tell least about which rows are good.
const UNSWEPT_SHARE: f32 = 0.15;
/// With no more allowed rows in a zone than this, probing for them all is quicker than a sweep.
const FEW_ROWS: u32 = 12;

/// A byte for each row of a zone. All are 0 between zones.
#[repr(align(64))]
pub(super) struct Sums(pub [[u8; 64]; MAX_ZONE_ROWS / 64]);

impl Sums {
    #[inline(always)]
    pub fn add(&mut self, row_in_zone: u32, tf: u8, table: &Table) {
        let sum = &mut self.0.as_flattened_mut()[row_in_zone as usize % MAX_ZONE_ROWS];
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
        let mut posting = blocks.locate(rows.start, decoded).0;
        loop {
            let in_block = decoded.rows[posting % BLOCK..].iter().zip(&tfs[posting.min(tfs.len())..]);
            for (&row, &tf) in in_block {
                if !rows.contains(&row) {
                    return;
                }
                self.add(row - rows.start, tf, table);
            }
            let next = posting / BLOCK + 1;
            if next == blocks.blocks() {
                return;
            }
            blocks.decode(next, decoded);
            posting = next * BLOCK;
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
    pub(super) fn sweep<K: Kernels>(&mut self, kernels: K, plan: &mut Plan<'_>) -> Result<(), Stopped> {
        if !plan.prepare(self.cut()) {
            return Ok(());
        }
        self.enter(plan);
        let mut sums = Sums([[0; 64]; _]);
        let mut swept = vec![Decoded::default(); plan.lists.len()];
        let mut chosen = [0; MAX_ZONE_ROWS / 64];
        for zone in 0..plan.lengths.zones() {
            let cut = self.cut();
            if plan.rest(plan.done)[zone] < cut {
                continue;
            }
            let rows = plan.lengths.zone_rows(zone);
            let words = rows.start as usize / 64..(rows.end as usize).div_ceil(64);
            let allowed = plan.allowed().map(|allowed| &allowed.as_slice()[words.clone()]);
            let chosen = &mut chosen[..words.len()];
            if allowed
                .is_some_and(|allowed| allowed.iter().map(|word| word.count_ones()).sum::<u32>() <= FEW_ROWS)
            {
                chosen.fill(u64::MAX);
            } else {
                let unswept = |first: usize| plan.rest(first)[zone];
                let end = (plan.done..plan.lists.len()).find(|&first| unswept(first) < cut * UNSWEPT_SHARE);
                let end = end.unwrap_or(plan.lists.len());
                // With no threshold yet the scale is infinite, and any posting reaches the mark.
                let scale = f32::from(MARK) / (cut - unswept(end));
                let least_damping = self.damping.of(plan.lengths.shortest_in(zone));
                for (list, decoded) in plan.lists[..end].iter().zip(&mut swept).skip(plan.done) {
                    let bound = list.zone_bound(zone);
                    if bound == 0.0 {
                        continue;
                    }
                    let (table, tfs) = (table(list, bound, least_damping, scale), list.postings.small_tfs);
                    match &list.postings.rows {
                        Rows::Dense(bitmap) => {
                            kernels.add_dense(&mut sums, bitmap, tfs, words.clone(), &table)
                        }
                        Rows::Sparse(blocks) => sums.add_sparse(blocks, tfs, &rows, &table, decoded),
                    }
                }
                kernels.take_marked(&mut sums, MARK, chosen);
                self.spend((end - plan.done) * words.len())?;
            }
            for (chosen, &allowed) in chosen.iter_mut().zip(allowed.unwrap_or(&[])) {
                *chosen &= allowed as u64;
            }
            for (first_row, &(mut bits)) in (rows.start..).step_by(64).zip(chosen.iter()) {
                while bits != 0 {
                    let row = first_row + bits.trailing_zeros();
                    bits &= bits - 1;
                    if row < rows.end {
                        self.candidates.push_if(true, row, 0.0, self.damping.of(plan.lengths.of(row)));
                    }
                    if self.candidates.count >= BATCH {
                        self.finish_batch(plan, plan.done)?;
                    }
                }
            }
            if self.candidates.count >= BATCH / 8 {
                self.finish_batch(plan, plan.done)?;
            }
        }
        self.finish_batch(plan, plan.done)
    }
}
