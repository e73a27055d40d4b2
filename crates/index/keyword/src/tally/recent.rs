//! Each word's current number of documents, and a log that undoes the latest changes to them.
//!
//! Log entries are numbered from 1 for ever, and a commit is known by the number at which its entries end. A
//! word points to its newest entry, and each entry to the word's one before. To read a word at a commit, walk
//! back while the entries are newer than that. Entries of a commit still being applied are newer than every
//! commit that can be read, so readers may come between its steps.

use std::collections::VecDeque;

use tidemark_core::Commit;

use super::{Totals, counts::Counts};
use crate::word_key::WordKey;

/// The log keeps an entry for each document, which is some ten seconds of a partition that rewrites 0.15% of
/// its documents a second, and at least this many.
const MIN_LOG_ENTRIES: u64 = 1 << 21;
/// A minute and more of commits, which also bounds a walk.
const MAX_COMMITS: usize = 4096;

/// How many words ahead a change prefetches. Many are in the cache already, so this keeps a few dozen misses open.
const LOOKAHEAD: usize = 48;

struct Undo {
    documents_before: u32,
    /// How far back the word's previous entry is. It saturates, to somewhere no longer in the log.
    previous: u32,
}

#[derive(Clone, Copy)]
struct Applied {
    commit: Commit,
    totals: Totals,
    /// Entries up to this one belong to this commit or earlier ones.
    last_entry: u64,
}

#[derive(Default)]
pub(super) struct Recent {
    pub counts: Counts,
    /// How many of its words some document has.
    pub distinct_words: u64,
    /// The entries after number `forgotten`.
    log: VecDeque<Undo>,
    forgotten: u64,
    /// Ascending. Those whose last entry is before `forgotten` still give their totals.
    commits: VecDeque<Applied>,
}

/// The statistics at one commit.
pub(super) struct View<'a> {
    recent: &'a Recent,
    applied: Applied,
}

impl Recent {
    /// New counts to put in place, if the present ones have no room for `more` words.
    pub fn grown_counts(&self, more: usize) -> Option<Counts> {
        self.counts.grown(more, self.forgotten)
    }

    /// The counts must have room for the words.
    pub fn change(&mut self, words: &[(WordKey, i32)]) {
        if self.log.len() + words.len() > self.log.capacity() {
            // Doubling would waste too much of so large a buffer.
            self.log.reserve_exact(self.log.len() / 4 + words.len());
        }
        let committed = self.commits.back().map_or(0, |newest| newest.last_entry);
        for (index, &(key, change)) in words.iter().enumerate() {
            if let Some(&(ahead, _)) = words.get(index + LOOKAHEAD) {
                self.counts.prefetch(ahead);
            }
            let entry = self.forgotten + self.log.len() as u64 + 1;
            let word = self.counts.entry(key);
            if word.newest_entry <= committed {
                let previous = u32::try_from(entry - word.newest_entry).unwrap_or(u32::MAX);
                self.log.push_back(Undo { documents_before: word.documents, previous });
                word.newest_entry = entry;
            }
            self.distinct_words -= u64::from(word.documents > 0);
            word.documents = word.documents.saturating_add_signed(change);
            self.distinct_words += u64::from(word.documents > 0);
        }
    }

    pub fn newest_totals(&self) -> Totals {
        self.commits.back().map_or_else(Totals::default, |newest| newest.totals)
    }

    pub fn end_commit(&mut self, commit: Commit, totals: Totals) {
        assert!(self.commits.back().is_none_or(|newest| newest.commit < commit), "commits ascend");
        let last_entry = self.forgotten + self.log.len() as u64;
        self.commits.push_back(Applied { commit, totals, last_entry });
        if self.commits.len() > MAX_COMMITS {
            self.commits.pop_front();
        }
        let kept = totals.documents.max(MIN_LOG_ENTRIES);
        let forgotten = last_entry.saturating_sub(kept).max(self.commits[0].last_entry).max(self.forgotten);
        self.log.drain(..(forgotten - self.forgotten) as usize);
        self.forgotten = forgotten;
        self.log.shrink_to(2 * kept as usize);
    }

    /// `None` if the commit is older than all that are known.
    pub fn at(&self, commit: Commit) -> Option<View<'_>> {
        let place = self.commits.partition_point(|applied| applied.commit <= commit).checked_sub(1)?;
        Some(View { recent: self, applied: self.commits[place] })
    }
}

impl View<'_> {
    pub fn totals(&self) -> Totals {
        self.applied.totals
    }

    /// Each word's number of documents. `None` if the log does not reach back to the commit.
    ///
    /// A common word has an entry in every later commit, and each is a cache miss. The words take their steps in turn, so
    /// that those overlap.
    pub fn frequencies(&self, keys: &[WordKey]) -> Option<Vec<u32>> {
        let Recent { counts, log, forgotten, .. } = self.recent;
        if self.applied.last_entry < *forgotten {
            return None;
        }
        let mut documents = Vec::with_capacity(keys.len());
        let mut walks = Vec::with_capacity(keys.len());
        for (place, &key) in keys.iter().enumerate() {
            let word = counts.get(key);
            documents.push(word.documents);
            walks.push((place, word.newest_entry));
        }
        let undo_of = |entry: u64| &log[(entry - forgotten - 1) as usize];
        let is_later = |entry: u64| entry > self.applied.last_entry;
        walks.retain(|&(_, entry)| is_later(entry));
        while !walks.is_empty() {
            walks.retain_mut(|(place, entry)| {
                let undo = undo_of(*entry);
                documents[*place] = undo.documents_before;
                *entry -= u64::from(undo.previous);
                if is_later(*entry) {
                    tidemark_segment::prefetch(undo_of(*entry));
                }
                is_later(*entry)
            });
        }
        Some(documents)
    }
}
