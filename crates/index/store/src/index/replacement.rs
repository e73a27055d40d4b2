//! Replacing a file on a disk that has no room for the old one and the new one together.

use bytes::Bytes;
use tidemark_core::{Commit, Index};
use tidemark_env::Disk;

use super::{files, open::load_manifest};
use crate::{Store, StoreError};

/// The new contents of one of a store's files, built in memory. They serve all that the saved manifest promises.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Replacement {
    pub index: Index,
    /// The first commit after the file's.
    pub next: Commit,
    pub(super) number: u64,
    pub(super) contents: Bytes,
}

impl Replacement {
    /// Whether the closed store still has the old file, and the disk will have room for the new one in its place.
    pub fn fits(&self, disk: &dyn Disk) -> Result<bool, StoreError> {
        if !load_manifest(disk, self.index)?.is_some_and(|it| it.segments.contains(&self.number)) {
            return Ok(false);
        }
        let path = files::segment_path(self.index, self.number);
        let old_bytes = disk.open(&path).and_then(|file| file.size()).map_err(StoreError::reading(&path))?;
        let free_bytes = disk.space().map_err(StoreError::io(&path))?.free_bytes;
        Ok(self.contents.len() as u64 <= old_bytes + free_bytes / 8 * 7)
    }

    /// Removes the old file and writes the new one. No store may be open on the disk. From the first call until one
    /// succeeds, the store is damaged, so the caller must know that other disks have its data.
    pub fn install(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        let path = files::segment_path(self.index, self.number);
        let removed = disk.remove(&path).and_then(|()| disk.sync_dir(&files::folder(self.index)));
        removed.map_err(StoreError::io(&path))?;
        Store::install(disk, &path, 0, &self.contents, true)
    }
}
