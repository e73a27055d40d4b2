//! The cluster map: who the members are, what state they are in, and which shard holds which partition.
//!
//! Every node runs a [`MapClient`], and every log node a [`Keeper`]. `docs/internals/cluster-map.md` gives the rules.

mod admin;
mod client;
mod keeper;
mod leader_finder;
mod plan;
mod recovery;
mod redundancy;
mod ring;
mod roster;
mod shortfall;
mod stopping;
mod zone_rule;

use std::time::Duration;

pub use admin::{
    AdminError, administer, begin_split, cancel_split, current_map, init, raise_level, set_voter_count,
    trust_disks, upgrade,
};
pub use client::{JoinError, MapClient};
pub use keeper::Keeper;
pub use plan::{levels::check_programs, splits::ShardsForSplit};
pub use recovery::{adopt, check_following, force_recovery};
pub use redundancy::{Redundancy, voters_outlive_a_zone};
pub use ring::receipt_keys;
pub use shortfall::{ZoneShortfall, zone_shortfalls};
use tidemark_wire::map::Member;
pub use tidemark_wire::map::{Identity, NodeAction};
pub use zone_rule::{ZoneRule, has_successors};

/// A thousand nodes then cost the leader about a twentieth of a core.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Several elections. After that a node asks the spares too, since a forced recovery may have made them the voters.
const VOTERS_PATIENCE: Duration = Duration::from_secs(5);

/// A node that has no leader calls each log node at least this often.
const CALLS_WITHIN: Duration = Duration::from_secs(6);

/// Lets a client check that a change, applied to its copy of the map, gave the keeper's map.
fn checksum<'a>(members: impl Iterator<Item = &'a Member>) -> u32 {
    let encode = |bytes, member| postcard::to_extend(member, bytes).expect("a member can be encoded");
    crc32fast::hash(&members.fold(Vec::new(), encode))
}
