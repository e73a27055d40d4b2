//! The data folder on a real file system.

use std::{
    fs::{self, OpenOptions, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Disk, File, Space, Uncached, Watch, check_path, folder_of,
    page_ins::{self, excused},
    ranking,
    spare_pages::SparePages,
    watch::Watcher,
};

const LOCK_FILE: &str = "LOCK";
const PROBE_FILE: &str = "read-ahead-probe";

pub struct RealDisk {
    root: PathBuf,
    /// Held while a folder is made, so that nobody relies on it before its name is synced.
    making_folders: Mutex<()>,
    watcher: Watcher,
    spares: Arc<SparePages>,
    /// Found out before the first file is mapped.
    counts_read_ahead: OnceLock<bool>,
    /// The kernel drops the lock when the process ends, however it ends.
    _lock: fs::File,
}

impl RealDisk {
    /// Makes the folder if need be, and locks it against other nodes.
    pub fn open(root: &Path) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        make_folder(&root, sync_folder).map_err(naming(&root))?;
        let lock = fs::File::create(root.join(LOCK_FILE)).map_err(naming(&root))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self {
                spares: Arc::new(SparePages::new(&root)),
                root,
                making_folders: Mutex::default(),
                watcher: Watcher::default(),
                counts_read_ahead: OnceLock::new(),
                _lock: lock,
            }),
            Err(TryLockError::Error(error)) => Err(naming(&root)(error)),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                ErrorKind::ResourceBusy,
                format!("another node is using {}; give each node its own data folder", root.display()),
            )),
        }
    }

    /// Runs `action` on the full path, and names that path in any error.
    fn at<T>(&self, path: &str, action: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        check_path(path)?;
        let path = self.root.join(path);
        excused(|| action(&path)).map_err(naming(&path))
    }

    fn make_folder_for(&self, path: &str) -> io::Result<()> {
        let _making = self.making_folders.lock();
        self.at(folder_of(path), |folder| make_folder(folder, sync_folder))
    }

    fn open_file(&self, path: &str, new: bool) -> io::Result<Arc<dyn File>> {
        let file =
            self.at(path, |path| OpenOptions::new().read(true).append(true).create_new(new).open(path))?;
        Ok(Arc::new(RealFile { file, path: self.root.join(path), spares: self.spares.clone() }))
    }
}

impl Disk for RealDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.make_folder_for(path)?;
        // Truncating the old file instead would pull its pages from under anyone who has mapped it.
        self.at(path, |path| unless_missing(fs::remove_file(path)))?;
        self.open_file(path, true)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open_file(path, false)
    }

    fn map(&self, path: &str) -> io::Result<Bytes> {
        self.counts_read_ahead.get_or_init(|| {
            let counts = self.at(PROBE_FILE, page_ins::counts_read_ahead).unwrap_or(false);
            let _ = self.remove(PROBE_FILE);
            counts
        });
        self.at(path, |path| {
            let file = fs::File::open(path)?;
            // SAFETY: the folder's lock keeps other nodes out, and callers promise not to change a mapped file.
            let mapping = unsafe { memmap2::Mmap::map(&file) }?;
            // Otherwise each miss reads megabytes around it, which evict what the next search needs.
            mapping.advise(memmap2::Advice::Random)?;
            Ok(Bytes::from_owner(Mapping(Some((mapping, file)), self.spares.clone())))
        })
    }

    fn read_ahead(&self, mapped: &[u8]) {
        if self.counts_read_ahead.get() != Some(&true) {
            return;
        }
        let offset = mapped.as_ptr().addr() % rustix::param::page_size();
        let start = mapped.as_ptr().wrapping_sub(offset).cast_mut().cast();
        // SAFETY: this advice changes no memory. If it fails, the pages come in when they are read.
        let _ = unsafe { rustix::mm::madvise(start, offset + mapped.len(), rustix::mm::Advice::WillNeed) };
    }

    fn read_in(&self, mapped: &[u8], read_and_verify: &dyn Fn()) {
        if self.counts_read_ahead.get() == Some(&true) {
            excused(|| {
                self.spares.make_room(mapped.len());
                read_and_verify();
            });
        }
    }

    fn cache_room(&self) -> u64 {
        super::cache_room::bytes().unwrap_or(u64::MAX)
    }

    fn open_uncached(&self, path: &str) -> Option<Uncached> {
        self.at(path, |path| Ok(Uncached::open(path))).ok().flatten()
    }

    fn watch(&self, path: &str) -> io::Result<Arc<Watch>> {
        self.at(path, |path| Ok(self.watcher.watch(path)))
    }

    fn foreign_writes(&self) -> u64 {
        self.watcher.foreign_writes()
    }

    fn foreign_uses(&self) -> u64 {
        self.watcher.foreign_uses()
    }

    fn page_ins(&self) -> Option<u64> {
        page_ins::count()
    }

    fn all_reads(&self) -> Option<u64> {
        Some(page_ins::count_with_excused())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.make_folder_for(to)?;
        let to = self.at(to, |to| Ok(to.to_owned()))?;
        self.at(from, |from| fs::rename(from, &to).map_err(naming(&to)))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        if path.is_empty() {
            // The lock file stays, or a second node could take the folder.
            return self.list("")?.iter().try_for_each(|name| self.remove(name));
        }
        self.at(path, |path| {
            unless_missing(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })
        })
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut names: Vec<String> = self.at(folder, |path| {
            let name =
                |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
            unless_missing(fs::read_dir(path).and_then(|entries| entries.map(name).collect()))
        })?;
        names.retain(|name| !(folder.is_empty() && name == LOCK_FILE));
        names.sort();
        Ok(names)
    }

    fn sync_dir(&self, folder: &str) -> io::Result<()> {
        self.at(folder, |path| unless_missing(sync_folder(path)))
    }

    fn space(&self) -> io::Result<Space> {
        let system = self.at("", |root| Ok(rustix::fs::statvfs(root)?))?;
        Ok(Space {
            total_bytes: system.f_blocks * system.f_frsize,
            free_bytes: system.f_bavail * system.f_frsize,
        })
    }
}

