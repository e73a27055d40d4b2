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

/// 16 MiB: about 7 s of a partition that takes 3,750 writes/s of 100-word filings.
const MAX_LOG_ENTRIES: usize = 1 << 21;
/// A minute and more of commits, which also bounds a walk.
const MAX_COMMITS: usize = 4096;

/// How many words ahead a change prefetches: about as many cache misses as a core can have open.
const LOOKAHEAD: usize = 12;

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
    /// The entries after number `forgotten`.
    log: VecDeque<Undo>,
    forgotten: u64,
    /// Ascending. The first one's last entry is `forgotten`.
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
        for (index, &(key, change)) in words.iter().enumerate() {
            if let Some(&(ahead, _)) = words.get(index + LOOKAHEAD) {
                self.counts.prefetch(ahead);
            }
            let entry = self.forgotten + self.log.len() as u64 + 1;
            let word = self.counts.entry(key);
            let previous = u32::try_from(entry - word.newest_entry).unwrap_or(u32::MAX);
            let undo = Undo { documents_before: word.documents, previous };
            word.documents = word.documents.saturating_add_signed(change);
            word.newest_entry = entry;
            self.log.push_back(undo);
        }
    }

    /// For use before the first commit ends.
    pub fn forget_log(&mut self) {
        self.forgotten += std::mem::take(&mut self.log).len() as u64;
    }

    pub fn newest_totals(&self) -> Totals {
        self.commits.back().map_or_else(Totals::default, |newest| newest.totals)
    }

    pub fn end_commit(&mut self, commit: Commit, totals: Totals) {
        assert!(self.commits.back().is_none_or(|newest| newest.commit < commit), "commits ascend");
        let last_entry = self.forgotten + self.log.len() as u64;
        self.commits.push_back(Applied { commit, totals, last_entry });
        // The margin keeps the log's buffer from doubling when the next commit comes in.
        let kept_entries = (MAX_LOG_ENTRIES - MAX_LOG_ENTRIES / 8) as u64;
        while self.commits.len() > MAX_COMMITS || last_entry - self.commits[0].last_entry > kept_entries {
            self.commits.pop_front();
        }
        self.log.drain(..(self.commits[0].last_entry - self.forgotten) as usize);
        self.forgotten = self.commits[0].last_entry;
        self.log.shrink_to(MAX_LOG_ENTRIES);
    }

    /// `None` if the log does not reach back to it.
    pub fn at(&self, commit: Commit) -> Option<View<'_>> {
        let place = self.commits.partition_point(|applied| applied.commit <= commit).checked_sub(1)?;
        Some(View { recent: self, applied: self.commits[place] })
    }
}

impl View<'_> {
    pub fn totals(&self) -> Totals {
        self.applied.totals
    }

    pub fn frequency(&self, key: WordKey) -> u32 {
        let Recent { counts, log, forgotten, .. } = self.recent;
        let word = counts.get(key);
        let (mut documents, mut entry) = (word.documents, word.newest_entry);
        while entry > self.applied.last_entry {
            let undo = &log[(entry - forgotten - 1) as usize];
            (documents, entry) = (undo.documents_before, entry - u64::from(undo.previous));
        }
        documents
    }
}
