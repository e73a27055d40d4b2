//! One index at one commit, in pages for a backup. They go by key, so any replica can serve the next one.

use std::collections::BTreeMap;

use tidemark_core::{
    Commit, Commits, DocKey, Doubt, Index, PerIndex, PutStamp, PutVersion, View,
    record::{Delete, Put},
};
use tidemark_requests::{ExportPasts, ExportPuts, Inventory, Past, Pasts, ReadError, Stocked};

use crate::{
    Store,
    formats::IndexFormat,
    index::IndexStore,
    segment::Written,
    store::with_index,
    table::Ordinal,
    view::{Halt, Pinned, check},
};

/// About a millisecond of work.
const DOCUMENTS_BETWEEN_CHECKS: u32 = 1 << 14;
/// Keeps a heavy thread for some tens of milliseconds, and makes a batch of a good size for a restore.
const EXPORT_REPLY_BYTES: usize = 4 << 20;

/// The lowest keys that have been added.
struct Page {
    limit: usize,
    entries: BTreeMap<DocKey, Stocked>,
}

impl Page {
    fn ends_before(&self, key: DocKey) -> bool {
        self.entries.len() == self.limit && self.entries.last_key_value().is_none_or(|(&last, _)| last < key)
    }

    /// A key that is there already only gets the higher of the two deleted revisions.
    fn add(&mut self, stocked: Stocked) {
        let deleted_revision = stocked.deleted_revision;
        let entry = self.entries.entry(stocked.key).or_insert(stocked);
        entry.deleted_revision = entry.deleted_revision.max(deleted_revision);
        if self.entries.len() > self.limit {
            self.entries.pop_last();
        }
    }
}

impl Store {
    /// One pass over the document table, and a look into each file's tombstones.
    pub fn inventory(&self, request: &Inventory, stop: &dyn Fn() -> bool) -> Result<Vec<Stocked>, ReadError> {
        let check_readable =
            || with_index!(self, request.index, |store| store.snapshot().check_readable(request.at));
        self.answer(|| {
            check_readable()?;
            let mut page = Page { limit: request.limit as usize, entries: BTreeMap::new() };
            // In this order, so that an entry which is freed meanwhile is found in the files.
            self.list_table(request, &mut page, stop)?;
            self.list_saved_tombstones(request, &mut page, stop)?;
            check_readable()?;
            Ok(page.entries.into_values().collect())
        })
    }

    /// The stamp that a put must pass to beat each latest version and removal of its own revision. It is one pass over the table.
    pub fn highest_stamps(&self) -> PerIndex<PutStamp> {
        let table = &self.documents.table;
        let mut highest = PerIndex::<PutStamp>::default();
        for ordinal in (0..table.length()).map(Ordinal) {
            let document = table.lock(ordinal);
            for index in Index::ALL {
                let removed = document.removals(index).iter().map(|it| it.version.stamp);
                let latest = document.latest(index).map(|it| it.stamp);
                highest[index] = removed.chain(latest).fold(highest[index], Ord::max);
            }
        }
        highest
    }

    fn list_table(&self, request: &Inventory, page: &mut Page, stop: &dyn Fn() -> bool) -> Result<(), Halt> {
        let (&Inventory { index, at, after, .. }, table) = (request, &self.documents.table);
        for ordinal in (0..table.length()).map(Ordinal) {
            if ordinal.0 % DOCUMENTS_BETWEEN_CHECKS == 0 {
                check(stop)?;
            }
            let key = table.key(ordinal);
            if Some(key) <= after || page.ends_before(key) {
                continue;
            }
            let document = table.lock(ordinal);
            let held = document.held(index, at);
            let deleted_revision = document.tombstone_at(index, at).map(|tombstone| tombstone.revision.get());
            let mut stocked =
                Stocked { key, is_held: held.is_some(), deleted_revision, ..Stocked::default() };
            if index == Index::Keyword {
                let commits = Commits::from_fn(|_| at);
                let doubts =
                    document.doubts_above(&View { at: commits, seals: commits }, document.deleted(index, at));
                // The id in a doubt of 0.5.0 may be a sealed filing's.
                stocked.doubts = doubts.map(|it| Doubt { id: None, ..it.1.clone() }).collect();
                stocked.settled = document.settlements(at).iter().map(|it| it.1).collect();
            }
            if document.key == key && stocked != (Stocked { key, ..Stocked::default() }) {
                page.add(stocked);
            }
        }
        Ok(())
    }

