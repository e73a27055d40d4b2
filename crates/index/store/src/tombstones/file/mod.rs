//! A file of [deleted documents](Deleted), sorted by key.
//!
//! It is never mapped, since a page fault would make searches verify their own files again. Each part
//! has a CRC-32 of its own, and is checked whenever it is read.
//!
//! | Part | Contents | Read |
//! | --- | --- | --- |
//! | Block | 128 documents | For each look-up that passes the filter |
//! | Summary, after each *group* of 128 blocks | Each block's first key and end, and a Bloom filter of the group's keys | When a look-up needs it, unless it has been kept |
//! | Directory, at the end | Each group's first key and place. Its length and a CRC-32 of the whole file follow | On opening |

mod write;

use std::{
    borrow::Cow,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::DocKey;
use tidemark_env::{Disk, File, state_file};
use tidemark_segment::{Damaged, Guard};
pub use write::FileWriter;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U32, U64},
};

use super::{Deleted, cold, filter::probe};
use crate::StoreError;

/// Unit tests get several groups from a few thousand keys.
const BLOCK_DOCUMENTS: usize = if cfg!(test) { 8 } else { 128 };
const GROUP_BLOCKS: usize = if cfg!(test) { 16 } else { 128 };
/// With the blocks' first keys, a summary then takes 1.76 bytes a document.
const KEYS_A_WORD: usize = 5;
/// The directory's length and the file's checksum.
const FOOTER_BYTES: u64 = 8;
/// The summaries of 300 million documents. Tombstones last for ever, so any further ones are read for each look-up.
const MOST_KEPT_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 512 << 20 };

/// The size of the summaries that all the process's files keep.
static KEPT_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Default, Serialize, Deserialize)]
struct Directory {
    documents: u64,
    tombstones: u64,
    groups: Vec<Group>,
}

#[derive(Serialize, Deserialize)]
struct Group {
    first: DocKey,
    block_count: u32,
    /// Where its blocks begin. They end at the summary.
    start: u64,
    summary: Range<u64>,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Block {
    first: [u8; 16],
    /// From the group's start.
    end: U32,
}

#[derive(Clone)]
struct Summary {
    blocks: Box<[Block]>,
    filter: Box<[U64]>,
}

impl Summary {
    fn bytes(&self) -> u64 {
        (size_of_val(&*self.blocks) + size_of_val(&*self.filter)) as u64
    }

    fn may_have(&self, key: DocKey) -> bool {
        let (word, bits) = probe(key, self.filter.len());
        self.filter[word].get() & bits == bits
    }

    /// The block that would have a key of the group.
    fn place_of(&self, key: DocKey) -> usize {
        self.blocks.partition_point(|block| block.first <= key.0).saturating_sub(1)
    }

    fn span(&self, place: usize) -> Range<u64> {
        let end = |place: usize| u64::from(self.blocks[place].end.get());
        place.checked_sub(1).map_or(0, end)..end(place)
    }
}

/// A part without the checksum that it ends in, if that is right.
fn verified(part: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = part.split_last_chunk()?;
    (crc32fast::hash(contents) == u32::from_le_bytes(*checksum)).then_some(contents)
}

/// A read that fails stops the store and finds nothing, so every use must be a checked job.
pub struct TombstoneFile {
    pub number: u64,
    pub bytes: u64,
    file: Arc<dyn File>,
    guard: Arc<Guard>,
    directory: Directory,
    /// One for each group.
    summaries: Box<[OnceLock<Summary>]>,
}

impl TombstoneFile {
    pub fn open(disk: &dyn Disk, guard: &Arc<Guard>, number: u64) -> Result<Self, StoreError> {
        let path = cold::file_path(number);
        let file = disk.open(&path).map_err(StoreError::reading(&path))?;
        let bytes = file.size().map_err(StoreError::io(&path))?;
        let before = |end: u64, length: u64| {
            let start =
                end.checked_sub(length).ok_or(Damaged::Checksum).map_err(StoreError::damaged(&path))?;
            file.read_at(start, length as usize).map_err(StoreError::io(&path))
        };
        let footer = before(bytes, FOOTER_BYTES)?;
        let length = u32::from_le_bytes(*footer.first_chunk().expect("it was read whole"));
        let directory: Directory =
            state_file::decode(&path, cold::VERSION, &before(bytes - FOOTER_BYTES, length.into())?)
                .map_err(StoreError::state_file(&path))?;
        let summaries = directory.groups.iter().map(|_| OnceLock::new()).collect();
        Ok(Self { number, bytes, file, guard: guard.clone(), directory, summaries })
    }

