//! Applying an erasure's removals, and noting them again when the store opens.

use std::collections::BTreeMap;

use tidemark_core::{Commit, DocKey, Index};
use tidemark_requests::{Removal, Removals};

use super::{IndexStore, Outcome, Step};
use crate::{documents::Documents, formats::IndexFormat, table::NotedRemoval};

impl<F: IndexFormat> IndexStore<F> {
    /// Ends the rows that a commit's directives name. One that has been replaced or deleted meanwhile needs no removal.
    pub(super) fn decide_removals(&self, step: &Step<'_>, outcome: &mut Outcome) {
        let commit = step.record.stamp.commit;
        let named = step.directives.iter().filter_map(|it| Removals::decode(it)).flat_map(|it| it.0);
        let is_held = |removal: &Removal| {
            self.config.shape.slots.contains(removal.key)
                && self.documents.look_up(removal.key, |document, _| {
                    document.held(F::INDEX, commit).is_some_and(|held| held.put_version() == removal.version)
                })
        };
        for removal in named.filter(is_held) {
            let key = |removal: &Removal| removal.key;
            self.documents.with_entries(&[removal], key, |_, ordinal| {
                let noted = NotedRemoval { index: F::INDEX, commit, version: removal.version };
                outcome.end(ordinal, self.documents.remove(ordinal, noted), commit);
                outcome.superseded.push((commit, ordinal));
                outcome.seals.removals.push((commit, removal));
            });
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
        let needs_entry = |(key, removals): &(&DocKey, &Vec<NotedRemoval>)| {
            documents.look_up(**key, |document, entry| {
                let is_needed =
                    |it: &NotedRemoval| it.version.revision > document.deleted(it.index, Commit::NEVER);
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