    fn list_saved_tombstones(
        &self,
        request: &Inventory,
        page: &mut Page,
        stop: &dyn Fn() -> bool,
    ) -> Result<(), Halt> {
        let &Inventory { index, at, after, .. } = request;
        let saved = self.documents.tombstones.of(index);
        let cold = self.documents.tombstones.cold();
        for (seen, deleted) in (0..).zip(cold.starting_at(after.unwrap_or_default())) {
            if seen % DOCUMENTS_BETWEEN_CHECKS == 0 {
                check(stop)?;
            }
            if page.ends_before(deleted.key) {
                break;
            }
            let last = deleted.tombstones.iter().rfind(|it| it.index == index && it.commit.get() <= at);
            if let Some(last) = last.filter(|_| Some(deleted.key) > after) {
                page.add(Stocked {
                    key: deleted.key,
                    deleted_revision: Some(last.revision.get()),
                    ..Stocked::default()
                });
            }
        }
        for section in saved.files.iter().map(|file| &file.section) {
            for (seen, stored) in (0..).zip(section.starting(|key| Some(key) <= after)) {
                if seen % DOCUMENTS_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let key = DocKey(stored.key);
                if page.ends_before(key) {
                    break;
                } else if stored.commit.get() <= at {
                    page.add(Stocked {
                        key,
                        deleted_revision: Some(stored.revision.get()),
                        ..Stocked::default()
                    });
                }
            }
        }
        Ok(())
    }

    /// The deletes that have been noted since the last checkpoint, applied or not.
    pub fn unsaved_deletes(&self, index: Index) -> Vec<Delete> {
        let (table, saved) = (&self.documents.table, self.checkpointed()[index]);
        let unsaved = |ordinal| {
            let document = table.lock(ordinal);
            let newest = document.tombstone_at(index, Commit::NEVER).filter(|it| it.commit.get() > saved)?;
            Some(Delete { key: document.key, revision: newest.revision.get() })
        };
        (0..table.length()).map(Ordinal).filter_map(unsaved).collect()
    }

    /// The puts of the first keys: at least one, and as many as fit in a reply.
    pub fn export_puts(&self, request: &ExportPuts, stop: &dyn Fn() -> bool) -> Result<Vec<Put>, ReadError> {
        let ExportPuts { index, at, keys } = request;
        self.answer(|| with_index!(self, *index, |store| self.export_index(store, *at, keys, stop)))
    }

    pub fn export_pasts(&self, request: &ExportPasts, stop: &dyn Fn() -> bool) -> Result<Pasts, ReadError> {
        let ExportPasts { index, at, keys } = request;
        self.answer(|| {
            let rows = with_index!(self, *index, |store| self.first_puts(store, at[*index], keys, stop))?;
            // A writer's put may overtake the restored text, so the vectors tell of its correction too.
            let texts = match index {
                Index::Keyword => rows.clone(),
                Index::Dense | Index::Token => self.first_puts(&self.keyword, at.keyword, keys, stop)?,
            };
            let pasts = keys.iter().zip(rows).zip(texts).filter_map(|((&key, row), text)| {
                let (version, Written { corrected, stamp_rise, .. }) = row?;
                let text = text.filter(|(text, _)| text.revision == version.revision);
                let corrected = corrected.or(text.and_then(|(_, written)| written.corrected));
                (corrected.is_some() || stamp_rise > 0).then_some(Past {
                    key,
                    version,
                    corrected,
                    stamp_rise,
                })
            });
            Ok(Pasts(pasts.collect()))
        })
    }

    fn first_puts<F: IndexFormat>(
        &self,
        store: &IndexStore<F>,
        at: Commit,
        keys: &[DocKey],
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Option<(PutVersion, Written)>>, ReadError> {
        let (pinned, table) = (Pinned::new(store, at)?, &self.documents.table);
        let first_put = |key| {
            let ordinal = table.find(key)?;
            let (version, born) =
                table.lock(ordinal).held(F::INDEX, at).map(|it| (it.put_version(), it.born()))?;
            let (segment, row) = pinned.row(ordinal, born).ok()?;
            Some((version, segment.first_put(row)))
        };
        let found = keys.iter().map(|&key| check(stop).map(|()| first_put(key)));
        let found = found.collect::<Result<_, _>>().map_err(Halt::from)?;
        store.snapshot().check_readable(at)?;
        Ok(found)
    }

    fn export_index<F: IndexFormat>(
        &self,
        store: &IndexStore<F>,
        at: Commit,
        keys: &[DocKey],
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Put>, ReadError> {
        let (pinned, table) = (Pinned::new(store, at)?, &self.documents.table);
        let put_of = |key| {
            let ordinal = table.find(key)?;
            let born = table.born_at(ordinal, F::INDEX, at)?;
            let (segment, row) = pinned.row(ordinal, born).ok()?;
            segment.put(row, table, at)
        };
        let (mut puts, mut bytes) = (Vec::new(), 0);
        for &key in keys {
            check(stop).map_err(Halt::from)?;
            let Some(put) = put_of(key) else {
                store.snapshot().check_readable(at)?;
                return Err(ReadError::Invalid(format!(
                    "{} commit {at} lacks a document asked for",
                    F::INDEX
                )));
            };
            bytes += put.id.len() + put.content.len();
            puts.push(put);
            if bytes >= EXPORT_REPLY_BYTES {
                break;
            }
        }
        store.snapshot().check_readable(at)?;
        Ok(puts)
    }
}
