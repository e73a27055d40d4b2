//! Gives exact scores to the rows whose bounds reached the threshold, and offers them.

use tidemark_segment::{Scored, Stopped, undecodable};

use super::{Run, plan::Plan};
use crate::{
    bm25,
    encoding::prefetch,
    postings::{Decoded, Rows, STRIP_ROWS},
};

/// The most rows that are scored together.
const BATCH: usize = 64;
/// Rows are gathered over windows up to this many. Fewer would raise the threshold sooner, but cost more each.
const WORTH_SCORING: usize = 24;

/// A tf that a sketch could only bound, and that has to be read from the stored list.
#[derive(Clone, Copy, Default)]
struct Doubt {
    list: u16,
    finalist: u16,
    posting: u32,
}

/// Rows of one segment, ascending.
#[derive(Default)]
pub(super) struct Finalists {
    rows: Vec<u32>,
    /// For each list and row.
    tfs: Vec<[u32; BATCH]>,
    doubts: Vec<Doubt>,
    decoded: Decoded,
}

impl Finalists {
    /// The scores of the first `count` rows. A tf of 0 adds 0, which changes no bit.
    #[inline(always)]
    fn scores(&self, plan: &Plan<'_>, dampings: &[f32; BATCH], count: usize) -> [f32; BATCH] {
        const LANES: usize = 16;
        let mut scores = [0.0; BATCH];
        for first in (0..count.min(BATCH)).step_by(LANES) {
            let lanes = first..first + LANES;
            let mut sums = [0; LANES];
            for (place, (list, tfs)) in plan.lists.iter().zip(&self.tfs).enumerate() {
                // A sketch bounds a large tf by the largest that a score takes.
                let add = |(sum, &tf): (&mut u32, &u32)| *sum = (*sum + tf).min(i32::MAX as u32);
                sums.iter_mut().zip(&tfs[lanes.clone()]).for_each(add);
                if plan.lists.get(place + 1).is_some_and(|next| next.rank == list.rank) {
                    continue;
                }
                let parts = std::mem::take(&mut sums).into_iter().zip(&dampings[lanes.clone()]);
                for (score, (tf, &damping)) in scores[lanes.clone()].iter_mut().zip(parts) {
                    *score += bm25::score(list.weight, tf, damping);
                }
            }
        }
        scores
    }

    /// Goes through all the doubts for each step, so that their cache misses overlap.
    #[inline(always)]
    fn settle_doubts(&mut self, plan: &Plan<'_>, rows: &[u32]) {
        let parts = |doubt: &Doubt| {
            (&plan.lists[usize::from(doubt.list)].postings, rows[usize::from(doubt.finalist)])
        };
        for (postings, row) in self.doubts.iter().map(parts) {
            postings.prefetch_row(row);
        }
        let mut decoded_list = None;
        for doubt in &mut self.doubts {
            let (postings, row) = parts(doubt);
            let posting = match postings.rows {
                Rows::Dense(bitmap) => bitmap.rank(row),
                Rows::Sparse(_) => {
                    if decoded_list.replace(doubt.list) != Some(doubt.list) {
                        self.decoded.forget();
                    }
                    postings.find(row, &mut self.decoded).unwrap_or_else(|| undecodable("posting"))
                }
            };
            prefetch(postings.small_tfs, posting);
            doubt.posting = posting as u32;
        }
        for doubt in self.doubts.drain(..) {
            self.tfs[usize::from(doubt.list)][usize::from(doubt.finalist)] =
                parts(&doubt).0.tf(doubt.posting as usize);
        }
    }
}

