//! The cluster map, and what nodes report to its keeper.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, Level, Models, Partition, Partitioning, PerIndex, Since, SlotRange, TokenBits};

use crate::{
    Address, Call,
    splits::{Partitionings, Splits},
    upgrade::{Build, ClusterLevel},
};

/// What `init` fixes for the life of a cluster, apart from the number of partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// A split changes it when it switches.
    pub partitions: u16,
    pub replicas: u16,
    pub dense_dims: u16,
    pub token_dims: u16,
    /// How long a commit stays readable after the next one replaces it.
    pub retention_ms: u64,
    /// How far an index's watermark may trail its saved commit before its puts are throttled.
    pub lag_bound_ms: u64,
    /// With these, gateways encode searches, and vectors from other models are refused.
    pub models: Option<Models>,
    /// What gateways round token vectors to. JSON from earlier releases lacks it.
    #[serde(default)]
    pub token_bits: TokenBits,
}

/// The settings as releases wrote them before there was a choice of token bits.
#[derive(Deserialize)]
pub struct EightBitSettings {
    partitions: u16,
    replicas: u16,
    dense_dims: u16,
    token_dims: u16,
    retention_ms: u64,
    lag_bound_ms: u64,
    models: Option<Models>,
}

impl From<EightBitSettings> for Settings {
    fn from(old: EightBitSettings) -> Self {
        let EightBitSettings {
            partitions,
            replicas,
            dense_dims,
            token_dims,
            retention_ms,
            lag_bound_ms,
            models,
        } = old;
        let token_bits = TokenBits::Eight;
        Self { partitions, replicas, dense_dims, token_dims, retention_ms, lag_bound_ms, models, token_bits }
    }
}

impl Settings {
    /// How many shards must have a partition's data before the log or another shard gives up its own copy: enough
    /// that one lost disk leaves one.
    pub fn copies_needed(&self) -> usize {
        self.replicas.min(2).into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Log,
    Shard,
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Log => "log",
            Self::Shard => "shard",
            Self::Gateway => "gateway",
        })
    }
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
    pub partition: Option<Partition>,
    pub state: NodeState,
    /// The node is leaving: it still serves, but gets no new data.
    pub draining: bool,
    /// A log node that votes in the Raft groups, or is about to. One that is being replaced still counts.
    pub voter: bool,
}

impl Member {
    /// Its place in the order of [`ClusterMap::scattered_ready`].
    pub fn scatter(&self) -> u32 {
        crc32fast::hash(self.address.as_bytes())
    }
}

/// Who is in the cluster. An old map can delay a request but never make an answer wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster: u128,
    pub version: u64,
    pub settings: Settings,
    pub splits: Splits,
    pub level: ClusterLevel,
    /// Sorted by address.
    pub members: Vec<Member>,
}

impl ClusterMap {
    pub fn member(&self, address: &str) -> Option<&Member> {
        let place = self.members.binary_search_by(|member| (*member.address).cmp(address)).ok()?;
        Some(&self.members[place])
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn partitionings(&self) -> Partitionings {
        Partitionings::new(&self.settings, self.splits)
    }

    pub fn serving(&self) -> Partitioning {
        self.partitionings().serving
    }

    pub fn slots(&self, partition: Partition) -> SlotRange {
        self.serving().slots(partition)
    }

    /// The [holders](Self::holders) of the serving partition with this number.
    pub fn replicas(&self, number: u16) -> impl Iterator<Item = &Member> {
        self.holders(self.serving().partition(number))
    }

    /// The shards that are given this partition, in any state.
    pub fn holders(&self, partition: Partition) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.partition == Some(partition))
    }

    /// The ready ones, in an order that is the same on every node. It is not that of their addresses, because
    /// machines with neighbouring addresses tend to fail together.
    pub fn scattered_ready(&self, partition: Partition) -> impl ExactSizeIterator<Item = &Member> {
        let mut ready = Vec::from_iter(self.holders(partition).filter(|it| it.state == NodeState::Ready));
        ready.sort_by_cached_key(|member| member.scatter());
        ready.into_iter()
    }
}

/// What a node was started as.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub address: Address,
    pub role: Role,
    pub zone: Option<String>,
    /// A shard that takes no partition until one is short of replicas.
    pub spare: bool,
}

/// What a node tells the map's keeper about itself, every second or so.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub ready: bool,
    /// The partition that a shard's report is about. It counts only while the map gives it that one.
    pub partition: Option<Partition>,
    /// The commits that a shard would reopen at after a power loss, verified since it last started.
    pub checkpointed: Option<Commits>,
    /// The `elapsed_ms` of the commits that a shard has applied.
    pub applied_ms: PerIndex<u64>,
    pub documents: PerIndex<u64>,
    /// The size of the store that a shard has open, or of a log node's batches.
    pub stored_bytes: u64,
    pub claim: Claim,
    pub disk: ShardDisk,
    /// The log has trimmed nothing, so it can fill a replica. A shard says so only while a partition has no ready one.
    pub log_is_whole: bool,
    /// How far a log node knows the log to have been trimmed.
    pub trimmed: Commits,
    /// The rules for words of the store that a shard last opened.
    pub words: u8,
}

/// What a shard knows of its disk, whether or not it has a store open.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardDisk {
    /// The slots of each copy that it has or is making, whether or not the map has such a partition.
    pub copies: BTreeSet<SlotRange>,
    /// Those of them that are a split's children, and have seen it switch.
    pub served: BTreeSet<SlotRange>,
    /// What is free beyond the shard's reserve. None if the disk has not said.
    pub room_bytes: Option<u64>,
    /// For some seconds it has hung, failed, or had no room for the copy that the shard needs.
    pub is_failing: bool,
}

