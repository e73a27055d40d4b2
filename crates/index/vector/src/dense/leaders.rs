//! What the probing rule needs to know of the eligible rows scored so far. None of it depends on their order.

use std::ops::Range;

use tidemark_core::{SLOTS, SlotRange};

use super::Standing;
use crate::{Generation, cells::stopping};

/// Recall is promised for this many candidates.
pub(crate) const PROMISED_CANDIDATES: usize = 100;
/// The k-th score of fewer rows than this is too noisy a guide.
const LEAST_K: usize = 8;
/// A partition seldom has more of the cluster's best than its share and this many standard deviations.
const SHARE_MARGIN: f64 = 2.0;
/// It searches for this many more rows than it puts forward.
const SPARE_ROWS: usize = 16;

/// Where a search has got to.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Found {
    #[default]
    AmongStrays,
    /// With about how many of the generation's cells came before.
    InCells(Generation, f32),
}

/// A row that was among the leaders when it was scored.
#[derive(Clone, Copy)]
pub(super) struct Noted {
    pub score: f32,
    pub segment: usize,
    pub row: u32,
    pub standing: Standing,
}

pub(crate) struct Leaders {
    /// Descending, and at most `tracked`. Of equal scores, that of an earlier round comes first.
    scores: Vec<(f32, Found)>,
    /// Where the rows now being added are found.
    pub(super) found: Found,
    /// This partition's share of the candidates.
    k: usize,
    /// The most of them that it is likely to have.
    kept: usize,
    tracked: usize,
    /// How many more eligible rows must be seen before the search is surely not short.
    lacking: usize,
    /// The added rows, if they are noted.
    noted: Option<Vec<Noted>>,
}

pub(super) fn part_of_all(slots: SlotRange) -> f64 {
    f64::from(slots.end - slots.start) / f64::from(SLOTS)
}

/// How many scores a partition follows for the cluster's `best`.
pub(super) fn share_of(best: usize, slots: SlotRange) -> usize {
    ((best as f64 * part_of_all(slots)).ceil() as usize).max(LEAST_K)
}

/// How many of its best rows a partition may put forward from a search for the cluster's `best`. It is more than
/// a gateway first asks for, with room for a few to be withheld.
pub(super) fn trusted_rows(best: usize, slots: SlotRange) -> usize {
    let (part, share) = (part_of_all(slots), best as f64 * part_of_all(slots));
    (1.1 * share + 2.0 * SHARE_MARGIN * (share * (1.0 - part)).sqrt()).ceil() as usize + LEAST_K
}

/// How many of the cluster's best to search for, so that a partition finds even the last of the rows that it puts forward.
/// All the others may be withheld, and a search misses most among its last rows.
pub(super) fn best_to_find(trusted: usize, slots: SlotRange) -> usize {
    ((trusted + SPARE_ROWS) as f64 / part_of_all(slots)).ceil() as usize
}

impl Leaders {
    /// Follows this partition's share of the cluster's `best`, and counts eligible rows up to `candidates`.
    pub fn new(best: usize, candidates: usize, slots: SlotRange) -> Self {
        let (part, k) = (part_of_all(slots), share_of(best, slots));
        let share = best as f64 * part;
        let kept = ((share + SHARE_MARGIN * (share * (1.0 - part)).sqrt()).ceil() as usize).max(k);
        Self {
            scores: Vec::with_capacity(kept + 1),
            found: Found::default(),
            k,
            kept,
            tracked: kept,
            lacking: candidates,
            noted: None,
        }
    }

    /// The same for the yield rule, which follows more rows in a small partition, and counts all that it follows.
    pub fn for_yield(best: usize, candidates: usize, slots: SlotRange) -> Self {
        let leaders = Self::new(best, candidates, slots);
        let kept = leaders.kept.max(stopping::LEAST_FOLLOWED);
        Self { kept, tracked: kept, lacking: candidates.max(kept), ..leaders }
    }

