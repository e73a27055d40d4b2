//! The search under a codebook of version 6.
//!
//! An entry's **promise** is the most that its row is likely to score, going by its sketch and its cell's level. A row's
//! **merit** is the lesser of its score and its best promise in the cells scanned. A pass finds exactly the eligible rows of
//! most merit. That depends on each row alone, so entries may be read in any order, from the segments or from the table of
//! cells, and any whose promise is below the merits found so far may be skipped.
//!
//! A pass's rows serve a **band** of scores, down to a rank just past what a gateway first asks for. If later seals or a
//! deeper request exhaust it, a pass for four times as many serves the next band. A neighbour that the first pass missed
//! stays missed, and so never displaces a hit.

mod contest;
mod promise;

use std::ops::Range;

use contest::List;
pub(super) use contest::{Contest, Entrant, Source};
pub(super) use promise::Promises;
use tidemark_core::SlotRange;
use tidemark_segment::Stopped;

use super::{
    DenseCollector, DenseSearch, DenseSegment,
    finder::{Finder, Tier},
    layer::Layer,
    leaders::{
        Found, Leaders, PROMISED_CANDIDATES, best_to_find, best_with_share, first_band_rows, trusted_rows,
    },
    rounds::Rounds,
    scan::{ALL_SCORES, Scan},
    search::{BAND_GROWTH, MOST_BANDED},
    table::{TableReader, TableView},
};

pub(super) struct MeritSearch<'a, C> {
    search: &'a DenseSearch<'a>,
    segments: &'a [&'a DenseSegment],
    contest: Contest<'a, C>,
    finder: Finder<'a>,
    table: Option<TableReader<'a>>,
}

/// How many rows a pass wants.
#[derive(Clone, Copy)]
struct Goal {
    /// Those whose lateness stops it.
    followed: usize,
    /// The rank at which its band ends.
    band: usize,
    /// It goes on until so many eligible rows have been promised their whole scores. No band can miss those, so the
    /// cluster's list is not short even if no other partition has any.
    sound: usize,
}

impl Goal {
    /// Later seals may leave only a band's last rows, so a pass follows as many as if all of the band were wanted.
    fn new(band: usize, best: usize, sound: usize, slots: SlotRange) -> Self {
        Self { followed: Leaders::followed(best.max(best_with_share(band, slots)), slots), band, sound }
    }
}

