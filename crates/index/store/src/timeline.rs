//! The stamps of an index's readable commits, and of those that are sealed but not yet applied.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp};

use crate::retention::Retention;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline {
    /// Ascending, and never empty. Numbers are skipped only after a forced recovery.
    recent: VecDeque<CommitStamp>,
    /// Held commits from before `recent`.
    held: BTreeMap<Commit, CommitStamp>,
}

impl Default for Timeline {
    fn default() -> Self {
        Self { recent: [CommitStamp::default()].into(), held: BTreeMap::new() }
    }
}

impl Timeline {
    pub fn newest(&self) -> CommitStamp {
        *self.recent.back().expect("a timeline is never empty")
    }

    pub fn get(&self, commit: Commit) -> Option<CommitStamp> {
        match self.recent.binary_search_by_key(&commit, |stamp| stamp.commit) {
            Ok(place) => Some(self.recent[place]),
            Err(_) => self.held.get(&commit).copied(),
        }
    }

    pub fn all_have_watermarks(&self) -> bool {
        self.recent.iter().chain(self.held.values()).all(|stamp| stamp.source_time.is_some())
    }

    pub fn push(&mut self, stamp: CommitStamp) {
        self.recent.push_back(stamp);
    }

    /// A copy that ends at `commit`.
    pub fn through(&self, commit: Commit) -> Self {
        let recent = self.recent.iter().take_while(|stamp| stamp.commit <= commit).copied().collect();
        Self { recent, held: self.held.clone() }
    }

    pub fn prune(&mut self, retention: &Retention) {
        while let Some(stamp) = self.recent.pop_front_if(|stamp| stamp.commit < retention.floor) {
            if retention.keeps(stamp.commit) {
                self.held.insert(stamp.commit, stamp);
            }
        }
        if self.held.len() > retention.held.partition_point(|&held| held < retention.floor) {
            self.held.retain(|&commit, _| retention.keeps(commit));
        }
    }
}
