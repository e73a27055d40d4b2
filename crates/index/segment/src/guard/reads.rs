//! What the job on each thread has read.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use fixedbitset::FixedBitSet;

use super::{
    BLOCK_BYTES, Guard, GuardedFile,
    file::blocks_of,
    locking::CHECKS_A_SAMPLE,
    paging::{PAGE_BYTES, WINDOW_BYTES},
    pass::Pass,
    trust,
};

/// A long job verifies after this many reads. That bounds its notes, and finds a bad page while it is still in
/// memory: read again, it might come back right.
const NOTES_BETWEEN_CHECKS: usize = 1 << 14;
const WINDOWS_BETWEEN_CHECKS: usize = 8;
const ENTERED_SLOTS: usize = 64;
const BLOCKS_A_PAGE: usize = PAGE_BYTES / BLOCK_BYTES;

struct Reads {
    /// How many calls of [`checked`] are under way.
    jobs: usize,
    is_in_order: bool,
    notes: Vec<Note>,
    files: Vec<FileReads>,
    /// By a file's number, where it may be in `files`.
    places: [u8; 256],
}

/// Some blocks of the file at a place in [`Reads::files`].
#[derive(Clone, Copy)]
struct Note {
    place: u32,
    start: u32,
    end: u32,
}

struct FileReads {
    file: Arc<GuardedFile>,
    /// Pages of a long job that were verified on the way. It may still be reading them.
    earlier: FixedBitSet,
    pass: Pass,
}

thread_local! {
    static READS: RefCell<Reads> = const { RefCell::new(Reads::NONE) };
    /// The addresses of some windows that a job which reads in order is in. Most of its reads go no further than this.
    static ENTERED: [Cell<usize>; ENTERED_SLOTS] = const { [const { Cell::new(0) }; ENTERED_SLOTS] };
}

/// A job may leave a window whenever it enters another, and no other job is in its windows.
fn forget_entered() {
    ENTERED.with(|slots| slots.iter().for_each(|slot| slot.set(0)));
}

impl GuardedFile {
    /// Notes that this thread's job reads `part`, which lies in the file.
    #[inline(never)]
    pub(crate) fn note(self: &Arc<Self>, part: &[u8]) {
        let (slot, window) = self.window_at(part.as_ptr().addr());
        let is_entered = ENTERED.with(|slots| slots[slot].get()) == window
            && part.as_ptr_range().end.addr() <= window + WINDOW_BYTES;
        if !is_entered && !part.is_empty() && !self.needs_no_note(part) {
            self.note_in_full(part);
        }
    }

    #[inline(never)]
    fn note_in_full(self: &Arc<Self>, part: &[u8]) {
        READS.with_borrow_mut(|reads| reads.note(self, part));
    }

    /// The slot in [`ENTERED`] and the address of the window that has a byte of the file.
    #[inline(always)]
    fn window_at(&self, address: usize) -> (usize, usize) {
        let window = address.wrapping_sub(address.wrapping_sub(self.bytes().as_ptr().addr()) % WINDOW_BYTES);
        (window / WINDOW_BYTES % ENTERED_SLOTS, window)
    }
}

/// Makes the job on this thread, if there is one, answer for a file that it reads past the cache.
pub(super) fn involve(file: &Arc<GuardedFile>) {
    READS.with_borrow_mut(|reads| _ = (reads.jobs > 0).then(|| reads.place_of(file)));
}

impl Reads {
    const NONE: Self =
        Self { jobs: 0, is_in_order: false, notes: Vec::new(), files: Vec::new(), places: [0; 256] };

