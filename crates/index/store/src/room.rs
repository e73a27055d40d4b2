//! The free disk that it takes to seal any of a store's filings, and to free their rows.

use tidemark_core::PerIndex;

use crate::Store;

/// What one delete takes in one index's file.
const TOMBSTONE_BYTES: u64 = 32;
/// The doubt with which a rule withholds a text.
const DOUBT_BYTES: u64 = 110;
/// The one that withholds the later revisions, when an admin seals that text.
const DECISION_BYTES: u64 = 52;

impl Store {
    /// No row leaves its file before its delete is saved, and then only when that file is rewritten.
    pub fn room_to_seal(&self) -> u64 {
        let progress = self.progress();
        room_to_seal(progress.documents, progress.doubts, self.room_to_rewrite_any_file())
    }
}

/// A rule's doubts free nothing, so their room comes on top. The deletes share theirs with the rewriting: the more rows
/// are deleted, the less is left of a file to write.
fn room_to_seal(rows: PerIndex<u64>, withheld: u64, rewrite_bytes: u64) -> u64 {
    let deleting_bytes = rows.values().sum::<u64>() * TOMBSTONE_BYTES + rows.keyword * DECISION_BYTES;
    rows.keyword.saturating_sub(withheld) * DOUBT_BYTES + deleting_bytes.max(rewrite_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLION: u64 = 1_000_000;

    #[test]
    fn there_is_room_for_every_doubt_and_then_for_every_delete_or_the_largest_file() {
        let rows = PerIndex::from_fn(|_| 10 * MILLION);
        let mb =
            |withheld, rewrite_mb| room_to_seal(rows, withheld * MILLION, rewrite_mb * MILLION) / MILLION;
        assert_eq!([mb(0, 100), mb(0, 1700), mb(10, 100), mb(10, 1700)], [2580, 2800, 1480, 1700]);
    }
}
