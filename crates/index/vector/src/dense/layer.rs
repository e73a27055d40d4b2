//! One generation's part in a search: its cells by level, and how far down to go.

use std::ops::Range;

use super::{DenseSearch, by_level::ByLevel, directory::CellSet, leaders::Leaders, loose::Levelled};
use crate::{
    Codebook, Generation, Probes, Reach,
    cells::{InUse, LEVELS, Ruler, count_levels, stopping},
};

/// Under a reach, a round goes down this many levels at most, so the k-th score is looked at again before it goes far.
const ROUND_LEVELS: u16 = 8;
/// Under the yield rule, cells share a bar if they are within this many levels.
const TIER_LEVELS: u16 = 2;
/// A round that has no bar takes its rows best first, if fewer cells than this came before it.
const RANKED_CELLS: usize = 8;

#[derive(Clone, Copy)]
enum Rule {
    /// Versions 1 and 2, and generation 0.
    Reach(Reach),
    /// Version 3, with the part of the documents that are in this generation.
    Yield { tolerance: f32, part: f32 },
}

pub(super) struct Layer<'a> {
    /// As trained.
    pub generation: Generation,
    rule: Rule,
    codebook: Option<&'a Codebook>,
    search: &'a DenseSearch<'a>,
    ruler: Ruler,
    /// Every cell from this level up is in the hint, while the search keeps within that.
    hinted_from: Option<u16>,
    /// The cells of the hint, or else of the last round that asked for them.
    cells: ByLevel<u16>,
    /// Each cell's level. It is 0 for those that are not in the hint, while the search keeps within that.
    levels: Vec<u8>,
    /// How many cells have each level. They are counted only past the hint.
    counts: Option<[u32; LEVELS]>,
    level_error: Option<f64>,
    /// The segments that have loose rows, each with its place. It is made when it is first needed.
    pub loose: Option<Vec<(usize, Levelled)>>,
    /// The cells at this level and above have been scanned.
    scanned: u16,
    /// How many those are, and were before the last round. Only the yield rule counts them.
    scanned_cells: Range<usize>,
}

impl<'a> Layer<'a> {
    pub fn new(search: &'a DenseSearch<'a>, InUse { generation, reach, part }: InUse) -> Self {
        let codebook = (generation != Generation(0)).then(|| &*search.codebooks[&generation]);
        let hint =
            codebook.and_then(|own| search.probes.iter().find(|it| it.fingerprint == own.fingerprint()));
        let own;
        let (probes, levels) = match (codebook, hint) {
            (None, _) => (&Probes::default(), vec![0]),
            (Some(codebook), Some(hint)) => {
                let mut levels = vec![0; codebook.cells()];
                hint.cells
                    .iter()
                    .for_each(|&(cell, level)| _ = levels.get_mut(usize::from(cell)).map(|own| *own = level));
                (hint, levels)
            }
            (Some(codebook), None) => {
                let (ruler, levels) = codebook.levels(search.query);
                own = Probes::none(codebook.fingerprint(), ruler, &levels);
                (&own, levels)
            }
        };
        let rules = codebook.and_then(Codebook::rules);
        Self {
            generation: generation.trained(),
            rule: rules.map_or(Rule::Reach(reach), |rules| Rule::Yield { tolerance: rules.tolerance, part }),
            codebook,
            search,
            scanned: u16::from(probes.top) + 1,
            scanned_cells: 0..0,
            ruler: probes.ruler,
            cells: ByLevel::new(&probes.cells),
            counts: None,
            levels,
            hinted_from: hint.filter(|_| codebook.is_some()).map(|hint| hint.lowest),
            level_error: None,
            loose: None,
        }
    }

    pub fn stops_by_yield(&self) -> bool {
        matches!(self.rule, Rule::Yield { .. })
    }

    /// The levels to scan next, if the best rows so far call for more, or if `must`.
    pub fn next_round(&mut self, leaders: &Leaders, must: bool) -> Option<Range<u16>> {
        let start = match self.rule {
            Rule::Reach(reach) => {
                let level = |(middle, last)| self.ruler.list_level(middle, last);
                let scores = leaders.middle_and_last().filter(|_| !must);
                let floor = scores.map_or(0, |scores| reach.floor(level(scores)));
                self.scanned.saturating_sub(ROUND_LEVELS).max(floor.into())
            }
            Rule::Yield { tolerance, part } => {
                let (scanned, lacks_rows) = (self.scanned_cells.end, leaders.lacking() > 0);
                let late_yield = || leaders.late_yield(self.generation, part, scanned);
                if !lacks_rows && scanned > 0 && late_yield() <= tolerance {
                    return None;
                }
                self.descend(lacks_rows)
            }
        };
        self.round_from(start)
    }

