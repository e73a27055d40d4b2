//! Applying the removals in an earlier release's log or backup, and noting them again when the store opens.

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
                let judge = |document: &Document, _| effect(document, &noted, are_restored);
                if let Some(effect) = self.documents.look_up(removal.key, judge) {
                    self.remove(removal, commit, effect, outcome);
                }
            }
        }
    }

    fn remove(&self, removal: Removal, commit: Commit, effect: Effect, outcome: &mut Outcome) {
        let noted = |commit| NotedRemoval { index: F::INDEX, commit, version: removal.version };
        let remove = |_: &Removal, ordinal| match effect {
            Effect::EndsRow => {
                let held = self.documents.table.born_at(ordinal, F::INDEX, commit);
                let born = held.expect("only a held row is removed");
                self.documents.remove(ordinal, noted(commit));
                outcome.end(ordinal, born, commit);
                outcome.superseded.push((commit, ordinal));
                outcome.seals.removals.push((commit, removal));
            }
            Effect::KeepsOut { from } => {
                self.documents.remove(ordinal, noted(from));
                outcome.seals.removals.push((from, removal));
            }
        };
        self.documents.with_entries(&[removal], |removal| removal.key, remove);
    }
}

#[derive(Clone, Copy)]
enum Effect {
    EndsRow,
    /// The removal ends no row. It is noted under this commit, to keep out the puts that had lost to its own.
    KeepsOut {
        from: Commit,
    },
}

/// A row that has been replaced or deleted meanwhile needs no removal.
///
/// Writers may work during a restore, so a restored removal must leave what it would have left had it come first. It ends a row
/// that it would have kept out. Beside vectors that it would have let in, it counts from their birth, and so does not end them.
fn effect(document: &Document, removal: &NotedRemoval, is_restored: bool) -> Option<Effect> {
    let &NotedRemoval { index, commit, version } = removal;
    let is_new = version.revision > document.deleted(index, commit)
        && Some(version) > document.highest_removed(index, commit);
    match document.held(index, commit) {
        held if !is_restored => (held.map(Version::put_version) == Some(version)).then_some(Effect::EndsRow),
        Some(held) if held.put_version() >= version => None,
        Some(held) if removal.keeps_out(held.put_version()) => Some(Effect::EndsRow),
        held => is_new.then(|| Effect::KeepsOut { from: held.map_or(commit, Version::born) }),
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
                removals.iter().for_each(|&removal| documents.remove(ordinal, removal));
            },
        );
    }
}
