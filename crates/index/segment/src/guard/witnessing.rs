//! Sparing jobs the windows that have not left memory, while other pages keep coming in.
//!
//! A page-in does not say which page it was, so it puts every file in doubt. But a [`Witness`] can prove that it was
//! none of a window's. Upkeep admits the windows that jobs keep verifying, and verifies each once. In a new epoch, the
//! first job with much to verify in a file *surveys* it: one system call finds the windows that have lost a page. The
//! others are trusted for that epoch, since a page that leaves later cannot come back without beginning another.
//! See journal/a-trickle-of-page-ins.md.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use parking_lot::RwLock;
use tidemark_env::disk::Witness;

use super::{
    BLOCK_BYTES, GuardedFile, NEVER,
    file::{by_window, windows_of},
    paging::WINDOW_BYTES,
};

// Costs are counted in blocks that could be verified in the same time, at about 25 ns each.
/// Reaching a run of blocks and its checksums.
const RUN_COST: usize = 4;
/// A survey's system call. Each window adds one.
const SURVEY_COST: usize = 64;
/// What a window of small pages adds instead.
const SMALL_PAGES_COST: usize = 100;
/// Admitting a window. That is done once jobs have spent as much on it.
const ADMISSION_COST: usize = WINDOW_BYTES / BLOCK_BYTES;
/// So many admissions take about 50 ms.
const ADMITTED_A_ROUND: usize = 256;

pub(super) struct Witnessed {
    /// Made for the first admission, so a file that is never in doubt has none.
    witness: OnceLock<Option<Witness>>,
    windows: Box<[Window]>,
    /// What jobs have spent on verifying each window. It is apart from what every job reads.
    spent: Box<[AtomicUsize]>,
    /// How many of the windows have small pages.
    small_windows: AtomicUsize,
    /// The epoch of the last survey.
    surveyed: AtomicU64,
    /// Surveys share it, and an admission ends under it alone. Otherwise a window could lose a page after the
    /// admission's last look, be passed over by a survey as not yet trusted, and then be trusted in that survey's epoch.
    surveying: RwLock<()>,
}

struct Window {
    /// While it is admitted: how often other programs had used the file when it was verified.
    verified: AtomicU64,
    has_small_pages: AtomicBool,
}

impl Witnessed {
    pub fn new(bytes: usize) -> Self {
        let numbers = 0..bytes.div_ceil(WINDOW_BYTES);
        Self {
            witness: OnceLock::new(),
            windows: numbers
                .clone()
                .map(|_| Window { verified: NEVER.into(), has_small_pages: false.into() })
                .collect(),
            spent: numbers.map(|_| 0.into()).collect(),
            small_windows: 0.into(),
            surveyed: NEVER.into(),
            surveying: RwLock::default(),
        }
    }

    /// Whether a window was whole at the last survey. That may only decide how to read it.
    #[inline]
    pub fn was_whole(&self, number: usize) -> bool {
        self.windows[number].verified.load(Relaxed) != NEVER
    }

    /// Leaves out of `runs` the windows that are as they were verified, if finding those costs less than it may save.
    /// `epoch` must have been read after the runs were.
    pub fn spare(
        &self,
        runs: Vec<Range<usize>>,
        epoch: Option<u64>,
        foreign_uses: Option<u64>,
    ) -> Vec<Range<usize>> {
        let Some((epoch, foreign_uses)) = epoch.zip(foreign_uses) else { return runs };
        let saving = || runs.iter().map(|run| RUN_COST + run.len()).sum::<usize>();
        if self.surveyed.load(SeqCst) != epoch && (saving() < self.survey_cost() || !self.survey(epoch)) {
            return runs;
        }
        let parts = runs.iter().flat_map(by_window);
        let doubted = parts.filter(|(number, _)| !self.has(*number, foreign_uses));
        Vec::from_iter(doubted.map(|(number, part)| {
            if self.spent[number].load(Relaxed) < ADMISSION_COST {
                self.spent[number].fetch_add(RUN_COST + part.len(), Relaxed);
            }
            part
        }))
    }