    #[inline]
    fn note(&mut self, file: &Arc<GuardedFile>, part: &[u8]) {
        let range = file.range_of(part);
        let mut place = usize::from(self.places[usize::from(file.number)]);
        if !self.files.get(place).is_some_and(|reads| Arc::ptr_eq(&reads.file, file)) {
            if self.jobs == 0 {
                return file.verify(&[blocks_of(range)], None);
            }
            place = self.place_of(file);
        }
        if self.is_in_order {
            for window in range.start / WINDOW_BYTES..range.end.div_ceil(WINDOW_BYTES) {
                if !self.files[place].pass.is_in(window) {
                    self.note_window(place, window);
                }
            }
            let (slot, window) = file.window_at(part.as_ptr_range().end.addr() - 1);
            ENTERED.with(|slots| slots[slot].set(window));
            return;
        }
        if part.len() > PAGE_BYTES {
            file.read_ahead(part);
        }
        let blocks = blocks_of(range);
        if let Some(last) = self.notes.last_mut()
            && last.place as usize == place
            && (last.start..=last.end).contains(&(blocks.start as u32))
        {
            return last.end = last.end.max(blocks.end as u32);
        }
        self.push(place, blocks);
        if self.notes.len() == NOTES_BETWEEN_CHECKS {
            self.set_notes_aside();
        }
    }

    #[inline]
    fn push(&mut self, place: usize, blocks: Range<usize>) {
        self.notes.push(Note { place: place as u32, start: blocks.start as u32, end: blocks.end as u32 });
    }

    /// A job that reads in order notes whole windows, so most of its reads need no note.
    #[cold]
    fn note_window(&mut self, place: usize, window: usize) {
        forget_entered();
        if self.notes.len() == WINDOWS_BETWEEN_CHECKS {
            self.verify(false);
            self.notes.clear();
        }
        let FileReads { file, pass, .. } = &mut self.files[place];
        pass.enter(file, window);
        let blocks = file.blocks_of_window(window);
        self.push(place, blocks);
    }

    fn place_of(&mut self, file: &Arc<GuardedFile>) -> usize {
        let place = self.files.iter().position(|reads| Arc::ptr_eq(&reads.file, file)).unwrap_or_else(|| {
            let (earlier, pass) = Default::default();
            self.files.push(FileReads { file: file.clone(), earlier, pass });
            self.files.len() - 1
        });
        self.places[usize::from(file.number)] = place as u8;
        place
    }

    #[cold]
    fn set_notes_aside(&mut self) {
        self.verify(false);
        for Note { place, start, end } in self.notes.drain(..) {
            let FileReads { file, earlier, .. } = &mut self.files[place as usize];
            earlier.grow(file.blocks().div_ceil(BLOCKS_A_PAGE));
            (start as usize / BLOCKS_A_PAGE..(end as usize).div_ceil(BLOCKS_A_PAGE))
                .for_each(|page| earlier.insert(page));
        }
    }

    fn verify(&mut self, with_earlier: bool) {
        let mut known: Option<(&Arc<Guard>, Option<u64>)> = None;
        let mut doubted = Vec::new();
        for (place, FileReads { file, .. }) in self.files.iter().enumerate() {
            let same_disk = known.filter(|(guard, _)| Arc::ptr_eq(guard, &file.guard));
            let (_, page_ins) =
                *known.insert(same_disk.unwrap_or_else(|| (&file.guard, file.guard.page_ins())));
            let epoch = file.epoch(page_ins);
            if !file.is_verified(epoch) {
                doubted.resize(self.files.len(), None);
                doubted[place] = Some((epoch, file.foreign_uses(), Vec::new()));
            }
        }
        let Some((guard, _)) = known.filter(|_| !doubted.is_empty()) else { return };
        let is_sample = guard.busy.checks.fetch_add(1, Relaxed).is_multiple_of(CHECKS_A_SAMPLE)
            && !self.is_in_order
            && guard.is_memory_short();
        for &Note { place, start, end } in &self.notes {
            if let Some((_, foreign_uses, runs)) = &mut doubted[place as usize] {
                let (file, run) = (&self.files[place as usize].file, start as usize..end as usize);
                file.add_untrusted(&run, *foreign_uses, runs);
                if is_sample {
                    file.count_use(&run, CHECKS_A_SAMPLE.into());
                }
            }
        }
        for (FileReads { file, earlier, pass }, doubted) in self.files.iter().zip(doubted) {
            let Some((epoch, foreign_uses, mut runs)) = doubted else { continue };
            if self.is_in_order {
                if with_earlier {
                    pass.entered().for_each(|window| file.verify_window(file.blocks_of_window(window)));
                } else {
                    let is_left = |run: &Range<usize>| !pass.is_in(run.start * BLOCK_BYTES / WINDOW_BYTES);
                    runs.into_iter().filter(|run| !is_left(run)).for_each(|run| file.verify_window(run));
                }
                continue;
            }
            if with_earlier {
                let blocks = |page| page * BLOCKS_A_PAGE..file.blocks().min((page + 1) * BLOCKS_A_PAGE);
                earlier.ones().for_each(|page| file.add_untrusted(&blocks(page), foreign_uses, &mut runs));
            }
            let runs = file.witnessed.spare(runs, epoch, foreign_uses);
            if !runs.is_empty() {
                file.verify(&joined(runs), epoch);
            }
        }
    }
}

