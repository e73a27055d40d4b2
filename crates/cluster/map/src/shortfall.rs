//! Where a map has copies or voters in fewer zones than it could.

use tidemark_wire::map::{ClusterMap, Member, NodeState, Role};

use crate::{ZoneRule, redundancy::count_zones, zone_rule::zones_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneShortfall {
    /// `None` for the voters.
    pub partition: Option<u16>,
    /// How many zones have a ready one.
    pub zones: usize,
    pub wanted: usize,
}

/// A zone counts as existing until its nodes are drained or forgotten, so one that is down shows as a shortfall.
/// A role whose nodes are all in one zone has none. Voters that would lose their majority with some zone want one more
/// than they have, as five in the zones a, a, a, b and c do.
pub fn zone_shortfalls(map: &ClusterMap) -> Vec<ZoneShortfall> {
    let (log_zones, shard_zones) = (zones_of(Role::Log, &map.members), zones_of(Role::Shard, &map.members));
    let is_ready = |member: &&Member| member.state == NodeState::Ready;
    let voters = || map.members.iter().filter(|member| member.voter);
    // While one voter takes another's place, the map shows both, which makes an even number.
    let voter_count = voters().count().saturating_sub(1) | 1;
    let zones = count_zones(voters().filter(is_ready));
    let is_crowded = voter_count > 1
        && log_zones > 1
        && !ZoneRule::for_voters(voter_count, &map.members)
            .is_met_by(voters().filter(is_ready).map(|it| &it.zone));
    let wanted = voter_count.min(log_zones).max(zones + usize::from(is_crowded));
    let of_voters = ZoneShortfall { partition: None, zones, wanted };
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
