//! Which of an index's commits must stay readable.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, record::Record};

/// A commit that stops being readable never becomes readable again. So a reader that finds its commit
/// readable *after* it has finished knows that nothing it needed was forgotten meanwhile.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retention {
    pub floor: Commit,
    /// Ascending.
    pub held: Arc<[Commit]>,
    /// The record whose holds those are. After a restart, or on a full disk, it can be ahead of the applied commit.
    as_of: Commit,
}

impl Retention {
    pub fn follow(&mut self, record: &Record) {
        if record.stamp.commit > self.as_of {
            if let Some(held) = record.held.applied_to(&self.held) {
                self.held = held.into_iter().filter(|&commit| self.keeps(commit)).collect();
            }
            self.as_of = record.stamp.commit;
        }
        self.floor = self.floor.max(record.floor.min(record.stamp.commit));
    }

    pub fn keeps(&self, commit: Commit) -> bool {
        commit >= self.floor || self.held.binary_search(&commit).is_ok()
    }

    /// Whether a readable commit lies in `born..died`.
    pub fn sees(&self, born: Commit, died: Commit) -> bool {
        died > self.floor || self.holds_see(born, died)
    }

    /// The same for a held commit.
    pub fn holds_see(&self, born: Commit, died: Commit) -> bool {
        self.held.get(self.held.partition_point(|&held| held < born)).is_some_and(|&held| held < died)
    }

    /// The oldest readable commit, held or not.
    pub fn oldest(&self) -> Commit {
        self.held.first().map_or(self.floor, |&held| held.min(self.floor))
    }

    /// Also keeps everything from `commit` on.
    pub fn keeping(&self, commit: Commit) -> Self {
        Self { floor: self.floor.min(commit), ..self.clone() }
    }
}
