//! The store as a whole: opening, positions and upkeep.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU64},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::{Commit, CommitStamp, Commits, Index, Level, PerIndex};
use tidemark_env::{Disk, state_file};
use tidemark_keyword::Tally;
use tidemark_requests::Progress;
use tidemark_segment::Guard;
use tidemark_vector::{DenseSegment, Generation, TokenSegment};

use crate::{
    StoreConfig, StoreError,
    cell_table::Tabler,
    documents::Documents,
    formats::KeywordFormat,
    index::{self, IndexStore, Reopened, Shared},
    projection::Projector,
    read::{Budget, LongTexts},
    stages::{Cards, Links},
    view::{RecentViews, Screens},
};

/// The file in a store's folder in which its shard lists the forced recoveries that it has passed. Without that, the
/// store's commit numbers can't be trusted, so damage to it is damage to the store.
pub const RECOVERIES_FILE: &str = "recoveries";

fn recoveries_path() -> String {
    format!("{}/{RECOVERIES_FILE}", index::FOLDER)
}

/// Runs the same code on whichever index is named.
macro_rules! with_index {
    ($store:expr, $index:expr, |$name:ident| $body:expr) => {
        match $index {
            Index::Keyword => {
                let $name = &$store.keyword;
                $body
            }
            Index::Dense => {
                let $name = &$store.dense;
                $body
            }
            Index::Token => {
                let $name = &$store.token;
                $body
            }
        }
    };
}
pub(crate) use with_index;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Small, quick merges of segments that have not been checkpointed. They never fail.
    Memory,
    /// Merges of files, which may take many seconds.
    Disk,
    /// Merges of the files that are saved while a large merge runs. At other times it does nothing.
    NewFiles,
}

/// How one index happens to be stored just now. No answer depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub segments: usize,
    /// Dead ones too.
    pub rows: u64,
    /// Those in segments. [`Store::cold_layout`] has the others.
    pub tombstones: u64,
    pub bytes: u64,
}

pub struct Store {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) guard: Arc<Guard>,
    pub(crate) config: StoreConfig,
    pub(crate) documents: Arc<Documents>,
    pub(crate) keyword: IndexStore<KeywordFormat>,
    pub(crate) dense: IndexStore<DenseSegment>,
    pub(crate) token: IndexStore<TokenSegment>,
    pub(crate) tally: Tally,
    /// Held through the tally's upkeep, so that a second caller does not repeat it.
    pub(crate) tally_upkeep: Mutex<()>,
    pub(crate) recent_views: RecentViews,
    pub(crate) screens: Screens,
    pub(crate) long_texts: LongTexts,
    /// For sorts, groups and facets.
    pub(crate) orderings: Budget,
    pub(crate) projector: Projector,
    pub(crate) tabler: Tabler,
    pub(crate) links: Links,
    pub(crate) lone_dense_rows: AtomicU64,
    pub(crate) cards: Cards,
    /// The files that this round of scrubbing has yet to verify, each with its index unless it is the cold store's.
    unscrubbed: Mutex<BTreeMap<String, Option<Index>>>,
    /// How many of the writes by other programs have been looked into.
    pub(crate) verified_writes: AtomicU64,
    pub(crate) verifying_writes: Mutex<()>,
}

