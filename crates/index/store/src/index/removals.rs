//! Applying an erasure's removals, and noting them again when the store opens.

use std::collections::BTreeMap;

use tidemark_core::{Commit, DocKey, Index};
use tidemark_requests::{Removal, Removals};

use super::{IndexStore, Outcome, Step};
use crate::{
    documents::Documents,
    formats::IndexFormat,
    table::{Document, NotedRemoval, Version},
};

impl<F: IndexFormat> IndexStore<F> {
    /// Ends the rows that a commit's directives name.
    pub(super) fn decide_removals(&self, step: &Step<'_>, outcome: &mut Outcome) {
        let commit = step.record.stamp.commit;
        for Removals { rows, are_restored } in step.directives.iter().filter_map(|it| Removals::decode(it)) {
            for removal in rows.into_iter().filter(|it| self.config.shape.slots.contains(it.key)) {
                let noted = NotedRemoval { index: F::INDEX, commit, version: removal.version };
                if self
                    .documents
                    .look_up(removal.key, |document, _| is_needed(document, &noted, are_restored))
                {
                    self.remove(removal.key, noted, outcome);
                    outcome.seals.removals.push((commit, removal));
                }
            }
        }
    }

    fn remove(&self, key: DocKey, removal: NotedRemoval, outcome: &mut Outcome) {
        let commit = removal.commit;
        let remove = |_: &DocKey, ordinal| {
            let mut document = self.documents.table.lock(ordinal);
            if document.held(F::INDEX, commit).is_none() {
                return document.add_removal(removal);
            }
            drop(document);
            outcome.end(ordinal, self.documents.remove(ordinal, removal), commit);
            outcome.superseded.push((commit, ordinal));
        };
        self.documents.with_entries(&[key], |&key| key, remove);
    }
}

/// A row that has been replaced or deleted meanwhile needs no removal. A restored removal also ends a row that it would have
/// kept out, since writers may work during a restore.
fn is_needed(document: &Document, removal: &NotedRemoval, is_restored: bool) -> bool {
    let &NotedRemoval { index, commit, version } = removal;
    match document.held(index, commit).map(Version::put_version) {
        held if !is_restored => held == Some(version),
        Some(held) => held < version && removal.keeps_out(held),
        None => {
            version.revision > document.deleted(index, commit)
                && Some(version) > document.highest_removed(index, commit)
        }
    }
}

/// The removals in all of a store's files.
#[derive(Default)]
pub struct SavedRemovals(BTreeMap<DocKey, Vec<NotedRemoval>>);

impl SavedRemovals {
    pub fn extend(&mut self, index: Index, removals: &[(Commit, Removal)]) {
        for &(commit, Removal { key, version }) in removals {
            self.0.entry(key).or_default().push(NotedRemoval { index, commit, version });
        }
    }

    pub fn of(&self, key: DocKey) -> &[NotedRemoval] {
        self.0.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Gives an entry to each document that got none for its rows, unless deletes have made its removals needless.
    pub fn note_those_without_rows(&self, documents: &Documents) {
        let oldest = *documents.oldest_saved.lock();
        let needs_entry = |(key, removals): &(&DocKey, &Vec<NotedRemoval>)| {
            documents.look_up(**key, |document, entry| {
                let is_needed =
                    |it: &NotedRemoval| it.version.revision > document.deleted(it.index, oldest[it.index]);
                entry.is_none() && removals.iter().any(is_needed)
            })
        };
        let lacking = Vec::from_iter(self.0.iter().filter(needs_entry));
        documents.with_entries(
            &lacking,
            |(key, _)| **key,
            |(_, removals), ordinal| {
                let mut document = documents.table.lock(ordinal);
                removals.iter().for_each(|&removal| document.add_removal(removal));
            },
        );
    }
}
