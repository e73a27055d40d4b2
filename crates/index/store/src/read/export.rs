//! One index at one commit, in pages for a backup. They go by key, so any replica can serve the next one.

use tidemark_core::{Commit, DocKey, Index, record::Put};
use tidemark_requests::{ExportPuts, Inventory, ReadError, Stocked};

use super::{Halt, Pinned, check};
use crate::{Store, formats::IndexFormat, index::IndexStore, store::with_index};

/// About a millisecond of work.
const DOCUMENTS_BETWEEN_CHECKS: u32 = 1 << 14;
/// Keeps a heavy thread for some tens of milliseconds, and makes a batch of a good size for a restore.
const EXPORT_REPLY_BYTES: usize = 4 << 20;

impl Store {
    /// One pass over the document table, with memory for two pages.
    pub fn inventory(&self, request: &Inventory, stop: &dyn Fn() -> bool) -> Result<Vec<Stocked>, ReadError> {
        let &Inventory { index, at, after, limit } = request;
        let limit = limit as usize;
        let check_readable = || with_index!(self, index, |store| store.snapshot().check_readable(at));
        check_readable()?;
        let (mut page, mut beyond) = (Vec::new(), None);
        for ordinal in self.documents.table.ordinals() {
            if ordinal.0 % DOCUMENTS_BETWEEN_CHECKS == 0 {
                check(stop).map_err(Halt::from)?;
            }
            let key = self.documents.table.key(ordinal);
            if Some(key) <= after || beyond.is_some_and(|beyond| key >= beyond) {
                continue;
            }
            let document = self.documents.table.lock(ordinal);
            let is_held = document.held(index, at).is_some();
            let deleted_revision = document.tombstone_at(index, at).map(|tombstone| tombstone.revision.get());
            drop(document);
            if is_held || deleted_revision.is_some() {
                page.push(Stocked { key, is_held, deleted_revision });
            }
            if page.len() > 2 * limit {
                beyond = Some(page.select_nth_unstable_by_key(limit, |entry| entry.key).1.key);
                page.truncate(limit);
            }
        }
        page.sort_unstable_by_key(|entry| entry.key);
        page.truncate(limit);
        check_readable()?;
        self.answer(|| Ok(page))
    }

    /// The puts of the first keys: at least one, and as many as fit in a reply.
    pub fn export_puts(&self, request: &ExportPuts, stop: &dyn Fn() -> bool) -> Result<Vec<Put>, ReadError> {
        let ExportPuts { index, at, keys } = request;
        self.answer(|| with_index!(self, *index, |store| self.export_index(store, *at, keys, stop)))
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
