//! The tombstones in a store's files, which stand in for the entries of deleted documents.
//!
//! A tombstone must last for ever, and memory must not grow for ever. So an entry that has nothing left but
//! tombstones is freed once they are all in files. Then for every key, either the table has an entry with all that
//! any readable view needs, or the key has no version and its tombstones are here.
//!
//! A tombstone is first saved in its commit's [segment](section). Once it is past the floor, a [pass](cooling) copies it to
//! the [cold] store, and only then does a merge drop it from the segment. So a crash at any moment loses nothing.

mod cold;
mod cooling;
mod deleted;
mod file;
mod filter;
mod merging;
mod saving;
mod section;

use std::sync::Arc;

use arc_swap::ArcSwap;
pub use cold::{Cold, FOLDER, MANIFEST};
pub use cooling::KeyHalves;
pub use deleted::Deleted;
use file::TombstoneFile;
use parking_lot::Mutex;
pub use section::{DeletedRevision, StoredTombstone, TombstoneSection};
use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, DocKey, Index, PerIndex};

use crate::{
    Store,
    segment::{CommitList, Segment, Span},
    table::{Document, Tombstone},
};

/// A copy of a saved tombstone, in the segment of a put that revived its document.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Carried {
    pub key: DocKey,
    pub tombstone: Tombstone,
}

impl Carried {
    pub fn is_by(&self, commits: &Commits) -> bool {
        self.tombstone.commit.get() <= commits[self.tombstone.index]
    }
}

/// What one segment's file has.
pub struct SavedFile {
    span: Span,
    pub section: TombstoneSection,
    carried: CommitList<Carried>,
}

impl SavedFile {
    /// An estimate, in which the carried ones count as the file's last.
    fn count_through(&self, commit: Commit) -> u64 {
        let carried = if self.span.last <= commit { self.carried.bytes() / size_of::<Carried>() } else { 0 };
        self.section.count_through(self.span, commit) + carried as u64
    }
}

#[derive(Default)]
pub struct Saved {
    /// The files and the cold store have the index's tombstones up to here, apart from those that no readable view needs.
    through: Commit,
    /// By the manifest.
    floor: Commit,
    /// Those that have any tombstones, in commit order.
    pub files: Vec<SavedFile>,
}

/// How the cold store happens to be laid out just now. No answer depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ColdLayout {
    pub stacks: usize,
    pub files: usize,
    /// A document that is in several files counts for each.
    pub stacked_documents: u64,
    pub warm_documents: u64,
    /// Of all three indexes.
    pub tombstones: u64,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

/// A reader must take an index's files before the cold store, which then has all that those have dropped.
#[derive(Default)]
pub struct SavedTombstones {
    saved: PerIndex<ArcSwap<Saved>>,
    cold: ArcSwap<Cold>,
    /// Held through a change to the cold store. It says whether the last write of its manifest failed, or left other files behind.
    changing: Mutex<bool>,
    /// Held while a saved manifest is published, and taken before any index's locks. No sync holds it, so a hung disk can still lend.
    naming: Mutex<()>,
}

impl SavedTombstones {
    /// `segments` are all of the index's up to `through`, which never goes back.
    pub fn publish<F>(&self, index: Index, through: Commit, floor: Commit, segments: &[Arc<Segment<F>>]) {
        let catalogs = segments.iter().map(|segment| &segment.catalog);
        let files = catalogs.filter(|it| it.tombstones.count() + it.carried.bytes() > 0).map(|it| {
            SavedFile { span: it.span, section: it.tombstones.clone(), carried: it.carried.clone() }
        });
        self.saved[index].store(Arc::new(Saved { through, floor, files: files.collect() }));
    }

    /// Its manifest must be on the disk.
    pub fn publish_cold(&self, cold: Arc<Cold>) {
        self.cold.store(cold);
    }

    pub fn of(&self, index: Index) -> Arc<Saved> {
        self.saved[index].load_full()
    }

    pub fn cold(&self) -> Arc<Cold> {
        self.cold.load_full()
    }

    /// The commit up to which the index's segments need not keep their tombstones.
    pub fn cooled(&self, index: Index) -> Commit {
        self.cold.load().through[index]
    }

    pub fn is_empty(&self) -> bool {
        self.saved.values().all(|saved| saved.load().files.is_empty())
            && self.cold.load().files().next().is_none()
    }

    pub fn through(&self) -> Commits {
        self.saved.map(|saved| saved.load().through)
    }

    /// Documents that have nothing but the keys' saved tombstones. Each file that may have a key costs about one cache miss.
    pub fn documents(&self, keys: impl Iterator<Item = DocKey>) -> Vec<Document> {
        let mut documents = Vec::from_iter(keys.map(Document::new));
        let saved = self.saved.map(ArcSwap::load);
        let cold = self.cold.load();
        for (index, saved) in saved.iter() {
            for SavedFile { section, .. } in
                saved.files.iter().filter(|it| it.span.last > cold.through[index])
            {
                documents.iter().for_each(|document| section.prefetch(document.key));
                for document in &mut documents {
                    for stored in section.of(document.key) {
                        document.add_tombstone(stored.of_index(index));
                    }
                }
            }
        }
        for document in &mut documents {
            for tombstone in cold.find(document.key).flat_map(|deleted| deleted.tombstones) {
                document.add_tombstone(tombstone);
            }
        }
        documents
    }

    /// What puts that revive these keys must carry.
    pub fn to_carry(&self, keys: &[DocKey]) -> Vec<Carried> {
        let documents = self.documents(keys.iter().copied());
        let of_each = documents
            .iter()
            .flat_map(|it| it.tombstones().iter().map(|&tombstone| Carried { key: it.key, tombstone }));
        of_each.collect()
    }
}

impl Store {
    pub fn cold_layout(&self) -> ColdLayout {
        let cold = self.documents.tombstones.cold();
        let warm_documents = cold.warm.as_ref().map_or(0, |file| file.documents());
        ColdLayout {
            stacks: cold.stacks.len(),
            files: cold.files().count(),
            stacked_documents: cold.files().map(|file| file.documents()).sum::<u64>() - warm_documents,
            warm_documents,
            tombstones: cold.files().map(|file| file.tombstones()).sum(),
            disk_bytes: cold.bytes(),
            memory_bytes: cold.files().map(|file| file.memory_bytes()).sum(),
        }
    }
}