/// Sorts runs of blocks, and joins those that touch.
fn joined(mut runs: Vec<Range<usize>>) -> Vec<Range<usize>> {
    runs.sort_unstable_by_key(|run| run.start);
    runs.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    runs
}

/// Runs a job, and then verifies what it read. Ask the [`Guard`] before using its result.
pub fn checked<T>(job: impl FnOnce() -> T) -> T {
    struct Running;
    impl Drop for Running {
        fn drop(&mut self) {
            READS.with_borrow_mut(|reads| {
                reads.verify(true);
                reads.jobs -= 1;
                if reads.jobs == 0 {
                    reads.files.clear();
                    reads.notes.clear();
                }
            });
        }
    }
    READS.with_borrow_mut(|reads| reads.jobs += 1);
    let _running = Running;
    let result = job();
    trust::unwind_if_overtaken();
    result
}

/// Runs a small job within another, and verifies only what it reads itself. So it must note all that it uses.
///
/// While pages are coming in, each [`verify_reads`] goes over all that its job has read. A long job that shares many
/// things makes each of them in here, or its cost would be quadratic.
pub fn checked_apart<T: 'static>(job: impl FnOnce() -> T) -> T {
    apart(Reads::NONE, job)
}

/// As [`checked_apart`], for a job that goes through whole sections, such as a merge. They are read ahead of it.
pub fn checked_in_order<T: 'static>(job: impl FnOnce() -> T) -> T {
    apart(Reads { is_in_order: true, ..Reads::NONE }, job)
}

fn apart<T>(own: Reads, job: impl FnOnce() -> T) -> T {
    struct SetAside(Reads);
    impl Drop for SetAside {
        fn drop(&mut self) {
            READS.with_borrow_mut(|reads| {
                if reads.is_in_order {
                    forget_entered();
                }
                std::mem::swap(reads, &mut self.0);
            });
        }
    }
    let outer = SetAside(READS.replace(own));
    if outer.0.is_in_order {
        forget_entered();
    }
    trust::distrusting(|| checked(job))
}

/// Verifies what this thread's job has read so far. Call it before sharing anything made from that.
///
/// A [trusting](Guard::trusting) job may be unwound from here, so nothing that it has made may be within others' reach yet.
pub fn verify_reads() {
    trust::unwind_if_overtaken();
    READS.with_borrow_mut(|reads| reads.verify(true));
}

/// Stands in for a value that could not be decoded, and that will be thrown away with its job's result.
/// With no damage to blame, that is a bug.
#[cold]
pub fn undecodable<T: Default>(what: &str) -> T {
    verify_reads();
    let is_damaged = |reads: &FileReads| reads.file.guard.damaged().is_some();
    assert!(READS.with_borrow(|reads| reads.files.iter().any(is_damaged)), "a sound {what} can be decoded");
    T::default()
}