    /// Whether a window is as it was verified, in an epoch that has been surveyed.
    pub fn has(&self, number: usize, foreign_uses: u64) -> bool {
        self.windows[number].verified.load(SeqCst) == foreign_uses
    }

    /// Sees that `epoch` has been surveyed, and tells `charge` what that cost. False, if it could not look.
    pub fn confirm(&self, epoch: u64, charge: impl FnOnce(usize)) -> bool {
        if self.surveyed.load(SeqCst) == epoch {
            return true;
        } else if self.witness.get().is_some() {
            charge(self.survey_cost());
        }
        self.survey(epoch)
    }

    fn survey_cost(&self) -> usize {
        SURVEY_COST + self.windows.len() + SMALL_PAGES_COST * self.small_windows.load(Relaxed)
    }

    /// Stops trusting the windows that have lost a page. False, if it could not look.
    fn survey(&self, epoch: u64) -> bool {
        let Some(_surveying) = self.surveying.try_read() else { return false };
        let distrust = |part: Range<usize>| {
            let windows = &self.windows[part.start / WINDOW_BYTES..part.end.div_ceil(WINDOW_BYTES)];
            for window in windows.iter().filter(|window| window.verified.load(SeqCst) != NEVER) {
                window.verified.store(NEVER, SeqCst);
            }
        };
        if let Some(Some(witness)) = self.witness.get()
            && witness.for_each_absent(witness.whole(), distrust).is_err()
        {
            return false;
        }
        self.surveyed.store(epoch, SeqCst);
        true
    }

    fn set_small_pages(&self, number: usize, has_small_pages: bool) {
        match (self.windows[number].has_small_pages.swap(has_small_pages, Relaxed), has_small_pages) {
            (false, true) => _ = self.small_windows.fetch_add(1, Relaxed),
            (true, false) => _ = self.small_windows.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}

impl GuardedFile {
    /// Takes a window out of the witness, where it would keep its pages from being dropped and make surveys longer.
    pub(super) fn dismiss(&self, number: usize) {
        self.witnessed.windows[number].verified.store(NEVER, SeqCst);
        self.witnessed.set_small_pages(number, false);
        if let Some(Some(witness)) = self.witnessed.witness.get() {
            witness.dismiss(self.window_range(number));
        }
    }

    /// Its pages enter the witness before they are verified, so those that were verified are the ones that it has.
    fn admit(&self, number: usize) {
        let (witnessed, part) = (&self.witnessed, self.window_range(number));
        let witness = witnessed.witness.get_or_init(|| self.uncached.as_ref()?.witness());
        let Some((witness, foreign_uses)) = witness.as_ref().zip(self.foreign_uses()) else { return };
        self.dismiss(number);
        if witness.admit(part.clone()).is_err() || !self.verify_in_place(self.blocks_of_window(number)) {
            return;
        }
        witnessed.set_small_pages(number, !witness.is_huge(part.clone()));
        let (_alone, mut is_whole) = (witnessed.surveying.write(), true);
        if witness.for_each_absent(part, |_| is_whole = false).is_ok() && is_whole {
            witnessed.windows[number].verified.store(foreign_uses, SeqCst);
        }
    }
}

/// Admits the windows on which jobs have spent enough. `make_whole` is asked whether each is all in memory.
pub(super) fn admit_most_verified(
    files: &[Arc<GuardedFile>],
    mut make_whole: impl FnMut(&GuardedFile, usize) -> bool,
) {
    let mut admitted = 0;
    for (file, number) in windows_of(files) {
        let witnessed = &file.witnessed;
        if witnessed.spent[number].load(Relaxed) >= ADMISSION_COST && admitted < ADMITTED_A_ROUND {
            if make_whole(file, number) {
                file.admit(number);
                admitted += 1;
            }
            witnessed.spent[number].store(0, Relaxed);
        } else if witnessed.windows[number].has_small_pages.load(Relaxed) && !witnessed.was_whole(number) {
            file.dismiss(number);
        }
    }
}
