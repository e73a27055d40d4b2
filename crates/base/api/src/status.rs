//! `GET /v1/status` and `GET /v1/usage`

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Models, PerIndex, Timestamp, TokenBits};
use utoipa::ToSchema;

use crate::{ByIndex, Closed, models::RecordedModels};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Status {
    #[schema(value_type = ByIndex<IndexStatus>)]
    pub indexes: PerIndex<IndexStatus>,
    pub nodes: Vec<NodeStatus>,
    /// The running nodes that follow a forced recovery only after `tidemark admin adopt`.
    pub awaiting_adoption: Vec<String>,
    /// The partitions, and the voters, that are ready in fewer zones than they should be.
    pub zone_shortfalls: Vec<ZoneShortfall>,
    /// Null while a partition has no ready replica, or a node has only just started.
    pub headroom: Option<Headroom>,
    pub partitions: u16,
    /// Null unless the partitions are being split.
    pub split: Option<SplitStatus>,
    pub replicas: u16,
    pub dense_dims: usize,
    pub token_dims: usize,
    /// The bits that each dimension of a new token vector is stored in: 2, 4, 6 or 8.
    #[schema(value_type = u8)]
    pub token_bits: TokenBits,
    /// The models that make this cluster's vectors, if it was created with any.
    #[schema(value_type = Option<RecordedModels>)]
    pub models: Option<Models>,
    /// The number of the formats and rules that the cluster has. `tidemark admin upgrade finish` raises it.
    #[serde(default)]
    pub level: u8,
    /// The id that `init` gave the cluster.
    pub cluster: String,
    /// Null unless analysts are kept out.
    pub closed: Option<Closed>,
    /// How many filings are withheld until an admin decides. `/v1/doubts` lists them.
    #[serde(default)]
    pub doubts: u64,
    /// How many of those the upgrade from 0.4.0 or 0.5.0 withholds, for a veil or a finding of that release. Some may have been
    /// shown before it. `/v1/doubts/settle` releases them.
    #[serde(default)]
    pub doubts_of_upgrade: u64,
    /// After an upgrade, the sum of the shards' `migration.rows_left`.
    pub documents_to_resplit: u64,
    /// A shard's migration is waiting, because its disk is nearly full.
    pub resplit_lacks_room: bool,
}

/// Whether the searches of the last 20 s or so would survive a loss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Headroom {
    /// The part of their capacity that the busiest partition's shards use, or the gateways if that is more.
    pub load: f64,
    pub shard: AfterLoss,
    /// Null if the nodes name no zones.
    pub zone: Option<AfterLoss>,
}

/// The worst loss of one shard, or of one zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AfterLoss {
    /// The shard's address, or the zone's name.
    pub lost: String,
    /// Whose shards would be the busiest. Null for the gateways.
    pub partition: Option<u16>,
    /// The part of their capacity that they would be asked for. Null if none would be left.
    pub load: Option<f64>,
    /// That is at most 0.85.
    pub survives: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SplitStatus {
    pub phase: SplitPhase,
    /// The number of partitions before the split.
    pub from: u16,
    /// The number after it.
    pub to: u16,
    /// The shards of the partitions that do not serve. In `nodes` they have no `partition`.
    pub shards: Vec<SplitShard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SplitPhase {
    /// The old partitions serve, and the new ones are being copied from them. The split can still be cancelled.
    Filling,
    /// The new partitions serve, and the old ones' shards will soon be free.
    Retiring,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SplitShard {
    pub address: String,
    /// A new partition while filling, and an old one while retiring.
    pub partition: u16,
    pub ready: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ZoneShortfall {
    /// Null for the voters.
    pub partition: Option<u16>,
    /// How many zones have a ready replica, or voter.
    pub zones: usize,
    /// As many as the cluster has, up to the number of replicas, or voters.
    pub wanted: usize,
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
    /// The message that a put would be refused with. Null unless `throttled`.
    pub throttled_because: Option<String>,
    /// Batches of puts that a log node has sought on all the others in vain. The index can't be applied past them.
    #[serde(default)]
    pub lost_batches: u64,
    /// The address of the log node that orders this index's commits.
    pub leader: Option<String>,
    /// Those that send watermarks. The one furthest behind sets `source_time`.
    pub writers: Vec<WriterStatus>,
    /// Null while there is no leader.
    pub log: Option<LogRetention>,
}

/// How long a replica can have been away and still catch up from the log, as the leader's disk has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LogRetention {
    /// How far back the log reaches. It grows while a replica is away.
    pub kept_ms: u64,
    /// What is kept only for replicas that are away or behind.
    pub archived_bytes: u64,
    /// How much more the disk would keep for them, in all three indexes together. At 0, the oldest commits go.
    pub room_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriterStatus {
    pub name: String,
    #[schema(value_type = String, format = DateTime)]
    pub complete_through: Timestamp,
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
    /// How long a new search would wait for one of a shard's cores.
    pub queue_wait_ms: Option<u64>,
    /// How long this gateway expects one more search to spend on a shard: on the way, in its queue and on its cores.
    /// Gateways spare a slow shard, so its queue may be empty while this is long.
    pub delay_ms: Option<f64>,
    /// How far a shard trails the saved commit, in the index where it trails most.
    pub lag_ms: Option<u64>,
    /// Of the disk that has the node's data folder.
    pub disk_free_bytes: Option<u64>,
    pub disk_total_bytes: Option<u64>,
    /// The warnings and errors in the node's log since it started.
    pub warnings: Option<u64>,
    /// How long a virtual machine's cores have waited for its host since it booted, as their mean.
    pub stolen_ms: Option<u64>,
    /// The node is handing its work to others.
    #[serde(default)]
    pub draining: bool,
    /// The drain has ended, and the node may be stopped.
    #[serde(default)]
    pub drained: bool,
    /// A log node that has a vote.
    #[serde(default)]
    pub voter: bool,
    /// Null unless a shard is rebuilding the keyword files of an earlier version. It answers nothing until then.
    #[serde(default)]
    pub migration: Option<MigrationStatus>,
    /// That of its program, when it was last heard. Null if the map's leader has not heard it, or does not answer.
    #[serde(default)]
    pub version: Option<String>,
    /// The newest level that that program knows.
    #[serde(default)]
    pub newest_level: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MigrationStatus {
    /// The revisions that the shard stores, held and replaced ones too.
    pub rows: u64,
    pub rows_left: u64,
    /// How much more free disk it needs to go on, or 0.
    pub lacking_bytes: u64,
}

/// What this gateway and each shard and log node that answers have used since they started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    pub nodes: Vec<NodeUsage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeUsage {
    pub address: String,
    pub role: NodeRole,
    /// The whole process.
    pub cpu_seconds: f64,
    /// A shard's CPU time by kind of work, such as `keyword`, `dense`, `token` and `apply_dense`.
    pub work_seconds: BTreeMap<String, f64>,
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that cannot be paged out to files.
    pub anonymous_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Log,
    Shard,
    Gateway,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It has all its data.
    Ready,
    CatchingUp,
    Down,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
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
