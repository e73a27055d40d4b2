//! What a forced recovery lost of each index, and which replicas' contents the partitions go on from.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, Commits, Index, Lifts, Partition, PerIndex, Timestamp, WholeThrough,
    record::{BatchId, BatchRef},
};

use crate::Call;

/// What one forced recovery did to one index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub index: Index,
    /// From the first commit that is gone or lacks a batch, up to the one at which the index resumed.
    pub lost: Range<Commit>,
    /// Surviving records name these, and no surviving log node had them.
    pub lost_batches: BTreeSet<BatchId>,
}

impl Recovery {
    /// Whether it counts all those commits as lost.
    pub fn covers(&self, lack: &Lack) -> bool {
        self.lost.start <= lack.after.next() && lack.through < self.lost.end
    }
}

/// Commits of the log's history that a replica never had, though a lost history has taken its numbers past them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lack {
    pub after: Commit,
    /// The replica's own last number.
    pub through: Commit,
    /// How far the index is whole without them.
    pub whole: WholeThrough,
}

impl Lack {
    pub fn merge(self, other: Self) -> Self {
        Self {
            after: self.after.min(other.after),
            through: self.through.max(other.through),
            whole: self.whole.earliest(other.whole),
        }
    }
}

/// Asks a shard what its replica lacks in each index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLacks;

impl Call for GetLacks {
    const METHOD: u16 = 382;
    type Reply = PerIndex<Option<Lack>>;
}

/// Asks a shard whether it has a copy that may hold writes which the log has lost, and which the shards that will answer
/// for those slots may lack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwesHandover;

impl Call for OwesHandover {
    const METHOD: u16 = 447;
    type Reply = bool;
}

/// The state of a replica at the point where it could follow the log no further. Replicas with one basis have the
/// same contents, and still have once they are past the recovery.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// Where each index last resumed, or 0. It names the recovery.
    pub resumed: Commits,
    /// The replica's last commit in each index, unless that index has no recovery ahead of it.
    pub stamps: PerIndex<Option<CommitStamp>>,
}

/// Asks a log node for the batches that belong on it and that it lacks, each with the commit that names it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMissingBatches {
    pub index: Index,
}

impl Call for GetMissingBatches {
    const METHOD: u16 = 381;
    type Reply = Vec<(CommitStamp, BatchRef)>;
}

/// Asks an index's leader. The reply reflects every order that has been acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRecoveries {
    pub index: Index,
    pub partition: Partition,
}

impl Call for GetRecoveries {
    const METHOD: u16 = 380;
    type Reply = Recoveries;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recoveries {
    /// Oldest first.
    pub all: Vec<Recovery>,
    /// What each told the admin, by the commit at which it resumed.
    pub whole: BTreeMap<Commit, WholeThrough>,
    /// What was last chosen for the partition, or for one that it was split from. Only the keyword index keeps it.
    pub basis: Option<Basis>,
    /// Those of all the bases that were ever chosen for those. Only the keyword index keeps them.
    pub lifts: PerIndex<Lifts>,
    /// The numbers that were lately left unused after roll calls, unless a forced recovery has since named a loss from
    /// before them.
    pub skipped: Vec<Range<Commit>>,
}

impl Recoveries {
    /// The commit at which the index last resumed, or 0.
    pub fn resumed(&self) -> Commit {
        self.all.last().map_or(Commit::ZERO, |recovery| recovery.lost.end)
    }

    pub fn has_resumed_at(&self, commit: Commit) -> bool {
        self.all.iter().any(|recovery| recovery.lost.end == commit)
    }

    /// The first releases kept no such times, so their recoveries vouch for nothing.
    pub fn whole_before(&self, recovery: &Recovery) -> WholeThrough {
        let nothing = WholeThrough { seals: Timestamp(0), writes: Timestamp(0) };
        self.whole.get(&recovery.lost.end).copied().unwrap_or(nothing)
    }

    /// Whether old disks have lost this commit, and no forced recovery has said so.
    pub fn is_hidden_loss(&self, commit: Commit) -> bool {
        self.skipped.iter().any(|skipped| skipped.contains(&commit))
    }

    pub fn has_lost(&self, batch: BatchId) -> bool {
        self.all.iter().any(|recovery| recovery.lost_batches.contains(&batch))
    }
}
