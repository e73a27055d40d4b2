//! What the three indexes share: the document table, the gaps that are kept in step with it, and the
//! [tombstones](crate::tombstones) that stand in for the entries which it frees.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tidemark_core::{
    Commit, CommitStamp, Commits, DocKey, Doubt, Index, Settled, SlotRange,
    record::{Delete, Record},
};

use crate::{
    doubt_log::DoubtLog,
    gaps::{Event, Gaps},
    table::{Born, Contender, Document, Joining, NotedRemoval, Ordinal, Table},
    tombstones::SavedTombstones,
};

/// Keys that are looked up, or entries that are freed, under one taking of the lock: about 0.1 ms of work.
const BATCH: usize = 256;
/// Entries that could not be freed within this time are left for the sweep's next round.
const FREEING_PATIENCE: Duration = Duration::from_millis(5);
/// Each step of applying looks at this many entries for ones to free, and at this many more for each of its
/// tombstones. With one in each index, a steady stream of deletes leaves about one entry in 24 waiting.
const SWEPT_A_STEP: usize = 2048;
const SWEPT_A_TOMBSTONE: usize = 8;

#[derive(Default)]
pub struct Documents {
    pub table: Table,
    pub gaps: Gaps,
    pub doubt_log: DoubtLog,
    pub tombstones: SavedTombstones,
    /// Each index's oldest readable commit by its manifest. Not even a restart makes an older one readable.
    pub oldest_saved: Mutex<Commits>,
    last_release: AtomicU64,
    /// The table has all the doubts up to this keyword commit.
    pub doubts_through: Mutex<Commit>,
    /// Shared from the finding of an entry until it has been changed, and exclusive while entries are freed.
    freeing: RwLock<()>,
    /// Shared by the sweeps that free entries, which skip their turn while it is exclusive.
    may_free: RwLock<()>,
    /// Where the sweep for entries to free has got to.
    swept: Mutex<Ordinal>,
}

impl Documents {
    /// Calls `change` with the entry of each item's key, which is made if there is none. The ordinal stays the
    /// document's during that call, and then for as long as it has a version or a tombstone that is not in a file.
    pub fn with_entries<T>(
        &self,
        items: &[T],
        key: impl Fn(&T) -> DocKey + Copy,
        mut change: impl FnMut(&T, Ordinal),
    ) {
        for batch in items.chunks(BATCH) {
            let (_not_freeing, keys) = (self.freeing.read(), batch.iter().map(key));
            let found = self.table.find_all(keys.clone());
            let absent = keys.zip(&found).filter(|(_, found)| found.is_none()).map(|(key, _)| key);
            // Other threads will rely on the new entries, so what they are made from is verified first.
            let mut absent =
                tidemark_segment::checked_apart(|| self.tombstones.documents(absent)).into_iter();
            for (item, found) in batch.iter().zip(found) {
                let add = || self.table.find_or_add(absent.next().expect("each absent key has a document"));
                change(item, found.unwrap_or_else(add));
            }
        }
    }

    /// Shows all that is known of a key, with its ordinal if it has an entry.
    pub fn look_up<T>(&self, key: DocKey, show: impl FnOnce(&Document, Option<Ordinal>) -> T) -> T {
        if let Some(ordinal) = self.table.find(key) {
            let document = self.table.lock(ordinal);
            // It may have been freed since it was found.
            if document.key == key && !document.is_blank() {
                return show(&document, Some(ordinal));
            }
        }
        show(&self.tombstones.documents(std::iter::once(key))[0], None)
    }

