//! BM25 in floating point, with one commit's statistics.

use super::reading::{Meaning, Reading};

const K1: f64 = 1.2;
const B: f64 = 0.75;

/// What an index holds at one commit.
#[derive(Clone)]
pub struct Counts {
    pub documents: u64,
    pub words: u64,
    /// For each scored term of the query, in order.
    pub frequencies: Vec<u64>,
}

#[derive(Clone, Default)]
pub struct Bm25 {
    weights: Vec<f64>,
    mean_length: f64,
}

impl Bm25 {
    /// `shares` are the counts of parts of the corpus.
    pub fn new(shares: &[&Counts]) -> Self {
        let total =
            |part: &dyn Fn(&Counts) -> u64| shares.iter().map(|share| part(share)).sum::<u64>() as f64;
        // The ledger is a document too, with no words.
        let documents = total(&|counts| counts.documents) + 1.0;
        let weight = |place: usize| {
            let frequency = total(&|counts| counts.frequencies[place]);
            ((documents - frequency + 0.5) / (frequency + 0.5)).ln_1p()
        };
        let weights = (0..shares[0].frequencies.len()).map(weight).collect();
        Self { weights, mean_length: total(&|counts| counts.words) / documents }
    }

    pub fn score(&self, query: &Meaning, text: &Reading) -> f64 {
        let term = |(place, &term)| self.term(place, text.occurrences(term), text.length());
        query.scored.iter().enumerate().map(term).sum()
    }

    pub fn term(&self, place: usize, occurrences: usize, length: usize) -> f64 {
        let occurrences = occurrences as f64;
        self.weights[place] * occurrences
            / (occurrences + K1 * (1.0 - B + B * length as f64 / self.mean_length))
    }
}
