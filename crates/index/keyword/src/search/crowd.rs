//! Scores a *crowd*: the finalists of quads that have many.
//!
//! Near copies differ by less than any bound errs, so all of them are finalists. Their tfs are read a list at a time from
//! the stored lists into a [column](crate::bound::Columns), which takes a few steps for 64 rows and leaves none in doubt.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{Scored, Stopped};

use super::{
    Run,
    plan::{List, Plan},
};
use crate::{
    bm25::{self, Damping},
    bound::{Columns, list_rows},
    encoding::prefetch,
    postings::{BLOCK, Blocks, Decoded, LARGE_TF, Postings, QUAD_ROWS, Rows, rank_in_block},
    wide::wide,
};

const QUAD_LINES: usize = QUAD_ROWS as usize / 64;
/// A window with fewer finalists than this has no crowd.
const LEAST_ROWS: usize = 48;
/// A crowd is scored once it has this many rows or quads, so that its scores stay in the first-level cache.
const MOST_ROWS: usize = 2048;
const MOST_QUADS: usize = 16;
/// Rows that are offered between two looks at the threshold.
const OFFERED_AT_ONCE: usize = 256;

/// What a search knows of one segment's crowds.
#[derive(Default)]
pub(super) struct Crowded {
    /// Their rows that have been offered, which are too many for [`Plan::offered`]. It is empty until there is one.
    offered: FixedBitSet,
    /// The best rows of one did not lift the threshold: they are sealed, or another index lacks them.
    is_vain: bool,
}

/// Some of a quad's rows.
struct Quad {
    rows: Range<u32>,
    bits: [Block; QUAD_LINES],
    count: usize,
}

#[derive(Default)]
struct Crowd {
    quads: Vec<Quad>,
    /// By quad, and then ascending.
    rows: Vec<u32>,
}

impl Crowd {
    #[inline(always)]
    fn add(&mut self, rows: &[u32]) {
        let first = rows[0] / QUAD_ROWS * QUAD_ROWS;
        let mut bits = [0; QUAD_LINES];
        rows.iter().for_each(|&row| bits[row as usize / 64 % QUAD_LINES] |= 1 << (row % 64));
        self.rows.extend(list_rows(&bits, rows.len()).into_iter().map(|row| first + row));
        self.quads.push(Quad { rows: first..first + QUAD_ROWS, bits, count: rows.len() });
    }

    #[inline(always)]
    fn scores(&self, plan: &Plan<'_>, damping: Damping) -> Vec<f32> {
        let kernels = Columns::best();
        (0..2).for_each(|place| self.prefetch_bits(plan.lists.get(place)));
        let dampings = Vec::from_iter(self.rows.iter().map(|&row| damping.of(plan.lengths.of(row))));
        let (mut scores, mut tfs) = (vec![0.0; self.rows.len()], vec![0; self.rows.len() + 64]);
        let (mut column, mut decoded, mut next) = ([[0; 64]; QUAD_LINES], Vec::new(), 0);
        for parts in plan.lists.chunk_by(|a, b| a.rank == b.rank) {
            next += parts.len();
            self.prefetch_bits(plan.lists.get(next + 1));
            self.prefetch_tfs(plan.lists.get(next));
            decoded.resize_with(decoded.len().max(parts.len()), Decoded::default);
            decoded.iter_mut().for_each(Decoded::forget);
            let mut place = 0;
            for quad in &self.quads {
                for (List { postings, .. }, decoded) in parts.iter().zip(&mut decoded) {
                    match &postings.rows {
                        Rows::Dense(bitmap) => {
                            let own = &postings.small_tfs[postings.probe_all(quad.rows.clone()).start..];
                            kernels.add(&mut column, &bitmap.words[quad.rows.start as usize / 64..], own);
                        }
                        Rows::Sparse(blocks) => {
                            add_sparse(column.as_flattened_mut(), &quad.rows, postings, blocks, decoded);
                        }
                    }
                }
                kernels.take(&mut column, &quad.bits, &mut tfs[place..]);
                place += quad.count;
            }
            // A term that a row lacks adds zero, which changes no bit.
            let (weight, each) = (parts[0].weight, scores.iter_mut().zip(&tfs).zip(&dampings));
            if tfs[..place].iter().fold(0, |most, &tf| tf.max(most)) < LARGE_TF {
                each.for_each(|((score, &tf), &damping)| *score += bm25::score(weight, tf.into(), damping));
                continue;
            }
            for (((score, &tf), &damping), &row) in each.zip(&self.rows) {
                let tf = if tf < LARGE_TF { tf.into() } else { exact_tf(parts, row, &mut decoded) };
                *score += bm25::score(weight, tf, damping);
            }
        }
        scores
    }

