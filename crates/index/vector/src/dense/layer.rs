//! One generation's part in a search: its cells by level, and how far down to go.

use std::ops::Range;

use super::{DenseSearch, by_level::ByLevel, directory::CellSet, loose::Levelled};
use crate::{
    Codebook, Generation, Probes,
    cells::{LEVELS, Ruler, count_levels, stopping},
};

pub(super) struct Layer<'a> {
    /// As trained.
    pub generation: Generation,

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
    /// A listing's number, and the segments that have loose rows in it, each with its place. It is made when it is first needed.
    pub loose: Option<(u8, Vec<(usize, Levelled)>)>,
    /// The cells at this level and above have been scanned.
    scanned: u16,
    /// How many those are.
    scanned_cells: usize,
}

impl<'a> Layer<'a> {
    pub fn new(search: &'a DenseSearch<'a>, generation: Generation) -> Self {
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

        Self {
            generation: generation.trained(),
            codebook,
            search,
            scanned: u16::from(probes.top) + 1,
            scanned_cells: 0,
            ruler: probes.ruler,
            cells: ByLevel::new(&probes.cells),
            counts: None,
            levels,
            hinted_from: hint.filter(|_| codebook.is_some()).map(|hint| hint.lowest),
            level_error: None,
            loose: None,
        }
    }

    /// The levels of the next round. The rows have no say in them.
    pub fn next_rung(&mut self) -> Option<Range<u16>> {
        let (levels, cells) =
            stopping::next_round(self.scanned, self.scanned_cells, |level| self.count_at(level));
        (self.scanned, self.scanned_cells) = (levels.start, cells);
        (!levels.is_empty()).then(|| {
            self.reach_down_to(levels.start);
            levels
        })
    }

    pub fn tolerance(&self) -> Option<f32> {
        Some(self.codebook?.rules()?.tolerance)
    }

    pub fn nearness(&mut self, scatter: Option<f32>) -> f32 {
        stopping::nearness((self.ruler, scatter), self.levels.len(), |level| self.count_at(level))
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

    /// Whether a search may stop after the rounds so far.
    pub fn is_past_opening(&self) -> bool {
        self.scanned_cells >= stopping::opening_cells(self.levels.len(), self.search.has_conditions)
    }

    pub fn scanned_cells(&self) -> usize {
        self.scanned_cells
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

    /// If the rows have sketches: the most that the centre of a cell at these levels scores.
    pub fn sketched_centres_at_most(&mut self, levels: &Range<u16>) -> Option<f64> {
        let codebook = self.codebook.filter(|codebook| codebook.has_sketches())?;
        let error = *self.level_error.get_or_insert_with(|| codebook.level_error(self.search.query));
        Some(self.ruler.score_above((levels.end - 1) as u8)? + error)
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
