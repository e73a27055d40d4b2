//! Whether the gaps of one index's missing edits are kept.
//!
//! Only a read of a commit with no watermark asks for them, and keeping them takes a third of the work of applying a vector.
//! So they are dropped while the index has a watermark and nobody asks. The next read that does ask finds them all again in
//! the table, as opening a store does. An index that has no watermark keeps them, so its reads never wait for that.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use parking_lot::{RwLock, RwLockReadGuard};
use tidemark_core::CommitStamp;
use tidemark_segment::Stopped;

use crate::{
    shared_work::SharedWork,
    table::{Ordinal, Table},
    view::check,
};

/// After the last read that asked. Keeping them for so long costs more than finding them again.
const KEPT_MS: i64 = 120_000;
/// Some tens of microseconds, or a millisecond if all were edited.
const ENTRIES_BETWEEN_CHECKS: u32 = 512;

#[derive(Default)]
pub struct Edits {
    /// A change to a document reads it once, under that document's lock.
    are_dropped: AtomicBool,
    /// From this document on, gaps may be missing. Nothing, if none is.
    unfound: SharedWork<Option<Ordinal>>,
    /// Reads share it. Nothing waits for them.
    in_use: RwLock<()>,
    were_asked_for: AtomicBool,
    /// By the index's commits.
    kept_until_ms: AtomicI64,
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
            && let Ok(mut unfound) = self.unfound.take_turn(&|| true)
        {
            self.are_dropped.store(true, SeqCst);
            *unfound = Some(Ordinal(0));
            clear();
        }
    }

    /// They are all there while the result lives. `restore` must add those of a document, under its lock.
    pub fn find(
        &self,
        table: &Table,
        stop: &dyn Fn() -> bool,
        restore: impl Fn(Ordinal),
    ) -> Result<RwLockReadGuard<'_, ()>, Stopped> {
        let in_use = self.in_use.read();
        self.were_asked_for.store(true, SeqCst);
        let mut unfound = self.unfound.take_turn(stop)?;
        self.are_dropped.store(false, SeqCst);
        while let Some(ordinal) = unfound.filter(|ordinal| ordinal.0 < table.length()) {
            // Taking the entry's lock waits for a change that began while they were dropped.
            table.key(ordinal);
            if table.unusual.revised.contains(ordinal) {
                restore(ordinal);
            }
            *unfound = Some(Ordinal(ordinal.0 + 1));
            if (ordinal.0 + 1).is_multiple_of(ENTRIES_BETWEEN_CHECKS) {
                check(stop)?;
            }
        }
        *unfound = None;
        Ok(in_use)
    }
}
