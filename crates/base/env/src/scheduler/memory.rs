//! Bounds the memory that jobs keep while they are parked.
//!
//! It is measured, not estimated, so no kind of search can escape it: a job has a thread to itself, and the program's allocator
//! says what each thread takes and frees. Beyond the bound there is only the oldest large job, and what running ones add in a turn.

use std::{cell::Cell, collections::BTreeMap};

/// It is part of the 3.5 GB that a shard is sized for.
const MOST_BYTES: usize = 1 << 30;
/// A job with less is never refused, so large ones can't shut it out. Those are bounded by their number.
const SMALL_BYTES: usize = 2 << 20;

thread_local!(static TAKEN_BYTES: Cell<isize> = const { Cell::new(0) });

/// For the program's allocator. Freed bytes count as negative.
#[inline]
pub fn note_allocated(bytes: isize) {
    TAKEN_BYTES.set(TAKEN_BYTES.get().wrapping_add(bytes));
}

pub(super) fn begin_job() {
    TAKEN_BYTES.set(0);
}

/// What each large job had when its last turn ended, by the order in which they started.
#[derive(Default)]
pub(super) struct Holdings(BTreeMap<u64, usize>);

impl Holdings {
    /// Whether the calling thread's job may keep what it has. The oldest always may, so that one of them ends.
    pub fn may_keep(&mut self, job: u64) -> bool {
        self.release(job);
        let bytes = TAKEN_BYTES.get().max(0) as usize;
        if bytes < SMALL_BYTES {
            return true;
        }
        let is_oldest = self.0.range(..job).next().is_none();
        let may = is_oldest || bytes + self.0.values().sum::<usize>() <= MOST_BYTES;
        self.0.extend(may.then_some((job, bytes)));
        may
    }

    pub fn release(&mut self, job: u64) {
        self.0.remove(&job);
    }
}
