//! The score.
//!
//! A term adds `weight * tf / (tf + damping)`, with `damping = 0.3 + 0.9 * length / mean_length`. A row's
//! score is the f32 sum of these in the order of [`weigh`], which depends on the query and the cluster-wide
//! statistics alone, so every layout gives the same bits. All parts are positive, so the relative error is
//! under 2^-24 for each addition: 6.2e-5 in all for the longest query, however small a weight is.

use tidemark_text::{Query, Statistics, TermId};

const K1: f32 = 1.2;
const B: f32 = 0.75;

/// BM25's treatment of lengths under one mean length.
#[derive(Clone, Copy)]
pub(crate) struct Damping {
    per_word: f32,
}

impl Damping {
    pub fn new(documents: u64, total_length: u64) -> Self {
        let inverse_mean = documents.max(1) as f64 / total_length.max(1) as f64;
        Self { per_word: (f64::from(K1 * B) * inverse_mean) as f32 }
    }

    #[inline(always)]
    pub fn of(self, length: u32) -> f32 {
        K1 * (1.0 - B) + self.per_word * length as i32 as f32
    }
}

#[inline(always)]
pub(crate) fn score(weight: f32, tf: u32, damping: f32) -> f32 {
    let tf = tf as i32 as f32;
    weight * tf / (tf + damping)
}

/// With any smaller tf, the score before rounding is below `cut`. It is at least 1.
#[inline(always)]
pub(crate) fn least_tf(weight: f32, damping: f32, cut: f32) -> u32 {
    // The factor is for the rounding of these steps.
    if weight > cut {
        ((cut * damping / (weight - cut) * 0.99999) as u32).saturating_add(1)
    } else {
        u32::MAX
    }
}

/// The terms that score, each with its weight, heaviest first.
pub(crate) fn weigh(query: &Query, statistics: &Statistics) -> Vec<(TermId, f32)> {
    let terms = query.terms().iter().enumerate().filter(|(_, term)| term.repeats > 0);
    let mut weights: Vec<(TermId, f32)> = terms
        .map(|(id, term)| {
            // A range says little of any one of its sections, however rare the range is.
            let with = match term.is_implied() {
                true => statistics.documents,
                false => statistics.frequencies.get(id).copied().unwrap_or(0),
            };
            let without = statistics.documents.saturating_sub(with);
            // The system's logarithm differs between machines in its last bit; this one does not.
            let idf = libm::log1p((without as f64 + 0.5) / (with as f64 + 0.5));
            (id, (idf * f64::from(term.repeats)) as f32)
        })
        .collect();
    weights.sort_by(|a, b| b.1.total_cmp(&a.1));
    weights
}