    #[inline(always)]
    fn prefetch_bits(&self, list: Option<&List<'_>>) {
        let Some(List { postings, .. }) = list else { return };
        for Quad { rows, .. } in &self.quads {
            for row in [rows.start, rows.start + QUAD_ROWS / 2, rows.end - 1] {
                postings.prefetch_row(row);
            }
        }
    }

    #[inline(always)]
    fn prefetch_tfs(&self, list: Option<&List<'_>>) {
        let Some(List { postings: postings @ Postings { rows: Rows::Dense(_), .. }, .. }) = list else {
            return;
        };
        for quad in &self.quads {
            let own = postings.probe_all(quad.rows.clone());
            (own.start..own.end + 64).step_by(64).for_each(|posting| prefetch(postings.small_tfs, posting));
        }
    }
}

/// Adds a sparse list's tfs in some rows to their column.
#[inline(always)]
fn add_sparse(
    column: &mut [u8],
    rows: &Range<u32>,
    list: &Postings<'_>,
    blocks: &Blocks<'_>,
    decoded: &mut Decoded,
) {
    let mut next = rows.start;
    loop {
        blocks.seek(next, decoded);
        let own = rank_in_block(&decoded.rows, next)..rank_in_block(&decoded.rows, rows.end);
        let tfs = &list.small_tfs[decoded.first_posting() + own.start..];
        for (&row, &tf) in decoded.rows[own].iter().zip(tfs) {
            let cell = &mut column[(row - rows.start) as usize];
            *cell = cell.saturating_add(tf);
        }
        if decoded.covers(rows.end - 1) {
            return;
        }
        next = decoded.rows[BLOCK - 1] + 1;
    }
}

