//! The batch store's files: batches end to end, exactly as gateways encoded them.
//!
//! A file is appended to by one run of the process only, and is abandoned at its first error. What the failed
//! group left in it is cut off before another file is made. So only the newest file can hold bytes that can be
//! read but are not on the disk, and a start makes sure of that one before it counts any batch as held.

use std::{io, ops::Range, sync::Arc};

use tidemark_core::{Index, SlotRange};
use tidemark_env::{Disk, File, Lane, Space};
use tidemark_wire::{
    Refusal,
    batch::{BatchError, Layout, MAGIC, Slice},
};

use super::catalog::{Catalog, Entry};
use crate::archive::Archive;

/// Space is freed a file at a time; this is a second or two of writes.
const FILE_BYTES: u64 = 32 << 20;
/// On a small disk, files are smaller. One batch keeps its whole file, and one that was stored but never ordered, as when
/// the other nodes were full, does so for minutes.
const LEAST_FILES_ON_DISK: u64 = 64;

/// Only so many of the newest files stay in the system's cache, for shards that are a few seconds behind. The others
/// are seldom read, and would push out the files of a shard on the same machine.
const CACHED_FILES: u64 = 2;

/// Batches leave this much free, or an eighth of a small disk, so that Raft can go on saving deletes and the
/// trim points that free the rest.
const RESERVE_BYTES: u64 = 512 << 20;

const SUFFIX: &str = ".batches";

pub fn batch_folder(index: Index) -> String {
    format!("batches/{index}")
}

pub fn batch_file_name(file: u64) -> String {
    format!("{file:012}{SUFFIX}")
}

pub fn batch_file_number(name: &str) -> Option<u64> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("cannot read {path}: {source}")]
    Io { path: String, source: io::Error },
    #[error("{path}: {cause}")]
    Newer { path: String, cause: BatchError },
}

#[derive(Clone)]
pub struct Folder {
    disk: Arc<dyn Disk>,
    pub archive: Arc<Archive>,
    pub index: Index,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, archive: Arc<Archive>, index: Index) -> Self {
        Self { disk, archive, index }
    }

    pub fn lane(&self) -> Lane {
        Lane::Io(self.index)
    }

    fn name(&self) -> String {
        batch_folder(self.index)
    }

    pub fn path(&self, file: u64) -> String {
        format!("{}/{}", self.name(), batch_file_name(file))
    }

    pub fn room(&self) -> io::Result<u64> {
        let space = self.disk.space()?;
        Ok(space.free_bytes.saturating_sub(reserve_bytes(space)))
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.space()?.free_bytes + tidemark_consensus::reserved_bytes(&*self.disk))
    }

    /// Whether less than twice the reserve is free.
    pub fn is_filling(&self) -> bool {
        self.disk.space().is_ok_and(|space| space.free_bytes < 2 * reserve_bytes(space))
    }

    /// The numbers of the files on the disk.
    pub fn files(&self) -> io::Result<Vec<u64>> {
        Ok(self.disk.list(&self.name())?.iter().filter_map(|name| batch_file_number(name)).collect())
    }

    pub fn recover(self) -> Result<(Catalog, Appender), OpenError> {
        let files = self.files().map_err(|source| OpenError::Io { path: self.name(), source })?;
        let (mut catalog, mut next_file) = (Catalog::default(), self.archive.next_file(self.index));
        if let Some(&newest) = files.last() {
            self.settle(newest).map_err(|source| OpenError::Io { path: self.path(newest), source })?;
        }
        for file in files {
            let path = self.path(file);
            let bytes =
                self.disk.read(&path).map_err(|source| OpenError::Io { path: path.clone(), source })?;
            let batches = scan(&bytes).map_err(|cause| OpenError::Newer { path: path.clone(), cause })?;
            let skipped = bytes.len() - batches.iter().map(|(_, layout)| layout.bytes()).sum::<usize>();
            if skipped > 0 {
                tracing::warn!(path, bytes = skipped, "skipped torn or damaged batches");
                catalog.note_damage(file);
            }
            catalog.note_file(file, bytes.len() as u64);
            for (offset, layout) in batches {
                catalog.insert(Entry { file, offset: offset as u64, layout: Arc::new(layout), cached: None });
            }
            next_file = next_file.max(file + 1);
        }
        Ok((catalog, Appender { folder: self, open: None, failed: None, next_file, strays: Vec::new() }))
    }

    /// Makes what can be read of a file the same as what a power loss would leave. A killed process leaves
    /// bytes unsynced. After a failed sync the system keeps them in its cache, but no later sync writes them.
    fn settle(&self, file: u64) -> io::Result<()> {
        let file = self.disk.open(&self.path(file))?;
        file.sync()?;
        file.forget_cached()?;
        self.disk.sync_dir(&self.name())
    }

    /// The archive keeps the file if it wants it. Returns whether it has left this folder.
    pub fn remove(&self, file: u64) -> bool {
        let warn = |error: &io::Error| tracing::warn!(%error, path = self.path(file), "cannot remove a file of batches; trying again");
        self.archive.retire(self.index, file).inspect_err(warn).is_ok()
    }

    /// Reads a slice and checks it, so that damage is noticed by the node that can mend it.
    pub fn read(&self, entry: &Entry, slots: SlotRange) -> io::Result<Slice> {
        let file = self.disk.open(&self.path(entry.file))?;
        let read = |part: Range<usize>| file.read_at(entry.offset + part.start as u64, part.len());
        let slice = Slice { head: read(entry.layout.head())?, runs: read(entry.layout.runs(slots))? };
        slice
            .verify(entry.layout.id, slots)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        Ok(slice)
    }
}