    /// The levels of the next round under version 6, where the rows have no say in them.
    pub fn next_rung(&mut self) -> Option<Range<u16>> {
        let start = self.descend(false);
        self.round_from(start)
    }

    pub fn tolerance(&self) -> Option<f32> {
        Some(self.codebook?.rules()?.tolerance)
    }

    pub fn scatter(&self) -> Option<f32> {
        self.codebook?.scatter(self.search.query)
    }

    /// No centre of a cell that has yet to be scanned scores more.
    pub fn centres_left_at_most(&self) -> f32 {
        self.ruler.score_below(self.scanned)
    }

    pub fn has_sketches(&self) -> bool {
        self.codebook.is_some_and(Codebook::has_sketches)
    }

    pub fn scanned_cells(&self) -> usize {
        self.scanned_cells.end
    }

    fn round_from(&mut self, start: u16) -> Option<Range<u16>> {
        if start < self.scanned {
            self.reach_down_to(start);
        }
        (start < self.scanned).then(|| start..std::mem::replace(&mut self.scanned, start))
    }

    /// The lowest level of the yield rule's next round.
    fn descend(&mut self, lacks_rows: bool) -> u16 {
        let before = self.scanned_cells.end;
        let (levels, cells) =
            stopping::next_round(self.scanned, before, lacks_rows, |level| self.count_at(level));
        self.scanned_cells = before..cells;
        self.scanned = levels.end;
        levels.start
    }

    fn count_at(&mut self, level: u16) -> usize {
        self.reach_down_to(level);
        match self.hinted_from {
            Some(_) => self.cells.at(&(level..level + 1)).len(),
            None => self.counts.get_or_insert_with(|| count_levels(self.levels.iter().copied()))
                [usize::from(level)] as usize,
        }
    }

    /// Ranks all the cells, if the hint ends above this level.
    fn reach_down_to(&mut self, level: u16) {
        if let Some(codebook) = self.codebook
            && self.hinted_from.take_if(|&mut lowest| level < lowest).is_some()
        {
            (self.levels, self.loose) = (codebook.levels(self.search.query).1, None);
        }
    }

    /// About how many cells come before those of the last round.
    pub fn found_after(&self) -> f32 {
        stopping::found_after(self.scanned_cells.start, self.scanned_cells.end)
    }

    /// The parts of a round whose rows are screened by one bar.
    pub fn tiers(&self, levels: &Range<u16>) -> impl Iterator<Item = Range<u16>> + use<> {
        let step = if self.stops_by_yield() { TIER_LEVELS } else { LEVELS as u16 };
        let end = levels.end;
        levels.clone().step_by(step.into()).map(move |start| start..end.min(start + step))
    }

    /// If the rows have sketches: the most that the centre of a cell at these levels scores.
    pub fn sketched_centres_at_most(&mut self, levels: &Range<u16>) -> Option<f64> {
        let codebook = self.codebook.filter(|codebook| codebook.has_sketches())?;
        let error = *self.level_error.get_or_insert_with(|| codebook.level_error(self.search.query));
        Some(self.ruler.score_above((levels.end - 1) as u8)? + error)
    }

    /// If the last round would take its rows best first, should it have no bar: the score that a level is worth.
    pub fn ranking_step(&self) -> Option<f64> {
        let is_ranked = self.stops_by_yield() && self.scanned_cells.start < RANKED_CELLS;
        Some(self.ruler.score_above(1)? - self.ruler.score_above(0)?).filter(|_| is_ranked)
    }

    /// Finds the cells of the last round, which has these levels.
    pub fn find_cells(&mut self, levels: &Range<u16>) {
        if self.hinted_from.is_none() {
            let set = tidemark_fields::bytes_within(&self.levels, levels.start as u8, (levels.end - 1) as u8);
            let mut cells = Vec::with_capacity(set.count_ones(..));
            cells.extend(set.ones().map(|cell| (cell as u16, self.levels[cell])));
            self.cells = ByLevel::new(&cells);
        }
    }

    /// Takes levels whose cells have been found.
    pub fn cells(&self, levels: &Range<u16>) -> &CellSet {
        self.cells.at(levels)
    }

    /// A level for each cell. It is right for the cells of the last round, and no other cell has one of that round's levels.
    pub fn levels(&self) -> &[u8] {
        &self.levels
    }
}
