//! Finds and scores a segment's candidates in one pass over all its lists, for roots so short that most rows have them.
//!
//! It takes a window of rows at a time. Each term's tfs are added up in a [column](super::columns), which tells both
//! which rows have the term and what they score.

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{RowFilter, Stopped};

use super::{
    bits::{self, BLOCKS_AHEAD},
    columns::{Columns, Line},
    lists::{Lists, TermLists},
    need::Need,
    row_set::RowSet,
    score::Scorer,
};
use crate::{
    KeywordSegment, Stop, bm25,
    encoding::{ones, prefetch},
    postings::{BLOCK, rank_in_block},
    wide::wide,
};

/// A few columns of this many rows fit the second-level cache.
const WINDOW_ROWS: usize = 1 << 17;
/// All of a term's dense lists are added to this many lines before the next, which then stay in the first-level cache.
const STRIPE_LINES: usize = 64;
/// Bounds the columns' memory at 8 MiB.
const MOST_TERMS: usize = 64;
/// In longer texts, some tf would hardly ever fit a byte.
const MOST_MEAN_LENGTH: u64 = 1000;

pub(super) struct Sweep<'s, 'a> {
    pub segment: &'a KeywordSegment,
    pub lists: &'s Lists<'a>,
    pub need: &'s Need,
    pub filter: Option<&'s dyn RowFilter>,
    pub scorer: &'s Scorer,
}

impl Sweep<'_, '_> {
    /// Whether it is likely to be quicker than narrowing and then scoring. Costs are in nanoseconds.
    pub fn is_worthwhile(&self) -> bool {
        let (rows, terms) = (self.segment.rows() as f32, &self.lists.terms[..self.scorer.terms]);
        let sum = |figure: fn(&TermLists) -> usize| terms.iter().map(figure).sum::<usize>() as f32;
        let (postings, lists, bitmaps) =
            (sum(|term| term.sparse_postings), sum(|term| term.sparse.len()), sum(|term| term.dense.len()));
        let passing = self.filter.map_or(1.0, RowFilter::share);
        let first = passing * rows.min(self.need.at_most(&|term| terms[term].postings) as f32);
        let candidates = passing * rows * self.need.share(&|term| terms[term].postings as f32 / rows);
        let by_rows = postings.min(first * lists)
            + postings.min(candidates * lists)
            + candidates * (20.0 + 4.0 * terms.len() as f32 + 2.0 * bitmaps);
        // It leaves no hits, so reading positions costs more.
        let tests =
            if self.scorer.steps.iter().any(|step| step.needs_hits) { (0.015 * lists).min(2.0) } else { 0.0 };
        terms.len() <= MOST_TERMS
            && self.segment.lengths.total() <= MOST_MEAN_LENGTH * rows as u64
            && 3.5 * postings + rows * ((bitmaps + terms.len() as f32) / 16.0 + tests) < by_rows
    }

    /// The candidates and their scores. Nothing, if some tf does not fit a byte.
    pub fn run(&self, stop: Stop<'_>) -> Result<Option<(RowSet, Vec<f32>)>, Stopped> {
        let (rows, terms, kernels) = (self.segment.rows() as usize, self.scorer.terms, Columns::best());
        let mut sparse = Vec::with_capacity(terms);
        for term in 0..terms {
            stop()?;
            sparse.push(self.by_window(term));
        }
        let lines = rows.min(WINDOW_ROWS).div_ceil(64);
        let (mut columns, mut present) = (vec![vec![[0_u8; 64]; lines]; terms], vec![vec![0; lines]; terms]);
        let (mut candidates, mut scores) = (self.passing(), Vec::new());
        scores.reserve(
            candidates.count_ones(..).min(self.need.at_most(&|term| self.lists.terms[term].postings)),
        );
        let (mut tfs, mut dampings) = (vec![0; 64 * lines + 64], vec![0.0; 64 * lines + 64]);
        let mut lengths = vec![[0; 64]; lines];
        for (first, own) in
            (0..).step_by(WINDOW_ROWS).zip(candidates.as_mut_slice().chunks_mut(WINDOW_ROWS / 64))
        {
            for (term, (column, present)) in columns.iter_mut().zip(&mut present).enumerate() {
                stop()?;
                let cells = column.as_flattened_mut();
                for &posting in &sparse[term][first as usize / WINDOW_ROWS] {
                    let cell = &mut cells[(posting >> 8) as usize];
                    *cell = cell.saturating_add(posting as u8);
                }
                self.add_dense(kernels, term, first, &mut column[..own.len()]);
                if !kernels.mark(&column[..own.len()], present) {
                    return Ok(None);
                }
            }
            self.need.keep(&present, own);
            wide(
                #[inline(always)]
                || {
                    let (start, count) =
                        (scores.len(), self.dampings(first, own, (&mut lengths, &mut tfs), &mut dampings));
                    scores.resize(start + count, 0.0);
                    for step in &self.scorer.steps {
                        let Some(weight) = step.weight else { continue };
                        kernels.take(&mut columns[step.term][..own.len()], own, &mut tfs);
                        for ((score, &tf), &damping) in scores[start..].iter_mut().zip(&tfs).zip(&dampings) {
                            *score += bm25::score(weight, tf.into(), damping);
                        }
                    }
                },
            );
            for (term, column) in columns.iter_mut().enumerate() {
                if !self.scorer.steps.iter().any(|step| step.term == term && step.weight.is_some()) {
                    column.fill([0; 64]);
                }
            }
        }
        Ok(Some((RowSet::of_counted_bits(candidates, scores.len()), scores)))
    }

