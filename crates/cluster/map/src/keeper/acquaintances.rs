//! The log nodes that this one knows of. Itself and those that vote or are up are kept in a file, since a voter
//! needs them before the map is served.

use std::collections::BTreeSet;

use tidemark_consensus::{Group, Voter};
use tidemark_env::{Env, Lane, state_file};
use tidemark_wire::{
    Address,
    map::{NodeState, Role},
};
use tokio::time::timeout;

use crate::{HEARTBEAT_INTERVAL, MapClient, roster::MapState};

const PATH: &str = "log-nodes";
const VERSION: u32 = 1;

/// Tells `voter` of those that are saved, and from then on of those on the map.
pub(super) async fn start(env: &Env, voter: Voter, client: MapClient) {
    let disk = env.disk();
    let loaded = env.run(Lane::Raft, move || state_file::load(&*disk, PATH, VERSION)).await;
    let saved: BTreeSet<Address> = loaded
        .inspect_err(|error| tracing::warn!(%error, "the list of log nodes will be taken from the map again"))
        .unwrap_or_default()
        .unwrap_or_default();
    voter.set_acquaintances(saved.iter().cloned().chain(client.log_nodes()).collect());
    voter.set_possible_voters(saved.clone());
    client.add_acquaintances(saved.clone());
    env.spawn(follow(env.clone(), voter, client, saved));
}

/// Raft can be ahead of the file, so a sole voter that has just handed over may know its successor from there alone.
pub(super) async fn follow_log(group: Group<MapState>, client: MapClient) {
    while timeout(HEARTBEAT_INTERVAL, client.map()).await.is_err() {
        client.add_acquaintances(group.logged_members());
    }
}

async fn follow(env: Env, voter: Voter, client: MapClient, mut saved: BTreeSet<Address>) {
    let Ok(mut map) = client.map().await else { return };
    loop {
        let logs = Vec::from_iter(map.borrow_and_update().with_role(Role::Log).cloned());
        voter.set_acquaintances(logs.iter().map(|node| node.address.clone()).collect());
        // A spare that is down or drained must not hold up a sole voter's next start.
        let possible_voters =
            logs.into_iter().filter(|node| node.voter || (node.state != NodeState::Down && !node.draining));
        let mut nodes = BTreeSet::from_iter(possible_voters.map(|node| node.address));
        nodes.insert(client.identity().address.clone());
        voter.set_possible_voters(nodes.clone());
        if nodes != saved {
            let disk = env.disk();
            let save = move || state_file::save(&*disk, PATH, VERSION, &nodes).map(|()| nodes);
            match env.run(Lane::Raft, save).await {
                Ok(nodes) => saved = nodes,
                Err(error) => tracing::warn!(%error, "the list of log nodes could not be saved"),
            }
        }
        if map.changed().await.is_err() {
            return;
        }
    }
}
