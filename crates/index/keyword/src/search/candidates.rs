//! Completes the scores of a batch of rows, one list at a time, dropping rows as they fall out of reach.
//!
//! The loops have no branches that depend on the data, so the cache misses of a batch overlap.

use tidemark_segment::{Scored, Stopped};

use super::{
    Run,
    plan::{List, Plan},
};
use crate::{
    bm25,
    encoding::prefetch,
    postings::{Decoded, Rows},
    segment::Lengths,
};

/// A batch is scored once it has this many rows. A block's worth more still fits.
pub(super) const BATCH: usize = 128;
/// Indices are bytes, which spares every bounds check.
const CAPACITY: usize = 256;

/// Rows of one segment, ascending, as parallel arrays.
pub(super) struct Candidates {
    pub count: usize,
    rows: [u32; CAPACITY],
    /// The sum over the lists probed so far.
    scores: [f32; CAPACITY],
    dampings: [f32; CAPACITY],
    /// The candidates that the list being probed has, and their postings in it.
    hits: [u8; CAPACITY],
    postings: [u32; CAPACITY],
    finished: Vec<Scored>,
}

impl Default for Candidates {
    fn default() -> Self {
        Self {
            count: 0,
            rows: [0; CAPACITY],
            scores: [0.0; CAPACITY],
            dampings: [0.0; CAPACITY],
            hits: [0; CAPACITY],
            postings: [0; CAPACITY],
            finished: Vec::with_capacity(CAPACITY),
        }
    }
}

impl Candidates {
    #[inline(always)]
    pub fn push_if(&mut self, wanted: bool, row: u32, score: f32, damping: f32) {
        let at = self.count % CAPACITY;
        (self.rows[at], self.scores[at], self.dampings[at]) = (row, score, damping);
        self.count += usize::from(wanted);
    }

    /// Keeps the rows that could reach `cut` if they gained all of their zone's `rest`.
    #[inline(always)]
    fn prune(&mut self, rest: &[f32], lengths: &Lengths, cut: f32) {
        for at in 0..std::mem::take(&mut self.count).min(CAPACITY) {
            let (row, score) = (self.rows[at], self.scores[at]);
            self.push_if(score + rest[lengths.zone_of(row)] >= cut, row, score, self.dampings[at]);
        }
    }

    #[inline(always)]
    fn probe(&mut self, list: &List<'_>, decoded: &mut Decoded) {
        let mut found = 0;
        let rows = &self.rows[..self.count];
        match &list.postings.rows {
            Rows::Dense(bitmap) => {
                for (at, &row) in rows.iter().enumerate() {
                    self.hits[found % CAPACITY] = at as u8;
                    found += usize::from(bitmap.contains(row));
                }
                for (posting, &at) in self.postings.iter_mut().zip(&self.hits[..found]) {
                    *posting = bitmap.rank(self.rows[usize::from(at)]) as u32;
                    prefetch(list.postings.small_tfs, *posting as usize);
                }
            }
            Rows::Sparse(blocks) => {
                for (at, &row) in rows.iter().enumerate() {
                    let (posting, present) = blocks.locate(row, decoded);
                    (self.hits[found % CAPACITY], self.postings[found % CAPACITY]) =
                        (at as u8, posting as u32);
                    found += usize::from(present);
                }
            }
        }
        for (&posting, &at) in self.postings.iter().zip(&self.hits[..found]) {
            let tf = list.postings.tf(posting as usize);
            self.scores[usize::from(at)] += bm25::score(list.weight, tf, self.dampings[usize::from(at)]);
        }
    }
}

impl Run<'_> {
    /// Adds the lists from `first` on to the candidates' scores, offers those that are left, and empties the batch.
    #[inline(always)]
    pub(super) fn finish_batch(&mut self, plan: &mut Plan<'_>, first: usize) -> Result<(), Stopped> {
        let cut = self.cut();
        for index in first..plan.lists.len() {
            if self.candidates.count == 0 {
                return Ok(());
            }
            self.spend(8 * self.candidates.count)?;
            self.candidates.probe(&plan.lists[index], &mut self.decoded[index]);
            self.candidates.prune(plan.rest(index + 1), plan.lengths, cut);
        }
        // Only the rows of a lead can come up again.
        self.offer(plan, first > plan.done)
    }

    fn offer(&mut self, plan: &mut Plan<'_>, remember: bool) -> Result<(), Stopped> {
        let threshold = self.collector.threshold();
        self.candidates.finished.clear();
        for at in 0..std::mem::take(&mut self.candidates.count) {
            let (row, score) = (self.candidates.rows[at], self.candidates.scores[at]);
            let name = (plan.place as u32, row);
            if score < threshold || score == 0.0 || (plan.done > 0 && self.offered.contains(&name)) {
                continue;
            }
            if let Some(binding) = &mut plan.binding {
                self.spend(plan.lengths.of(row) as usize)?;
                if !binding.matches(row) {
                    continue;
                }
            }
            if remember {
                self.offered.insert(name);
            }
            self.candidates.finished.push(Scored { row, score });
        }
        if !self.candidates.finished.is_empty() {
            self.collector.offer(plan.place, &self.candidates.finished);
        }
        self.spend(32 * self.candidates.finished.len())
    }
}
