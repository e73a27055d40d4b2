//! A node's data folder, behind one small trait.
//!
//! Paths are relative, with `/` between folders; `""` is the data folder itself. All calls block, so async
//! code makes them inside [`crate::Env::run`].
//!
//! A power loss keeps only what was synced. A file's *contents* are synced by [`File::sync`]; its *name*
//! (after a create, rename or remove) by [`Disk::sync_dir`] on its folder. Anything else may be lost, kept,
//! or kept in part.

mod cache_room;
mod checksum;
mod control_groups;
mod memory;
mod page_ins;
mod ranking;
mod real;
mod resident;
mod spare_pages;
pub mod state_file;
mod uncached;
mod unreadable;
mod watch;
mod witness;

use std::{io, sync::Arc};

use bytes::Bytes;
pub use cache_room::most_memory_bytes;
pub use checksum::{checksum_of, ends_in_checksum};
pub use memory::{DiskImage, MemoryDisk};
pub use real::RealDisk;
pub use resident::{cached_parts, lock_in_memory, unlock_in_memory};
pub use uncached::Uncached;
pub use unreadable::is_unreadable;
pub use watch::Watch;
pub use witness::{HUGE_PAGE_BYTES, Witness};

pub trait Disk: Send + Sync {
    /// Makes an empty file, and any missing folders above it. A file of that name is replaced, but those who
    /// have it open or mapped still see the old one.
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// Opens an existing file for reading and appending.
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// A whole file, paged in on demand and aligned to at least 64 bytes. The file must never be appended to
    /// or truncated again. The bytes stay valid after it is removed. Nothing is read ahead, so before a pass
    /// over a file that may not be cached, call [`Self::read_ahead`].
    fn map(&self, path: &str) -> io::Result<Bytes>;

    /// Starts reading in a part of a mapped file, and does not wait for it. It takes about a microsecond.
    /// It does nothing where [`Self::page_ins`] would miss those pages.
    fn read_ahead(&self, _mapped: &[u8]) {}

    /// Lets `read_and_verify` bring in a part of a mapped file without raising [`Self::page_ins`]. In return, it must check
    /// all of that part. Of the disk's calls it may make only [`Self::read_ahead`]. Like that one, this may do nothing.
    fn read_in(&self, _mapped: &[u8], _read_and_verify: &dyn Fn()) {}

    /// About how many bytes of files can be cached. It may only decide how to read them.
    fn cache_room(&self) -> u64 {
        u64::MAX
    }

    /// Opens a mapped file for reads past the cache, where the system has them.
    fn open_uncached(&self, _path: &str) -> Option<Uncached> {
        None
    }

    /// Starts to follow who else uses a file that has just been mapped.
    fn watch(&self, path: &str) -> io::Result<Arc<Watch>>;

    /// Rises when a watched file is written to. Asking brings every [`Watch`] up to date, and does not block.
    fn foreign_writes(&self) -> u64;

    /// Rises whenever another program's use changes the epoch of any [`Watch`].
    fn foreign_uses(&self) -> u64;

    /// Rises before a mapped page that this process reads from a device can be seen. Nothing, if that cannot be
    /// told just now. It takes a few microseconds.
    fn page_ins(&self) -> Option<u64>;

    /// Like [`Self::page_ins`], but it can always be told, since it rises with the disk's own reads too.
    fn all_reads(&self) -> Option<u64> {
        None
    }

    /// Atomically renames a file, replacing any file at `to` and making any missing folders above it. It also
    /// renames a folder, to a name that is not in use.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, or a folder with all that it holds. A missing one is no error. Open files stay readable.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// The sorted names (not paths) of the files and folders in a folder. A missing folder is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Makes the folder's names, as they are now, survive a power loss.
    fn sync_dir(&self, folder: &str) -> io::Result<()>;

    fn space(&self) -> io::Result<Space>;

    /// A copy of a whole file.
    fn read(&self, path: &str) -> io::Result<Bytes> {
        let file = self.open(path)?;
        file.read_at(0, file.size()? as usize)
    }

    /// Durably replaces a file. After a power loss it holds the old contents or the new, never a mix.
    /// Two calls for the same path must not overlap.
    fn replace(&self, path: &str, contents: &[u8]) -> io::Result<()> {
        let draft = format!("{path}.draft");
        let file = self.create(&draft)?;
        // A draft that did not fit would otherwise take the last of the space from every other file.
        file.append(contents).and_then(|()| file.sync()).inspect_err(|_| drop(self.remove(&draft)))?;
        self.rename(&draft, path)?;
        self.sync_dir(folder_of(path))
    }
}

const WRITE_PROBE: &str = "write-probe";

/// The smallest write, for a node to learn whether its disk takes any.
pub fn probe(disk: &dyn Disk) -> io::Result<()> {
    disk.create(WRITE_PROBE)?.sync()
}

/// Whether a write failed for lack of bytes, inodes or quota.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// An open file. Any number of threads may read while one appends.
pub trait File: Send + Sync {
    /// Unbuffered. After an error, such as a full disk, a part of `bytes` may have been added.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// Exactly `length` bytes, or an `UnexpectedEof` error.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// As [`Self::read_at`], but from the device even if the bytes are cached or mapped, where the file system
    /// allows that. The cache is left as it is. No other call may use this handle meanwhile.
    fn read_past_cache(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    fn size(&self) -> io::Result<u64>;

    /// Shortens the file. Later appends go to its new end.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// Makes the contents and size survive a power loss. After an error, assume that unsynced data is lost,
    /// even if a later sync succeeds.
    fn sync(&self) -> io::Result<()>;

    /// Starts writing a part of the file to the device, and does not wait. A sync then has little left to do, and
    /// does not keep reads of the device waiting behind gigabytes.
    fn start_sync(&self, _offset: u64, _length: usize) {}

    /// Grows the file to `size` with zeros that take room on the disk, without writing them if it can.
    fn allocate(&self, size: u64) -> io::Result<()>;

    /// Asks the system to evict other files before this part, which has just been read or written.
    fn keep_cached(&self, offset: u64, length: usize);

    /// Drops the system's cached copy of what is synced and not mapped, so that reads show what the device holds.
    fn forget_cached(&self) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// The folder that holds `path`.
pub fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// Names can come from peers, so no path may lead out of the data folder.
fn check_path(path: &str) -> io::Result<()> {
    if path.is_empty() || path.split('/').all(|part| !matches!(part, "" | "." | "..")) {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{path:?} is not a path inside the data folder")))
}
