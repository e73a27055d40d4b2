//! The batch store's side of the [archive](crate::archive): filling it, and reading from it.

use std::{ops::RangeInclusive, sync::Arc};

use tidemark_core::{
    Commit, SlotRange,
    record::{BatchId, Record},
};
use tidemark_wire::batch::Slice;

use super::{BatchStore, REPLY_BYTES, catalog::Entry};
use crate::{
    archive::{Archive, Page, Place},
    sequencer::one_reply,
};

impl BatchStore {
    pub fn archive(&self) -> &Archive {
        &self.folder.archive
    }

    /// Archives consecutive records, whose batches must not have been released yet. A failure leaves a hole.
    pub async fn add_to_archive(&self, mut records: Vec<Arc<Record>>) {
        let newest = self.archive().newest(self.folder.index);
        records.retain(|record| record.stamp.commit > newest);
        while !records.is_empty() {
            let taken = one_reply(records.iter());
            records.drain(..taken.len());
            let (page, folder) = (self.page_of(taken), self.folder.clone());
            let add =
                move || if folder.is_filling() { Ok(()) } else { folder.archive.add(folder.index, &page) };
            if let Err(error) = self.timed("archive records", add).await {
                tracing::warn!(%error, "cannot archive trimmed records");
            }
        }
    }

    fn page_of(&self, records: Vec<Arc<Record>>) -> Page {
        let catalog = self.shared.catalog.lock();
        let places = records.iter().flat_map(|record| &record.batches).filter_map(|batch| {
            let &Entry { file, offset, ref layout, .. } = catalog.get(batch.id)?;
            Some(Place { id: batch.id, file, offset, bytes: layout.bytes() as u32 })
        });
        let places = places.collect();
        Page::new(records, places)
    }

    /// Some of the archived records after `after`, or none.
    pub async fn archived_records(&self, after: Commit) -> Vec<Arc<Record>> {
        let (folder, _turn) = (self.folder.clone(), self.shared.reads.acquire().await);
        self.env.run(self.folder.lane(), move || folder.archive.records(folder.index, after)).await
    }

    pub(super) async fn fetch_with_archive(
        &self,
        batches: Vec<(BatchId, Option<Entry>)>,
        slots: SlotRange,
        commits: RangeInclusive<Commit>,
    ) -> Vec<Option<Slice>> {
        let (store, _turn) = (self.clone(), self.shared.reads.acquire().await);
        let read = move || {
            let (archive, index) = (store.archive(), store.folder.index);
            let (pages, mut slices, mut bytes) = (archive.pages(index, &commits), Vec::new(), 0);
            for (id, entry) in batches {
                let archived = || archive.read(index, pages.iter().find_map(|page| page.place(id))?, slots);
                let slice = entry.and_then(|entry| store.cut(&entry, slots)).or_else(archived);
                bytes += slice.as_ref().map_or(0, Slice::bytes);
                slices.push(slice);
                if bytes >= REPLY_BYTES {
                    break;
                }
            }
            slices
        };
        self.env.run(self.folder.lane(), read).await
    }
}
