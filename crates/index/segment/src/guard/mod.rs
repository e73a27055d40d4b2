//! Keeps bytes that went bad on the disk out of answers and new files.
//!
//! Segment files are mapped, so the kernel may evict a page and read it again at any moment, unchecked.
//! Checksumming all that a search reads is needless while nothing is paged in. So a job runs inside [`checked`],
//! which notes the blocks that it reads. At its end, the disk tells each file's *epoch*, which changes whenever the
//! file's memory may have. The noted blocks that have not been verified in this epoch are verified now. A mismatch is
//! recorded in the [`Guard`], for good, and the job's owner asks the guard before it lets a result out.
//!
//! Whatever a job shares before its end, such as a cache entry, must follow a call of [`verify_reads`]. Then any
//! job that uses it finds the damage recorded too.
//!
//! A read outside any job, as on a helper thread, is verified on the spot. That is safe, but slower.

mod checksums;
mod file;
mod paging;
mod pass;
mod reads;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
};

pub(crate) use checksums::{BLOCK_BYTES, SECTION as CHECKSUMS};
pub use file::GuardedFile;
pub(crate) use paging::read_uncached;
pub use reads::{checked, checked_apart, checked_in_order, undecodable, verify_reads};
use tidemark_env::Disk;

/// The data counts as being in memory once this many checks in a row have found nothing read from the disk.
const QUIET_CHECKS: u32 = 256;
const NEVER: u64 = u64::MAX;

/// Knows whether any of a store's files has been found damaged, and whether they are being paged in.
pub struct Guard {
    disk: Arc<dyn Disk>,
    damaged: OnceLock<String>,
    last_page_ins: AtomicU64,
    /// How many more quiet checks would show that the data is in memory.
    unrest: AtomicU32,
    opened_files: AtomicU32,
    is_memory_short: AtomicBool,
    busy: Busy,
}

/// Counts that many threads change while data is paged in, kept away from what every read looks at.
#[derive(Default)]
#[repr(align(128))]
struct Busy {
    /// Checks made while the disk is needed. They are the clock by which a page counts as lately used.
    checks: AtomicU32,
    verified_bytes: AtomicU64,
}

impl Guard {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let last_page_ins = disk.page_ins().unwrap_or(NEVER).into();
        let (damaged, unrest, opened_files, is_memory_short, busy) = Default::default();
        Self { disk, damaged, last_page_ins, unrest, opened_files, is_memory_short, busy }
    }

    /// The path of the first such file.
    pub fn damaged(&self) -> Option<&str> {
        self.damaged.get().map(String::as_str)
    }

    pub fn condemn(&self, path: &str) {
        self.damaged.get_or_init(|| path.into());
    }

    /// How much jobs have had to verify of what they read. It stands still while the data is in memory.
    pub fn verified_bytes(&self) -> u64 {
        self.busy.verified_bytes.load(Relaxed)
    }

    /// Whether jobs have lately needed the disk. It only decides how to read, never what to verify.
    #[inline]
    pub fn is_paging(&self) -> bool {
        self.unrest.load(Relaxed) > 0
    }

    /// Whether the files are too large to be cached. What is read or written only once is then kept out of the cache.
    pub fn is_memory_short(&self) -> bool {
        self.is_memory_short.load(Relaxed)
    }

    /// Tells it how large all the files are. A quarter is texts and positions that few searches read, and the kernel
    /// can be left to evict those.
    pub fn expect_bytes(&self, bytes: u64) {
        self.is_memory_short.store(bytes / 4 * 3 > self.disk.cache_room(), Relaxed);
    }

    fn note_unrest(&self) {
        // Every read looks at this, so it is seldom written.
        if self.unrest.load(Relaxed) < QUIET_CHECKS - 8 {
            self.unrest.store(QUIET_CHECKS, Relaxed);
        }
    }

    /// Brings the files' watches up to date too, which makes it all that their epochs need.
    fn page_ins(&self) -> Option<u64> {
        self.disk.foreign_writes();
        let page_ins = self.disk.page_ins();
        match page_ins {
            Some(count) if count == self.last_page_ins.load(Relaxed) => {
                let _ = self.unrest.fetch_update(Relaxed, Relaxed, |unrest| unrest.checked_sub(1));
            }
            Some(count) => {
                self.last_page_ins.store(count, Relaxed);
                self.note_unrest();
            }
            // Unless the data is being paged in already, those blocks are most likely a scrub's or a write's.
            None => {}
        }
        if self.is_paging() || self.is_memory_short() {
            self.busy.checks.fetch_add(1, Relaxed);
        }
        page_ins
    }
}
