//! Looks a window's candidates up in the lists that were not added, dropping rows as they fall out of reach.

use tidemark_segment::Stopped;

use super::{
    Run,
    kernels::Kernels,
    plan::Plan,
    probe::BATCH,
    window::{ByZone, ZONES},
};
use crate::bm25;

/// A row, counted from the window's base, and in the low byte a bound on its score so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub(super) struct Candidate(pub u32);

impl Candidate {
    #[inline(always)]
    pub fn new(offset: u32, bound: u8) -> Self {
        Self(offset << 8 | u32::from(bound))
    }

    /// The least whole number above a scaled score, or 255.
    #[inline(always)]
    pub fn bound_of(scaled: f32) -> u8 {
        // Adding 2^23 rounds to the nearest whole number, and leaves it in the low bits.
        (if scaled < 254.0 { scaled + 0.501 } else { 255.0 } + 8_388_608.0).to_bits() as u8
    }

    #[inline(always)]
    pub fn offset(self) -> u32 {
        self.0 >> 8
    }

    #[inline(always)]
    pub fn bound(self) -> u8 {
        self.0 as u8
    }

    #[inline(always)]
    pub fn zone(self, zone_shift: u32) -> usize {
        (self.offset() >> zone_shift) as usize % ZONES
    }
}

impl Run<'_> {
    /// Leaves the finalists, ascending and each once.
    #[inline(always)]
    pub(super) fn narrow(&mut self, kernels: impl Kernels, plan: &Plan<'_>) -> Result<(), Stopped> {
        let (added, is_selective) = (self.window.strategy.added, plan.is_selective());
        let first_dense = added.max(plan.sparse);
        if is_selective {
            self.apply_filters(plan);
        }
        // A bitmap is far quicker to probe than blocks are, so the dense lists go first.
        for index in first_dense..plan.lists.len() {
            if !self.probe(kernels, plan, index, self.window.rest_from(added, index + 1))? {
                return Ok(());
            }
        }
        if !is_selective {
            self.apply_filters(plan);
        }
        // The stable sort merges runs that are in order already.
        self.candidates.sort();
        for index in added..first_dense {
            if !self.probe(kernels, plan, index, self.window.rest_from(index + 1, plan.lists.len()))? {
                return Ok(());
            }
        }
        self.candidates.dedup_by_key(|candidate| candidate.offset());
        Ok(())
    }

    /// Adds a list to the bounds, and keeps the rows that could reach the threshold with `rest`. Returns whether
    /// there are any.
    #[inline(always)]
    fn probe(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        index: usize,
        rest: ByZone<f32>,
    ) -> Result<bool, Stopped> {
        self.spend(8 * self.candidates.len())?;
        let window = &self.window;
        let (base, weight) = (window.base(), plan.lists[index].weight * window.scale);
        for batch in self.candidates.chunks_mut(BATCH) {
            let row_of = |candidate: Candidate| base + candidate.offset();
            self.probes.find(kernels, &plan.lists, index, batch, row_of, |candidate, tf| {
                let score = bm25::score(weight, tf, window.dampings[candidate.zone(window.zone_shift)]);
                let bound = candidate.bound().saturating_add(Candidate::bound_of(score));
                *candidate = Candidate::new(candidate.offset(), bound);
            });
        }
        kernels.retain(&mut self.candidates, &window.needs(&rest), window.zone_shift);
        Ok(!self.candidates.is_empty())
    }

    #[inline(always)]
    fn apply_filters(&mut self, plan: &Plan<'_>) {
        for filter in plan.filters().skip(usize::from(self.window.strategy.starts_from_filter)) {
            let (mut rows, mut kept) = ([0; BATCH], 0);
            for start in (0..self.candidates.len()).step_by(BATCH) {
                let count = BATCH.min(self.candidates.len() - start);
                for (row, candidate) in rows.iter_mut().zip(&self.candidates[start..]) {
                    *row = self.window.base() + candidate.offset();
                }
                let mut passed = [true; BATCH];
                filter.test(&rows[..count], &mut passed[..count]);
                for (at, passed) in (start..start + count).zip(passed) {
                    self.candidates[kept] = self.candidates[at];
                    kept += usize::from(passed);
                }
            }
            self.candidates.truncate(kept);
        }
    }
}
