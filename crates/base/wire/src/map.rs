//! The cluster map, and what nodes report to its keeper.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, PerIndex};

use crate::Address;

/// What `init` fixes for the life of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub partitions: u16,
    pub replicas: u16,
    pub dense_dims: u16,
    pub token_dims: u16,
    /// How long a commit stays readable after the next one replaces it.
    pub retention_ms: u64,
    /// How far an index's watermark may trail its saved commit before its puts are throttled.
    pub lag_bound_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Log,
    Shard,
    Gateway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Ready,
    CatchingUp,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub address: Address,
    pub role: Role,
    pub zone: Option<String>,
    /// The partition that a shard holds. A spare has none.
    pub partition: Option<u16>,
    pub state: NodeState,
    /// The node is leaving: it still serves, but gets no new data.
    pub draining: bool,
}

/// Who is in the cluster. An old map can delay a request but never make an answer wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster: u128,
    pub version: u64,
    pub settings: Settings,
    pub members: Vec<Member>,
}

/// What a node tells the map's keeper about itself, every second or so.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub ready: bool,
    /// The commits that a shard would reopen at after a power loss, verified since it last started.
    pub checkpointed: Option<Commits>,
    pub documents: PerIndex<u64>,
}