    /// This partition's share of the promised candidates.
    pub fn promised(slots: SlotRange) -> usize {
        share_of(PROMISED_CANDIDATES, slots)
    }

    /// Also follows the best `count` scores, for [`Self::lowest`].
    pub fn tracking(self, count: usize) -> Self {
        Self { tracked: count.max(self.kept), ..self }
    }

    /// Also notes the rows themselves, for [`Self::are_much_withheld`] and [`Self::noted_in`].
    pub(super) fn noting(self) -> Self {
        Self { noted: Some(Vec::new()), ..self }
    }

    /// Takes a row that was just added.
    pub(super) fn note(&mut self, row: Noted) {
        if let Some(noted) = &mut self.noted {
            noted.push(row);
        }
    }

    /// The rows of a band that are above both its start and [`Self::gate`], best first. Rows that tie with those are left out,
    /// since which of them were added depends on their order.
    pub(super) fn noted_in(&self, band: &Range<f32>) -> Vec<Noted> {
        let least = band.start.max(self.gate());
        let is_within = |row: &&Noted| least < row.score && row.score < band.end;
        let mut rows = Vec::from_iter(self.noted.iter().flatten().filter(is_within).copied());
        rows.sort_unstable_by(|a, b| b.score.total_cmp(&a.score));
        rows
    }

    /// Whether a quarter of the best `count` rows are withheld. Rows that tie with the last don't count either.
    pub fn are_much_withheld(&self, count: usize) -> bool {
        let last = self.score_at(count);
        let is_withheld = |row: &&Noted| row.standing == Standing::Withheld && row.score > last;
        self.noted.iter().flatten().filter(is_withheld).count() >= count.div_ceil(4)
    }

    /// Follows nothing, for a scan that has no decision to make.
    pub fn none() -> Self {
        Self {
            scores: Vec::new(),
            found: Found::default(),
            k: 0,
            kept: 0,
            tracked: 0,
            lacking: 0,
            noted: None,
        }
    }

    /// The middle and last of the k best scores, once there are k.
    pub fn middle_and_last(&self) -> Option<(f32, f32)> {
        Some((self.scores.get(self.k / 2)?.0, self.scores.get(self.k - 1)?.0))
    }

    /// That of a generation with this part of the documents, after this many of its cells.
    pub fn late_yield(&self, generation: Generation, part: f32, scanned: usize) -> f32 {
        let found = self.scores.iter().take(self.kept).map(|&(_, found)| found);
        let strays = found.clone().filter(|&found| found == Found::AmongStrays).count();
        let own = found.filter_map(|found| match found {
            Found::InCells(own, after) if own == generation => Some(after),
            _ => None,
        });
        stopping::late_yield(own, (self.kept, strays), part, scanned)
    }

    /// A row that scores no more than this is unlikely to be among the cluster's best.
    pub fn least(&self) -> f32 {
        self.score_at(self.kept)
    }

    /// A row that scores no more than this changes none of the scores.
    pub fn gate(&self) -> f32 {
        self.score_at(self.tracked)
    }

    /// The last of the best `count` scores, however few there are.
    pub fn lowest(&self, count: usize) -> f32 {
        self.score_at(self.scores.len().clamp(1, count))
    }

    fn score_at(&self, rank: usize) -> f32 {
        let score = |place| self.scores.get(place).map_or(f32::NEG_INFINITY, |&(score, _)| score);
        rank.checked_sub(1).map_or(f32::INFINITY, score)
    }

    pub fn lacking(&self) -> usize {
        self.lacking
    }

    pub fn wants(&self, score: f32) -> bool {
        self.lacking > 0 || score > self.gate()
    }

    /// Takes an eligible row's score, or any number below [`Self::gate`] if it is below that.
    pub fn add(&mut self, score: f32) {
        self.lacking = self.lacking.saturating_sub(1);
        self.scores.insert(self.scores.partition_point(|&(other, _)| other >= score), (score, self.found));
        self.scores.truncate(self.tracked);
    }
}
