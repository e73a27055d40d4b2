//! Hands the cached pages of removed files to the files that are being written.
//!
//! Some virtual machines give memory back to their host two seconds after it is freed. Taking it again costs ten
//! times as much as writing it, and a shard removes and writes files all the time. So on such a machine a removed
//! file stays open for a while, and its cache is dropped piece by piece, just before as much is written elsewhere.
//! The file itself is never changed. See journal/cost-of-a-write.md.

use std::{
    collections::VecDeque,
    fs::{self, File},
    num::NonZero,
    os::unix::fs::MetadataExt,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// Only free memory in pieces of this size goes back to the host.
const PAGE_BYTES: u64 = 2 << 20;
/// Longer than the largest merge takes. It also bounds how long a removed file's blocks stay on the disk.
const LONGEST_KEPT: Duration = Duration::from_secs(30);
/// Linux shows a small number here once a device takes reports of free pages, and -1 otherwise.
const REPORTING_ORDER: &str = "/sys/module/page_reporting/parameters/page_reporting_order";

pub struct SparePages {
    is_useful: bool,
    /// Oldest first.
    files: Mutex<VecDeque<Spare>>,
}

struct Spare {
    file: Arc<File>,
    bytes: u64,
    /// The pages before this offset have been given up.
    given: u64,
    removed: Instant,
}

impl SparePages {
    pub fn new() -> Self {
        let order = fs::read_to_string(REPORTING_ORDER).unwrap_or_default();
        Self { is_useful: order.trim().parse::<u8>().is_ok(), files: Mutex::default() }
    }

    /// Ends a mapping, and keeps its file if that has been removed.
    pub fn keep(&self, file: File, mapping: memmap2::Mmap) {
        let bytes = mapping.len() as u64;
        if self.is_useful && bytes >= PAGE_BYTES && file.metadata().is_ok_and(|file| file.nlink() == 0) {
            // If memory runs short, these pages should be the first to go.
            // SAFETY: the advice changes no contents.
            #[cfg(target_os = "linux")]
            let _ = unsafe {
                rustix::mm::madvise(
                    mapping.as_ptr().cast_mut().cast(),
                    mapping.len(),
                    rustix::mm::Advice::LinuxCold,
                )
            };
            drop(mapping);
            self.files.lock().push_back(Spare {
                file: Arc::new(file),
                bytes,
                given: 0,
                removed: Instant::now(),
            });
            self.expire();
        }
    }

    /// The room on the disk that they take. It counts as free, since [`Self::expire`] gives it up in time.
    pub fn disk_bytes(&self) -> u64 {
        self.files.lock().iter().map(|spare| spare.bytes).sum()
    }

    /// Closes the files that are too old, and leaves the disk twice as much room as the rest take.
    pub fn expire(&self) {
        loop {
            let needed = 2 * self.disk_bytes();
            let is_short = |file: &File| {
                !rustix::fs::fstatvfs(file).is_ok_and(|disk| disk.f_bavail * disk.f_frsize >= needed)
            };
            // Closing may take a while, so it follows the unlocking.
            let oldest = self
                .files
                .lock()
                .pop_front_if(|spare| spare.removed.elapsed() > LONGEST_KEPT || is_short(&spare.file));
            if oldest.is_none() {
                return;
            }
        }
    }

    /// Frees the pages that a write of this size is about to take.
    pub fn make_room(&self, bytes: usize) {
        for _ in 0..bytes as u64 / PAGE_BYTES {
            self.expire();
            let mut files = self.files.lock();
            let Some(spare) = files.front_mut() else { return };
            let (file, offset) = (spare.file.clone(), spare.given);
            spare.given += PAGE_BYTES;
            files.pop_front_if(|spare| spare.given + PAGE_BYTES > spare.bytes);
            drop(files);
            #[cfg(target_os = "linux")]
            let _ =
                rustix::fs::fadvise(&*file, offset, NonZero::new(PAGE_BYTES), rustix::fs::Advice::DontNeed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_removed_files_are_kept_and_only_until_their_pages_are_used_or_old() {
        let (folder, spares) =
            (tempfile::tempdir().unwrap(), SparePages { is_useful: true, ..SparePages::new() });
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
        assert_eq!(spares.disk_bytes(), 0);

        let reader = retire(true);
        spares.make_room(PAGE_BYTES as usize);
        assert_eq!(spares.disk_bytes(), 2 * PAGE_BYTES);
        spares.make_room(PAGE_BYTES as usize);
        assert_eq!(spares.disk_bytes(), 0);
        assert!(reader[..] == contents);

        drop(retire(true));
        spares.files.lock()[0].removed -= LONGEST_KEPT;
        spares.expire();
        assert_eq!(spares.disk_bytes(), 0);
    }
}
