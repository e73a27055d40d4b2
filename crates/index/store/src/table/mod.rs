//! The document table: one entry for each key that has a version, or a recent tombstone, in any index.
//!
//! Each entry has its own lock, held for well under a microsecond, so that neither the appliers nor the
//! searches ever wait long for one another. Entries never move. The table says nothing of where rows lie, so a
//! merge does not touch it.
//!
//! An entry is freed only when no readable commit sees any of its rows, and then serves another key. Rows, gaps and
//! queues may still have its ordinal. That does no harm: the new document's versions are born after all of them.

mod document;
mod doubts;
mod earlier;
mod entry;
mod key_map;
mod lacking;
pub mod packed;
mod removals;
mod tombstone;
mod unusual;
mod varints;
mod version;

use std::sync::{
    OnceLock,
    atomic::{AtomicU32, Ordering},
};

pub use document::{Born, Contender, Document, Joining, Lack};
pub use entry::Sighting;
use entry::{Entry, Locked};
use key_map::KeyMap;
pub use lacking::LackingAt;
use parking_lot::{Mutex, RwLock};
pub use removals::NotedRemoval;
use tidemark_core::{Commit, DocKey, Index, View};
use tidemark_segment::prefetch;
pub use tombstone::{Tombstone, Tombstones, add_tombstone};
use unusual::Unusual;
pub use version::{FixedVersion, Version};

/// A document's place in the table. It differs between replicas and restarts, so no answer may depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ordinal(pub u32);

/// 8 MiB. Smaller chunks would lie among short-lived buffers, and keep their huge pages from being freed.
const CHUNK_ENTRIES: usize = 1 << 17;
/// The first entries have a chunk of their own, so that a small store stays small.
const FIRST_ENTRIES: usize = 1 << 11;
const SHELF_CHUNKS: usize = 1 << 8;
const SHELVES: usize = (1 << 32) / CHUNK_ENTRIES / SHELF_CHUNKS;

/// Enough that growing one part of the key map holds its lock for a fraction of a millisecond.
pub const PARTS: usize = 256;

type Lazy<T> = OnceLock<Box<[T]>>;

fn filled<T: Default>(length: usize) -> Box<[T]> {
    (0..length).map(|_| T::default()).collect()
}

pub struct Table {
    first: Box<[Entry]>,
    shelves: Box<[Lazy<Lazy<Entry>>]>,
    length: AtomicU32,
    keys: Box<[RwLock<KeyMap>]>,
    freed: Mutex<Vec<Ordinal>>,
    pub unusual: Unusual,
}

impl Default for Table {
    fn default() -> Self {
        Self {
            first: filled(FIRST_ENTRIES),
            shelves: filled(SHELVES),
            length: AtomicU32::new(0),
            keys: filled(PARTS),
            freed: Mutex::default(),
            unusual: Unusual::default(),
        }
    }
}

impl Table {
    #[inline]
    fn entry(&self, ordinal: Ordinal) -> &Entry {
        let Some(place) = (ordinal.0 as usize).checked_sub(FIRST_ENTRIES) else {
            return &self.first[ordinal.0 as usize];
        };
        let chunk = place / CHUNK_ENTRIES;
        let shelf = self.shelves[chunk / SHELF_CHUNKS].get_or_init(|| filled(SHELF_CHUNKS));
        &shelf[chunk % SHELF_CHUNKS].get_or_init(|| filled(CHUNK_ENTRIES))[place % CHUNK_ENTRIES]
    }

