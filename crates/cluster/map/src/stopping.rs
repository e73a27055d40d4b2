//! Whether the cluster can do without one more node.

use tidemark_wire::map::{ClusterMap, Member, NodeState, Role};

use crate::ZoneRule;

/// Fails with the reason if stopping some node would leave less than stopping one of a whole cluster does, or would leave no
/// gateway or no majority of the voters.
pub(crate) fn check_whole(map: &ClusterMap) -> Result<(), String> {
    let is_ready = |it: &&Member| it.state == NodeState::Ready;
    // Once a spare log node is down, those that stand in for it show as catching up.
    let is_needed = |it: &&Member| it.voter || it.state != NodeState::Down;
    if let Some(log) = map.with_role(Role::Log).filter(is_needed).find(|it| !is_ready(it)) {
        return Err(format!("the log node {} is not ready", log.address));
    }
    let voters = map.members.iter().filter(|it| it.voter).count();
    if voters < 3 {
        return Err(format!("the cluster has {voters} of the 3 voters that it needs to do without one"));
    }
    let zone_rule = ZoneRule::for_copies(&map.settings, &map.members);
    for partition in map.serving().partitions() {
        let (ready, wanted) = (map.holders(partition).filter(is_ready).count(), map.settings.replicas);
        if ready < wanted.into() {
            return Err(format!("partition {partition} has {ready} of {wanted} replicas ready"));
        }
        let holders = || map.holders(partition);
        if !zone_rule.allows(holders().map(|it| &it.zone), holders().filter(is_ready).map(|it| &it.zone)) {
            return Err(format!("partition {partition} is ready in only one of its zones"));
        }
    }
    let gateways = || map.with_role(Role::Gateway);
    if gateways().filter(is_ready).count() < 2 {
        return Err(match gateways().find(|it| !is_ready(it)) {
            Some(gateway) => format!("the gateway {} is not ready", gateway.address),
            None => "the cluster has no second gateway".into(),
        });
    }
    if map.level.rules < map.level.spoken {
        return Err("the shards are rebuilding their words for an upgrade".into());
    }
    Ok(())
}
