//! Hands the memory that cached a removed file to the files that are written next.
//!
//! Some virtual machines give memory back to their host two seconds after it is freed. Taking it again costs ten
//! times as much as writing it, and a shard removes and writes files all the time. So on such a machine, the pages
//! that a removal frees are at once taken again, to cache a nameless file that is all one hole. That takes no room on
//! the disk, and holds only zeros. It is dropped piece by piece, just before as much is written elsewhere. See
//! journal/cost-of-a-write.md.
//!
//! Holes must never push out a mapped file. So the kernel is told to evict them first, and they shrink with the room. Some
//! machines also evict idle pages although there is room, so the newest are used first, and each only if it is still there.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use super::{cache_room, cached_parts, page_ins::excused};

/// Only free memory in pieces of this size goes back to the host.
const PAGE_BYTES: u64 = 2 << 20;
/// Enough for two of the largest merges.
const MOST_BYTES: u64 = 4 << 30;
/// Linux shows a small number here once a device takes reports of free pages, and -1 otherwise.
const REPORTING_ORDER: &str = "/sys/module/page_reporting/parameters/page_reporting_order";

/// A nameless file. Its mapping is never read, and only shows what is cached.
struct Hole(File, memmap2::Mmap);

struct Page {
    hole: Arc<Hole>,
    offset: u64,
}

impl Page {
    fn is_cached(&self) -> bool {
        !cached_parts(&self.hole.1[self.offset as usize..][..1]).is_empty()
    }

    fn free(self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(
            &self.hole.0,
            self.offset,
            PAGE_BYTES.try_into().ok(),
            rustix::fs::Advice::DontNeed,
        );
    }
}

pub struct SparePages {
    /// Where holes are made. Nothing, on a machine that has no need of them.
    folder: Option<PathBuf>,
    /// The newest last.
    pages: Mutex<Vec<Page>>,
    /// [`cache_room::unneeded_bytes`], unless a test says otherwise.
    room_bytes: fn() -> u64,
}

impl SparePages {
    pub fn new(folder: &Path) -> Self {
        let is_useful =
            fs::read_to_string(REPORTING_ORDER).is_ok_and(|order| order.trim().parse::<u8>().is_ok());
        let folder = is_useful.then(|| folder.into());
        Self { folder, pages: Mutex::default(), room_bytes: cache_room::unneeded_bytes }
    }

    fn bytes(&self) -> u64 {
        self.pages.lock().len() as u64 * PAGE_BYTES
    }

    /// Ends a mapping, and keeps its pages if its file has been removed.
    pub fn keep(&self, file: File, mapping: memmap2::Mmap) {
        let is_removed = || file.metadata().is_ok_and(|file| file.nlink() == 0);
        let folder = self.folder.as_ref().filter(|_| is_removed());
        let freed = folder.map_or(0, |_| cached_parts(&mapping).iter().map(Range::len).sum::<usize>() as u64);
        // Freeing a removed file's blocks may read the disk. Searches verify all that they read from then until the
        // excused call ends, so nothing slow may follow within it.
        excused(|| drop((mapping, file)));
        let Some(folder) = folder else { return };
        let most_bytes = MOST_BYTES.min((self.room_bytes)());
        if self.bytes() + freed > most_bytes {
            self.pages.lock().retain(Page::is_cached);
        }
        let bytes = freed.min(most_bytes.saturating_sub(self.bytes())) / PAGE_BYTES * PAGE_BYTES;
        if bytes > 0
            && let Ok(hole) = cached_hole(folder, bytes)
        {
            self.add(hole);
        }
    }

    fn add(&self, hole: File) {
        // SAFETY: its bytes are never read.
        let Ok(mapping) = (unsafe { memmap2::Mmap::map(&hole) }) else { return };
        let (bytes, hole) = (mapping.len() as u64, Arc::new(Hole(hole, mapping)));
        self.pages.lock().extend(
            (0..bytes).step_by(PAGE_BYTES as usize).map(|offset| Page { hole: hole.clone(), offset }),
        );
    }

    /// Frees the pages that a write of this size is about to take, and more if the room has shrunk.
    pub fn make_room(&self, bytes: usize) {
        let pages = bytes as u64 / PAGE_BYTES;
        if pages == 0 || self.bytes() == 0 {
            return;
        }
        let newest = std::iter::from_fn(|| self.pages.lock().pop());
        newest.filter(Page::is_cached).take(pages as usize).for_each(Page::free);
        let most_pages = ((self.room_bytes)() / PAGE_BYTES) as usize;
        let oldest = {
            let mut all = self.pages.lock();
            let excess = all.len().saturating_sub(most_pages);
            Vec::from_iter(all.drain(..excess))
        };
        oldest.into_iter().for_each(Page::free);
    }
}

