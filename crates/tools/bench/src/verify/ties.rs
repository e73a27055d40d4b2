//! Lets a hit stand in for a true one that stored vectors are too coarse to tell from it.
//!
//! Among near-duplicates, a thousand documents can score within 0.00001 of the best. Any hundred of them are a right answer.

use std::collections::HashSet;

use tidemark_core::DocKey;

/// Rounding dense rows to 16 bits seldom moves the difference of two documents' scores by more.
pub const DENSE_ROUNDING: f64 = 0.00002;
/// The same for token vectors of eight bits, for each query vector.
pub const TOKEN_ROUNDING: f64 = 0.001;

/// A document and its true score.
pub type Scored = (f64, u64);

/// Whether a right cluster reranks a document.
#[derive(Clone, Copy, PartialEq)]
pub enum Candidacy {
    Certain,
    /// It is no keyword candidate, and ties with the last dense one.
    ByRounding,
    Impossible,
}

/// A document that may be on a page, with its true token score.
#[derive(Clone, Copy)]
pub struct Contender {
    pub score: f64,
    pub key: DocKey,
    pub candidacy: Candidacy,
}

impl Contender {
    /// Whether rounding alone can have put this one on the page in place of `missed`.
    ///
    /// It can change the order of close token scores, and which documents are the last dense candidates. It can't
    /// change the order of equal token scores, which is by key.
    pub fn may_displace(self, missed: Self, rounding: f64) -> bool {
        let gap = (self.score - missed.score).abs();
        gap <= rounding
            && self.candidacy != Candidacy::Impossible
            && (gap > 0.0 || self.key < missed.key || missed.candidacy == Candidacy::ByRounding)
    }
}

/// The documents of `best` that are hits, or for which another hit `stands_in`. A hit counts only once.
pub fn found(best: &[Scored], hits: &[Scored], stands_in: impl Fn(Scored, Scored) -> bool) -> HashSet<u64> {
    let is_among = |list: &[Scored], document| list.iter().any(|&(_, other)| other == document);
    let mut spare = Vec::from_iter(hits.iter().copied().filter(|&(_, hit)| !is_among(best, hit)));
    spare.sort_by(|a, b| b.0.total_cmp(&a.0));
    spare.dedup();
    let mut is_replaced =
        |missed| spare.iter().position(|&hit| stands_in(hit, missed)).map(|at| spare.remove(at)).is_some();
    let found = best.iter().filter(|&&wanted| is_among(hits, wanted.1) || is_replaced(wanted));
    found.map(|&(_, document)| document).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hit_stands_in_for_one_document_that_it_ties_with() {
        let best = [(9.0, 1), (5.0, 2), (5.0, 3), (5.0, 4)];
        let found = |hits: &[Scored]| found(&best, hits, |hit, missed| (hit.0 - missed.0).abs() < 0.1);
        assert_eq!(found(&[(9.0, 1), (4.95, 7), (4.95, 8), (5.0, 4)]), [1, 2, 3, 4].into());
        assert_eq!(found(&[(4.95, 7), (4.95, 8), (4.95, 9), (4.95, 10)]), [2, 3, 4].into());
        assert_eq!(found(&[(9.0, 1), (4.95, 7), (4.95, 7), (4.8, 8)]), [1, 2].into());
        assert_eq!(found(&[(5.0, 2)]), [2].into());
    }

    #[test]
    fn among_equal_token_scores_a_certain_candidate_gives_way_only_to_a_lower_key() {
        use Candidacy::*;
        let one = |score, key, candidacy| Contender { score, key: DocKey([key; 16]), candidacy };
        let displaces = |hit: Contender, candidacy| hit.may_displace(one(5.0, 2, candidacy), 0.1);
        assert!(displaces(one(5.0, 1, ByRounding), Certain));
        assert!(!displaces(one(5.0, 3, ByRounding), Certain));
        assert!(!displaces(one(5.0, 3, Certain), Certain));
        assert!(displaces(one(5.0, 3, Certain), ByRounding));
        assert!(displaces(one(4.95, 3, Certain), Certain));
        assert!(!displaces(one(4.8, 1, Certain), ByRounding));
        assert!(!displaces(one(5.0, 1, Impossible), ByRounding));
    }
}
