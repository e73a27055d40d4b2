//! openraft's types and settings, as this crate uses them.

use std::{fmt, time::Duration};

use bytes::Bytes;
use openraft::{
    Config, EmptyNode, SnapshotPolicy, TokioRuntime, rt::deterministic_rng::DeterministicRng,
    type_config::alias,
};
use serde::{Deserialize, Serialize};
use tidemark_wire::Address;

use crate::{GroupId, storage::Machine};

/// A node's id in a group: its address, whichever disk it has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Name(pub Address);

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An encoded command or output. It prints as its size, so that contents stay out of logs.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Encoded(pub Bytes);

impl Encoded {
    pub fn of<T: Serialize>(value: &T) -> Self {
        Self(postcard::to_stdvec(value).expect("state machines' values can be encoded").into())
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types: D = Encoded, R = Encoded, NodeId = Name, Node = EmptyNode, AsyncRuntime = Runtime
);

pub(crate) type Raft = openraft::Raft<Types, Machine>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Entry = alias::EntryOf<Types>;
/// Ordered by the leader that made the entry, then by index.
pub(crate) type LogId = alias::LogIdOf<Types>;
/// A term and a candidate, in that order.
pub(crate) type Ballot = alias::LeaderIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// Runs work that calls openraft, whose tasks draw all their randomness from `seed`.
pub(crate) fn seeded<F: Future>(seed: u64, work: F) -> impl Future<Output = F::Output> {
    Runtime::scope(seed, work)
}

pub(crate) const HEARTBEAT: Duration = Duration::from_millis(100);

/// How long a leader may be silent before anyone may vote for another. A follower campaigns between half a
/// lease and a whole one after that, so it sits out a stall of a second, yet writes resume within 1.5 s.
pub(crate) const LEASE: Duration = Duration::from_millis(700);

/// How long a group keeps its log. Tests shrink these to reach snapshots and new segments quickly.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub entries_between_snapshots: u64,
    /// Kept from before the snapshot, so that a short absence needs no snapshot.
    pub entries_kept: u64,
    /// The log is also held in memory. Past this size it is cut back, however few its entries.
    pub log_bytes: usize,
    pub segment_bytes: u64,
}

impl Default for Retention {
    /// A busy sequencer makes about 50 entries a second.
    fn default() -> Self {
        Self {
            entries_between_snapshots: 2_000,
            entries_kept: 1_000,
            log_bytes: 128 << 20,
            segment_bytes: 4 << 20,
        }
    }
}

pub(crate) fn config(group: GroupId, retention: Retention) -> Config {
    let lease_ms = LEASE.as_millis() as u64;
    let config = Config {
        cluster_name: group.to_string(),
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        enable_pre_vote: Some(true),
        // A leader that hears no majority goes quiet, so that followers who still hear it may vote.
        quorum_loss_probe_interval: Some(2 * lease_ms),
        backoff: Some("50ms".into()),
        install_snapshot_timeout: 60_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(retention.entries_between_snapshots),
        max_in_snapshot_log_to_keep: retention.entries_kept,
        // Recovery decides when a node may campaign, and makes it safe for a follower's log to shrink.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..Config::default()
    };
    config.validate().expect("the Raft settings agree with each other")
}
