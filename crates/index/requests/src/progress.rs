//! How far a partition is, and what it keeps.

use serde::{Deserialize, Serialize};
use tidemark_core::{CommitStamp, Commits, PerIndex, SlotRange};
use tidemark_vector::Generation;

/// For each hold, the bytes of the dead rows that its commits can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldCosts {
    pub holds: Vec<Commits>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub slots: Option<SlotRange>,
    /// The shard has all its data and has caught up since it started.
    pub ready: bool,
    pub applied: PerIndex<CommitStamp>,
    /// How far it knows the deletes, which may be well past `applied`.
    pub sealed: PerIndex<CommitStamp>,
    /// Every commit from here to `applied` is readable.
    pub oldest: Commits,
    pub documents: PerIndex<u64>,
    /// How many documents have a row that a doubt withholds, as of `sealed`.
    pub doubts: u64,
    /// How many of those for a seal or a finding of an earlier release.
    pub doubts_of_upgrade: u64,
    /// The dense codebooks in use at `applied`, newest last.
    pub generations: Vec<Generation>,
    /// So many dense rows have no good cell that puts must wait. Only the replica that trains says so.
    pub awaits_cells: bool,
    /// Distinct words and names of fields take all the memory that they may, so keyword puts are refused.
    pub is_vocabulary_full: bool,
    /// They take half of that, so the rest of the memory might not hold the words of a large batch.
    pub is_vocabulary_large: bool,
    /// The packed size of the keyword batches, of all partitions, between `applied` and `sealed`.
    pub waiting_keyword_bytes: u64,
    /// The most that the shard can have, if that is known.
    pub memory_bytes: Option<u64>,
    pub room: Room,
    /// The free disk that it needs to take puts, and how much of that it lacks.
    pub reserve_bytes: u64,
    pub lacking_bytes: u64,
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that only holds keep.
    pub held_bytes: u64,
}

/// How far a shard is with rebuilding the keyword files of an earlier version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// Dead ones too.
    pub rows: u64,
    pub rows_left: u64,
    /// How much more free disk it needs to go on, or 0.
    pub lacking_bytes: u64,
}

/// What a disk still has space for. As it fills, new holds go first and then puts; deletes never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    DeletesOnly,
    Puts,
    #[default]
    Holds,
}
