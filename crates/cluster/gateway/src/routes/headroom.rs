//! Whether the nodes that are left could carry the present searches, should a shard or a zone be lost.
//!
//! Searches move to the survivors of their *pool*, which is a partition's replicas or the gateways. Writes do not, since
//! every replica applies them all. So the load after a loss is the pool's time on searches, over the cores that its
//! survivors have beside their other work.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_api::{AfterLoss, Headroom, NodeRole, NodeState, NodeStatus};
use tidemark_wire::{
    Address,
    map::{CoreUse, Vitals},
};

/// Past this, rushes and merges fill the queues often enough for p99 to miss 200 ms.
const SAFE_LOAD: f64 = 0.85;

struct Member<'a> {
    node: &'a NodeStatus,
    /// Cores' worth of work that would move to the others, and cores that it has for such work.
    moving: f64,
    room: f64,
}

impl<'a> Member<'a> {
    fn new(node: &'a NodeStatus, CoreUse { cores, busy, searching }: CoreUse) -> Self {
        let moving = if node.role == NodeRole::Gateway { busy } else { searching };
        Self {
            node,
            moving: moving.into(),
            room: (f32::from(cores) - (busy - moving).max(0.0)).max(0.0).into(),
        }
    }
}

/// None, if nobody is left.
fn load_without(pool: &[Member<'_>], is_lost: impl Fn(&NodeStatus) -> bool) -> Option<f64> {
    let room: f64 = pool.iter().filter(|it| !is_lost(it.node)).map(|it| it.room).sum();
    let moving: f64 = pool.iter().map(|it| it.moving).sum();
    (room > 0.0).then(|| (moving / room * 1000.0).round() / 1000.0)
}

fn worst<'a>(losses: impl Iterator<Item = (&'a String, Option<u16>, Option<f64>)>) -> Option<AfterLoss> {
    let rank = |load: Option<f64>| load.unwrap_or(f64::INFINITY);
    let (lost, partition, load) = losses.max_by(|a, b| rank(a.2).total_cmp(&rank(b.2)))?;
    Some(AfterLoss { lost: lost.clone(), partition, load, survives: rank(load) <= SAFE_LOAD })
}

/// None, until every ready shard and gateway has told of its cores.
pub(super) fn headroom(nodes: &[NodeStatus], vitals: &BTreeMap<Address, Vitals>) -> Option<Headroom> {
    // By partition, with the gateways under none.
    let mut pools = BTreeMap::<Option<u16>, Vec<Member<'_>>>::new();
    for node in nodes.iter().filter(|node| node.role == NodeRole::Gateway || node.partition.is_some()) {
        let pool = pools.entry(node.partition).or_default();
        if node.state == NodeState::Ready {
            pool.push(Member::new(node, vitals.get(&Address::from(node.address.clone()))?.core_use?));
        }
    }
    let shards = pools.iter().filter(|(partition, _)| partition.is_some()).flat_map(|(&partition, pool)| {
        let without = move |lost: &NodeStatus| load_without(pool, |node| node.address == lost.address);
        pool.iter().map(move |lost| (&lost.node.address, partition, without(lost.node)))
    });
    let zones = pools.iter().flat_map(|(&partition, pool)| {
        let zones = BTreeSet::from_iter(pool.iter().filter_map(|it| it.node.zone.as_ref()));
        let without = move |zone| load_without(pool, |node| node.zone.as_ref() == Some(zone));
        zones.into_iter().map(move |zone| (zone, partition, without(zone)))
    });
    let loads = pools.values().map(|pool| load_without(pool, |_| false));
    let load = loads.collect::<Option<Vec<_>>>()?.into_iter().reduce(f64::max)?;
    Some(Headroom { load, shard: worst(shards)?, zone: worst(zones) })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each node is its partition or none for a gateway, its zone, its cores, and how many are busy and searching.
    fn of(nodes: &[(Option<u16>, &str, u16, f32, f32)], down: &[usize]) -> Option<Headroom> {
        let (mut statuses, mut vitals) = (Vec::new(), BTreeMap::new());
        for (number, &(partition, zone, cores, busy, searching)) in nodes.iter().enumerate() {
            let (address, core_use) = (format!("node:{number}"), Some(CoreUse { cores, busy, searching }));
            let status = json!({
                "address": address, "role": if partition.is_some() { "shard" } else { "gateway" },
                "partition": partition, "zone": zone, "state": if down.contains(&number) { "down" } else { "ready" },
                "draining": false, "drained": false, "voter": false,
            });
            statuses.push(serde_json::from_value(status).unwrap());
            vitals.insert(address.into(), Vitals { core_use, ..Vitals::default() });
        }
        headroom(&statuses, &vitals)
    }

    fn loss(lost: &str, partition: Option<u16>, load: Option<f64>, survives: bool) -> AfterLoss {
        AfterLoss { lost: lost.into(), partition, load, survives }
    }

    #[test]
    fn searches_move_to_the_survivors_and_writes_do_not() {
        let three = |searching| ["a", "b", "c"].map(|zone| (Some(0), zone, 10, searching + 2.0, searching));
        let Headroom { load, shard, zone } = of(&three(4.0), &[]).unwrap();
        assert_eq!((load, shard), (0.5, loss("node:2", Some(0), Some(0.75), true)));
        assert_eq!(zone, Some(loss("c", Some(0), Some(0.75), true)));
        assert_eq!(of(&three(5.6), &[]).unwrap().shard, loss("node:2", Some(0), Some(1.05), false));
    }

    #[test]
    fn the_worst_loss_is_named() {
        let shards =
            [(0, "a", 4), (0, "b", 4), (0, "c", 4), (1, "a", 4), (1, "a", 4), (1, "b", 2), (1, "c", 6)];
        let mut nodes =
            Vec::from(shards.map(|(partition, zone, cores)| (Some(partition), zone, cores, 2.0, 2.0)));
        let Headroom { shard, zone, .. } = of(&nodes, &[]).unwrap();
        assert_eq!(shard, loss("node:6", Some(1), Some(0.8), true));
        assert_eq!(zone, Some(loss("a", Some(1), Some(1.0), false)));
        nodes.extend([(None, "a", 1, 0.9, 0.0), (None, "b", 2, 1.5, 0.0)]);
        assert_eq!(of(&nodes, &[]).unwrap().zone, Some(loss("b", None, Some(2.4), false)));
    }

    #[test]
    fn a_node_that_is_down_is_no_survivor() {
        let two = [(Some(0), "a", 4, 1.0, 1.0), (Some(0), "b", 4, 1.0, 1.0)];
        assert_eq!(of(&two, &[1]).unwrap().shard, loss("node:0", Some(0), None, false));
        assert_eq!(of(&two, &[0, 1]), None);
    }
}
