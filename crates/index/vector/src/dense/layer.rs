//! One generation's part in a search: its cells by level.

use std::ops::Range;

use super::DenseSearch;
use crate::{Codebook, Generation, Probes, Reach};

/// A round goes down this many levels at most, so the k-th score is looked at again before it goes far.
const ROUND_LEVELS: u16 = 8;

pub(super) struct Layer<'a> {
    pub generation: Generation,
    reach: Reach,
    codebook: Option<&'a Codebook>,
    search: &'a DenseSearch<'a>,
    probes: Probes,
    /// Every cell's level, worked out only if the search goes past `probes`.
    levels: Option<Vec<u8>>,
    level_error: Option<f64>,
    /// The cells at this level and above have been scanned.
    scanned: u16,
}

impl<'a> Layer<'a> {
    pub fn new(search: &'a DenseSearch<'a>, generation: Generation, reach: Reach) -> Self {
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
        let scanned = u16::from(probes.top) + 1;
        Self { generation, reach, codebook, search, scanned, probes, levels, level_error: None }
    }

    /// The levels to scan next, if the middle and last of the best scores so far call for more.
    pub fn next_round(&mut self, scores: Option<(f32, f32)>) -> Option<Range<u16>> {
        let floor =
            scores.map_or(0, |(middle, last)| self.reach.floor(self.probes.ruler.list_level(middle, last)));
        let round = self.scanned.saturating_sub(ROUND_LEVELS).max(floor.into())..self.scanned;
        (!round.is_empty()).then(|| {
            self.scanned = round.start;
            round
        })
    }

    /// If the rows have sketches: the most that the centre of a cell at these levels scores.
    pub fn sketched_centres_at_most(&mut self, levels: &Range<u16>) -> Option<f64> {
        let codebook = self.codebook.filter(|codebook| codebook.has_sketches())?;
        let error = *self.level_error.get_or_insert_with(|| codebook.level_error(self.search.query));
        Some(self.probes.ruler.score_above((levels.end - 1) as u8)? + error)
    }

    /// The cells at these levels, of which there is at least one, as a [`super::directory::CellSet`].
    pub fn cells(&mut self, levels: &Range<u16>) -> Vec<(usize, u64)> {
        let mut words = Vec::<(usize, u64)>::new();
        if self.levels.is_none() && levels.start >= self.probes.lowest {
            for &(cell, _) in self.probes.cells.iter().filter(|&&(_, level)| levels.contains(&level.into())) {
                let (word, bit) = (usize::from(cell / 64), 1 << (cell % 64));
                match words.last_mut() {
                    Some((last, bits)) if *last == word => *bits |= bit,
                    _ => words.push((word, bit)),
                }
            }
        } else {
            let set =
                tidemark_fields::bytes_within(self.levels(), levels.start as u8, (levels.end - 1) as u8);
            words.extend(
                set.as_slice().iter().map(|&bits| bits as u64).enumerate().filter(|&(_, bits)| bits != 0),
            );
        }
        words
    }

    fn levels(&mut self) -> &[u8] {
        self.levels.get_or_insert_with(|| {
            self.codebook.expect("generation 0 has its level").levels(self.search.query).1
        })
    }
}
