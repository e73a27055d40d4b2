//! One generation's part in a search: its cells by level, and the two ways to find their rows.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::{DenseSearch, DenseSegment, scan::list_rows};
use crate::{Codebook, Generation, Probes, Reach, cells::LEVELS, kernel::Kernel};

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
    /// The cells at this level and above have been scanned.
    scanned: u16,
}

/// The rows of one segment that may pass the filter, ordered by the level of their cells.
pub(super) struct Listed {
    rows: Vec<u32>,
    /// Where each level's rows start, and then where the last level's end.
    bounds: Vec<u32>,
}

impl Listed {
    pub fn rows(&self, levels: &Range<u16>) -> &[u32] {
        &self.rows
            [self.bounds[usize::from(levels.start)] as usize..self.bounds[usize::from(levels.end)] as usize]
    }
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
                (Probes::new(generation, ruler, &levels, 0), Some(levels))
            }
        };
        Self { generation, reach, codebook, search, scanned: u16::from(probes.top) + 1, probes, levels }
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

    pub fn scanned(&self) -> Range<u16> {
        self.scanned..LEVELS as u16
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

    /// Orders this generation's rows in `matching` by level.
    pub fn list(&mut self, segment: &DenseSegment, matching: &FixedBitSet) -> Listed {
        let (own, levels) = (segment.directory.rows_of(self.generation), self.levels());
        let mut bounds = vec![0_u32; LEVELS + 2];
        let (mut found, mut found_levels) = (Vec::new(), Vec::new());
        Kernel::best().run(
            #[inline(always)]
            || {
                list_rows(own, Some(matching), &mut found);
                found_levels.resize(found.len(), 0);
                for (level, &row) in found_levels.iter_mut().zip(&found) {
                    *level = levels[usize::from(segment.directory.cell_of(row))];
                }
            },
        );
        found_levels.iter().for_each(|&level| bounds[usize::from(level) + 2] += 1);
        // A counting sort, in which each level's next free place ends up as the start of the level above.
        (2..bounds.len()).for_each(|place| bounds[place] += bounds[place - 1]);
        let mut rows = vec![0; found.len()];
        for (row, level) in found.into_iter().zip(found_levels) {
            let next = &mut bounds[usize::from(level) + 1];
            rows[*next as usize] = row;
            *next += 1;
        }
        Listed { rows, bounds }
    }

    fn levels(&mut self) -> &[u8] {
        self.levels.get_or_insert_with(|| {
            self.codebook.expect("generation 0 has its level").levels(self.search.query).1
        })
    }
}
