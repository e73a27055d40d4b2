//! A job's way through one file whose sections it reads in order, as a merge does.
//!
//! Each window is asked for while the one before is in use. Where memory is short, the pages that this brought in
//! are dropped again behind the job, so that the cache keeps what searches want.

use std::{collections::BTreeMap, ops::Range};

use fixedbitset::FixedBitSet;

use super::GuardedFile;

/// A row may begin in one window and end in the next, so a window is left only from this far on.
const LEFT_BEHIND: usize = 2;

#[derive(Default)]
pub(super) struct Pass {
    entered: FixedBitSet,
    /// Those of them that have been left, and not entered again.
    left: FixedBitSet,
    /// By window, the parts that were not in memory before.
    brought_in: BTreeMap<usize, Vec<Range<usize>>>,
}

impl Pass {
    #[inline]
    pub fn is_in(&self, window: usize) -> bool {
        self.entered.contains(window) && !self.left.contains(window)
    }

    pub fn entered(&self) -> impl Iterator<Item = usize> {
        self.entered.ones()
    }

    pub fn enter(&mut self, file: &GuardedFile, window: usize) {
        if self.left.contains(window) {
            // The job goes to and fro here, so this time the window stays.
            self.left.remove(window);
            file.read_window(window);
            return;
        }
        for wanted in [window, window + 1].into_iter().filter(|&wanted| !self.entered.contains(wanted)) {
            self.brought_in.entry(wanted).or_insert_with(|| file.read_window(wanted));
        }
        self.entered.grow_and_insert(window);
        let behind = window.wrapping_sub(LEFT_BEHIND);
        if self.entered.contains(behind)
            && let Some(parts) = self.brought_in.remove(&behind).filter(|parts| !parts.is_empty())
        {
            // A page that was read wrongly must be found before it goes.
            file.verify_window(file.blocks_of_window(behind));
            parts.into_iter().for_each(|part| file.evict(part));
            self.left.grow_and_insert(behind);
        }
    }
}
