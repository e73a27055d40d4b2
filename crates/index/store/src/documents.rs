//! What the three indexes share: the document table, and the gaps that are kept in step with it.

use tidemark_core::{
    Commit, CommitStamp, Index, Revision, SlotRange,
    record::{Delete, Record},
};

use crate::{
    gaps::{Gaps, OpenGaps},
    table::{Born, Ordinal, Table},
};

#[derive(Default)]
pub struct Documents {
    pub table: Table,
    pub gaps: Gaps,
}

impl Documents {
    /// Notes one commit's deletes, as [`own_deletes`] gives them.
    pub fn delete(&self, index: Index, commit: Commit, deletes: &[Delete]) {
        let ordinals = self.table.find_or_add_all(deletes.iter().map(|delete| delete.key));
        for (&Delete { revision, .. }, ordinal) in deletes.iter().zip(ordinals) {
            let mut document = self.table.lock(ordinal);
            if revision > document.deleted(index, commit) {
                let before = OpenGaps::of(&document);
                document.insert_tombstone(index, commit, revision);
                self.gaps.after_delete(ordinal, &document, &before, (index, commit), revision);
            }
        }
    }

    /// Applies a put. Returns nothing if it lost.
    pub fn put(
        &self,
        index: Index,
        stamp: &CommitStamp,
        ordinal: Ordinal,
        revision: Revision,
    ) -> Option<Born> {
        let mut document = self.table.lock(ordinal);
        let before = OpenGaps::of(&document);
        let born = document.put(index, stamp, revision)?;
        self.gaps.after_put(ordinal, &document, &before, index, &born.version);
        Some(born)
    }
}

/// A record has every partition's deletes. These are the highest for each document in `slots`.
pub fn own_deletes(record: &Record, slots: SlotRange) -> Vec<Delete> {
    let mut deletes: Vec<_> =
        record.deletes.iter().filter(|delete| slots.contains(delete.key)).copied().collect();
    deletes.sort_unstable_by_key(|delete| (delete.key, std::cmp::Reverse(delete.revision)));
    deletes.dedup_by_key(|delete| delete.key);
    deletes
}
