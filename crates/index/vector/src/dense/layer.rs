//! One generation's part in a search: its cells by level, and how far down to go.

use std::ops::Range;

use super::{DenseSearch, leaders::Leaders, loose::ByLevel};
use crate::{
    Codebook, Generation, Probes, Reach,
    cells::{InUse, LEVELS, count_levels, stopping},
};

/// Under a reach, a round goes down this many levels at most, so the k-th score is looked at again before it goes far.
const ROUND_LEVELS: u16 = 8;
/// Under the yield rule, cells share a bar if they are within this many levels.
const TIER_LEVELS: u16 = 2;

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
    probes: Probes,
    /// Every cell's level, worked out only if the search goes past `probes`.
    levels: Option<Vec<u8>>,
    /// How many cells have each level, from the given one up.
    counts: Option<(u16, [u32; LEVELS])>,
    level_error: Option<f64>,
    /// The segments that have loose rows, each with its place. They are dealt out when they are first needed.
    pub loose: Option<Vec<(usize, ByLevel<u32>)>>,
    /// The cells at this level and above have been scanned.
    scanned: u16,
    /// How many those are, and were before the last round. Only the yield rule counts them.
    scanned_cells: Range<usize>,
}

impl<'a> Layer<'a> {
    pub fn new(search: &'a DenseSearch<'a>, InUse { generation, reach, part }: InUse) -> Self {
        let codebook = (generation != Generation(0)).then(|| &*search.codebooks[&generation]);
        let hint = search.probes.iter().find(|probes| probes.generation == generation);
        let (probes, levels) = match (codebook, hint) {
            (None, _) => (Probes::default(), Some(vec![0])),
            (Some(_), Some(hint)) => (hint.clone(), None),
            (Some(codebook), None) => {
                let (ruler, levels) = codebook.levels(search.query);
                (Probes::none(generation, ruler, &levels), Some(levels))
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
            probes,
            levels,
            counts: None,
            level_error: None,
            loose: None,
        }
    }

    /// The levels to scan next, if the best rows so far call for more, or if `must`.
    pub fn next_round(&mut self, leaders: &Leaders, must: bool) -> Option<Range<u16>> {
        let start = match self.rule {
            Rule::Reach(reach) => {
                let level = |(middle, last)| self.probes.ruler.list_level(middle, last);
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
        if self.counts.as_ref().is_none_or(|&(lowest, _)| level < lowest) {
            self.counts = Some(if self.levels.is_none() && level >= self.probes.lowest {
                (self.probes.lowest, count_levels(self.probes.cells.iter().map(|&(_, level)| level)))
            } else {
                (0, count_levels(self.levels().iter().copied()))
            });
        }
        self.counts.as_ref().map_or(0, |(_, counts)| counts[usize::from(level)] as usize)
    }

    /// About how many cells come before those of the last round.
    pub fn found_after(&self) -> f32 {
        stopping::found_after(self.scanned_cells.start, self.scanned_cells.end)
    }

    /// The parts of a round whose rows are screened by one bar.
    pub fn tiers(&self, levels: &Range<u16>) -> impl Iterator<Item = Range<u16>> + use<> {
        let step = if matches!(self.rule, Rule::Yield { .. }) { TIER_LEVELS } else { LEVELS as u16 };
        let end = levels.end;
        levels.clone().step_by(step.into()).map(move |start| start..end.min(start + step))
    }

    /// If the rows have sketches: the most that the centre of a cell at these levels scores.
    pub fn sketched_centres_at_most(&mut self, levels: &Range<u16>) -> Option<f64> {
        let codebook = self.codebook.filter(|codebook| codebook.has_sketches())?;
        let error = *self.level_error.get_or_insert_with(|| codebook.level_error(self.search.query));
        Some(self.probes.ruler.score_above((levels.end - 1) as u8)? + error)
    }

    /// The cells at these levels, of which there is at least one.
    pub fn cells(&mut self, levels: &Range<u16>) -> ByLevel<u16> {
        let cells: Vec<_> = if self.levels.is_none() && levels.start >= self.probes.lowest {
            self.probes.cells.iter().copied().filter(|&(_, level)| levels.contains(&level.into())).collect()
        } else {
            let all = self.levels();
            let set = tidemark_fields::bytes_within(all, levels.start as u8, (levels.end - 1) as u8);
            set.ones().map(|cell| (cell as u16, all[cell])).collect()
        };
        ByLevel::new(&cells)
    }

    pub fn levels(&mut self) -> &[u8] {
        self.levels.get_or_insert_with(|| {
            self.codebook.expect("generation 0 has its level").levels(self.search.query).1
        })
    }
}