    pub fn documents(&self) -> u64 {
        self.directory.documents
    }

    pub fn tombstones(&self) -> u64 {
        self.directory.tombstones
    }

    /// What its summaries take so far.
    pub fn memory_bytes(&self) -> u64 {
        self.summaries.iter().flat_map(OnceLock::get).map(Summary::bytes).sum()
    }

    pub fn find(&self, key: DocKey) -> Option<Deleted> {
        let group = self.directory.groups.partition_point(|group| group.first <= key).checked_sub(1)?;
        let summary = self.summary(group).filter(|summary| summary.may_have(key))?;
        let place = summary.place_of(key);
        self.read_blocks(group, &summary, place..place + 1).into_iter().find(|deleted| deleted.key == key)
    }

    /// The documents from a key on.
    pub fn starting_at(&self, key: DocKey) -> Box<dyn Iterator<Item = Deleted> + '_> {
        let groups = &self.directory.groups;
        let first = groups.partition_point(|group| group.first <= key).saturating_sub(1);
        let of_group = move |group| {
            let summary = self.summary(group)?;
            Some(self.read_blocks(group, &summary, summary.place_of(key)..summary.blocks.len()))
        };
        Box::new((first..groups.len()).map_while(of_group).flatten().skip_while(move |it| it.key < key))
    }

    pub fn all(&self) -> Box<dyn Iterator<Item = Deleted> + '_> {
        self.starting_at(DocKey::default())
    }

    fn summary(&self, group: usize) -> Option<Cow<'_, Summary>> {
        let Group { block_count, summary, .. } = &self.directory.groups[group];
        let read = || {
            let bytes = self.read(summary.clone())?;
            let (blocks, filter) =
                <[Block]>::ref_from_prefix_with_elems(verified(&bytes)?, *block_count as usize).ok()?;
            let filter = <[U64]>::ref_from_bytes(filter).ok()?;
            (!blocks.is_empty() && !filter.is_empty())
                .then(|| Summary { blocks: blocks.into(), filter: filter.into() })
        };
        match self.summaries[group].get() {
            Some(kept) => Some(Cow::Borrowed(kept)),
            None => Some(self.keep_if_room(group, self.or_condemn(read())?)),
        }
    }

    fn keep_if_room(&self, group: usize, summary: Summary) -> Cow<'_, Summary> {
        if KEPT_BYTES.load(Relaxed) + summary.bytes() > MOST_KEPT_BYTES {
            return Cow::Owned(summary);
        }
        Cow::Borrowed(self.summaries[group].get_or_init(|| {
            KEPT_BYTES.fetch_add(summary.bytes(), Relaxed);
            summary
        }))
    }

    fn read_blocks(&self, group: usize, summary: &Summary, places: Range<usize>) -> Vec<Deleted> {
        let read = || {
            let start = self.directory.groups[group].start;
            let skipped = summary.span(places.start).start;
            let bytes = self.read(start + skipped..start + summary.span(places.end - 1).end)?;
            let mut all = Vec::with_capacity(places.len() * BLOCK_DOCUMENTS);
            for place in places {
                let Range { start, end } = summary.span(place);
                let span = start.checked_sub(skipped)? as usize..end.checked_sub(skipped)? as usize;
                let mut rest = verified(bytes.get(span)?)?;
                let mut previous = DocKey(summary.blocks[place].first);
                while !rest.is_empty() {
                    let deleted = Deleted::decode(previous, &mut rest)?;
                    previous = deleted.key;
                    all.push(deleted);
                }
            }
            Some(all)
        };
        self.or_condemn(read()).unwrap_or_default()
    }

    fn read(&self, Range { start, end }: Range<u64>) -> Option<Bytes> {
        let length = end.checked_sub(start).filter(|_| end <= self.bytes)?;
        let read = self.file.read_at(start, length as usize);
        read.map_err(|error| self.guard.note_failed_read(&cold::file_path(self.number), error)).ok()
    }

    fn or_condemn<T>(&self, read: Option<T>) -> Option<T> {
        if read.is_none() {
            self.guard.condemn(&cold::file_path(self.number));
        }
        read
    }
}