impl<'a, C: DenseCollector> MeritSearch<'a, C> {
    pub fn new(
        search: &'a DenseSearch<'a>,
        (segments, width): (&'a [&'a DenseSegment], usize),
        finder: Finder<'a>,
        table: Option<TableView<'a>>,
        collector: &'a mut C,
    ) -> Self {
        let contest = Contest::new(search, (segments, width), collector);
        Self { search, segments, contest, finder, table: table.map(TableReader::new) }
    }

    pub fn run(mut self) -> Result<(), Stopped> {
        let candidates = self.search.candidates as usize;
        let slots = self.search.slots;
        let mut best = candidates.max(PROMISED_CANDIDATES);
        let goal = Goal::new(first_band_rows(best, slots), best, candidates, slots);
        // With so few matches it would go through every cell, and skip no row. A zero vector favours no cell.
        if self.search.query.is_zero() || self.finder.has_fewer_than(goal.sound.max(goal.followed)) {
            return self.into_exact().scan_all(ALL_SCORES);
        }
        let mut listed = self.pass(goal, f32::INFINITY)?;
        self.contest.offer(listed.members.iter().filter(|member| !member.is_sound))?;
        // Nearly always, all that is wanted lies in the first band.
        if self.contest.collector.threshold() >= listed.lowest {
            return Ok(());
        }
        loop {
            // A pass offers rows before it knows where its band ends, so those below are taken back.
            self.contest.collector.start_over();
            self.contest.offer(listed.members.iter())?;
            best *= BAND_GROWTH;
            if self.contest.collector.threshold() >= listed.lowest {
                return self.scan_below(f32::NEG_INFINITY);
            } else if best > MOST_BANDED {
                return self.scan_below(listed.lowest);
            }
            // A pass misses most among its last rows. So half of them go unused.
            let band = trusted_rows(best / 2, slots);
            let next =
                self.pass(Goal::new(band, best.max(best_to_find(band, slots)), best, slots), listed.lowest)?;
            listed.members.extend(next.members);
            listed.lowest = listed.lowest.min(next.lowest);
        }
    }

    /// Offers every row that scores less than this. If the list is still short, so much is sealed that only the
    /// neighbours that were missed can fill it, and the search becomes exact.
    fn scan_below(self, score: f32) -> Result<(), Stopped> {
        let candidates = self.search.candidates as usize;
        let mut rounds = self.into_exact();
        if score > f32::NEG_INFINITY {
            rounds.scan_all(f32::NEG_INFINITY..score)?;
        }
        if rounds.is_full() || rounds.scan.collector.depth() > candidates {
            return Ok(());
        }
        rounds.scan.collector.start_over();
        rounds.scan_all(ALL_SCORES)
    }

    fn into_exact(self) -> Rounds<'a, C> {
        let (collector, scorer) = self.contest.into_parts();
        Rounds::new(Scan::new(scorer, self.segments, collector), self.finder)
    }

    /// Scans cells until they no longer yield. Meanwhile it offers the sound rows that score less than `above`.
    fn pass(&mut self, goal: Goal, above: f32) -> Result<List, Stopped> {
        self.contest.begin(Leaders::by_merit(goal.followed, goal.sound), above);
        let in_use = self.search.assignment.in_use();
        let mut layers = Vec::from_iter(in_use.map(|used| Layer::new(self.search, used)));
        let mut has_strays = false;
        loop {
            // Strays may be the best rows, and end the search early. They wait only for a bar to screen them by.
            if !has_strays && self.contest.leaders.lacking() == 0 {
                has_strays = true;
                self.scan_strays()?;
            }
            let mut has_advanced = false;
            for layer in &mut layers {
                if let Some(levels) = layer.next_round(&self.contest.leaders, false) {
                    self.scan_levels(layer, &levels)?;
                    has_advanced = true;
                }
            }
            if !has_advanced {
                break;
            }
        }
        if !has_strays {
            self.scan_strays()?;
        }
        Ok(self.contest.end(goal.band))
    }

    fn scan_strays(&mut self) -> Result<(), Stopped> {
        self.contest.leaders.found = Found::AmongStrays;
        self.contest.promises.widen_margin(true);
        let bar = self.contest.promises.bar(Some(0.0));
        let is_read = match &mut self.table {
            Some(table) => table.strays(bar, &mut self.contest)?,
            None => false,
        };
        if !is_read {
            self.finder.strays(bar, &mut self.contest)?;
        }
        self.contest.finish()
    }

    fn scan_levels(&mut self, layer: &mut Layer<'_>, levels: &Range<u16>) -> Result<(), Stopped> {
        self.contest.leaders.found = Found::InCells(layer.generation, layer.found_after());
        self.contest.promises.widen_margin(false);
        let tiers: Vec<Tier> = Vec::from_iter(levels.clone().rev().map(|level| {
            let tier = level..level + 1;
            let centres = layer.sketched_centres_at_most(&tier);
            (tier, self.contest.promises.bar(centres))
        }));
        let Some(table) = &mut self.table else {
            self.finder.round(layer, (levels, &tiers), &mut self.contest)?;
            return self.contest.finish();
        };
        layer.find_cells(levels);
        let cells = tiers.iter().map(|(tier, bar)| (layer.cells(tier), *bar));
        for (cell, tier) in table.cells(layer.generation, cells, &mut self.contest)? {
            self.finder.cell(layer, cell, &tiers[tier], &mut self.contest)?;
        }
        self.contest.finish()
    }
}
