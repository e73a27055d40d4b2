//! Telling the cells that have a crowd, which the segments serve better.
//!
//! The table is quick while sketches and cards rule out nearly every entry. Where they don't, it would find each row by itself,
//! though a segment has them side by side. So a search that sees many entries pass tries a few, and reckons what the rest would cost.
//! An entry may be entered twice, so a cell can be given up at any point.

use tidemark_segment::Stopped;

use super::{MOST_PASSED, Probed, TableReader};
use crate::{
    DenseCollector,
    dense::merit::Contest,
    kernel::Passed,
    near_rank,
    ranks::{extend_passing, retain_passing},
};

/// Costs are counted in the time that sifting one of a segment's rows takes. This is that of an entry that passes.
const PASSED_COST: usize = 6;
/// Finding and scoring its row adds this.
const FINDING_COST: usize = 24;
/// Finding a cell in every segment takes this.
const CELL_COST: usize = 32;
/// Fewer entries that pass are never a crowd.
const LEAST_CROWD: usize = 1024;
/// So many of the best entries go first, to raise the gate.
const LEADING_ENTRIES: usize = 256;
/// So many of the others show how many rows would have to be found.
const TRIED_ENTRIES: usize = 64;
/// After a batch that was mostly a crowd, so many cells of the next show whether it goes on.
const SAMPLED_CELLS: usize = 4;

impl<'a> TableReader<'a> {
    /// Reads the entries of some cells that have less of a lead than `below`. A few may be left waiting in `passed`.
    pub(super) fn read_warily(
        &mut self,
        batch: &[Probed<'a>],
        below: f32,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<(), Stopped> {
        let before = self.passed.len();
        if self.is_amid_crowd && batch.len() > SAMPLED_CELLS {
            let sample = Vec::from_iter(batch.iter().copied().step_by(batch.len() / SAMPLED_CELLS));
            self.read(&sample, contest.least_lead(), &contest.promises, usize::MAX);
            if self.passed.drain(before..).len() * 2 > Self::entries_in(&sample) {
                self.crowded.extend(batch.iter().map(|probed| probed.place));
                return Ok(());
            }
        }
        self.is_amid_crowd = false;
        self.read(batch, contest.least_lead(), &contest.promises, usize::MAX);
        if below < f32::INFINITY {
            self.passed.retain(|own| own.lead < below);
        }
        if self.passed.len() - before > Self::most_usual(batch) {
            self.enter_crowd(batch, before, contest)?;
        }
        self.enter_if_over(MOST_PASSED, contest)
    }

    /// Reads a cell that is too large to list every entry of. None may be waiting.
    pub(super) fn read_large(
        &mut self,
        probed: Probed<'a>,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<(), Stopped> {
        let most = probed.entries as usize / PASSED_COST;
        for may_read_again in [true, false] {
            let is_whole = self.read(&[probed], contest.least_lead(), &contest.promises, most);
            let count = self.passed.len();
            if is_whole {
                if count > Self::most_usual(&[probed]) {
                    self.enter_crowd(&[probed], 0, contest)?;
                }
                return self.enter(contest);
            }
            let mut passed = std::mem::take(&mut self.passed);
            // Rows that are not eligible raise no gate.
            let may_pay = may_read_again && !contest.meets_ineligible() && {
                self.enter_leading(&mut passed, contest)?;
                passed.len() < count / 2
            };
            passed.clear();
            self.passed = passed;
            self.enter(contest)?;
            if !may_pay {
                break;
            }
        }
        self.crowded.push(probed.place);
        Ok(())
    }

    /// So many rows can be found in less time than all the cells' rows can be sifted.
    fn most_usual(batch: &[Probed<'_>]) -> usize {
        LEAST_CROWD.max(Self::entries_in(batch) / FINDING_COST)
    }

    fn entries_in(batch: &[Probed<'_>]) -> usize {
        batch.iter().map(|probed| probed.entries as usize).sum()
    }

    /// Takes the batch's entries, which are in `passed` from `first` on. It leaves there those of the cells that it keeps.
    pub(super) fn enter_crowd(
        &mut self,
        batch: &[Probed<'a>],
        first: usize,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<(), Stopped> {
        let mut passed = self.passed.split_off(first);
        // A crowd that fills many cells has shown by now what it costs.
        if self.entry_cost.is_none() || batch.len() == 1 && !contest.meets_ineligible() {
            self.enter_leading(&mut passed, contest)?;
            let mut tried = Vec::from_iter(passed.iter().copied().step_by(passed.len() / TRIED_ENTRIES + 1));
            let (count, found) = (tried.len().max(1), self.parts.found_rows);
            contest.enter(&mut tried, &mut self.parts)?;
            self.entry_cost = Some(PASSED_COST + FINDING_COST * (self.parts.found_rows - found) / count);
        }
        let entry_cost = self.entry_cost.unwrap_or(PASSED_COST);
        let cell_of = |own: &Passed| usize::from(self.parts.all[own.segment as usize].cell - batch[0].number);
        let mut costs = vec![0; batch.len()];
        for own in passed.chunk_by(|a, b| a.segment == b.segment) {
            costs[cell_of(&own[0])] += own.len() * entry_cost;
        }
        let are_crowded = Vec::from_iter(
            batch.iter().zip(costs).map(|(probed, cost)| cost > probed.entries as usize + CELL_COST),
        );
        let crowded = batch.iter().zip(&are_crowded).filter(|(_, is_crowded)| **is_crowded);
        self.is_amid_crowd = 2 * crowded.clone().count() > batch.len();
        self.crowded.extend(crowded.map(|(probed, _)| probed.place));
        extend_passing(&mut self.passed, passed.iter().map(|own| (*own, !are_crowded[cell_of(own)])));
        Ok(())
    }

    /// Enters the best few of these, and keeps those of the others that still pass.
    fn enter_leading(
        &mut self,
        passed: &mut Vec<Passed>,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<(), Stopped> {
        let pivot = near_rank(passed, LEADING_ENTRIES, |own| own.lead);
        // Copies of one vector all have the same lead.
        let leading = passed.iter().filter(|own| own.lead >= pivot).take(2 * LEADING_ENTRIES);
        contest.enter(&mut leading.copied().collect(), &mut self.parts)?;
        let least = contest.least_lead();
        retain_passing(passed, |own| own.lead >= least);
        Ok(())
    }
}
