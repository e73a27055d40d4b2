//! Replacing a file on a disk that has no room for the old one and the new one together.

use std::{
    fmt,
    io::{self, Write},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use tidemark_core::{Commit, Index};
use tidemark_env::Disk;

use super::{files, open::load_manifest, room_to_write};
use crate::StoreError;

/// Writes a file from its first byte to its last, with the same bytes each time.
pub(super) type Writer = dyn Fn(&mut dyn Write) -> Result<(), StoreError> + Send + Sync;

/// Makes the new contents of one of a store's files. They serve all that the saved manifest promises. The old file
/// keeps its room on the disk until this is dropped.
#[derive(Clone)]
pub struct Rebuilder {
    pub file: Replacement,
    pub(super) writer: Arc<Writer>,
}

/// Which file is to be replaced, and the sizes involved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    pub index: Index,
    /// The first commit after the file's.
    pub next: Commit,
    pub old_bytes: u64,
    /// An estimate of the new file's size.
    pub kept_bytes: u64,
    pub(super) number: u64,
}

impl Rebuilder {
    /// Returns those of the new file's bytes that lie in `wanted`, and the size of the whole file. Each call takes as
    /// long as rewriting the file does.
    pub fn part(&self, wanted: Range<u64>) -> Result<(Bytes, u64), StoreError> {
        let capacity = wanted.end.min(self.file.old_bytes).saturating_sub(wanted.start);
        let mut window = Window { wanted, kept: Vec::with_capacity(capacity as usize), written: 0 };
        (self.writer)(&mut window)?;
        Ok((window.kept.into(), window.written))
    }
}

impl fmt::Debug for Rebuilder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rebuilder").field("file", &self.file).finish_non_exhaustive()
    }
}

impl PartialEq for Rebuilder {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.writer, &other.writer)
    }
}

impl Eq for Rebuilder {}

/// Keeps one part of what is written to it.
struct Window {
    wanted: Range<u64>,
    kept: Vec<u8>,
    written: u64,
}

impl Write for Window {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let place = |offset: u64| offset.saturating_sub(self.written).min(bytes.len() as u64) as usize;
        self.kept.extend_from_slice(&bytes[place(self.wanted.start)..place(self.wanted.end)]);
        self.written += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Replacement {
    pub fn path(&self) -> String {
        files::segment_path(self.index, self.number)
    }

    /// The free bytes with which the new file can be written beside the old one, however wrong the estimate is.
    pub fn room_beside(&self) -> u64 {
        room_to_write(self.old_bytes)
    }

    /// Whether the saved store still has the old file, and the disk will have room for one of `new_bytes` in its place.
    pub fn fits(&self, disk: &dyn Disk, new_bytes: u64) -> Result<bool, StoreError> {
        if !load_manifest(disk, self.index)?.is_some_and(|it| it.segments.contains(&self.number)) {
            return Ok(false);
        }
        let free_bytes = disk.space().map_err(StoreError::io(files::FOLDER))?.free_bytes;
        Ok(new_bytes <= self.old_bytes + free_bytes / 8 * 7)
    }

    /// No store may be open on the disk. The store is damaged until [`crate::Store::install`] has put the new file at
    /// the same path, so the caller must know that other disks have its data.
    pub fn remove_old(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        let path = self.path();
        let removed = disk.remove(&path).and_then(|()| disk.sync_dir(&files::folder(self.index)));
        removed.map_err(StoreError::io(&path))
    }
}
