//! The files of one index's folder. Each ends in a CRC-32 of all before it.

use std::{
    io::{self, Write},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Index, Since};
use tidemark_env::state_file::Version;
use tidemark_env::{Disk, File, disk::ends_in_checksum};
use tidemark_segment::{Damaged, Guard, GuardedFile, Sections};
use tidemark_vector::{Assignment, Generation};

use super::{WaiverTimes, facts::ReplacedDrafts};
use crate::{Part, Store, StoreConfig, StoreError, config::Shape, retention::Retention, timeline::Timeline};

pub const FOLDER: &str = "store";
/// Of manifests and codebook files. Segments carry their own. Version 2 is laid out as 1 is, but may name files that
/// a program which reads only version 1 would take for damaged. Version 3 adds the waivers' times, version 4 `cooled`,
/// version 5 `words`, and version 6 `replaced_drafts`.
pub const VERSION: Version = Version::ByLevel(|it| it.manifest);

/// One checkpoint of one index. Replacing this file is what makes the checkpoint happen.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub shape: Shape,
    /// Ends at the checkpoint's commit.
    pub timeline: Timeline,
    pub retention: Retention,
    /// In commit order.
    pub segments: Vec<u64>,
    pub assignments: Vec<(Commit, Assignment)>,
    pub codebooks: Vec<Generation>,
    /// The cut of the last erasure that the files have been through. Older manifests end before this field or a later one.
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    pub erased: Commit,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    pub waiver_times: WaiverTimes,
    /// The segments rely on the cold store for the tombstones up to this commit.
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    pub cooled: Commit,
    /// The rules for words that all its keyword segments have, or 0 if they may differ.
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    pub words: u8,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    pub replaced_drafts: Since<8, ReplacedDrafts>,
}

impl Manifest {
    pub fn empty(config: &StoreConfig) -> Self {
        Self {
            shape: config.shape,
            timeline: Timeline::default(),
            retention: Retention::default(),
            segments: Vec::new(),
            assignments: Vec::new(),
            codebooks: Vec::new(),
            erased: Commit::ZERO,
            waiver_times: WaiverTimes::default(),
            cooled: Commit::ZERO,
            words: config.level.formats().words,
            replaced_drafts: Since::default(),
        }
    }

    /// The paths of the files that it names.
    pub fn paths(&self, index: Index) -> impl Iterator<Item = String> {
        let segments = self.segments.iter().map(move |&number| segment_path(index, number));
        segments.chain(self.codebooks.iter().map(move |&generation| codebook_path(index, generation)))
    }
}

pub fn folder(index: Index) -> String {
    format!("{FOLDER}/{index}")
}

pub fn manifest_path(index: Index) -> String {
    format!("{FOLDER}/{index}/manifest")
}

pub fn is_manifest(path: &str) -> bool {
    path.ends_with("/manifest")
}

pub fn is_segment(path: &str) -> bool {
    path.ends_with(".segment")
}

pub fn segment_path(index: Index, number: u64) -> String {
    format!("{FOLDER}/{index}/{number:010}.segment")
}

pub fn codebook_path(index: Index, generation: Generation) -> String {
    format!("{FOLDER}/{index}/{:010}.codebook", generation.0)
}

/// Appends in whole huge pages. Linux then caches and maps the file in them, and a search that reads at random
/// has far fewer page tables to walk. One write of another size would misalign all that follow.
pub struct PageWriter<'a> {
    file: &'a dyn File,
    page: Vec<u8>,
    written: u64,
    /// Whether what is written is left in the cache.
    stays_cached: bool,
    /// Is told the file's size as it grows.
    on_growth: &'a dyn Fn(u64),
}

impl<'a> PageWriter<'a> {
    const PAGE_BYTES: usize = 2 << 20;

    /// A merge writes this much in under a millisecond, and then looks whether searches need its core.
    const UNBROKEN_BYTES: usize = 64 << 10;

    /// What a file that is not to stay cached may take of the cache.
    const PASSING_BYTES: u64 = 32 << 20;

    pub fn new(file: &'a dyn File, stays_cached: bool, on_growth: &'a dyn Fn(u64)) -> Self {
        Self { file, page: Vec::new(), written: 0, stays_cached, on_growth }
    }
}

impl Write for PageWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.page.len() % Self::UNBROKEN_BYTES + bytes.len() >= Self::UNBROKEN_BYTES {
            tidemark_env::give_way();
        }
        if self.page.len() == Self::PAGE_BYTES {
            self.flush()?;
        }
        let taken = bytes.len().min(Self::PAGE_BYTES - self.page.len());
        self.page.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.append(&self.page)?;
        self.file.start_sync(self.written, self.page.len());
        if self.stays_cached {
            self.file.keep_cached(self.written, self.page.len());
        }
        self.written += self.page.len() as u64;
        (self.on_growth)(self.written);
        self.page.clear();
        if !self.stays_cached && self.written.is_multiple_of(Self::PASSING_BYTES) {
            self.file.sync().and_then(|()| self.file.forget_cached())?;
        }
        Ok(())
    }
}

/// Reads a file into the cache and checks its checksum. Not through a mapping, where a bad sector would be a signal.
pub fn verify(path: &str, file: &dyn File) -> Result<(), StoreError> {
    verify_reads(path, file, |offset, length| {
        let bytes = file.read_at(offset, length)?;
        file.keep_cached(offset, length);
        Ok(bytes)
    })
}

/// As [`verify`], for what the device holds. A cached file can be sound long after that has gone bad.
pub fn verify_on_device(path: &str, file: &dyn File) -> Result<(), StoreError> {
    verify_reads(path, file, |offset, length| file.read_past_cache(offset, length))
}

fn verify_reads(
    path: &str,
    file: &dyn File,
    read: impl Fn(u64, usize) -> io::Result<Bytes>,
) -> Result<(), StoreError> {
    if file.size().and_then(|size| ends_in_checksum(size, read)).map_err(StoreError::io(path))? {
        Ok(())
    } else {
        Err(StoreError::damaged(path)(Damaged::Checksum))
    }
}

/// Maps a segment. None of it counts as verified yet.
pub fn map_segment(guard: &Arc<Guard>, path: &str) -> Result<Sections, StoreError> {
    let file = GuardedFile::open(guard, path).map_err(StoreError::reading(path))?;
    file.ok_or(Damaged::Checksum).and_then(Sections::of_file).map_err(StoreError::damaged(path))
}

impl Store {
    /// Writes the next piece of an exported file, on a disk with no open store. Files must come in the order of
    /// [`Self::export`]. A file gets its name only once it is whole, verified and durable.
    pub fn install(
        disk: &dyn Disk,
        path: &str,
        offset: u64,
        chunk: &[u8],
        is_last: bool,
    ) -> Result<(), StoreError> {
        let folder = Part::of(path)?.folder();
        let draft = format!("{path}.draft");
        let append = || {
            let file = if offset == 0 { disk.create(&draft)? } else { disk.open(&draft)? };
            if file.size()? != offset {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "its pieces came out of order"));
            }
            file.append(chunk).map(|()| file)
        };
        let file = append().map_err(StoreError::io(path))?;
        if is_last {
            verify(path, &*file)?;
            let named = file.sync().and_then(|()| disk.rename(&draft, path));
            named.and_then(|()| disk.sync_dir(&folder)).map_err(StoreError::io(path))?;
        }
        Ok(())
    }
}
