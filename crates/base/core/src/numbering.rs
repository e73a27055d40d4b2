//! The commit numbers that clients see.
//!
//! A restored cluster has a history of its own, which its log counts from 1. An `at` is only three numbers, so one from
//! the old cluster would name other views there, and give other hits. A restore therefore sets offsets that are above
//! all of the old cluster's numbers. The log's numbers are called *inner*, and those of clients *outer*.

use serde::{Deserialize, Serialize};

use crate::{Commit, Commits, Index, PerIndex};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// They are 0 unless the cluster was restored.
    pub offsets: PerIndex<u64>,
}

impl Numbering {
    /// 0 stands for no commit, inside and out.
    pub fn outer(&self, index: Index, commit: Commit) -> Commit {
        if commit == Commit::ZERO { commit } else { Commit(commit.0 + self.offsets[index]) }
    }

    pub fn outer_commits(&self, commits: Commits) -> Commits {
        Commits::from_fn(|index| self.outer(index, commits[index]))
    }

    /// The last commit whose outer number is at most `outer`, or 0 if there is none.
    pub fn inner(&self, index: Index, outer: Commit) -> Commit {
        Commit(outer.0.saturating_sub(self.offsets[index]))
    }
}
