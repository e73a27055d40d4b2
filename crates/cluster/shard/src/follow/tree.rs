//! Which peers a replica follows instead of the log.
//!
//! The first few ready replicas of a partition read the log, and the rest hang from them in a tree, so the log
//! nodes' work does not grow with the number of replicas. Each has a second parent under another root, so one
//! failure sends nobody to the log. A replica that is catching up has no place yet, and follows any two.
//!
//! A change to the map can move every replica at once. So a new parent replaces an old one only after it has
//! answered, and the move costs no wait for a connection.

use std::time::Duration;

use futures::future::join_all;
use tidemark_core::Partition;
use tidemark_wire::{
    Address,
    map::{ClusterMap, NodeState},
    shard::GetProgress,
};
use tokio::time::{Instant, timeout};

use crate::{
    peers::parents::PARENTS,
    replica::{Ended, Replica},
    shard::Shard,
};

/// As many as the copies, so that a cluster of the usual size has no tree.
const ROOTS: usize = 3;
/// Gives 255 replicas a depth of three.
const CHILDREN: usize = 4;
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// Probing also keeps the connection to the second parent open.
const PROBE_EVERY: Duration = Duration::from_secs(10);
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// Whether a partition has replicas that could follow others.
pub(crate) fn is_crowded(map: &ClusterMap, partition: Partition) -> bool {
    map.holders(partition).filter(|member| member.state != NodeState::Down).count() > ROOTS
}

/// The places of a replica's parents among the ready replicas. A root has none.
fn parents_of(place: usize) -> Option<[usize; PARENTS]> {
    let parent = place.checked_sub(ROOTS)? / CHILDREN;
    let (mut level_start, mut level_size) = (0, ROOTS);
    while parent >= level_start + level_size {
        (level_start, level_size) = (level_start + level_size, level_size * CHILDREN);
    }
    // Siblings turn to different roots, so that no replica takes in all of another's children.
    let across = (1 + place % (ROOTS - 1)) * level_size / ROOTS;
    Some([parent, level_start + (parent - level_start + across) % level_size])
}

/// Keeps the replica's parents those that the map gives it.
pub(crate) async fn keep_place(shard: &Shard, replica: &Replica) -> Ended {
    let mut maps = shard.map.clone();
    loop {
        let map = maps.borrow_and_update().clone();
        let crowded = is_crowded(&map, replica.partition);
        replica.relays.values().for_each(|relay| relay.set_wanted(crowded));
        let mut ready = Vec::from_iter(map.scattered_ready(replica.partition).map(|it| it.address.clone()));
        let place = ready.iter().position(|address| *address == shard.address);
        let tree = place.filter(|_| replica.is_ready()).map(parents_of);
        let mut pause = PROBE_EVERY;
        match tree {
            Some(Some(places)) => {
                let probes = places.map(|place| probe(shard, replica, ready[place].clone()));
                let answered = Vec::from_iter(join_all(probes).await.into_iter().flatten());
                if answered.len() < PARENTS {
                    pause = PROBE_AGAIN_AFTER;
                }
                ready.retain(|address| *address != shard.address);
                replica.parents.replace(answered, Vec::new(), &ready);
            }
            None if crowded => {
                ready.retain(|address| *address != shard.address);
                let mut anyone = ready.clone();
                anyone.sort_by_cached_key(|_| shard.env.random());
                replica.parents.replace(Vec::new(), anyone, &ready);
                // After a quick restart, the map may never show that this replica was not ready.
                pause = if place.is_some() { PROBE_AGAIN_AFTER } else { pause };
            }
            Some(None) | None => replica.parents.clear(),
        }
        let _ = timeout(pause, maps.changed()).await;
    }
}

async fn probe(shard: &Shard, replica: &Replica, peer: Address) -> Option<Address> {
    let deadline = Instant::now() + PROBE_PATIENCE;
    let progress = shard.rpc.call(&peer, &GetProgress, deadline).await.ok()?;
    (progress.ready && progress.slots == Some(replica.slots)).then_some(peer)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ancestors(place: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(place), |&place| Some(parents_of(place)?[0]))
    }

    #[test]
    fn only_the_roots_read_the_log_and_no_parent_has_many_children() {
        let parents: Vec<_> = (0..255).map(parents_of).collect();
        assert_eq!(parents.iter().filter(|parents| parents.is_none()).count(), ROOTS);
        for place in 0..255 {
            assert!(ancestors(place).count() <= 4);
            for which in 0..PARENTS {
                assert!(parents[place].is_none_or(|parents| parents[which] < place));
                assert!(
                    parents.iter().flatten().filter(|parents| parents[which] == place).count() <= CHILDREN
                );
            }
        }
    }

    #[test]
    fn a_replicas_parents_hang_from_different_roots() {
        for [first, second] in (0..255).filter_map(parents_of) {
            assert_ne!(ancestors(first).last(), ancestors(second).last());
        }
    }
}