#[cfg(target_os = "linux")]
fn cached_hole(folder: &Path, bytes: u64) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let hole = excused(|| File::options().read(true).write(true).custom_flags(libc::O_TMPFILE).open(folder))?;
    excused(|| hole.set_len(bytes))?;
    // Reading in order takes huge pages.
    super::ranking::read_through(&hole, 0..bytes)?;
    // An older kernel lacks this advice.
    let _ = super::ranking::evict_first(&hole);
    Ok(hole)
}

#[cfg(not(target_os = "linux"))]
fn cached_hole(_: &Path, _: u64) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use super::*;

    fn spares_in(folder: &Path, room_bytes: fn() -> u64) -> SparePages {
        SparePages { folder: Some(folder.into()), pages: Mutex::default(), room_bytes }
    }

    #[test]
    fn a_hole_takes_no_room_on_tmpfs() {
        let Ok(hole) = cached_hole(Path::new("/dev/shm"), 2 * PAGE_BYTES) else {
            return eprintln!("skipped: there is no tmpfs");
        };
        assert_eq!(hole.metadata().unwrap().blocks(), 0);
    }

    #[test]
    fn holes_take_no_more_than_their_room() {
        let folder = tempfile::tempdir().unwrap();
        let spares = spares_in(folder.path(), || PAGE_BYTES);
        let mut removed = tempfile::tempfile_in(folder.path()).unwrap();
        removed.write_all(&vec![7; 2 * PAGE_BYTES as usize]).unwrap();
        // SAFETY: nothing writes to the file while it is mapped.
        let mapping = unsafe { memmap2::Mmap::map(&removed) }.unwrap();
        spares.keep(removed, mapping);
        assert!(spares.bytes() <= PAGE_BYTES);

        let hole = tempfile::tempfile_in(folder.path()).unwrap();
        (&hole).write_all(&vec![0; 5 * PAGE_BYTES as usize]).unwrap();
        spares.add(hole);
        spares.make_room(PAGE_BYTES as usize);
        assert_eq!(spares.bytes(), PAGE_BYTES);
    }

    #[test]
    fn a_write_passes_over_the_pages_that_are_gone() {
        let folder = tempfile::tempdir().unwrap();
        let spares = spares_in(folder.path(), || u64::MAX);
        let [cached, gone] = [(); 2].map(|()| tempfile::tempfile_in(folder.path()).unwrap());
        (&cached).write_all(&vec![0; 3 * PAGE_BYTES as usize]).unwrap();
        gone.set_len(4 * PAGE_BYTES).unwrap();
        [cached, gone].into_iter().for_each(|hole| spares.add(hole));
        spares.make_room(PAGE_BYTES as usize);
        assert_eq!(spares.bytes(), 2 * PAGE_BYTES);
    }

    #[test]
    fn only_a_removed_files_pages_are_kept_with_none_of_its_contents_and_only_until_they_are_used() {
        // The folder for temporary files is often a tmpfs, which caches no holes.
        let folder = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let spares = spares_in(folder.path(), || u64::MAX);
        let (path, contents) = (folder.path().join("segment"), vec![7; 2 * PAGE_BYTES as usize]);
        let retire = |is_removed: bool| {
            fs::write(&path, &contents).unwrap();
            let file = File::open(&path).unwrap();
            // SAFETY: nothing writes to the file while it is mapped.
            let [mapping, reader] = [(); 2].map(|()| unsafe { memmap2::Mmap::map(&file) }.unwrap());
            is_removed.then(|| fs::remove_file(&path).unwrap());
            spares.keep(file, mapping);
            reader
        };
        drop(retire(false));
        assert_eq!(spares.bytes(), 0);
        let is_tmpfs = rustix::fs::statfs(folder.path()).unwrap().f_type == libc::TMPFS_MAGIC;
        if is_tmpfs || cached_hole(folder.path(), PAGE_BYTES).is_err() {
            return eprintln!("skipped: this file system caches no nameless files");
        }

        let left_after_one_write = || {
            let reader = retire(true);
            assert_eq!(spares.pages.lock()[0].hole.0.metadata().unwrap().blocks(), 0);
            assert_eq!(spares.bytes(), 2 * PAGE_BYTES);
            spares.make_room(PAGE_BYTES as usize);
            let left = spares.bytes();
            spares.make_room(PAGE_BYTES as usize);
            assert!(spares.pages.lock().is_empty());
            assert!(reader[..] == contents);
            left
        };
        // The kernel may evict a hole at any moment, which leaves nothing. It will not do so three times running.
        let left = std::iter::repeat_with(left_after_one_write).take(3).find(|&left| left > 0);
        assert_eq!(left, Some(PAGE_BYTES));
    }
}
