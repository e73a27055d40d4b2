//! Commit numbers, and the triples of them that make views and sessions.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{PerIndex, Timestamp};

/// A place in one index's history. The first commit is 1; 0 stands for "before any".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Commit(pub u64);

impl Commit {
    pub const ZERO: Self = Self(0);
    /// Later than every commit: the `died` of a row that still lives.
    pub const NEVER: Self = Self(u64::MAX);

    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Commit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a reader needs to know of a commit, apart from its contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitStamp {
    pub commit: Commit,
    /// Never goes backwards within an index.
    pub time: Timestamp,
    /// The least watermark among the index's writers.
    pub source_time: Option<Timestamp>,
    /// Time since the first commit by the sequencers' monotonic clocks. It can run slow (it stands
    /// still while the cluster is down) but never fast, so retention is measured with it.
    pub elapsed_ms: u64,
    /// Covers this commit and, through its predecessor's hash, all earlier ones.
    pub hash: u64,
}

/// One commit of each index. Its text form, `K.D.T`, is a session.
pub type Commits = PerIndex<Commit>;

impl Commits {
    /// The larger number for each index.
    pub fn merge(self, other: Self) -> Self {
        Self::from_fn(|index| self[index].max(other[index]))
    }

    /// Whether every index is at or after its commit in `other`.
    pub fn reaches(&self, other: &Self) -> bool {
        self.iter().all(|(index, commit)| *commit >= other[index])
    }
}

impl fmt::Display for Commits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.keyword, self.dense, self.token)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a session is three commit numbers joined by dots, such as \"812.4415.1911\"")]
pub struct InvalidSession;

impl FromStr for Commits {
    type Err = InvalidSession;

    fn from_str(text: &str) -> Result<Self, InvalidSession> {
        let mut parts = text.splitn(3, '.');
        Self::try_from_fn(|_| {
            parts.next().and_then(|part| part.parse().ok()).map(Commit).ok_or(InvalidSession)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_merge_by_the_larger_number() {
        let merged = "5.1.9".parse::<Commits>().unwrap().merge("2.7.9".parse().unwrap());
        assert_eq!(merged.to_string(), "5.7.9");
    }

    #[test]
    fn malformed_sessions_are_rejected() {
        for text in ["", "1.2", "1.2.3.4", "1.-2.3", "a.b.c"] {
            assert!(text.parse::<Commits>().is_err(), "{text}");
        }
    }
}
