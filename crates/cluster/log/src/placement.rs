//! Which log nodes should hold a batch.

use tidemark_core::record::BatchRef;
use tidemark_map::{Redundancy, voters_outlive_a_zone};
use tidemark_wire::{
    Address,
    map::{ClusterMap, Member, NodeState, Role},
};

/// How many copies of a batch are kept, if the cluster has that many log nodes.
pub const COPIES: usize = 3;

/// How many copies must be synced before a batch is ordered: enough to outlive any one disk, unless the
/// cluster has a single voter and so cannot.
pub fn copies_needed(voters: usize) -> usize {
    voters.clamp(1, COPIES - 1)
}

/// The copies of a batch that must be synced before it is ordered. If the voters can outlive a zone, so must the batch.
/// That stops no write which could otherwise be saved, since a majority of such voters spans two zones too.
pub fn needed_to_order(map: &ClusterMap) -> Redundancy {
    let voters = || log_nodes(map).filter(|node| node.voter);
    Redundancy::new(copies_needed(voters().count()), voters_outlive_a_zone(voters()))
}

pub fn log_nodes(map: &ClusterMap) -> impl Iterator<Item = &Member> {
    map.with_role(Role::Log)
}

pub fn voters(map: &ClusterMap) -> Vec<Address> {
    log_nodes(map).filter(|node| node.voter).map(|node| node.address.clone()).collect()
}

/// The log nodes, with all that are up in one state. `me` is among those, though a map made before its start
/// or during a cut has it as down and would give it no batch to keep.
pub fn log_nodes_seen_by(me: &Address, map: &ClusterMap) -> Vec<Member> {
    let seen = |node: &Member| {
        let is_up = node.state != NodeState::Down || node.address == *me;
        Member { state: if is_up { NodeState::Ready } else { NodeState::Down }, ..node.clone() }
    };
    log_nodes(map).map(seen).collect()
}

/// Whether a copy on this node counts towards an acknowledgement, and so must be fetched again if it is lost. A
/// draining node may be switched off at any moment once it has no vote.
pub fn keeps_copies(member: &Member) -> bool {
    member.voter || !member.draining
}

/// A node's place in an order that looks random but follows from `salt`, and that other nodes' coming and
/// going leaves alone.
pub fn rank(salt: &[u8], address: &str) -> [u8; 32] {
    blake3::Hasher::new().update(salt).update(address.as_bytes()).finalize().into()
}

/// Moves candidates to `chosen` until it has [`COPIES`], each time the first from a least used zone. If those are all
/// in one zone, it adds one more from another.
pub fn spread<'a>(chosen: &mut Vec<&'a Member>, candidates: &mut Vec<&'a Member>) {
    while !is_spread(chosen) {
        let crowding = |member: &Member| chosen.iter().filter(|other| other.zone == member.zone).count();
        let Some(best) = (0..candidates.len()).min_by_key(|&place| crowding(candidates[place])) else {
            return;
        };
        if chosen.len() >= COPIES && crowding(candidates[best]) > 0 {
            return;
        }
        chosen.push(candidates.remove(best));
    }
}

fn is_spread(nodes: &[&Member]) -> bool {
    nodes.len() >= COPIES && nodes.iter().any(|node| node.zone != nodes[0].zone)
}

/// The nodes that should have `batch` now: its surviving holders, and stand-ins for the others. Every node
/// with the same map works out the same answer, so repair needs no coordinator.
pub fn keepers<'a>(batch: &BatchRef, nodes: &'a [Member]) -> impl Iterator<Item = &'a Address> + use<'a> {
    let mut chosen: Vec<&Member> = Vec::new();
    // A draining voter keeps what it was given, but the nodes that stay make up their number without it.
    for draining in [false, true] {
        let (holders, mut others): (Vec<_>, Vec<_>) = nodes
            .iter()
            .filter(|node| node.state != NodeState::Down && keeps_copies(node) && node.draining == draining)
            .partition(|node| batch.holders.contains(&node.address));
        chosen.extend(holders);
        if chosen.len() >= COPIES {
            others.retain(|node| node.zone != chosen[0].zone);
        }
        if !is_spread(&chosen) {
            others.sort_by_cached_key(|node| rank(&batch.id.0, &node.address));
            spread(&mut chosen, &mut others);
        }
    }
    chosen.into_iter().map(|node| &node.address)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidemark_core::record::BatchId;

    use super::*;

    /// Nodes a0, a1, a2, b0, … in zones a, b and c.
    fn nodes() -> Vec<Member> {
        let node = |zone: char, number| Member {
            address: format!("{zone}{number}").into(),
            role: Role::Log,
            zone: Some(zone.into()),
            partition: None,
            state: NodeState::Ready,
            draining: false,
            voter: number == 0,
        };
        ('a'..='c').flat_map(|zone| (0..3).map(move |number| node(zone, number))).collect()
    }

    fn batch(seed: u8) -> BatchRef {
        BatchRef { id: BatchId([seed; 16]), holders: vec!["a0".into(), "b0".into(), "c0".into()], bytes: 1 }
    }

    #[test]
    fn living_holders_keep_their_batch() {
        assert!(keepers(&batch(0), &nodes()).eq(&batch(0).holders));
    }

    #[test]
    fn a_draining_voter_keeps_its_batches_and_stands_in_when_nobody_else_can() {
        let mut nodes = nodes();
        nodes[0].draining = true;
        let all = Vec::from_iter(keepers(&batch(0), &nodes).map(|address| &**address));
        assert!(all.len() == 4 && all.contains(&"a0"), "{all:?}");

        nodes.retain(|node| node.voter);
        let two_copies = BatchRef { holders: vec!["b0".into(), "c0".into()], ..batch(0) };
        assert_eq!(keepers(&two_copies, &nodes).count(), 3);
        nodes[0].voter = false;
        assert_eq!(keepers(&batch(0), &nodes).count(), 2);
    }

    #[test]
    fn a_batch_whose_holders_share_a_zone_gains_a_keeper_in_another() {
        let crowded = BatchRef { holders: vec!["a0".into(), "a1".into(), "a2".into()], ..batch(0) };
        let nodes = nodes();
        let all = Vec::from_iter(keepers(&crowded, &nodes));
        assert!(all.len() == 4 && !all[3].starts_with('a'), "{all:?}");
        assert_eq!(keepers(&crowded, &nodes[..3]).count(), 3);
    }

    #[test]
    fn a_lost_holders_batches_spread_over_the_rest_of_its_zone() {
        let mut nodes = nodes();
        nodes[0].state = NodeState::Down;
        let stand_ins: BTreeSet<&str> =
            (0..50).map(|seed| &**keepers(&batch(seed), &nodes).nth(2).unwrap()).collect();
        assert_eq!(stand_ins, BTreeSet::from(["a1", "a2"]));
    }
}
