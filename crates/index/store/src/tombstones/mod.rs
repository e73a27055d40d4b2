//! The tombstones in a store's files, which stand in for the entries of deleted documents.
//!
//! A tombstone must last for ever, and memory must not grow for ever. So an entry that has nothing left but
//! tombstones is freed once they are all in files. Then for every key, either the table has an entry with all that
//! any readable view needs, or the key has no version and its tombstones are here. Nothing is ever moved or
//! removed from a file on that account, so a crash at any moment loses nothing.

mod section;

use std::sync::Arc;

use arc_swap::ArcSwap;
pub use section::{DeletedRevision, StoredTombstone, TombstoneSection};
use tidemark_core::{Commit, Commits, DocKey, Index, PerIndex};

use crate::{segment::Segment, table::Document};

#[derive(Default)]
pub struct Saved {
    /// The sections have the index's tombstones up to here, apart from those that no readable view needs.
    through: Commit,
    /// In commit order. None is empty.
    pub sections: Vec<TombstoneSection>,
}

#[derive(Default)]
pub struct SavedTombstones(PerIndex<ArcSwap<Saved>>);

impl SavedTombstones {
    /// `files` are all of the index's segments up to `through`, which never goes back.
    pub fn publish<F>(&self, index: Index, through: Commit, files: &[Arc<Segment<F>>]) {
        let sections =
            files.iter().map(|file| &file.catalog.tombstones).filter(|section| section.count() > 0);
        self.0[index].store(Arc::new(Saved { through, sections: sections.cloned().collect() }));
    }

    pub fn of(&self, index: Index) -> Arc<Saved> {
        self.0[index].load_full()
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(|saved| saved.load().sections.is_empty())
    }

    pub fn through(&self) -> Commits {
        self.0.map(|saved| saved.load().through)
    }

    /// The documents of keys that were just found to have no entry. Each file costs a key about one cache miss.
    pub fn documents(&self, keys: impl Iterator<Item = DocKey>) -> Vec<Document> {
        let mut documents = Vec::from_iter(keys.map(Document::new));
        for index in Index::ALL {
            for section in &self.0[index].load().sections {
                documents.iter().for_each(|document| section.prefetch(document.key));
                for document in &mut documents {
                    for stored in section.of(document.key) {
                        document.add_tombstone(stored.of_index(index));
                    }
                }
            }
        }
        documents
    }
}
