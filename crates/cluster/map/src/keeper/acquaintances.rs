//! The log nodes that this one knows of. They are kept in a file, since a voter needs them before the map is served.

use std::collections::BTreeSet;

use tidemark_consensus::Voter;
use tidemark_env::{Env, Lane, state_file};
use tidemark_wire::{Address, map::Role};

use crate::MapClient;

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
    env.spawn(follow(env.clone(), voter, client, saved));
}

async fn follow(env: Env, voter: Voter, client: MapClient, mut saved: BTreeSet<Address>) {
    let Ok(mut map) = client.map().await else { return };
    loop {
        let nodes = BTreeSet::from_iter(
            map.borrow_and_update().with_role(Role::Log).map(|node| node.address.clone()),
        );
        voter.set_acquaintances(nodes.clone());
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
