//! Whether the gaps of one index's missing edits are kept.
//!
//! Only a read of a commit with no watermark asks for them, and keeping them takes a third of the work of applying a vector.
//! So they are dropped while the index has a watermark and nobody asks. The next read that does ask finds them all again in
//! the table, for the commits from its own on. An index that has no watermark keeps them, so its reads never wait for that.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use parking_lot::{RwLock, RwLockReadGuard};
use tidemark_core::{Commit, CommitStamp};
use tidemark_segment::Stopped;

use crate::{
    shared_work::SharedWork,
    table::{Ordinal, Table},
    view::check,
};

/// After the last read that asked. Keeping them for so long costs more than finding them again.
const KEPT_MS: i64 = 120_000;
/// They are found for so many commits before a read's too, since gateways are a few apart.
const EARLIER_COMMITS: u64 = if cfg!(test) { 0 } else { 64 };
/// Some tens of microseconds, or a millisecond if all were edited.
const ENTRIES_BETWEEN_CHECKS: u32 = 512;

#[derive(Default)]
pub struct Edits {
    /// A change to a document reads it once, under that document's lock.
    are_dropped: AtomicBool,
    found: SharedWork<Found>,
    /// Reads share it. Nothing waits for them.
    in_use: RwLock<()>,
    were_asked_for: AtomicBool,
    /// By the index's commits.
    kept_until_ms: AtomicI64,
}

#[derive(Default)]
struct Found {
    /// Views of the index's commits from this on have all their gaps.
    from: Commit,
    /// The commit that a pass over the table will lower that to, and the document that it has got to.
    pass: Option<(Commit, Ordinal)>,
}

impl Edits {
    #[inline]
    pub fn are_kept(&self) -> bool {
        !self.are_dropped.load(SeqCst)
    }

    /// Takes the index's newest commit, and calls `clear` if they are dropped now.
    pub fn follow(&self, newest: &CommitStamp, clear: impl FnOnce()) {
        if self.were_asked_for.swap(false, SeqCst) {
            self.kept_until_ms.store(newest.time.0 + KEPT_MS, SeqCst);
        }
        if self.are_kept()
            && newest.source_time.is_some()
            && newest.time.0 >= self.kept_until_ms.load(SeqCst)
            && let Some(_unused) = self.in_use.try_write()
            && let Ok(mut found) = self.found.take_turn(&|| true)
        {
            self.are_dropped.store(true, SeqCst);
            *found = Found { from: Commit::NEVER, pass: None };
            clear();
        }
    }

    /// A view of the index's commit `at` has them all while the result lives. `restore` must add a document's, under its lock,
    /// for the views from a commit on.
    pub fn find(
        &self,
        table: &Table,
        at: Commit,
        stop: &dyn Fn() -> bool,
        restore: impl Fn(Ordinal, Commit),
    ) -> Result<RwLockReadGuard<'_, ()>, Stopped> {
        let in_use = self.in_use.read();
        self.were_asked_for.store(true, SeqCst);
        let found = &mut *self.found.take_turn(stop)?;
        self.are_dropped.store(false, SeqCst);
        while at < found.from {
            let wanted = Commit(at.0.saturating_sub(EARLIER_COMMITS));
            let (from, next) = found.pass.get_or_insert((wanted, Ordinal(0)));
            while next.0 < table.length() {
                // Taking the entry's lock waits for a change that began while they were dropped.
                table.key(*next);
                if table.unusual.revised.contains(*next) {
                    restore(*next, *from);
                }
                next.0 += 1;
                if next.0.is_multiple_of(ENTRIES_BETWEEN_CHECKS) {
                    check(stop)?;
                }
            }
            *found = Found { from: *from, pass: None };
        }
        Ok(in_use)
    }
}
