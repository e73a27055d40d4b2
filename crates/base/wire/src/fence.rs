//! The calls of the fence between a log and the one that a forced recovery has replaced it with. Shards and log nodes serve them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_core::Since;

use crate::{Address, Call, map::Role};

/// Asks which era the node follows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WhichEra;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follower {
    pub role: Role,
    /// None until a log has let the node in.
    pub era: Option<u64>,
    /// The node is a log node that knows of a shard which has followed that era. A recovery by mistake may have none.
    pub has_had_shard: Since<8, bool>,
}

impl Follower {
    /// Whether this answer lets a log of `era` pass the fence.
    pub fn is_shard_of(self, era: u64) -> bool {
        self.role == Role::Shard && self.era == Some(era)
    }
}

impl Call for WhichEra {
    const METHOD: u16 = 221;
    type Reply = Follower;
}

/// As [`WhichEra`]. A node that follows `era` first saves the new shards' addresses, to tell any later recovery of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LetIn {
    pub era: u64,
    /// Of the map that they are about to be added to.
    pub map_version: u64,
    pub shards: BTreeSet<Address>,
}

impl Call for LetIn {
    const METHOD: u16 = 222;
    type Reply = Follower;
}

/// A Raft group's voters, as of one entry of its log. Part of the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voters {
    pub era: u64,
    pub group: String,
    pub entry: u64,
    pub nodes: BTreeSet<Address>,
}

/// As [`WhichEra`]. A shard that follows their era first saves these voters, to tell any later recovery of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VouchFor(pub Voters);

impl Call for VouchFor {
    const METHOD: u16 = 229;
    type Reply = Follower;
}

/// The nodes that could answer for the fence, as far as one node knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Known {
    pub shards: BTreeSet<Address>,
    /// The latest of each group that the node has vouched for.
    pub voters: Vec<Voters>,
}

/// From a recovery, before it changes anything.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Inspect;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub cluster: Option<u128>,
    pub follower: Follower,
    pub known: Known,
    /// The node is a shard, and a majority of its voters answers it.
    pub has_working_voters: bool,
}

impl Call for Inspect {
    const METHOD: u16 = 223;
    type Reply = Inspection;
}

/// From a recovery: has the node save `era`, and follow the log on `voters`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnterEra {
    pub era: u64,
    pub voters: Vec<Address>,
}

impl Call for EnterEra {
    const METHOD: u16 = 224;
    /// What the node knew when it left its era.
    type Reply = Known;
}

/// From a recovery to the map's leader, from level 8 on: adds those of these shards that the map lacks, as down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitShards(pub BTreeSet<Address>);

impl Call for AwaitShards {
    const METHOD: u16 = 213;
    type Reply = ();
}