impl Run<'_> {
    /// Reads these rows' tfs while their window is in the cache, and scores them once there are enough.
    #[inline(always)]
    pub(super) fn take_finalists(&mut self, plan: &mut Plan<'_>, mut rows: &[u32]) -> Result<(), Stopped> {
        while !rows.is_empty() {
            let Finalists { rows: taken, tfs, doubts, .. } = &mut self.finalists;
            let (first, batch) = (taken.len(), &rows[..rows.len().min(BATCH - taken.len())]);
            rows = &rows[batch.len()..];
            taken.extend(batch);
            batch.iter().for_each(|&row| plan.lengths.prefetch(row));
            tfs.resize(tfs.len().max(plan.lists.len()), [0; BATCH]);
            for (sketch, _) in &plan.sketches {
                batch.iter().for_each(|&row| sketch.prefetch_head((row / STRIP_ROWS) as usize));
            }
            for (&(index, _), stream) in plan.rare.iter().zip(&self.sweep.streams) {
                for (tf, &row) in tfs[index][first..].iter_mut().zip(batch) {
                    *tf = stream.find(row).map_or(0, |posting| plan.lists[index].postings.tf(posting));
                }
            }
            for (sketch, _) in &plan.sketches {
                batch.iter().for_each(|&row| sketch.prefetch_cells((row / STRIP_ROWS) as usize));
            }
            for (index, list) in plan.lists.iter().enumerate() {
                let Some(sketch) = list.sketch else { continue };
                let (start, mut end) = (doubts.len(), doubts.len());
                doubts.resize(start + batch.len(), Doubt::default());
                for (finalist, &row) in (first..).zip(batch) {
                    let is_exact;
                    (tfs[index][finalist], is_exact) = sketch.tf(row);
                    doubts[end] = Doubt { list: index as u16, finalist: finalist as u16, posting: 0 };
                    end += usize::from(!is_exact);
                }
                doubts.truncate(end);
            }
            if taken.len() == BATCH {
                self.score_finalists(plan)?;
            }
        }
        if self.finalists.rows.len() >= WORTH_SCORING || self.window.is_growing() {
            self.score_finalists(plan)?;
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn score_finalists(&mut self, plan: &mut Plan<'_>) -> Result<(), Stopped> {
        if self.finalists.rows.is_empty() {
            return Ok(());
        }
        let mut rows = std::mem::take(&mut self.finalists.rows);
        let mut dampings = [1.0; BATCH];
        dampings.iter_mut().zip(&rows).for_each(|(own, &row)| *own = self.damping.of(plan.lengths.of(row)));
        let with_group = self.rows_with_groups(plan, &rows)?;
        for (list, tfs) in plan.lists.iter().zip(&mut self.finalists.tfs) {
            let Some(group) = list.group else { continue };
            tfs.iter_mut().zip(&rows).for_each(|(tf, row)| *tf *= u32::from(with_group[group].contains(row)));
        }
        let mut scores = self.finalists.scores(plan, &dampings, rows.len());
        // These are bounds where a tf is in doubt, and far tighter than the sweep's.
        let (cut, Finalists { doubts, tfs, .. }) = (self.threshold() * self.safety, &mut self.finalists);
        let is_scored = |doubt: &Doubt| tfs[usize::from(doubt.list)][usize::from(doubt.finalist)] != 0;
        doubts.retain(|doubt| scores[usize::from(doubt.finalist)] >= cut && is_scored(doubt));
        if !doubts.is_empty() {
            self.finalists.settle_doubts(plan, &rows);
            scores = self.finalists.scores(plan, &dampings, rows.len());
        }
        self.spend(16 * rows.len() * plan.lists.len())?;
        self.offer(plan, &rows, &scores)?;
        rows.clear();
        self.finalists.rows = rows;
        Ok(())
    }

    /// For each of the query's groups, the rows of the batch that have it.
    fn rows_with_groups(&mut self, plan: &mut Plan<'_>, batch: &[u32]) -> Result<Vec<Vec<u32>>, Stopped> {
        let Some(groups) = &mut plan.groups else { return Ok(Vec::new()) };
        let mut with_group = vec![Vec::new(); groups.count()];
        for &row in batch {
            for (group, rows) in with_group.iter_mut().enumerate() {
                self.spend(plan.lengths.of(row) as usize)?;
                if groups.is_in(group, row, &mut || self.ranking.check())? {
                    rows.push(row);
                }
            }
        }
        Ok(with_group)
    }

    fn offer(&mut self, plan: &mut Plan<'_>, rows: &[u32], scores: &[f32]) -> Result<(), Stopped> {
        let (threshold, mut count) = (self.threshold(), 0);
        let mut offers = [Scored { row: 0, score: 0.0 }; BATCH];
        for (&row, &score) in rows.iter().zip(scores) {
            let is_known = || plan.offered[..plan.offered_before].binary_search(&row).is_ok();
            if score < threshold || score == 0.0 || is_known() {
                continue;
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
