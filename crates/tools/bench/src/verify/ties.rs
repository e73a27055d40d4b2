//! Lets a hit stand in for a true one that stored vectors are too coarse to tell from it.
//!
//! Among near-duplicates, a thousand documents can score within 0.00001 of the best. Any hundred of them are a right answer.

use std::collections::HashSet;

/// Rounding dense rows to 16 bits seldom moves the difference of two documents' scores by more.
pub const DENSE_ROUNDING: f64 = 0.00002;
/// The same for token vectors of eight bits, for each query vector.
pub const TOKEN_ROUNDING: f64 = 0.001;

/// A document and its true score.
pub type Scored = (f64, u64);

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
}