#[cold]
fn exact_tf(parts: &[List<'_>], row: u32, decoded: &mut [Decoded]) -> u32 {
    let tf = |(List { postings, .. }, decoded): (&List<'_>, _)| {
        postings.find(row, decoded).map_or(0, |posting| postings.probe_tf(posting))
    };
    parts.iter().zip(decoded).map(tf).sum()
}

impl Run<'_> {
    /// Scores and offers the crowds among a window's finalists, and leaves the others. With no threshold yet, every row is a
    /// finalist, and few of them will need an exact score.
    #[inline(always)]
    pub(super) fn take_crowds(
        &mut self,
        plan: &mut Plan<'_>,
        finalists: &mut Vec<u32>,
    ) -> Result<(), Stopped> {
        let is_second_search = plan.guess > f32::NEG_INFINITY;
        if is_second_search && !plan.crowded.offered.is_empty() {
            finalists.retain(|&row| !plan.crowded.offered.contains(row as usize));
        }
        if finalists.len() < LEAST_ROWS || self.threshold() == 0.0 {
            return Ok(());
        }
        self.take_each_crowd(plan, finalists)
    }

    #[inline(never)]
    fn take_each_crowd(&mut self, plan: &mut Plan<'_>, finalists: &mut Vec<u32>) -> Result<(), Stopped> {
        let least = QUAD_ROWS as usize / Columns::best().crowded_one_in();
        let (mut crowd, mut others) = (Crowd::default(), Vec::<u32>::new());
        wide(
            #[inline(always)]
            || {
                let mut runs = finalists.chunk_by(|a, b| a / QUAD_ROWS == b / QUAD_ROWS).peekable();
                while let Some(run) = runs.next() {
                    if run.len() < least {
                        others.extend(run)
                    } else {
                        crowd.add(run)
                    }
                    let is_full = crowd.rows.len() >= MOST_ROWS || crowd.quads.len() == MOST_QUADS;
                    if is_full || runs.peek().is_none() && !crowd.rows.is_empty() {
                        let scores = crowd.scores(plan, self.damping);
                        self.spend((64 * crowd.quads.len() + scores.len() / 4) * plan.lists.len())?;
                        match plan.groups {
                            None => self.offer_crowd(plan, &crowd.rows, scores)?,
                            Some(_) => others.extend(self.hopeful(plan, &crowd.rows, &scores)),
                        }
                        crowd.quads.clear();
                        crowd.rows.clear();
                    }
                }
                Ok(())
            },
        )?;
        finalists.clear();
        finalists.extend(others);
        Ok(())
    }

    /// Those of the rows that the ranking might take if they had every group, as their scores assume.
    fn hopeful(&self, plan: &Plan<'_>, rows: &[u32], scores: &[f32]) -> impl Iterator<Item = u32> + use<> {
        let (threshold, all) =
            (self.threshold(), rows.iter().zip(scores).map(|(&row, &score)| Scored { row, score }));
        let mut hopeful = Vec::from_iter(all.filter(|own| own.score >= threshold));
        self.ranking.thin(plan.place, &mut hopeful);
        hopeful.into_iter().map(|own| own.row)
    }

    /// The best go first for as long as they lift the threshold, which spares the ranking most of the others.
    #[inline(always)]
    fn offer_crowd(
        &mut self,
        plan: &mut Plan<'_>,
        rows: &[u32],
        mut scores: Vec<f32>,
    ) -> Result<(), Stopped> {
        let places = self.ranking.places();
        let mut turn = self.guess.rows_to_rise().map_or(places, |it| it.min(places)).max(1);
        loop {
            let threshold = self.threshold();
            if plan.crowded.is_vain || scores.iter().filter(|&&score| score > threshold).count() / 2 <= turn {
                return self.offer_from(plan, rows, &mut scores, 0.0);
            }
            // Scores are not negative, so they order as their bits do.
            let mut bits = Vec::from_iter(scores.iter().map(|score| score.to_bits()));
            let least = *bits.select_nth_unstable(scores.len() - turn).1;
            self.offer_from(plan, rows, &mut scores, f32::from_bits(least))?;
            plan.crowded.is_vain = turn >= places && self.threshold() == threshold;
            turn *= 4;
        }
    }

    /// Offers the rows that reach both the threshold and `least`, and sets their scores to zero.
    #[inline(always)]
    fn offer_from(
        &mut self,
        plan: &mut Plan<'_>,
        rows: &[u32],
        scores: &mut [f32],
        least: f32,
    ) -> Result<(), Stopped> {
        let mut offers = [Scored { row: 0, score: 0.0 }; OFFERED_AT_ONCE];
        for (rows, scores) in rows.chunks(OFFERED_AT_ONCE).zip(scores.chunks_mut(OFFERED_AT_ONCE)) {
            let (least, mut count) = (self.threshold().max(least), 0);
            if !scores.iter().fold(false, |any, &score| any | (score >= least)) {
                continue;
            }
            for (&row, &score) in rows.iter().zip(&*scores) {
                offers[count % OFFERED_AT_ONCE] = Scored { row, score };
                count += usize::from(score >= least);
            }
            scores.iter_mut().for_each(|score| *score = if *score >= least { 0.0 } else { *score });
            let known = &plan.offered[..plan.offered_before];
            for at in 0..if known.is_empty() { 0 } else { std::mem::take(&mut count) } {
                offers[count] = offers[at];
                count += usize::from(known.binary_search(&offers[at].row).is_err());
            }
            plan.crowded.offered.grow(plan.lengths.rows() as usize);
            offers[..count].iter().for_each(|own| plan.crowded.offered.insert(own.row as usize));
            self.ranking.offer(plan.place, &offers[..count]);
            self.guess.note_offers(count, self.ranking);
            self.spend(64 * count)?;
        }
        Ok(())
    }
}
