//! Completes the scores of a batch of rows, one list at a time, dropping rows as they fall out of reach.
//!
//! The loops have no branches that depend on the data, so the cache misses of a batch overlap.

use tidemark_segment::{Scored, Stopped};

use super::{
    Run,
    kernels::Kernels,
    plan::{List, Plan},
};
use crate::{
    bm25::{self, Damping},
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
    /// Before the first probe, each row's tf in the leading list instead.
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
    /// Takes each row, its tf in the leading list (0 if there is none), and whether it is wanted at all.
    #[inline(always)]
    pub fn extend(&mut self, rows: impl Iterator<Item = (u32, u32, bool)>) {
        let mut count = self.count;
        for (row, tf, wanted) in rows {
            (self.rows[count % CAPACITY], self.postings[count % CAPACITY]) = (row, tf);
            count += usize::from(wanted);
        }
        self.count = count;
    }

    /// Looks up the rows' lengths, and scores the leading list.
    #[inline(always)]
    fn begin(&mut self, lengths: &Lengths, damping: Damping, lead_weight: f32) {
        let (mut exact, mut unsure) = ([0; CAPACITY], 0);
        for (at, (&row, length)) in self.rows[..self.count].iter().zip(&mut exact).enumerate() {
            let sure;
            (*length, sure) = lengths.guess(row);
            self.hits[unsure % CAPACITY] = at as u8;
            unsure += usize::from(!sure);
        }
        for &at in &self.hits[..unsure] {
            exact[usize::from(at)] = lengths.read(self.rows[usize::from(at)]);
        }
        for (at, &length) in exact[..self.count.next_multiple_of(16)].iter().enumerate() {
            self.dampings[at] = damping.of(length);
            self.scores[at] = bm25::score(lead_weight, self.postings[at], self.dampings[at]);
        }
    }

    /// Keeps the rows that could reach `cut` if they gained all of their zone's `rest`.
    #[inline(always)]
    fn prune(&mut self, rest: &[f32], lengths: &Lengths, cut: f32) {
        let mut kept = 0;
        for at in 0..self.count.min(CAPACITY) {
            let (row, score, to) = (self.rows[at], self.scores[at], kept % CAPACITY);
            (self.rows[to], self.scores[to], self.dampings[to]) = (row, score, self.dampings[at]);
            kept += usize::from(score + rest[lengths.zone_of(row)] >= cut);
        }
        self.count = kept;
    }

    #[inline(always)]
    fn probe(&mut self, kernels: impl Kernels, list: &List<'_>, decoded: &mut Decoded) {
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
                let mut pivots = decoded.pivots();
                for (at, &row) in rows.iter().enumerate() {
                    if !decoded.covers(row) {
                        blocks.seek(row, decoded);
                        pivots = decoded.pivots();
                    }
                    let (place, present) = kernels.find(&decoded.rows, &pivots, row);
                    self.hits[found % CAPACITY] = at as u8;
                    self.postings[found % CAPACITY] = (decoded.first_posting() + place) as u32;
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
    pub(super) fn finish_batch(
        &mut self,
        kernels: impl Kernels,
        plan: &mut Plan<'_>,
        first: usize,
    ) -> Result<(), Stopped> {
        let cut = self.cut();
        self.candidates.begin(plan.lengths, self.damping, plan.lists[plan.done].weight);
        if first > plan.done {
            self.candidates.prune(plan.rest(first), plan.lengths, cut);
        }
        for index in first..plan.lists.len() {
            if self.candidates.count == 0 {
                return Ok(());
            }
            self.spend(8 * self.candidates.count)?;
            if let Some(Rows::Dense(next)) = plan.lists.get(index + 1).map(|list| &list.postings.rows) {
                let rows = &self.candidates.rows[..self.candidates.count];
                rows.iter().for_each(|&row| prefetch(next.words, row as usize / 64));
            }
            self.candidates.probe(kernels, &plan.lists[index], &mut self.decoded[index]);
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
                if !binding.matches(row, &mut || self.collector.check())? {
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
