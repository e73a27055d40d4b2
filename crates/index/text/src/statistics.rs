//! The figures that BM25 takes from the whole corpus.

use serde::{Deserialize, Serialize};

/// What BM25 needs to know of a corpus, or of one partition's share of it, for one query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub documents: u64,
    pub total_length: u64,
    /// For each of the query's terms, the number of documents that hold it; 0 for a term that never scores.
    pub frequencies: Vec<u64>,
}

impl Statistics {
    /// Adds another partition's share for the same query.
    pub fn add(&mut self, other: &Self) {
        self.documents += other.documents;
        self.total_length += other.total_length;
        self.frequencies.resize(self.frequencies.len().max(other.frequencies.len()), 0);
        for (sum, share) in self.frequencies.iter_mut().zip(&other.frequencies) {
            *sum += share;
        }
    }
}
