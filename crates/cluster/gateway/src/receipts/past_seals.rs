//! Finds the cited hits that a seal by filter would have covered, had an index still held their revisions.

use tidemark_api::Hit;
use tidemark_core::{Filter, Timestamp, ValueHash};
use tidemark_wire::seals::PastSeal;

/// One answer for each hit. `cited` is the time of their keyword commit.
pub fn covered(seals: &[PastSeal], hits: &[Hit], cited: Timestamp) -> Vec<bool> {
    let fields = Vec::from_iter(hits.iter().map(|hit| Filter::read_fields(hit.fields.json())));
    let hashes = Vec::from_iter(fields.iter().map(ValueHash::all_of));
    let of_any_hit = hashes.iter().flatten().copied().collect();
    let relevant =
        Vec::from_iter(seals.iter().filter(|seal| cited <= seal.ended && seal.filter.may_match(&of_any_hit)));
    let is_covered = |place: usize| {
        let revision = hits[place].revisions.keyword;
        relevant
            .iter()
            .any(|seal| revision <= seal.through && seal.filter.matches(&fields[place], &hashes[place]))
    };
    (0..hits.len()).map(is_covered).collect()
}
