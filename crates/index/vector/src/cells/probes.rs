//! Which cells a query scans.
//!
//! A query's scores for all centroids have a mean and a spread, which make a **ruler** of 256 **levels**.
//! Cells and rows are both measured on it, so nothing depends on the lengths or the number of vectors. A
//! search scans cells from the highest level down. [`super::stopping`] says how far.

use serde::{Deserialize, Serialize};

use super::stopping;
use crate::kernel::{Kernel, sum_in_lanes};

pub(crate) const LEVELS: usize = 256;
const LEVELS_PER_DEVIATION: f32 = 16.0;
const LEVEL_OF_MEAN: f32 = 64.0;
/// A hint keeps at least this many cells, which is all that [`stopping::nearness`] reads of the largest codebook.
const LEAST_HINT_CELLS: usize = 64;

/// Maps one query's scores to levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ruler {
    levels_per_score: f64,
    level_of_zero: f32,
}

impl Ruler {
    /// Takes the centroids' scores, in multiples of `unit`. Returns the ruler and their levels.
    #[inline(always)]
    pub fn measure(scores: &[f32], unit: f64) -> (Self, Vec<u8>) {
        let mean = sum_in_lanes(scores, |score| score) / scores.len() as f32;
        let deviation =
            (sum_in_lanes(scores, |score| (score - mean) * (score - mean)) / scores.len() as f32).sqrt();
        // If the query tells no cell from another, all have one level and are scanned together.
        let slope = if deviation > 0.0 { LEVELS_PER_DEVIATION / deviation } else { 0.0 };
        let level_of_zero = LEVEL_OF_MEAN - mean * slope;
        let mut levels = vec![0; scores.len()];
        for (level, score) in levels.iter_mut().zip(scores) {
            // Adding 2^23 leaves the rounded number in the low bits. Unlike a cast, it compiles to SIMD.
            *level = ((score * slope + level_of_zero).clamp(0.0, 255.0) + 8_388_608.0).to_bits() as u8;
        }
        (Self { levels_per_score: f64::from(slope) / unit, level_of_zero }, levels)
    }

    /// A score above those of all cells at this level. There is none at the top, which has no upper end.
    pub fn score_above(self, level: u8) -> Option<f64> {
        (level < u8::MAX && self.levels_per_score > 0.0)
            .then(|| (f64::from(level) + 0.5 - f64::from(self.level_of_zero)) / self.levels_per_score)
    }

    /// How much more than the mean of all centres those at this level score.
    pub fn above_mean(self, level: u8) -> f32 {
        ((f64::from(level) - f64::from(LEVEL_OF_MEAN)) / self.levels_per_score) as f32
    }

    /// The most that a cell below this level scores.
    pub fn score_below(self, level: u16) -> f32 {
        let Some(below) = level.checked_sub(1) else { return f32::NEG_INFINITY };
        self.score_above(below as u8).map_or(f32::INFINITY, |score| score as f32)
    }
}

/// The cells of one codebook that lie nearest a query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Probes {
    /// The codebook's.
    pub(crate) fingerprint: u64,
    pub(crate) ruler: Ruler,
    /// The highest level of any cell.
    pub(crate) top: u8,
    /// Every cell at this level or above is listed.
    pub(crate) lowest: u16,
    /// Each cell with its level, in the order of their numbers.
    #[serde(with = "by_gaps")]
    pub(crate) cells: Vec<(u16, u8)>,
}

impl Probes {
    /// Lists no cell.
    pub(crate) fn none(fingerprint: u64, ruler: Ruler, levels: &[u8]) -> Self {
        let top = Kernel::best().run(
            #[inline(always)]
            || levels.iter().fold(0, |top, &level| level.max(top)),
        );
        Self { fingerprint, ruler, top, lowest: LEVELS as u16, cells: Vec::new() }
    }

    /// Lists as many whole levels as fit in `most` cells.
    pub(crate) fn listing(self, levels: &[u8], most: usize) -> Self {
        let lowest = Kernel::best().run(
            #[inline(always)]
            || lowest_fitting(levels, self.top, most),
        );
        let Ok(bound) = u8::try_from(lowest) else { return self };
        let mut cells = Vec::with_capacity(most);
        let listed = tidemark_fields::bytes_within(levels, bound, u8::MAX);
        listed.ones().for_each(|cell| cells.push((cell as u16, levels[cell])));
        Self { lowest, cells, ..self }
    }

    /// Leaves out the cells that so many rounds don't reach.
    pub(crate) fn for_rounds(&self, rounds: u8) -> Self {
        let counts = count_levels(self.cells.iter().map(|&(_, level)| level));
        let (mut lowest, mut cells, mut round) = (u16::from(self.top) + 1, 0, 0);
        while lowest > self.lowest && (round < rounds || cells < LEAST_HINT_CELLS) {
            let (levels, scanned) =
                stopping::next_round(lowest, cells, |at| counts[usize::from(at)] as usize);
            (lowest, cells, round) = (levels.start, scanned, round + 1);
        }
        let lowest = lowest.max(self.lowest);
        let cells = self.cells.iter().filter(|&&(_, level)| u16::from(level) >= lowest);
        Self { lowest, cells: cells.copied().collect(), ..*self }
    }
}

/// A cell travels as its distance from the one before, which mostly takes one byte.
mod by_gaps {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(cells: &[(u16, u8)], serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let gap = |&(cell, level): &(u16, u8)| (cell.wrapping_sub(std::mem::replace(&mut last, cell)), level);
        serializer.collect_seq(cells.iter().map(gap))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(u16, u8)>, D::Error> {
        let (mut cells, mut last) = (Vec::<(u16, u8)>::deserialize(deserializer)?, 0);
        for (cell, _) in &mut cells {
            *cell = cell.wrapping_add(last);
            last = *cell;
        }
        Ok(cells)
    }
}

/// How often each level occurs.
pub(crate) fn count_levels(levels: impl Iterator<Item = u8>) -> [u32; LEVELS] {
    let mut counts = [0; LEVELS];
    levels.for_each(|level| counts[usize::from(level)] += 1);
    counts
}

/// The lowest level such that no more than `most` cells are there or above. Counting those above one level is a sweep of
/// bytes, so a few of these are far quicker than counting each level's.
#[inline(always)]
fn lowest_fitting(levels: &[u8], top: u8, most: usize) -> u16 {
    let (groups, rest) = levels.as_chunks::<128>();
    let (mut low, mut high) = (0, u16::from(top) + 1);
    while low < high {
        let middle = (low + high) / 2;
        let mut count = rest.iter().filter(|&&level| level >= middle as u8).count();
        for group in groups {
            count += usize::from(
                group.iter().fold(0_u8, |count, &level| count.wrapping_add(u8::from(level >= middle as u8))),
            );
        }
        if count <= most { high = middle } else { low = middle + 1 }
    }
    low
}

/// Codebooks of versions 1 and 2 were searched by this table. Logs and manifests still have its bytes, and nothing reads them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach([u8; 32]);

#[test]
fn a_hint_lists_as_many_whole_levels_as_fit() {
    let levels = Vec::from_iter((0..1000_u32).map(|cell| (cell * cell % 251) as u8));
    for most in [0, 1, 7, 100, 999, 1000] {
        let probes = Probes::none(0, Ruler::default(), &levels).listing(&levels, most);
        let from =
            |lowest: u16| Vec::from_iter((0..).zip(levels.clone()).filter(|it| u16::from(it.1) >= lowest));
        assert_eq!(probes.cells, from(probes.lowest));
        assert!(probes.cells.len() <= most && (probes.lowest == 0 || from(probes.lowest - 1).len() > most));
    }
}