pub fn reserve_bytes(space: Space) -> u64 {
    RESERVE_BYTES.min(space.total_bytes / 8)
}

/// Whether a failed read shows that the copy is gone. Other errors, such as too many open files, may pass.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound
    )
}

/// Finds the sound batches in a file. Damage costs only the batch that it hits.
fn scan(bytes: &[u8]) -> Result<Vec<(usize, Layout)>, BatchError> {
    let (mut batches, mut offset, mut searching) = (Vec::new(), 0, false);
    while offset < bytes.len() {
        match Layout::parse(&bytes[offset..]) {
            Ok(layout) => {
                let end = offset + layout.bytes();
                batches.push((offset, layout));
                (offset, searching) = (end, false);
            }
            // What a search finds may be a document's content, which must not be able to stop a start.
            Err(newer @ BatchError::Newer(_)) if !searching => return Err(newer),
            Err(_) => {
                let mut later = bytes[offset + 1..].windows(MAGIC.len());
                let Some(distance) = later.position(|window| window == MAGIC) else { break };
                (offset, searching) = (offset + 1 + distance, true);
            }
        }
    }
    Ok(batches)
}

pub struct Appender {
    folder: Folder,
    open: Option<OpenFile>,
    /// A file that still ends in a group whose write failed.
    failed: Option<OpenFile>,
    next_file: u64,
    /// Files that failed before they had a batch. The catalog has never heard of them, so it would never free them.
    pub strays: Vec<u64>,
}

struct OpenFile {
    number: u64,
    file: Arc<dyn File>,
    bytes: u64,
}

impl Appender {
    /// Appends and syncs batches. Returns their file and the offset of the first.
    pub fn append(&mut self, batches: &[&[u8]]) -> Result<(u64, u64), Refusal> {
        self.try_append(batches).map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Refusal::DiskFull,
            _ => Refusal::NotReady(format!("cannot write to {}: {error}", self.folder.name())),
        })
    }

    fn try_append(&mut self, batches: &[&[u8]]) -> io::Result<(u64, u64)> {
        let bytes: u64 = batches.iter().map(|batch| batch.len() as u64).sum();
        let space = self.folder.disk.space()?;
        if bytes + reserve_bytes(space) > space.free_bytes {
            self.folder.archive.give_way(bytes + reserve_bytes(space));
            if bytes > self.folder.room()? {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        self.cut_failed_group()?;
        let file_bytes = FILE_BYTES.min(space.total_bytes / LEAST_FILES_ON_DISK);
        let mut open = match self.open.take().filter(|open| open.bytes < file_bytes) {
            Some(open) => open,
            None => self.create()?,
        };
        let written =
            batches.iter().try_for_each(|batch| open.file.append(batch)).and_then(|()| open.file.sync());
        if let Err(error) = written {
            tracing::warn!(%error, path = self.folder.path(open.number), "cannot append batches");
            if open.bytes == 0 {
                self.discard(open.number);
            }
            self.failed = Some(open);
            // If this fails too, the next append tries again.
            let _ = self.cut_failed_group();
            return Err(error);
        }
        let place = (open.number, open.bytes);
        open.bytes += bytes;
        self.open = Some(open);
        Ok(place)
    }

    fn cut_failed_group(&mut self) -> io::Result<()> {
        if let Some(OpenFile { file, bytes, .. }) = &self.failed {
            file.truncate(*bytes)?;
            self.failed = None;
        }
        Ok(())
    }

    fn create(&mut self) -> io::Result<OpenFile> {
        let number = self.next_file;
        let disk = &self.folder.disk;
        let created = disk.create(&self.folder.path(number));
        let named = created.and_then(|file| disk.sync_dir(&self.folder.name()).map(|()| file));
        let file = named.inspect_err(|_| self.discard(number))?;
        self.next_file += 1;
        if let Some(shipped) = number.checked_sub(CACHED_FILES) {
            // It may have been removed already.
            let _ = self.folder.disk.open(&self.folder.path(shipped)).and_then(|file| file.forget_cached());
        }
        Ok(OpenFile { number, file, bytes: 0 })
    }

    fn discard(&mut self, file: u64) {
        // A disk that takes no changes would otherwise add a number for each batch that it is offered.
        let may_exist = self.folder.files().map_or(true, |files| files.contains(&file));
        if may_exist && !self.folder.remove(file) {
            self.strays.push(file);
            self.next_file = file + 1;
        }
    }

    /// Appends no more to the file, if it is the open one.
    pub fn abandon(&mut self, file: u64) {
        self.open.take_if(|open| open.number == file);
    }
}