impl Store {
    /// Opens each index at its last checkpoint, or empty if it has none.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Self, StoreError> {
        let config = StoreConfig { level: Self::migrate(&disk, &config, None, &|_| ())?, ..config };
        let guard = Arc::new(config.level.apply(|| Guard::new(disk.clone())));
        index::checked(&guard, || Self::read_files(disk, guard.clone(), config))?
    }

    fn read_files(disk: Arc<dyn Disk>, guard: Arc<Guard>, config: StoreConfig) -> Result<Self, StoreError> {
        let recoveries = recoveries_path();
        state_file::load::<()>(&*disk, &recoveries, u32::MAX).map_err(StoreError::state_file(&recoveries))?;
        let shared =
            Shared { disk, guard, config, documents: Arc::default(), large_merge_turn: Arc::default() };
        let Reopened { keyword, dense, token, tally } = index::reopen(&shared)?;
        let Shared { disk, guard, config, documents, .. } = shared;
        let has_rows = !keyword.snapshot().segments.is_empty();
        let store = Self {
            disk,
            guard,
            config,
            documents,
            keyword,
            dense,
            token,
            tally,
            tally_upkeep: Mutex::default(),
            projector: Projector::new(has_rows),
            tabler: Tabler::new(has_rows),
            lone_dense_rows: Default::default(),
            recent_views: RecentViews::default(),
            screens: Screens::default(),
            long_texts: LongTexts::default(),
            orderings: Budget::default(),
            links: Links::default(),
            cards: Cards::default(),
            unscrubbed: Mutex::default(),
            verified_writes: AtomicU64::new(0),
            verifying_writes: Mutex::default(),
        };
        store.remove_unnamed_tombstone_files().map(|()| store)
    }

    /// Makes what the first searches would otherwise have to do without: cards, samples and the copies of fields.
    pub fn warm_up(&self) -> Result<(), StoreError> {
        self.checked(|| {
            self.catch_up_cards();
            for segment in self.keyword.snapshot().segments.iter() {
                segment.sample(&self.config);
            }
            self.refresh_table();
            self.refresh_projections(None);
        })
    }

    /// Removes a store's files. No store may be open on the disk.
    pub fn wipe(disk: &dyn Disk) -> Result<(), StoreError> {
        disk.remove(index::FOLDER).and_then(|()| disk.sync_dir("")).map_err(StoreError::io(index::FOLDER))
    }

    /// A level whose words it has. It answers searches only by those.
    pub fn level(&self) -> Level {
        self.config.level
    }

    /// How far each index's deletes and doubts have been noted.
    pub fn sealed(&self) -> Commits {
        PerIndex::from_fn(|index| with_index!(self, index, |store| store.sealed()))
    }

    pub fn applied(&self) -> Commits {
        PerIndex::from_fn(|index| with_index!(self, index, |store| store.snapshot().applied.commit))
    }

    /// Where a restart would begin.
    pub fn checkpointed(&self) -> Commits {
        PerIndex::from_fn(|index| with_index!(self, index, |store| store.checkpointed()))
    }

    /// The floors: every commit from here to [`Self::applied`] is readable, and held ones before.
    pub fn oldest(&self) -> Commits {
        PerIndex::from_fn(|index| with_index!(self, index, |store| store.snapshot().retention.floor))
    }

    /// The stamp of a commit that is readable, or sealed and not yet applied.
    pub fn stamp(&self, index: Index, commit: Commit) -> Option<CommitStamp> {
        with_index!(self, index, |store| store.stamp(commit))
    }

    pub fn sealed_stamp(&self, index: Index) -> CommitStamp {
        with_index!(self, index, |store| store.sealed_stamp())
    }

    /// The memory that the next checkpoint will free.
    pub fn unsaved_bytes(&self, index: Index) -> u64 {
        with_index!(self, index, |store| store.snapshot().unsaved_bytes())
    }

    pub fn layout(&self, index: Index) -> Layout {
        with_index!(self, index, |store| {
            let snapshot = store.snapshot();
            let segments = || snapshot.segments.iter();
            Layout {
                segments: segments().len(),
                rows: segments().map(|segment| u64::from(segment.rows())).sum(),
                tombstones: segments().map(|segment| segment.catalog.tombstones.count() as u64).sum(),
                bytes: snapshot.bytes(),
            }
        })
    }

    /// How much of what they read searches and merges have had to verify. It stands still while the data is in memory.
    pub fn verified_bytes(&self) -> u64 {
        self.guard.verified_bytes()
    }

    /// The size of the document table, in entries that are in use or wait to be used again.
    pub fn table_entries(&self) -> u32 {
        self.documents.table.length()
    }

    /// Of the segments, which searches want cached.
    pub(crate) fn bytes(&self) -> u64 {
        self.keyword.snapshot().bytes() + self.dense.snapshot().bytes() + self.token.snapshot().bytes()
    }

    /// `ready` and `room` are left for the caller. `held_bytes` is as of the last upkeep of [`Tier::Disk`].
    pub fn progress(&self) -> Progress {
        let mut progress = Progress { slots: Some(self.config.shape.slots), ..Progress::default() };
        for index in Index::ALL {
            with_index!(self, index, |store| {
                let snapshot = store.snapshot();
                progress.applied[index] = snapshot.applied;
                progress.sealed[index] = store.sealed_stamp();
                progress.oldest[index] = snapshot.retention.floor;
                progress.documents[index] = snapshot.documents;
                progress.disk_bytes += snapshot.bytes();
                progress.held_bytes += store.held_bytes();
                if index == Index::Dense {
                    progress.generations = snapshot.assignments.at(snapshot.applied.commit).generations();
                }
            });
        }
        progress.doubts = self.documents.table.unusual.withheld.count();
        progress.doubts_of_upgrade = self.documents.table.unusual.withheld_by_upgrade.count();
        progress.disk_bytes += self.documents.tombstones.cold().bytes();
        progress
    }

    /// The memory that distinct words and names of fields take. None of it can be paged out.
    pub fn vocabulary_bytes(&self) -> u64 {
        let snapshot = self.keyword.snapshot();
        self.tally.bytes_of_words()
            + snapshot.segments.iter().map(|it| it.format.fields.bytes_of_names()).sum::<u64>()
    }

    pub fn codebook(&self, generation: Generation) -> Option<Bytes> {
        self.dense.snapshot().assignments.codebooks.get(&generation).map(|codebook| codebook.bytes().clone())
    }

    /// Makes one merge if one is due. Returns whether to call again at once, rather than after a pause.
    pub fn maintain(&self, index: Index, tier: Tier) -> Result<bool, StoreError> {
        if tier == Tier::NewFiles && !with_index!(self, index, |store| store.is_in_large_merge()) {
            return Ok(false);
        }
        if tier != Tier::Memory {
            self.checked(|| self.guard.fit_to_memory(self.bytes()))?;
        }
        self.checked(|| match (index, tier) {
            (Index::Keyword, Tier::Memory) => {
                self.catch_up_projections();
                Ok(self.keyword.merge_in_memory())
            }
            (Index::Dense, Tier::Memory) => {
                let has_merged = self.dense.merge_in_memory();
                if !has_merged {
                    self.make_small_copies();
                }
                Ok(has_merged)
            }
            (Index::Token, Tier::Memory) => Ok(self.token.merge_in_memory()),
            (Index::Dense, Tier::Disk | Tier::NewFiles) => {
                self.refresh_table();
                self.refresh_projections(None);
                // Without its copy of the fields, a large segment makes filtered searches several times dearer.
                self.dense.merge_on_disk(self.headroom()?, |merged| self.refresh_projections(Some(merged)))
            }
            (Index::Keyword, Tier::Disk | Tier::NewFiles) => {
                let merged = self.keyword.merge_on_disk(self.headroom()?, |merged| {
                    let segments = self.keyword.snapshot().segments.clone();
                    let in_use = Vec::from_iter(segments.iter().map(|segment| &segment.format.fields));
                    merged.format.fields.warm_like(&in_use);
                    merged.sample(&self.config);
                });
                Ok(merged? | self.maintain_tally())
            }
            (Index::Token, Tier::Disk | Tier::NewFiles) => {
                // This index has the least merging to do. On a full disk, either job may make room for the other.
                let cooled = self.maintain_tombstones();
                Ok(self.token.merge_on_disk(self.headroom()?, |_| ())? | cooled?)
            }
        })?
    }

    /// Makes the index's applied commits durable, and returns the last of them.
    pub fn checkpoint(&self, index: Index) -> Result<Commit, StoreError> {
        self.ensure_sound()?;
        let headroom = self.headroom()?;
        let merge_bytes = |free_bytes| {
            let of_index =
                |index| with_index!(self, index, |store| store.freeing_merge_bytes(free_bytes, headroom));
            Index::ALL.into_iter().map(of_index).max().unwrap_or(0)
        };
        with_index!(self, index, |store| store.checkpoint(&merge_bytes))
    }

    /// Verifies one file against its checksum, on the device and as it is mapped. Successive calls go round them all.
    ///
    /// A round takes only the files that were there when it began, so it ends however quickly new ones are saved.
    pub fn scrub(&self) -> Result<(), StoreError> {
        let mut unscrubbed = self.unscrubbed.lock();
        let mut files =
            BTreeMap::from_iter(self.documents.tombstones.cold().paths().map(|path| (path, None)));
        for index in Index::ALL {
            let paths = with_index!(self, index, |store| store.paths());
            files.extend(paths.into_iter().map(|path| (path, Some(index))));
        }
        unscrubbed.retain(|path, _| files.contains_key(path));
        if unscrubbed.is_empty() {
            self.scrub_recoveries()?;
            *unscrubbed = files;
        }
        let Some((path, index)) = unscrubbed.pop_first() else { return Ok(()) };
        match index {
            Some(index) => with_index!(self, index, |store| store.scrub(&path)),
            None => self.scrub_tombstones(&path),
        }
    }

    /// No manifest names this file. It is too small to need a turn of its own, so it is verified between two rounds.
    fn scrub_recoveries(&self) -> Result<(), StoreError> {
        let path = recoveries_path();
        match self.disk.open(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            file => index::verify_on_device(&path, &*file.map_err(StoreError::reading(&path))?),
        }
    }
}