    /// No entry is freed while the result lives. Nothing waits for it.
    pub fn keep_entries(&self) -> RwLockWriteGuard<'_, ()> {
        self.may_free.write()
    }

    /// Goes on round the table, and frees the entries that have nothing but tombstones which are in files.
    pub fn free_deleted(&self, new_tombstones: usize) {
        let Some(_may_free) = self.may_free.try_read().filter(|_| !self.tombstones.is_empty()) else {
            return;
        };
        let (through, length) = (self.tombstones.through(), self.table.length());
        let count = (SWEPT_A_STEP + SWEPT_A_TOMBSTONE * new_tombstones).min(length as usize) as u32;
        let ordinals = {
            let mut swept = self.swept.lock();
            let (start, end) = (swept.0, swept.0.saturating_add(count).min(length));
            swept.0 = if end == length { 0 } else { end };
            (start..end).map(Ordinal)
        };
        let deleted = Vec::from_iter(ordinals.filter(|&ordinal| self.table.has_only_tombstones(ordinal)));
        // No doubt or removal is ever looked up in a file, so an entry stays for as long as a readable view needs one.
        let oldest = *self.oldest_saved.lock();
        let is_saved = |document: &Document| {
            document.has_deleted_all_removed(&oldest)
                && !document.needs_doubts(oldest.keyword)
                && document
                    .tombstones()
                    .iter()
                    .all(|tombstone| tombstone.commit.get() <= through[tombstone.index])
        };
        for batch in deleted.chunks(BATCH) {
            // A look-up may be waiting for the disk. Waiting here would hold up every other, and with them all sealing.
            let Some(_freeing) = self.freeing.try_write_for(FREEING_PATIENCE) else { return };
            for &ordinal in batch {
                if self.table.has_only_tombstones(ordinal) && is_saved(&self.table.lock(ordinal)) {
                    self.table.free(ordinal);
                }
            }
        }
    }

    /// Notes one commit's deletes, as [`own_deletes`] gives them.
    pub fn delete(&self, index: Index, commit: Commit, deletes: &[Delete]) {
        let key = |delete: &Delete| delete.key;
        self.with_entries(deletes, key, |&Delete { revision, .. }, ordinal| {
            let mut document = self.table.lock(ordinal);
            if revision > document.deleted(index, commit) {
                let before = self.gaps.before(&document);
                document.insert_tombstone(index, commit, revision);
                self.gaps.after_delete(ordinal, &document, &before, (index, commit), revision);
            }
        });
    }

    /// Notes a doubt of the newest keyword commit that has been sealed.
    pub fn doubt(&self, ordinal: Ordinal, commit: Commit, doubt: &Doubt) {
        self.doubt_log.note(commit, ordinal);
        self.add_fact(ordinal, Event::delete(Index::Keyword, commit), |it| it.add_doubt(commit, doubt));
    }

    /// The same for a settlement.
    pub fn settle(&self, ordinal: Ordinal, commit: Commit, settled: &Settled) {
        self.last_release.fetch_max(commit.0, Ordering::Release);
        self.doubt_log.note(commit, ordinal);
        self.add_fact(ordinal, Event::put(Index::Keyword, commit), |it| it.add_settled(commit, settled));
    }

    pub fn remove(&self, ordinal: Ordinal, removal: NotedRemoval) {
        self.add_fact(ordinal, Event::put(removal.index, removal.commit), |it| it.add_removal(removal));
    }

    fn add_fact(&self, ordinal: Ordinal, event: Event, add: impl FnOnce(&mut Document)) {
        let mut document = self.table.lock(ordinal);
        let before = self.gaps.before(&document);
        add(&mut document);
        self.gaps.after_fact(ordinal, &document, &before, event);
    }

    /// The last commit that settled a doubt, and so may have brought rows back.
    pub fn last_release(&self) -> Commit {
        Commit(self.last_release.load(Ordering::Acquire))
    }

    /// Applies a put. Returns nothing if it lost.
    pub fn put(
        &self,
        index: Index,
        stamp: &CommitStamp,
        ordinal: Ordinal,
        put: Contender<'_>,
        joining: &Joining,
    ) -> Option<Born> {
        self.gaps.around_put(&self.table, ordinal, || {
            let mut document = self.table.lock(ordinal);
            let before = self.gaps.before(&document);
            let born = document.put(index, stamp, put, joining)?;
            self.gaps.after_put(ordinal, &document, &before, index, &born);
            Some(born)
        })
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
