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
//! [`fitting`] decides what is kept in memory, by [`locking`], [`favouring`] or [`restoring`]. [`paging`] and [`pass`] read the rest.
//! While pages keep coming in, [`witnessing`] proves that most of what jobs read is not among them.
//! A search takes no notes on what is known to be sound: see [`trust`].
//!
//! A read outside any job, as on a thread that a job has started, is verified on the spot. That is safe, but slower.

mod checksums;
mod favouring;
mod file;
mod fitting;
mod locking;
mod marks;
mod paging;
mod pass;
mod reads;
mod restoring;
mod trust;
mod witnessing;

use std::{
    io,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

pub(crate) use checksums::{BLOCK_BYTES, SECTION as CHECKSUMS};
pub(crate) use favouring::Need;
pub use file::GuardedFile;
use fitting::Fitting;
pub(crate) use paging::read_uncached;
use parking_lot::Mutex;
pub use reads::{checked, checked_apart, checked_in_order, undecodable, verify_reads};
use tidemark_core::Level;
use tidemark_env::Disk;

/// Each page-in adds one to the count of recent ones, and each check takes one away. Above this, data counts as being
/// paged in. So a stray page now and then changes nothing.
const PAGING_ABOVE: u64 = 256;
/// The count goes no higher, so that it soon falls once the paging ends.
const MOST_RECENT_PAGE_INS: u64 = 1024;
/// Added to epochs that come from [`Disk::all_reads`], so that none equals one that comes from [`Disk::page_ins`].
const CRUDE_EPOCHS: u64 = 1 << 54;
const NEVER: u64 = u64::MAX;

/// Knows whether any of a store's files has been found damaged, and whether they are being paged in.
pub struct Guard {
    disk: Arc<dyn Disk>,
    /// One whose words the files have.
    pub level: Level,
    /// With the error, if the file could not be read at all.
    damaged: OnceLock<(String, Option<io::Error>)>,
    /// The clock by which a page counts as lately used.
    tick: AtomicU8,
    is_paging: AtomicBool,
    opened_files: AtomicU32,
    is_memory_short: AtomicBool,
    /// The files whose pages can be locked.
    opened: Mutex<Vec<Weak<GuardedFile>>>,
    /// Held through [`Self::fit_to_memory`].
    fitting: Mutex<Fitting>,
    busy: Busy,
    trust: trust::Trust,
}

/// Counts that many threads change while data is paged in, kept away from what every read looks at.
#[derive(Default)]
#[repr(align(128))]
struct Busy {
    last_page_ins: AtomicU64,
    recent_page_ins: AtomicU64,
    /// Checks that found a file in doubt.
    checks: AtomicU32,
    verified_bytes: AtomicU64,
}

impl Guard {
    /// For files that have the words of the level in force.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let busy = Busy { last_page_ins: disk.page_ins().unwrap_or(0).into(), ..Busy::default() };
        let (damaged, tick, is_paging, opened_files, is_memory_short, opened, fitting) = Default::default();
        let (level, trust) = (Level::in_force(), Default::default());
        Self {
            disk,
            level,
            damaged,
            tick,
            is_paging,
            opened_files,
            is_memory_short,
            opened,
            fitting,
            busy,
            trust,
        }
    }

    /// The path of the first such file.
    pub fn damaged(&self) -> Option<&str> {
        self.damaged.get().map(|(path, _)| path.as_str())
    }

    pub fn condemn(&self, path: &str) {
        self.damaged.get_or_init(|| (path.into(), None));
    }

    /// Stops the store as damage does, since a job has gone on without those bytes. But the file may well be sound.
    pub fn note_failed_read(&self, path: &str, error: io::Error) {
        self.damaged.get_or_init(|| (path.into(), Some(error)));
    }

    /// The error, if all that is known against the [damaged](Self::damaged) file is that a read of it failed.
    pub fn failed_read(&self) -> Option<&io::Error> {
        self.damaged.get()?.1.as_ref()
    }

    /// How much jobs have had to verify of what they read. It stands still while the data is in memory.
    pub fn verified_bytes(&self) -> u64 {
        self.busy.verified_bytes.load(Relaxed)
    }

    /// Whether jobs have lately needed the disk. It only decides how to read, never what to verify.
    #[inline]
    pub fn is_paging(&self) -> bool {
        self.is_paging.load(Relaxed)
    }

    /// Whether the files are too large to be cached. What is read or written only once is then kept out of the cache.
    pub fn is_memory_short(&self) -> bool {
        self.is_memory_short.load(Relaxed)
    }

    /// The count from which each file works out its epoch. It also brings the files' watches up to date.
    fn page_ins(&self) -> Option<u64> {
        self.disk.foreign_writes();
        let page_ins = self.disk.page_ins();
        // Blocks that cannot be told apart just now are most likely a scrub's or a write's.
        page_ins.inspect(|&count| self.follow(count));
        // That can last as long as a sync. Meanwhile a cruder count gives epochs, so that marks still spare work.
        page_ins.or_else(|| Some(CRUDE_EPOCHS + self.disk.all_reads()?))
    }

    /// Updates `is_paging` and `tick`. Every read looks at those, so they are written only when they change.
    fn follow(&self, page_ins: u64) {
        let Busy { last_page_ins, recent_page_ins, .. } = &self.busy;
        let new = page_ins.saturating_sub(last_page_ins.load(Relaxed));
        if new == 0 && recent_page_ins.load(Relaxed) == 0 {
            return;
        }
        last_page_ins.fetch_max(page_ins, Relaxed);
        let level = (recent_page_ins.load(Relaxed) + new).saturating_sub(1).min(MOST_RECENT_PAGE_INS);
        recent_page_ins.store(level, Relaxed);
        let (is_paging, tick) = (level > PAGING_ABOVE, (page_ins / paging::TICK_PAGE_INS) as u8);
        if (is_paging, tick) != (self.is_paging(), self.tick.load(Relaxed)) {
            self.is_paging.store(is_paging, Relaxed);
            self.tick.store(tick, Relaxed);
        }
    }
}