/// Unmapping a removed file is what frees its pages and blocks.
struct Mapping(Option<(memmap2::Mmap, fs::File)>, Arc<SparePages>);

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |(mapping, _)| mapping)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if let Some((mapping, file)) = self.0.take() {
            self.1.keep(file, mapping);
        }
    }
}

struct RealFile {
    file: fs::File,
    path: PathBuf,
    spares: Arc<SparePages>,
}

impl File for RealFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        excused(|| self.spares.make_room(bytes.len()));
        excused(|| (&self.file).write_all(bytes)).map_err(naming(&self.path))
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        excused(|| self.file.read_exact_at(&mut bytes, offset)).map_err(reading(&self.path))?;
        Ok(bytes.into())
    }

    fn read_past_cache(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        match excused(|| read_directly(&self.file, offset, length)) {
            // This is how a file system says that it has no direct reads.
            Err(error) if error.kind() == ErrorKind::InvalidInput => self.read_at(offset, length),
            outcome => outcome.map_err(reading(&self.path)),
        }
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(naming(&self.path))?.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        excused(|| self.file.set_len(size)).map_err(naming(&self.path))
    }

    fn sync(&self) -> io::Result<()> {
        excused(|| self.file.sync_data()).map_err(naming(&self.path))
    }

    #[cfg(target_os = "linux")]
    fn start_sync(&self, offset: u64, length: usize) {
        let (file, flags) = (std::os::fd::AsRawFd::as_raw_fd(&self.file), libc::SYNC_FILE_RANGE_WRITE);
        // SAFETY: the call touches no memory of this process. If writing fails, the sync reports it.
        excused(|| unsafe { libc::sync_file_range(file, offset as _, length as _, flags) });
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        match excused(|| rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size)) {
            Err(rustix::io::Errno::OPNOTSUPP) => {
                self.append(&vec![0; size.saturating_sub(self.size()?) as usize])
            }
            outcome => outcome.map_err(|error| naming(&self.path)(error.into())),
        }
    }

    fn keep_cached(&self, offset: u64, length: usize) {
        let _ = excused(|| ranking::evict_last(&self.file, offset..offset + length as u64));
    }

    fn forget_cached(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)
            .map_err(|error| naming(&self.path)(error.into()))?;
        Ok(())
    }
}

/// Reads with `O_DIRECT`, which takes only whole blocks, into memory that is aligned like them.
#[cfg(target_os = "linux")]
fn read_directly(file: &fs::File, offset: u64, length: usize) -> io::Result<Bytes> {
    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
    const BLOCK_BYTES: usize = 4096;
    let skipped = offset as usize % BLOCK_BYTES;
    let block_bytes = (skipped + length).next_multiple_of(BLOCK_BYTES);
    let mut buffer = vec![0; block_bytes + BLOCK_BYTES];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let flags = fcntl_getfl(file)?;
    fcntl_setfl(file, flags | OFlags::DIRECT)?;
    let read = file.read_at(&mut buffer[start..][..block_bytes], offset - skipped as u64);
    fcntl_setfl(file, flags)?;
    if read? < skipped + length {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    Ok(Bytes::from(buffer).slice(start + skipped..start + skipped + length))
}

#[cfg(not(target_os = "linux"))]
fn read_directly(_: &fs::File, _: u64, _: usize) -> io::Result<Bytes> {
    Err(ErrorKind::InvalidInput.into())
}

/// Makes a folder and those above it, syncing each new name. A folder that exists is trusted, so one whose name could not
/// be synced is removed again.
fn make_folder(folder: &Path, sync: fn(&Path) -> io::Result<()>) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make_folder(parent, sync)?;
    fs::create_dir_all(folder)?;
    sync(parent).inspect_err(|_| _ = fs::remove_dir(folder))
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

fn naming(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// As [`naming`], for a read.
fn reading(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| match super::unreadable::is_sign(&error) {
        true => super::unreadable::error(naming(path)(error).to_string()),
        false => naming(path)(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_folder_is_not_trusted_until_a_sync_of_its_name_succeeds() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("raft");
        for _ in 0..2 {
            assert!(make_folder(&folder, |_| Err(ErrorKind::Other.into())).is_err());
        }
        make_folder(&folder, sync_folder).unwrap();
        assert!(folder.is_dir());
    }
}