    fn passing(&self) -> FixedBitSet {
        let mut bits = FixedBitSet::with_capacity(self.segment.rows() as usize);
        bits.insert_range(..);
        if let Some(filter) = self.filter.filter(|filter| !filter.sift(0, bits.as_mut_slice())) {
            let mut rows = Vec::new();
            filter.list(0..self.segment.rows(), &mut rows);
            bits.clear();
            rows.iter().for_each(|&row| bits::insert(bits.as_mut_slice(), row));
        }
        bits
    }

    /// A term's postings in sparse lists and strays, each as its row in the window above a byte of tf. Most of a short
    /// root's lists have only a few in each window, and would otherwise be unpacked again and again.
    fn by_window(&self, term: usize) -> Vec<Vec<u32>> {
        let (lists, count) = (self.lists, (self.segment.rows() as usize).div_ceil(WINDOW_ROWS));
        let room = lists.terms[term].sparse_postings / count + BLOCK;
        let mut windows = Vec::from_iter((0..count).map(|_| Vec::with_capacity(room)));
        let packed = |row: u32, tf: u8| (row % WINDOW_ROWS as u32) << 8 | u32::from(tf);
        wide(
            #[inline(always)]
            || {
                let mut rows = [0; BLOCK];
                for (list, blocks) in lists.blocks(term) {
                    lists.all.get(list + 4).inspect(|ahead| ahead.prefetch());
                    let tfs = &lists.all[list].small_tfs[..lists.all[list].count()];
                    for (block, tfs) in tfs.chunks(BLOCK).enumerate() {
                        blocks.prefetch_block(block + BLOCKS_AHEAD);
                        (0..2).for_each(|line| prefetch(tfs, BLOCKS_AHEAD * BLOCK + 64 * line));
                        blocks.unpack(block, &mut rows);
                        let mut start = 0;
                        while start < tfs.len() {
                            let window = rows[start] as usize / WINDOW_ROWS;
                            let end = rank_in_block(&rows, ((window + 1) * WINDOW_ROWS) as u32);
                            let own = rows[start..end].iter().zip(&tfs[start..end]);
                            windows[window].extend(own.map(|(&row, &tf)| packed(row, tf)));
                            start = end;
                        }
                    }
                }
            },
        );
        for (list, rows) in lists.strays.lists_of(lists.terms[term].strays.clone()) {
            for (&row, &tf) in rows.iter().zip(list.small_tfs) {
                windows[row as usize / WINDOW_ROWS].push(packed(row, tf));
            }
        }
        windows
    }

    /// Adds the tfs of a term's dense lists in the window from row `first` on.
    fn add_dense(&self, kernels: Columns, term: usize, first: u32, column: &mut [Line]) {
        let lists = self.lists;
        let dense = lists.bitmaps(term).map(|(list, bitmap)| {
            (&bitmap.words[first as usize / 64..], &lists.all[list].small_tfs[bitmap.rank(first)..])
        });
        let mut dense = Vec::from_iter(dense);
        for stripe in column.chunks_mut(STRIPE_LINES) {
            for (words, tfs) in &mut dense {
                (2 * STRIPE_LINES..3 * STRIPE_LINES).step_by(8).for_each(|word| prefetch(words, word));
                let taken = kernels.add(stripe, words, tfs);
                (*words, *tfs) = (&words[stripe.len()..], &tfs[taken..]);
                (0..2 * taken + 192).step_by(64).for_each(|tf| prefetch(tfs, tf));
            }
        }
    }

    /// Writes the damping of each of the window's candidates, and counts those. It works in a column, and in bytes for one.
    #[inline(always)]
    fn dampings(
        &self,
        first: u32,
        candidates: &[Block],
        (column, taken): (&mut [Line], &mut [u8]),
        dampings: &mut [f32],
    ) -> usize {
        let lengths = &self.segment.lengths;
        let lines = lengths.short_from(first).as_chunks().0;
        let (short, others) = candidates.split_at(lines.len().min(candidates.len()));
        let column = &mut column[..short.len()];
        column.copy_from_slice(&lines[..short.len()]);
        Columns::best().take(column, short, taken);
        let mut count = bits::count(short);
        for (damping, &length) in dampings.iter_mut().zip(&taken[..count]) {
            *damping = self.scorer.damping.of(length.into());
        }
        for (first, &word) in (first + 64 * short.len() as u32..).step_by(64).zip(others) {
            for row in ones(word as u64) {
                dampings[count] = self.scorer.damping.of(lengths.of(first + row));
                count += 1;
            }
        }
        count
    }
}
