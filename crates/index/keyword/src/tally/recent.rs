//! Each word's current number of documents, and a log that undoes the latest changes to them.
//!
//! Log entries are numbered from 1 for ever, and a commit is known by the number at which its entries end. A
//! word points to its newest entry, and each entry to the word's one before. To read a word at a commit, walk
//! back while the entries are newer than that. Entries of a commit still being applied are newer than every
//! commit that can be read, so readers may come between its steps.

use std::collections::VecDeque;

use hashbrown::HashTable;
use tidemark_core::Commit;

use super::{Totals, changes::WordKey};

/// 16 MiB: about 7 s of a partition that takes 3,750 writes/s of 100-word filings.
const MAX_LOG_ENTRIES: usize = 1 << 21;
/// A minute and more of commits, which also bounds a walk.
const MAX_COMMITS: usize = 4096;

struct Word {
    key: WordKey,
    documents: u32,
    /// 0 if it has never had one.
    newest_entry: u64,
}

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
    words: HashTable<Word>,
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
    fn word(&mut self, key: WordKey) -> &mut Word {
        if self.words.len() == self.words.capacity() {
            // Words that no readable commit has go before the table grows. Room for half as many again keeps
            // these passes rare.
            self.words.retain(|word| word.documents > 0 || word.newest_entry > self.forgotten);
            self.words.reserve(self.words.len() / 2 + 1, |word| word.key.table_hash());
        }
        let entry = self.words.entry(key.table_hash(), |word| word.key == key, |word| word.key.table_hash());
        entry.or_insert(Word { key, documents: 0, newest_entry: 0 }).into_mut()
    }

    /// Counts documents of the first commit, before which nothing is read.
    pub fn add_initial(&mut self, key: WordKey, documents: u32) {
        self.word(key).documents += documents;
    }

    pub fn change(&mut self, words: &[(WordKey, i32)]) {
        for &(key, change) in words {
            let entry = self.forgotten + self.log.len() as u64 + 1;
            let word = self.word(key);
            let previous = u32::try_from(entry - word.newest_entry).unwrap_or(u32::MAX);
            let undo = Undo { documents_before: word.documents, previous };
            word.documents = word.documents.saturating_add_signed(change);
            word.newest_entry = entry;
            self.log.push_back(undo);
        }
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
        let Recent { words, log, forgotten, .. } = self.recent;
        let Some(word) = words.find(key.table_hash(), |word| word.key == key) else { return 0 };
        let (mut documents, mut entry) = (word.documents, word.newest_entry);
        while entry > self.applied.last_entry {
            let undo = &log[(entry - forgotten - 1) as usize];
            (documents, entry) = (undo.documents_before, entry - u64::from(undo.previous));
        }
        documents
    }
}