impl Drop for TombstoneFile {
    fn drop(&mut self) {
        KEPT_BYTES.fetch_sub(self.memory_bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tidemark_core::{Commit, Index, Revision, limits::MAX_REVISION};
    use tidemark_env::MemoryDisk;

    use super::*;
    use crate::table::{Tombstone, Tombstones, add_tombstone};

    fn random_documents(count: usize, key: impl Fn(usize) -> DocKey) -> Vec<Deleted> {
        let random = &mut StdRng::seed_from_u64(count as u64);
        let mut all = Vec::from_iter((0..count).map(|number| {
            let mut tombstones = Tombstones::new();
            for _ in 0..random.random_range(1..5) {
                let tombstone = Tombstone {
                    index: Index::ALL[random.random_range(0..3)],
                    commit: Commit([1, 1, 1, 70, 1 << 40][random.random_range(0..5)]).into(),
                    revision: Revision([1, 1, 300, MAX_REVISION][random.random_range(0..4)]).into(),
                    held_nothing: random.random_bool(0.1),
                };
                add_tombstone(&mut tombstones, tombstone);
            }
            Deleted { key: key(number), tombstones }
        }));
        all.sort_by_key(|it| it.key);
        all
    }

    fn written(all: &[Deleted]) -> (MemoryDisk, Arc<Guard>) {
        let disk = MemoryDisk::new(0);
        let guard = Arc::new(Guard::new(Arc::new(disk.clone())));
        let mut writer = FileWriter::create(&disk, 1).unwrap();
        all.iter().for_each(|deleted| writer.push(deleted).unwrap());
        writer.finish(&guard).unwrap();
        (disk, guard)
    }

    fn hashed(number: usize) -> DocKey {
        DocKey::of(&number.to_string())
    }

    #[test]
    fn every_document_is_found_and_listed_however_the_keys_are_spread() {
        let counted = |number: usize| DocKey((number as u128).to_be_bytes());
        let highest = |number: usize| DocKey((u128::MAX - number as u128 * 1000).to_be_bytes());
        let spreads: [&dyn Fn(usize) -> DocKey; 3] = [&hashed, &counted, &highest];
        for (key, count) in itertools::iproduct!(spreads, [1, 8, 128, 129, 1000]) {
            let all = random_documents(count, key);
            let (disk, guard) = written(&all);
            let file = TombstoneFile::open(&disk, &guard, 1).unwrap();
            assert_eq!(file.memory_bytes(), 0);
            for (place, deleted) in all.iter().enumerate() {
                assert_eq!(file.find(deleted.key).as_ref(), Some(deleted));
                assert!(file.starting_at(deleted.key).take(20).eq(all[place..].iter().take(20).cloned()));
            }
            assert!((count..count + 500).all(|number| file.find(key(number)).is_none()));
            assert_eq!((Vec::from_iter(file.all()), guard.damaged()), (all, None));
        }
    }

    #[test]
    fn memory_stops_growing_and_every_document_is_still_found() {
        let all = random_documents(20_000, hashed);
        let (disk, guard) = written(&all);
        let file = TombstoneFile::open(&disk, &guard, 1).unwrap();
        assert!(all.iter().all(|deleted| file.find(deleted.key).as_ref() == Some(deleted)));
        assert!(file.memory_bytes() <= MOST_KEPT_BYTES, "{}", file.memory_bytes());
    }

    #[test]
    fn no_flipped_bit_goes_unnoticed_and_changes_an_answer() {
        let all = random_documents(150, hashed);
        let (disk, _) = written(&all);
        let path = cold::file_path(1);
        // Only a check of the whole file reads the last checksum.
        for bit in (0..(disk.read(&path).unwrap().len() as u64 - 4) * 8).step_by(7) {
            let guard = Arc::new(Guard::new(Arc::new(disk.clone())));
            disk.flip_bit(&path, bit).unwrap();
            if let Ok(file) = TombstoneFile::open(&disk, &guard, 1) {
                assert!(file.all().all(|deleted| all.contains(&deleted)));
                assert_eq!(guard.damaged(), Some(&*path), "bit {bit}");
            }
            disk.flip_bit(&path, bit).unwrap();
        }
    }
}
