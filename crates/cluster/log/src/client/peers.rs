//! Which log node to try first.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidemark_wire::{
    Address,
    map::{ClusterMap, Member, NodeState},
};
use tokio::time::Instant;

use crate::placement;

/// Long enough for the map to mark a dead node, after which no call waits on it.
const SUSPICION: Duration = Duration::from_secs(5);

/// The pause before going round the nodes again, when none of them could help.
pub const RETRY_PAUSE: Duration = Duration::from_millis(40);

/// How long to wait on a call that moves `bytes` before trying another node as well.
pub fn patience(bytes: usize) -> Duration {
    const SLOW_LINK_BYTES_PER_MS: usize = 10_000;
    Duration::from_millis((80 + bytes / SLOW_LINK_BYTES_PER_MS) as u64)
}

/// The nodes that lately failed or were slow. They are tried last, but never ruled out.
#[derive(Default)]
pub struct Suspects(Mutex<BTreeMap<Address, Instant>>);

impl Suspects {
    pub fn add(&self, address: &Address) {
        self.0.lock().insert(address.clone(), Instant::now() + SUSPICION);
    }

    /// The log nodes in the order that `salt` gives: the trusted ones, and then the rest, likeliest first.
    pub fn sort<'a>(&self, map: &'a ClusterMap, salt: &[u8]) -> (Vec<&'a Member>, Vec<&'a Member>) {
        let (mut suspects, now) = (self.0.lock(), Instant::now());
        suspects.retain(|_, until| now < *until);
        let doubt = |node: &Member| (node.state == NodeState::Down, suspects.get(&node.address).copied());
        let mut nodes: Vec<_> = placement::log_nodes(map).collect();
        nodes.sort_by_cached_key(|node| (doubt(node), placement::rank(salt, &node.address)));
        nodes.into_iter().partition(|node| doubt(node) == (false, None) && !node.draining)
    }

    /// All the log nodes, best first.
    pub fn order(&self, map: &ClusterMap, salt: &[u8]) -> Vec<Address> {
        let (trusted, others) = self.sort(map, salt);
        trusted.into_iter().chain(others).map(|node| node.address.clone()).collect()
    }

    /// The voters, best first.
    pub fn voters(&self, map: &ClusterMap, salt: &[u8]) -> Vec<Address> {
        let mut nodes = self.order(map, salt);
        nodes.retain(|node| map.member(node).is_some_and(|member| member.voter));
        nodes
    }

    /// The voters, best first, and then the other log nodes in case the map is old.
    pub fn voters_first(&self, map: &ClusterMap, salt: &[u8]) -> Vec<Address> {
        let mut nodes = self.order(map, salt);
        nodes.sort_by_key(|node| !map.member(node).is_some_and(|member| member.voter));
        nodes
    }
}
