//! Spares a job that can be run again its notes on the windows that are known to be sound.
//!
//! One number, the *moment*, changes with every page-in and every foreign use of a file. A *review* finds the windows that are
//! sound at one moment, because their file was verified whole in its epoch or their witness has them, and marks them trusted.
//! A trusting job reads those without notes. At its end, and before it shares anything, it sees to a review of the present moment.
//! If any window has lost its trust since the job began, the job is *overtaken*: it is thrown away, and run again with notes.
//!
//! Reviews and second runs are paid for by later jobs, which take notes while too much is owed. So a stream of page-ins costs
//! little more than it would with no trust at all. See journal/a-trusting-guard.md.

use std::{
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc, Weak,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use parking_lot::Mutex;

use super::{Guard, GuardedFile, NEVER, paging::WINDOW_BYTES};

// Costs are counted as in [`super::witnessing`], in blocks of about 25 ns.
/// What each job pays off: a fraction of what its notes would cost.
const PAID_BY_A_JOB: u64 = 1_000;
/// Running a usual search again.
const RERUN_COST: u64 = 120_000;
/// Jobs trust while less than this is owed. It covers every core's job being overtaken at once, a few times over.
const MOST_OWED: u64 = 32 * RERUN_COST;

thread_local! {
    /// The guard of [`JOB`], where a read can compare it at once.
    static TRUSTED: Cell<*const Guard> = const { Cell::new(std::ptr::null()) };
    static JOB: RefCell<Option<Job>> = const { RefCell::new(None) };
}

struct Job {
    guard: Arc<Guard>,
    /// [`Trust::withdrawals`] when it began.
    withdrawals: u64,
}

/// What an overtaken job unwinds with.
struct Overtaken;

#[repr(align(128))]
pub(super) struct Trust {
    /// Held through a review. Each is with whether it has a trusted window.
    files: Mutex<Vec<(Weak<GuardedFile>, bool)>>,
    /// The moment of the last review.
    reviewed: AtomicU64,
    /// How many reviews have taken trust from a window. It rises after the marks are cleared, and before `reviewed` is set.
    withdrawals: AtomicU64,
    /// More windows may be known to be sound than at the last review.
    has_news: AtomicBool,
    has_any: AtomicBool,
    owed: AtomicU64,
}

impl Default for Trust {
    fn default() -> Self {
        let (files, withdrawals, has_news, has_any, owed) = Default::default();
        Self { files, reviewed: NEVER.into(), withdrawals, has_news, has_any, owed }
    }
}

impl Trust {
    pub fn add(&self, file: &Arc<GuardedFile>) {
        let mut files = self.files.lock();
        files.retain(|(file, has_trust)| *has_trust || file.strong_count() > 0);
        files.push((Arc::downgrade(file), false));
    }

    /// Has the next job look for more windows to trust. Upkeep makes no review itself, since searches would wait behind it.
    pub fn note_news(&self) {
        self.has_news.store(true, Relaxed);
    }
}

/// Which of one file's windows are trusted.
pub(super) struct TrustedWindows {
    all: AtomicBool,
    each: Box<[AtomicBool]>,
}

impl TrustedWindows {
    pub fn new(bytes: usize) -> Self {
        Self { all: false.into(), each: (0..bytes.div_ceil(WINDOW_BYTES)).map(|_| false.into()).collect() }
    }

    /// Returns whether any window is trusted, and whether any has just lost that.
    fn mark(&self, is_sound: impl Fn(usize) -> bool) -> (bool, bool) {
        let (mut count, mut has_lost) = (0, false);
        for (number, is_trusted) in self.each.iter().enumerate() {
            let is_sound = is_sound(number);
            // Every read looks at these, so they are written only when they change.
            if is_trusted.load(Relaxed) != is_sound {
                is_trusted.store(is_sound, Relaxed);
                has_lost |= !is_sound;
            }
            count += usize::from(is_sound);
        }
        if self.all.load(Relaxed) != (count == self.each.len()) {
            self.all.store(count == self.each.len(), Relaxed);
        }
        (count > 0, has_lost)
    }
}

impl GuardedFile {
    #[inline]
    fn is_job_trusting(&self) -> bool {
        TRUSTED.get() == Arc::as_ptr(&self.guard)
    }

    /// Whether this thread's job may read any of the file without a note.
    #[inline]
    pub(crate) fn needs_no_notes(&self) -> bool {
        self.trusted.all.load(Relaxed) && self.is_job_trusting()
    }

    /// The same for a part that is not empty.
    #[inline]
    pub(super) fn needs_no_note(&self, part: &[u8]) -> bool {
        let range = self.range_of(part);
        let windows = || &self.trusted.each[range.start / WINDOW_BYTES..range.end.div_ceil(WINDOW_BYTES)];
        self.is_job_trusting() && windows().iter().all(|is_trusted| is_trusted.load(Relaxed))
    }

    /// As [`TrustedWindows::mark`]. Without `page_ins`, nothing is trusted.
    fn review(&self, page_ins: Option<u64>) -> (bool, bool) {
        let epoch = self.epoch(page_ins);
        if self.is_verified(epoch) {
            return if self.trusted.all.load(Relaxed) { (true, false) } else { self.trusted.mark(|_| true) };
        }
        let charge = |cost| _ = self.guard.trust.owed.fetch_add(cost as u64, Relaxed);
        let uses = self.foreign_uses().filter(|_| epoch.is_some_and(|it| self.witnessed.confirm(it, charge)));
        self.trusted.mark(|number| uses.is_some_and(|uses| self.witnessed.has(number, uses)))
    }
}

impl Guard {
    /// Runs `job` inside a [`super::checked`] one, with fewer notes. It may be unwound from any [`super::verify_reads`], and
    /// run a second time, so it may change nothing but caches.
    pub fn trusting<T>(self: &Arc<Self>, mut job: impl FnMut() -> T) -> T {
        let Some(withdrawals) = self.may_trust() else { return job() };
        let own = Job { guard: self.clone(), withdrawals };
        match as_job(Some(own), || (catch_unwind(AssertUnwindSafe(&mut job)), is_overtaken())) {
            (Ok(result), false) => return result,
            (Err(panic), false) => resume_unwind(panic),
            (_, true) => self.trust.owed.fetch_add(RERUN_COST, Relaxed),
        };
        job()
    }

    /// If a job should trust, the withdrawals so far.
    fn may_trust(&self) -> Option<u64> {
        let Trust { owed, has_news, has_any, withdrawals, .. } = &self.trust;
        let pay = |owed: u64| (owed > 0).then(|| owed.saturating_sub(PAID_BY_A_JOB));
        // Where pages are coming in, notes also say what to read ahead and to lock.
        if owed.fetch_update(Relaxed, Relaxed, pay).is_ok_and(|owed| owed > MOST_OWED)
            || self.is_paging()
            || self.is_memory_short()
        {
            return None;
        }
        if has_news.load(Relaxed) && has_news.swap(false, Relaxed) {
            self.review(None);
        }
        has_any.load(Relaxed).then(|| withdrawals.load(SeqCst))
    }

    /// The count of page-ins, and the moment.
    fn moment(&self) -> Option<(u64, u64)> {
        self.page_ins().map(|page_ins| (page_ins, page_ins + self.disk.foreign_uses()))
    }

    /// Reviews the present moment, unless another job has meanwhile reviewed the one that is `wanted`.
    fn review(&self, wanted: Option<u64>) {
        let Trust { files, reviewed, withdrawals, has_any, .. } = &self.trust;
        // Dropping the last handle of a large file takes long, so these outlive the lock.
        let mut open = Vec::new();
        let mut files = files.lock();
        if wanted == Some(reviewed.load(SeqCst)) {
            return;
        }
        let (page_ins, moment) = self.moment().unzip();
        let (is_new, mut has_lost) = (moment != Some(reviewed.load(SeqCst)), false);
        files.retain_mut(|(file, has_trust)| {
            let Some(file) = file.upgrade() else {
                // A job may have read it before it was closed, and nothing can be learned of it now.
                has_lost |= *has_trust && is_new;
                return false;
            };
            let (has_any, has_lost_any) = file.review(page_ins);
            (*has_trust, has_lost) = (has_any, has_lost || has_lost_any);
            open.push(file);
            true
        });
        has_any.store(files.iter().any(|&(_, has_trust)| has_trust), Relaxed);
        withdrawals.fetch_add(has_lost.into(), SeqCst);
        reviewed.store(moment.unwrap_or(NEVER), SeqCst);
    }
}

fn as_job<T>(own: Option<Job>, work: impl FnOnce() -> T) -> T {
    fn replace(job: Option<Job>) -> Option<Job> {
        TRUSTED.set(job.as_ref().map_or(std::ptr::null(), |job| Arc::as_ptr(&job.guard)));
        JOB.replace(job)
    }
    struct SetAside(Option<Job>);
    impl Drop for SetAside {
        fn drop(&mut self) {
            replace(self.0.take());
        }
    }
    let _outer = SetAside(replace(own));
    work()
}

/// Runs work that must note all that it reads, even within a trusting job.
pub(super) fn distrusting<T>(work: impl FnOnce() -> T) -> T {
    as_job(None, work)
}

fn is_overtaken() -> bool {
    JOB.with_borrow(|job| {
        let Some(Job { guard, withdrawals }) = job else { return false };
        let moment = guard.moment().map(|(_, moment)| moment);
        if moment != Some(guard.trust.reviewed.load(SeqCst)) {
            guard.review(moment);
        }
        guard.trust.withdrawals.load(SeqCst) != *withdrawals
    })
}

/// An overtaken job can't tell what it has read, so it must not go on to share that. This is no panic, and calls no hook.
pub(super) fn unwind_if_overtaken() {
    if is_overtaken() {
        resume_unwind(Box::new(Overtaken));
    }
}
