//! What a gateway must know of the keyword sequencer's state before it serves a read. Every barrier carries it.

use serde::{Deserialize, Serialize};

use crate::Commit;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTerms {
    /// What clients see added to every commit number: 0 unless the cluster was restored.
    pub commit_offset: u64,
    pub fence: Fence,
    /// Rises with every forced recovery. It is not stored: the barrier adds up the indexes' counts of them.
    #[serde(skip)]
    pub era: u64,
}

/// Follows each listing of past revisions, which is how a seal by filter finds what to delete.
///
/// The listing leaves out what only expired commits could show. But a replica that lags has not yet seen them expire,
/// and would still show it. So a view from before the fence's floor is served only by replicas that have applied the
/// fence, and those keep no commit that the listing took to be gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub commit: Commit,
    /// The oldest keyword commit that was then readable without a hold.
    pub floor: Commit,
}

impl Fence {
    /// The keyword commit that a replica must have applied to serve a view of keyword commit `at`.
    pub fn needed_for(self, at: Commit) -> Commit {
        if at < self.floor { self.commit } else { Commit::ZERO }
    }
}
