//! Whether the cluster can do without one more node.

use tidemark_wire::map::{ClusterMap, Member, NodeState, Role};

/// Fails with the reason if stopping some node would leave less than stopping one of a whole cluster does.
pub(crate) fn check_whole(map: &ClusterMap) -> Result<(), String> {
    let is_ready = |it: &&Member| it.state == NodeState::Ready;
    // Once a spare log node is down, those that stand in for it show as catching up.
    let is_needed = |it: &&Member| it.voter || it.state != NodeState::Down;
    if let Some(log) = map.with_role(Role::Log).filter(is_needed).find(|it| !is_ready(it)) {
        return Err(format!("the log node {} is not ready", log.address));
    }
    for partition in map.serving().partitions() {
        let (ready, wanted) = (map.holders(partition).filter(is_ready).count(), map.settings.replicas);
        if ready < wanted.into() {
            return Err(format!("partition {partition} has {ready} of {wanted} replicas ready"));
        }
    }
    let gateways = || map.with_role(Role::Gateway);
    if let Some(gateway) =
        gateways().find(|it| !is_ready(it)).filter(|_| gateways().filter(is_ready).count() < 2)
    {
        return Err(format!("the gateway {} is not ready", gateway.address));
    }
    if map.level.rules < map.level.spoken {
        return Err("the shards are rebuilding their words for an upgrade".into());
    }
    Ok(())
}
