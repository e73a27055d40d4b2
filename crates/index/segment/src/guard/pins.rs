//! Locking the most used parts of the files in memory, where they are far from fitting it.
//!
//! The kernel does not say which pages it has read again, so while pages keep coming in, a job must verify all that it
//! reads. But a locked page is never read again. So the windows that jobs use most are locked, verified once, and then
//! trusted until another program opens their file. That also keeps them from being evicted by a stream of colder pages.
//! Without the right to lock memory, jobs verify all that they read. See journal/larger-than-memory.md.

use std::{
    cmp::Reverse,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use tidemark_env::disk::{lock_in_memory, unlock_in_memory};

use super::{BLOCK_BYTES, Guard, GuardedFile, NEVER, paging::WINDOW_BYTES, restoring::restore_some};

/// The share of the room for caching that may be locked. The kernel keeps single popular pages in the rest.
const LOCKED_PERCENT: u64 = 60;
/// No more is locked than spares this share of the cost.
const SPARED_PERCENT: u64 = 97;
/// The most windows that one round reads in, so that it keeps the disk for a fraction of a second.
const NEW_IN_A_ROUND: usize = 128;
/// The uses of one check in this many are counted, since threads would contend for the counts.
pub(super) const CHECKS_A_SAMPLE: u32 = 7;
/// The checks from one round to the next, at least.
const ROUND_CHECKS: u32 = 128;
/// A use of a window may be a read of the disk, which takes as much CPU as verifying this many blocks.
const USE_BLOCKS: u64 = 256;
/// Each round forgets one part in this many of the counts.
const MEMORY_ROUNDS: u64 = 32;

pub(super) struct Window {
    uses: AtomicU64,
    is_locked: AtomicBool,
    /// While it is locked: how often other programs had used the file when it was verified.
    verified: AtomicU64,
}

impl Default for Window {
    fn default() -> Self {
        Self { uses: 0.into(), is_locked: false.into(), verified: NEVER.into() }
    }
}

#[derive(Default)]
pub(super) struct Pins {
    last_round: u32,
    has_warned: bool,
    next_restored: usize,
}

/// The windows of a run of blocks, each with its part of the run.
#[inline]
fn by_window(run: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    const BLOCKS: usize = WINDOW_BYTES / BLOCK_BYTES;
    (run.start / BLOCKS..run.end.div_ceil(BLOCKS))
        .map(|number| (number, run.start.max(number * BLOCKS)..run.end.min((number + 1) * BLOCKS)))
}

impl GuardedFile {
    #[inline]
    pub(super) fn is_locked_at(&self, offset: usize) -> bool {
        self.windows[offset / WINDOW_BYTES].is_locked.load(Relaxed)
    }

    /// Whether a window has been locked since it was verified, and no other program has used the file.
    #[inline]
    pub(super) fn is_trusted(&self, number: usize, foreign_uses: Option<u64>) -> bool {
        foreign_uses == Some(self.windows[number].verified.load(SeqCst))
    }

    /// Adds the parts of a run of blocks that are in no trusted window.
    #[inline]
    pub(super) fn add_untrusted(
        &self,
        run: &Range<usize>,
        foreign_uses: Option<u64>,
        parts: &mut Vec<Range<usize>>,
    ) {
        parts.extend(
            by_window(run)
                .filter(|(number, _)| !self.is_trusted(*number, foreign_uses))
                .map(|(_, part)| part),
        );
    }

    /// Counts some uses of a run of blocks, and of its checksums if it needs them.
    pub(super) fn count_use(&self, run: &Range<usize>, times: u64) {
        for (number, part) in by_window(run) {
            let window = &self.windows[number];
            window.uses.fetch_add(times * (USE_BLOCKS + part.len() as u64), Relaxed);
            if let Some(offset) =
                self.offset_of_checksum(part.start).filter(|_| !window.is_locked.load(Relaxed))
            {
                self.windows[offset / WINDOW_BYTES].uses.fetch_add(times * USE_BLOCKS, Relaxed);
            }
        }
    }

    pub(super) fn window_bytes(&self, number: usize) -> &[u8] {
        self.bytes().chunks(WINDOW_BYTES).nth(number).unwrap_or_default()
    }

    /// Locks a window if it is not, and verifies it if it has not been since another program used the file.
    fn lock(&self, number: usize) -> std::io::Result<()> {
        let window = &self.windows[number];
        if !window.is_locked.load(Relaxed) {
            self.guard.disk.read_ahead(self.window_bytes(number));
            lock_in_memory(self.window_bytes(number))?;
            window.is_locked.store(true, Relaxed);
        }
        if let Some(foreign_uses) = self.foreign_uses().filter(|&uses| uses != window.verified.load(SeqCst))
            && self.verify_in_place(self.blocks_of_window(number))
        {
            window.verified.store(foreign_uses, SeqCst);
        }
        Ok(())
    }

    fn unlock(&self, number: usize) {
        let window = &self.windows[number];
        if window.is_locked.swap(false, Relaxed) {
            // This comes first, so that a job which still trusts the window has read it while it was locked.
            window.verified.store(NEVER, SeqCst);
            unlock_in_memory(self.window_bytes(number));
        }
    }
}

impl Guard {
    /// Tells it how large all the files are, and keeps all or the most used of them in memory. Call it about twice a
    /// second. A quarter of the files is texts and positions that few searches read, and the kernel can be left to evict those.
    pub fn fit_to_memory(&self, bytes: u64) {
        let Some(mut pins) = self.pins.try_lock() else { return };
        self.opened.lock().retain(|file| file.strong_count() > 0);
        let files = Vec::from_iter(self.opened.lock().iter().filter_map(Weak::upgrade));
        let windows =
            || files.iter().flat_map(|file| (0..file.windows.len()).map(move |number| (file, number)));
        let is_locked =
            |&(file, number): &(&Arc<GuardedFile>, usize)| file.is_locked_at(number * WINDOW_BYTES);
        let locked_bytes = (windows().filter(is_locked).count() * WINDOW_BYTES) as u64;
        let room = self.disk.cache_room().saturating_add(locked_bytes);
        self.is_memory_short.store(bytes / 4 * 3 > room, Relaxed);
        if !self.is_memory_short() {
            windows().filter(is_locked).for_each(|(file, number)| file.unlock(number));
            // Merges need room too, and near the limit the kernel's evictions are wanted.
            if bytes / 4 * 5 < room {
                restore_some(&files, &mut pins.next_restored);
            }
            return;
        }
        let budget = room / 100 * LOCKED_PERCENT;
        let checks = self.busy.checks.load(Relaxed);
        if checks.wrapping_sub(pins.last_round) < ROUND_CHECKS && locked_bytes <= budget {
            return;
        }
        pins.last_round = checks;

        let mut ranked = Vec::from_iter(windows().map(|window| {
            let uses = &window.0.windows[window.1].uses;
            let count = uses.fetch_sub(uses.load(Relaxed).div_ceil(MEMORY_ROUNDS), Relaxed);
            // A window keeps its place against others that are used about as much.
            (count << u32::from(is_locked(&window)), window)
        }));
        ranked.sort_unstable_by_key(|&(count, _)| Reverse(count));
        let mut left = ranked.iter().map(|&(count, _)| count).sum::<u64>() / 100 * SPARED_PERCENT;
        let used = ranked.iter().take_while(|&&(count, _)| {
            let is_needed = left > 0;
            left = left.saturating_sub(count);
            is_needed
        });
        let used = used.count();
        let (wanted, others) = ranked.split_at(used.min(budget as usize / WINDOW_BYTES));
        others.iter().for_each(|&(_, (file, number))| file.unlock(number));
        let mut new = 0;
        for (_, window) in wanted {
            new += usize::from(!is_locked(window));
            if (new <= NEW_IN_A_ROUND || is_locked(window))
                && let Err(error) = window.0.lock(window.1)
            {
                if !std::mem::replace(&mut pins.has_warned, true) {
                    tracing::warn!(%error, "the files do not fit in memory, so searches would be quicker with no limit on locked memory (ulimit -l)");
                }
                new = NEW_IN_A_ROUND;
            }
        }
    }
}