    /// Unpacks the whole document, which the calls below seldom need to.
    /// No key may be looked up while the guard is held.
    pub fn lock(&self, ordinal: Ordinal) -> Locked<'_> {
        self.entry(ordinal).lock().noting_in(&self.unusual, ordinal)
    }

    #[inline]
    pub fn sight(&self, ordinal: Ordinal, view: &View) -> Sighting {
        self.entry(ordinal).sight(view)
    }

    /// Adds the document to [`Unusual::lacking`], if it belongs there.
    #[inline]
    pub fn note_if_lacking(&self, ordinal: Ordinal) {
        self.entry(ordinal).note_if_lacking(&self.unusual, ordinal);
    }

    /// The birth of the version that the index holds at `commit`, whatever the other indexes have deleted.
    #[inline]
    pub fn born_at(&self, ordinal: Ordinal, index: Index, commit: Commit) -> Option<Commit> {
        self.entry(ordinal).born_at(index, commit)
    }

    /// Whether the entry's line alone proves that the index shows a version at `commit`, under any seals.
    #[inline]
    pub fn surely_shows(&self, ordinal: Ordinal, index: Index, commit: Commit) -> bool {
        self.entry(ordinal).surely_shows(index, commit)
    }

    pub fn key(&self, ordinal: Ordinal) -> DocKey {
        self.entry(ordinal).key()
    }

    #[inline]
    pub fn prefetch(&self, ordinal: Ordinal) {
        prefetch(self.entry(ordinal));
    }

    /// Asks for what does not fit the entry's line. It reads that line, which should have been asked for earlier.
    pub fn prefetch_spilled(&self, ordinal: Ordinal) {
        self.entry(ordinal).prefetch_spilled();
    }

    pub fn has_only_tombstones(&self, ordinal: Ordinal) -> bool {
        self.entry(ordinal).has_only_tombstones()
    }

    /// How many entries there are, in use or freed.
    pub fn length(&self) -> u32 {
        self.length.load(Ordering::Acquire)
    }

    pub fn in_use(&self) -> u32 {
        let freed = self.freed.lock().len() as u32;
        self.length() - freed
    }

    pub fn find(&self, key: DocKey) -> Option<Ordinal> {
        self.find_in(&self.key_map(key).read(), key)
    }

    /// Adds a document that has no version, unless its key has an entry.
    pub fn find_or_add(&self, document: Document) -> Ordinal {
        let key = document.key;
        let mut map = self.key_map(key).write();
        self.find_in(&map, key).unwrap_or_else(|| {
            let freed = self.freed.lock().pop();
            let ordinal = freed.unwrap_or_else(|| Ordinal(self.length.fetch_add(1, Ordering::AcqRel)));
            assert!(ordinal.0 < u32::MAX, "a partition holds fewer than 2^32 documents");
            self.entry(ordinal).set_key(key);
            if !document.is_blank() {
                *self.lock(ordinal) = document;
            }
            map.insert(tag(key), ordinal);
            ordinal
        })
    }

    /// Nobody may be about to change the entry.
    pub fn free(&self, ordinal: Ordinal) {
        let key = self.key(ordinal);
        self.key_map(key).write().remove(tag(key), ordinal);
        self.entry(ordinal).clear(&self.unusual, ordinal);
        self.unusual.note_seals(ordinal, &Document::default());
        self.freed.lock().push(ordinal);
    }

    /// Adds all the keys of one part that has none yet. They must differ. Returns the first of their ordinals, which
    /// follow one another.
    pub fn add_part(&self, part: usize, keys: &[DocKey]) -> Ordinal {
        let first = self.length.fetch_add(keys.len() as u32, Ordering::AcqRel);
        let mut map = self.keys[part].write();
        map.reserve(keys.len());
        for (ordinal, &key) in (first..).map(Ordinal).zip(keys) {
            self.entry(ordinal).set_key(key);
            map.insert(tag(key), ordinal);
        }
        Ordinal(first)
    }

    /// [`Self::find`] for each key. It asks for entries well before it reads them, and leaves them cached.
    pub fn find_all(&self, keys: impl Iterator<Item = DocKey> + Clone) -> Vec<Option<Ordinal>> {
        const AHEAD: usize = 8;
        let prefetch_slot = |key| self.key_map(key).read().prefetch(tag(key));
        let prefetch_entry = |key| {
            let likely = self.key_map(key).read().tagged(tag(key)).next();
            likely.inspect(|&ordinal| self.prefetch(ordinal));
        };
        let (mut far, mut near) = (keys.clone(), keys.clone());
        far.by_ref().take(2 * AHEAD).for_each(prefetch_slot);
        near.by_ref().take(AHEAD).for_each(prefetch_entry);
        let find = |key| {
            far.next().into_iter().for_each(prefetch_slot);
            near.next().into_iter().for_each(prefetch_entry);
            self.find(key).inspect(|&ordinal| self.prefetch_spilled(ordinal))
        };
        keys.map(find).collect()
    }

    fn key_map(&self, key: DocKey) -> &RwLock<KeyMap> {
        &self.keys[part_of(key)]
    }

    fn find_in(&self, map: &KeyMap, key: DocKey) -> Option<Ordinal> {
        map.tagged(tag(key)).find(|&ordinal| self.key(ordinal) == key)
    }
}

/// Which of the key map's [`PARTS`] has the key.
pub fn part_of(key: DocKey) -> usize {
    usize::from(key.0[7]) % PARTS
}

/// Bits of the key that neither the partition nor the codebook moves depend on.
pub fn tag(key: DocKey) -> u32 {
    // One load. LLVM 22 can widen a number that is put together from bytes wrongly: journal/guided-build-fault.md.
    (u128::from_le_bytes(key.0) >> 64) as u32
}
