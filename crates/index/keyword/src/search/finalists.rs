//! Gives exact scores to the rows whose bounds reached the threshold, and offers them.

use tidemark_segment::{Scored, Stopped};

use super::{Run, candidates::Candidate, kernels::Kernels, plan::Plan, probe::BATCH, window::Window};
use crate::{bm25, segment::Lengths};

/// Rows are gathered over windows up to this many. Fewer would raise the threshold sooner, but cost more each.
const WORTH_SCORING: usize = 24;

#[derive(Clone, Copy)]
struct Finalist {
    row: u32,
    score: f32,
    damping: f32,
}

/// Rows of one segment, ascending.
#[derive(Default)]
pub(super) struct Finalists(Vec<Finalist>);

impl Finalists {
    #[inline(always)]
    pub fn take(&mut self, candidates: &mut Vec<Candidate>, window: &Window, lengths: &Lengths) {
        for candidate in candidates.drain(..) {
            let row = window.base() + candidate.offset();
            lengths.prefetch(row);
            self.0.push(Finalist { row, score: 0.0, damping: 0.0 });
        }
    }

    #[inline(always)]
    pub fn are_due(&self, window: &Window) -> bool {
        self.0.len() >= WORTH_SCORING || window.is_growing()
    }
}

impl Run<'_> {
    #[inline(always)]
    pub(super) fn score_finalists(
        &mut self,
        kernels: impl Kernels,
        plan: &mut Plan<'_>,
    ) -> Result<(), Stopped> {
        let mut finalists = std::mem::take(&mut self.finalists.0);
        for batch in finalists.chunks_mut(BATCH) {
            for finalist in batch.iter_mut() {
                finalist.damping = self.damping.of(plan.lengths.of(finalist.row));
            }
            let with_group = self.rows_with_groups(plan, batch)?;
            for &index in &plan.by_rank {
                let weight = plan.lists[index].weight;
                let only = plan.lists[index].group.map(|group| &with_group[group]);
                let add = |finalist: &mut Finalist, tf| {
                    if only.is_none_or(|rows| rows.contains(&finalist.row)) {
                        finalist.score += bm25::score(weight, tf, finalist.damping);
                    }
                };
                self.probes.find(kernels, &plan.lists, index, batch, |finalist| finalist.row, add);
                self.spend(32 * batch.len())?;
            }
            self.offer(plan, batch)?;
        }
        finalists.clear();
        self.finalists.0 = finalists;
        Ok(())
    }

    /// For each of the query's groups, the rows of the batch that have it.
    fn rows_with_groups(
        &mut self,
        plan: &mut Plan<'_>,
        batch: &[Finalist],
    ) -> Result<Vec<Vec<u32>>, Stopped> {
        let Some(groups) = &mut plan.groups else { return Ok(Vec::new()) };
        let mut with_group = vec![Vec::new(); groups.count()];
        for &Finalist { row, .. } in batch {
            for (group, rows) in with_group.iter_mut().enumerate() {
                self.spend(plan.lengths.of(row) as usize)?;
                if groups.is_in(group, row, &mut || self.ranking.check())? {
                    rows.push(row);
                }
            }
        }
        Ok(with_group)
    }

    fn offer(&mut self, plan: &mut Plan<'_>, batch: &[Finalist]) -> Result<(), Stopped> {
        let (threshold, mut count) = (self.threshold(), 0);
        let mut offers = [Scored { row: 0, score: 0.0 }; BATCH];
        for &Finalist { row, score, .. } in batch {
            let is_known = || plan.offered[..plan.offered_before].binary_search(&row).is_ok();
            if score < threshold || score == 0.0 || is_known() {
                continue;
            }
            if let Some(binding) = &mut plan.binding {
                self.spend(plan.lengths.of(row) as usize)?;
                if !binding.matches(row, &mut || self.ranking.check())? {
                    continue;
                }
            }
            plan.offered.push(row);
            offers[count] = Scored { row, score };
            count += 1;
        }
        if count > 0 {
            self.ranking.offer(plan.place, &offers[..count]);
            self.guess.note_offers(count, self.ranking);
        }
        self.spend(64 * count)
    }
}
