//! Where a map has copies or voters in fewer zones than it could.

use tidemark_wire::map::{ClusterMap, Member, NodeState, Role};

use crate::redundancy::count_zones;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneShortfall {
    /// `None` for the voters.
    pub partition: Option<u16>,
    /// How many zones have a ready one.
    pub zones: usize,
    pub wanted: usize,
}

/// A zone counts as existing until its nodes are drained or forgotten, so one that is down shows as a shortfall.
/// A role whose nodes are all in one zone has none.
pub fn zone_shortfalls(map: &ClusterMap) -> Vec<ZoneShortfall> {
    let existing = |role| count_zones(map.with_role(role).filter(|member| !member.draining));
    let (log_zones, shard_zones) = (existing(Role::Log), existing(Role::Shard));
    let is_ready = |member: &&Member| member.state == NodeState::Ready;
    let voters = || map.members.iter().filter(|member| member.voter);
    // While one voter takes another's place, the map shows both, which makes an even number.
    let voter_count = voters().count().saturating_sub(1) | 1;
    let of_voters = ZoneShortfall {
        partition: None,
        zones: count_zones(voters().filter(is_ready)),
        wanted: voter_count.min(log_zones),
    };
    let of_partitions = (0..map.settings.partitions).map(|partition| {
        let copies = map.replicas(partition).filter(is_ready).filter(|member| !member.draining).count();
        ZoneShortfall {
            partition: Some(partition),
            zones: count_zones(map.replicas(partition).filter(is_ready)),
            wanted: copies.max(map.settings.replicas.into()).min(shard_zones),
        }
    });
    [of_voters].into_iter().chain(of_partitions).filter(|it| it.wanted > it.zones.max(1)).collect()
}