/// Which partition a shard asks for, because its disk holds a copy of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    #[default]
    Nothing,
    /// The shard has yet to look at its disk, and is given no new partition until it has.
    Undecided,
    Partition(Partition),
}

/// To the map's leader. A node's first heartbeat is also how it joins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Nothing reads it. It makes the message differ at the level that tests upgrade to.
    pub rehearsed: Since<{ Level::REHEARSAL.number() }, u64>,
    pub build: Build,
    pub identity: Identity,
    /// Drawn at random each time the node starts.
    pub start: u64,
    /// Of the map that the node had. It shows that the heartbeat was sent after that map was made.
    pub map_version: u64,
    /// As the last map that listed the node said. One that has left the map while it was silent returns so.
    pub was_draining: bool,
    pub allegiance: Allegiance,
    pub report: Report,
    pub vitals: Option<Vitals>,
}

/// The log that a node has followed so far. One with an empty folder has followed none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Allegiance {
    pub era: Option<u64>,
    pub voters: Vec<Address>,
    /// The last commits that this process has seen of that log.
    pub commits: Commits,
    /// The last starts of a shard's folder, until it has joined. The map knows it by one of them, even at a new address.
    pub earlier_starts: Since<8, Vec<u64>>,
}

/// To any log node: what the heartbeats that it gets have shown.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetCallers;

impl Call for GetCallers {
    const METHOD: u16 = 219;
    type Reply = Callers;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Callers {
    /// The nodes that follow it, if it leads the map.
    pub following: BTreeSet<Address>,
    /// Those that it turns away until they are adopted.
    pub awaiting_adoption: BTreeMap<Address, Role>,
    /// The furthest commits that any caller has seen.
    pub commits: Commits,
}

/// To the map's leader: an operator's word that the nodes which it turns away may follow it. The reply names them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Adopt;

impl Call for Adopt {
    const METHOD: u16 = 212;
    type Reply = BTreeSet<Address>;
}

/// For operators alone: nothing is decided from it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    /// Of the disk that has the node's data folder. None if it does not say.
    pub disk_free_bytes: Option<u64>,
    pub disk_total_bytes: Option<u64>,
    /// The warnings and errors in the node's log since it started.
    pub warnings: u64,
    /// How long a virtual machine's cores have waited for its host, as their mean.
    pub stolen_ms: Option<u64>,
    /// None in a node's first second.
    pub core_use: Option<CoreUse>,
}

/// A node's cores, and moving means of how many it uses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoreUse {
    pub cores: u16,
    pub busy: f32,
    /// The time that searches hold a core, also while another program or thread has taken it from them.
    pub searching: f32,
}

/// To the map's leader: the last vitals of each node that is up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetVitals;

impl Call for GetVitals {
    const METHOD: u16 = 211;
    type Reply = BTreeMap<Address, Vitals>;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub version: u64,
    /// That of the leader's log, which the node now follows.
    pub era: u64,
    pub trim_point: TrimPoint,
}

/// How far the log may be trimmed, up to and including these commits. Zero while that is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimPoint {
    /// Enough replicas of every partition have checkpointed this far. Nothing later may be trimmed.
    pub checkpointed: Commits,
    /// So has every replica, and every one that is away. Log nodes archive what they trim beyond it.
    pub unwanted: Commits,
    /// So has every replica that is up and has its store open. An erasure leaves them the archive beyond it.
    pub followed: Commits,
    pub served: PerIndex<Served>,
}

/// How far the slowest partitions have applied one index, by `elapsed_ms`. Zero while that is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// Every partition has a replica that has come this far, and that is no worse in the other indexes.
    pub by_best_ms: u64,
    /// Every ready replica has.
    pub by_all_ms: u64,
}

impl Call for Heartbeat {
    const METHOD: u16 = 200;
    type Reply = HeartbeatReply;
}

/// To a shard or log node: the `start` of the process that answers at its address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WhichStart;

impl Call for WhichStart {
    const METHOD: u16 = 210;
    type Reply = u64;
}

/// To any voter: waits up to `wait_ms` for a map newer than `known`, which is 0 if none is known.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WatchMap {
    pub known: u64,
    pub wait_ms: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapUpdate {
    /// Unless `whole`, it lists only the members that changed.
    pub map: ClusterMap,
    pub whole: bool,
    /// Of all the members, so that a change applied to the wrong map is noticed.
    pub checksum: u32,
    /// As in [`HeartbeatReply`].
    pub era: u64,
}

impl Call for WatchMap {
    const METHOD: u16 = 201;
    type Reply = Option<MapUpdate>;
}

/// To the map's leader, once the Raft groups exist: writes the first map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InitCluster {
    pub cluster: u128,
    /// Tells a retry by the same `init` from a second `init`.
    pub attempt: u64,
    pub settings: Settings,
    pub voters: BTreeSet<Address>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InitOutcome {
    Created,
    AlreadyExists(Settings),
}

impl Call for InitCluster {
    const METHOD: u16 = 202;
    type Reply = InitOutcome;
}

/// To the map's leader: an operator's decision about one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Administer {
    pub address: Address,
    pub action: NodeAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeAction {
    /// Hands the node's partition or vote to another. Once it has neither and is stopped, it leaves the map.
    Drain,
    /// Takes back a drain.
    Undrain,
    /// Takes a node that is down off the map.
    Forget,
}

impl Call for Administer {
    const METHOD: u16 = 203;
    type Reply = ();
}

/// To the map's leader: how many log nodes should vote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetVoterCount(pub u8);

impl Call for SetVoterCount {
    const METHOD: u16 = 209;
    type Reply = ();
}
