//! Which documents the latest commits have doubted or released.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;
use tidemark_core::Commit;

use crate::table::Ordinal;

/// Four megabytes. To go back further, a reader looks at every doubted document.
const MOST_ENTRIES: usize = 1 << 18;

#[derive(Default)]
pub struct DoubtLog {
    has_entries: AtomicBool,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    /// In commit order.
    kept: VecDeque<(Commit, Ordinal)>,
    /// Every entry of a later commit is kept.
    forgotten: Commit,
}

impl DoubtLog {
    /// Must be called before the commit is published. Commits must not fall.
    pub fn note(&self, commit: Commit, ordinal: Ordinal) {
        let entries = &mut *self.entries.lock();
        if entries.kept.len() == MOST_ENTRIES {
            entries.forgotten = entries.kept.pop_front().map_or(entries.forgotten, |(commit, _)| commit);
        }
        entries.kept.push_back((commit, ordinal));
        self.has_entries.store(true, Ordering::Release);
    }

    /// Whether the store knows of no doubt or release at all.
    pub fn is_empty(&self) -> bool {
        !self.has_entries.load(Ordering::Acquire)
    }

    /// Includes the documents whose doubts differ between two commits, given in either order. Nothing, if that is forgotten.
    pub fn between(&self, one: Commit, other: Commit) -> Option<Vec<Ordinal>> {
        let Entries { kept, forgotten } = &*self.entries.lock();
        let [start, end] =
            [one.min(other), one.max(other)].map(|it| kept.partition_point(|entry| entry.0 <= it));
        (one == other || one.min(other) >= *forgotten)
            .then(|| kept.range(start..end).map(|it| it.1).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_only_for_commits_of_which_it_has_every_entry() {
        let log = DoubtLog::default();
        (0..MOST_ENTRIES as u32).for_each(|ordinal| log.note(Commit(5), Ordinal(ordinal)));
        assert_eq!(log.between(Commit(4), Commit(5)).map(|it| it.len()), Some(MOST_ENTRIES));
        log.note(Commit(7), Ordinal(3));
        assert_eq!(log.between(Commit(4), Commit(5)), None);
        assert_eq!(log.between(Commit(7), Commit(5)), Some(vec![Ordinal(3)]));
        assert_eq!(log.between(Commit(5), Commit(6)), Some(Vec::new()));
    }
}
