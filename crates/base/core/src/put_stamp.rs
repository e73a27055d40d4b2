//! The order among puts of one revision.
//!
//! A stamp says when a write was first sent, counted in its index's commits as clients see them. Of two puts with one
//! revision, an index holds the one with the higher stamp, in whatever order they land. So a copy of a draft that was
//! held up on its way loses to a correction that was sent after it.

use serde::{Deserialize, Serialize};

use crate::{Commit, Revision};

/// Commit numbers stay under 2^53, so that JSON carries them exactly. That leaves these bits of a stamp, which order
/// the writes that come between one commit and the next.
const STEP_BITS: u32 = 11;

/// A commit, and a step between that commit and the next. Stored formats keep all 64 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PutStamp(pub u64);

/// Tells a keyword row's text from others of its revision.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TextStamp {
    /// That of the put since which the index has had this very text.
    pub first: PutStamp,
    /// It is higher if the text was sent again.
    pub last: PutStamp,
}

impl PutStamp {
    /// A put with this stamp replaces no put of its own revision from an earlier commit.
    pub const ZERO: Self = Self(0);
    /// Higher than the stamp of any put.
    pub const MAX: Self = Self(u64::MAX);
    const LAST_STEP: u64 = (1 << STEP_BITS) - 1;

    /// The stamp of a writer that names `commit`.
    pub const fn at(commit: Commit) -> Self {
        Self(commit.0.saturating_mul(1 << STEP_BITS))
    }

    /// The lowest stamp of a write that came after `commit` was made.
    pub const fn after(commit: Commit) -> Self {
        Self::steps_after(commit, 0)
    }

    /// A stamp that grows with `steps`, but stays below that of the next commit.
    pub const fn steps_after(commit: Commit, steps: u64) -> Self {
        let step = if steps < Self::LAST_STEP { steps + 1 } else { Self::LAST_STEP };
        Self(Self::at(commit).0.saturating_add(step))
    }

    /// The highest stamp below that of `commit`. A put that was saved in `commit` before puts had stamps takes this one.
    pub const fn before(commit: Commit) -> Self {
        Self(Self::at(commit).0.saturating_sub(1))
    }

    /// The last commit whose stamp is no higher than this one.
    pub const fn commit(self) -> Commit {
        Commit(self.0 >> STEP_BITS)
    }
}

/// What orders the puts of one document in one index: the revision, and then the stamp. The index holds the highest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PutVersion {
    pub revision: Revision,
    pub stamp: PutStamp,
}

impl PutVersion {
    /// Higher than every put of `revision`, and lower than every put of the next.
    pub const fn whole(revision: Revision) -> Self {
        Self { revision, stamp: PutStamp::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_between_two_commits_stay_between_them() {
        for commit in [0, 1, 77, (1 << 53) - 2].map(Commit) {
            let ascending = [
                PutStamp::at(commit),
                PutStamp::after(commit),
                PutStamp::steps_after(commit, 1),
                PutStamp::steps_after(commit, u64::MAX),
                PutStamp::at(commit.next()),
                PutStamp::MAX,
            ];
            assert!(ascending.is_sorted_by(|a, b| a < b), "{ascending:?}");
            assert_eq!(ascending[3], PutStamp::before(commit.next()));
            assert!(ascending[..4].iter().all(|stamp| stamp.commit() == commit));
        }
    }

    #[test]
    fn a_higher_revision_beats_any_stamp() {
        assert!(PutVersion::whole(Revision(1)) < PutVersion { revision: Revision(2), stamp: PutStamp::ZERO });
    }
}
