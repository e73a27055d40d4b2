//! What the probing rule needs to know of the eligible rows scored so far. None of it depends on their order.

use tidemark_core::{SLOTS, SlotRange};

/// Recall is promised for this many candidates.
pub(crate) const PROMISED_CANDIDATES: usize = 100;
/// The k-th score of fewer rows than this is too noisy a guide.
const LEAST_K: usize = 8;
/// A partition seldom has more of the cluster's best than its share and this many standard deviations.
const SHARE_MARGIN: f64 = 2.0;

pub(super) struct Leaders {
    /// Descending, and at most `tracked`.
    scores: Vec<f32>,
    /// This partition's share of the candidates.
    k: usize,
    /// The most of them that it is likely to have.
    kept: usize,
    tracked: usize,
    /// How many more eligible rows must be seen before the search is surely not short.
    lacking: usize,
}

fn part_of_all(slots: SlotRange) -> f64 {
    f64::from(slots.end - slots.start) / f64::from(SLOTS)
}

/// How many scores a partition follows for the cluster's `best`.
pub(crate) fn share_of(best: usize, slots: SlotRange) -> usize {
    ((best as f64 * part_of_all(slots)).ceil() as usize).max(LEAST_K)
}

/// How many of its best rows a partition may put forward from a search for the cluster's `best`. It is more than
/// a gateway first asks for, with room for a few to be sealed.
pub(super) fn trusted_rows(best: usize, slots: SlotRange) -> usize {
    let (part, share) = (part_of_all(slots), best as f64 * part_of_all(slots));
    (1.1 * share + 2.0 * SHARE_MARGIN * (share * (1.0 - part)).sqrt()).ceil() as usize + LEAST_K
}

impl Leaders {
    /// Follows this partition's share of the cluster's `best`, and counts eligible rows up to `candidates`.
    pub fn new(best: usize, candidates: usize, slots: SlotRange) -> Self {
        let (part, k) = (part_of_all(slots), share_of(best, slots));
        let share = best as f64 * part;
        let kept = ((share + SHARE_MARGIN * (share * (1.0 - part)).sqrt()).ceil() as usize).max(k);
        Self { scores: Vec::with_capacity(kept + 1), k, kept, tracked: kept, lacking: candidates }
    }

    /// Also follows the best `count` scores, for [`Self::lowest`].
    pub fn tracking(self, count: usize) -> Self {
        Self { tracked: count.max(self.kept), ..self }
    }

    /// Follows nothing, for a scan that has no decision to make.
    pub fn none() -> Self {
        Self { scores: Vec::new(), k: 0, kept: 0, tracked: 0, lacking: 0 }
    }

    /// The middle and last of the k best scores, once there are k.
    pub fn middle_and_last(&self) -> Option<(f32, f32)> {
        Some((*self.scores.get(self.k / 2)?, *self.scores.get(self.k - 1)?))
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
        let score = |place| self.scores.get(place).copied().unwrap_or(f32::NEG_INFINITY);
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
        self.scores.insert(self.scores.partition_point(|&other| other >= score), score);
        self.scores.truncate(self.tracked);
    }
}
