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
        Arc,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use tidemark_env::disk::{lock_in_memory, unlock_in_memory};

use super::{
    Guard, GuardedFile, NEVER,
    file::{by_window, windows_of},
    paging::WINDOW_BYTES,
};

/// Windows are locked only until they have this share of all the uses.
const SPARED_PERCENT: u64 = 97;
/// The most windows that one round reads in, so that it keeps the disk for a fraction of a second.
const NEW_IN_A_ROUND: usize = 128;
/// The uses of one check in this many are counted, since threads would contend for the counts.
pub(super) const CHECKS_A_SAMPLE: u32 = 7;
/// A round of locking follows the last only after this many checks, unless too much is locked.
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

/// What one round of locking leaves for the next.
#[derive(Default)]
pub(super) struct Rounds {
    checks_at_last: u32,
    has_warned: bool,
}

impl GuardedFile {
    #[inline]
    pub(super) fn is_locked(&self, window: usize) -> bool {
        self.windows[window].is_locked.load(Relaxed)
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

    /// Locks a window if it is not locked. Verifies it too, unless that has been done since another program used the file.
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
    /// Unlocks the windows that are no longer among the most used, and locks those that are, up to `budget` bytes.
    pub(super) fn lock_most_used(&self, files: &[Arc<GuardedFile>], budget: u64, rounds: &mut Rounds) {
        let checks = self.busy.checks.load(Relaxed);
        if checks.wrapping_sub(rounds.checks_at_last) < ROUND_CHECKS && locked_bytes(files) <= budget {
            return;
        }
        rounds.checks_at_last = checks;

        let ranked = rank_by_use(files);
        let (wanted, others) = ranked.split_at(worth_locking(&ranked).min(budget as usize / WINDOW_BYTES));
        others.iter().for_each(|&(_, (file, number))| file.unlock(number));
        let mut new = 0;
        for &(_, (file, number)) in wanted {
            new += usize::from(!file.is_locked(number));
            if (new <= NEW_IN_A_ROUND || file.is_locked(number))
                && let Err(error) = file.lock(number)
            {
                if !std::mem::replace(&mut rounds.has_warned, true) {
                    tracing::warn!(%error, "the files do not fit in memory, so searches would be quicker with no limit on locked memory (ulimit -l)");
                }
                new = NEW_IN_A_ROUND;
            }
        }
    }
}

pub(super) fn locked_bytes(files: &[Arc<GuardedFile>]) -> u64 {
    (windows_of(files).filter(|&(file, number)| file.is_locked(number)).count() * WINDOW_BYTES) as u64
}

pub(super) fn unlock_all(files: &[Arc<GuardedFile>]) {
    windows_of(files).for_each(|(file, number)| file.unlock(number));
}

/// A count of uses, and the window of a file that had them.
type Ranked<'a> = (u64, (&'a GuardedFile, usize));

/// All the windows, the most used first. It also lets their counts fade.
fn rank_by_use(files: &[Arc<GuardedFile>]) -> Vec<Ranked<'_>> {
    let mut ranked = Vec::from_iter(windows_of(files).map(|(file, number)| {
        let uses = &file.windows[number].uses;
        let count = uses.fetch_sub(uses.load(Relaxed).div_ceil(MEMORY_ROUNDS), Relaxed);
        // A locked window counts double, so it keeps its place against others that are used about as much.
        (count << u32::from(file.is_locked(number)), (file, number))
    }));
    ranked.sort_unstable_by_key(|&(count, _)| Reverse(count));
    ranked
}

/// How many of the first windows have [`SPARED_PERCENT`] of all the uses.
fn worth_locking(ranked: &[Ranked<'_>]) -> usize {
    let mut left = ranked.iter().map(|&(count, _)| count).sum::<u64>() / 100 * SPARED_PERCENT;
    let needed = ranked.iter().take_while(|&&(count, _)| {
        let is_needed = left > 0;
        left = left.saturating_sub(count);
        is_needed
    });
    needed.count()
}
