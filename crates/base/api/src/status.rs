//! `GET /v1/status`

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, PerIndex, Timestamp};
use utoipa::ToSchema;

use crate::ByIndex;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Status {
    #[schema(value_type = ByIndex<IndexStatus>)]
    pub indexes: PerIndex<IndexStatus>,
    pub nodes: Vec<NodeStatus>,
    pub partitions: u16,
    pub replicas: u16,
    pub dense_dims: usize,
    pub token_dims: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct IndexStatus {
    #[schema(value_type = u64)]
    pub saved_commit: Commit,
    #[schema(value_type = u64)]
    pub readable_commit: Commit,
    #[schema(value_type = u64)]
    pub oldest_commit: Commit,
    /// How far readable trails saved.
    pub lag_ms: u64,
    /// The same for each partition.
    pub partition_lag_ms: Vec<u64>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub source_time: Option<Timestamp>,
    pub documents: u64,
    pub throttled: bool,
    /// The address of the log node that orders this index's commits.
    pub leader: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub address: String,
    pub role: NodeRole,
    pub partition: Option<u16>,
    pub state: NodeState,
    pub zone: Option<String>,
    /// The size of a shard's files.
    pub disk_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Log,
    Shard,
    Gateway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It has all its data.
    Ready,
    CatchingUp,
    Down,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for NodeState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
