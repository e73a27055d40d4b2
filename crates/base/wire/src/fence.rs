//! The calls of the fence between a log and the one that a forced recovery has replaced it with. Shards and log nodes serve them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Address, Call, map::Role};

/// Asks which era the node follows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WhichEra;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Follower {
    pub role: Role,
    /// None until a log has let the node in.
    pub era: Option<u64>,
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

/// From a recovery, before it changes anything.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Inspect;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub cluster: Option<u128>,
    pub follower: Follower,
    /// Every shard that the node knows of.
    pub shards: BTreeSet<Address>,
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
    /// Every shard that the node knew of when it left its era.
    type Reply = BTreeSet<Address>;
}
