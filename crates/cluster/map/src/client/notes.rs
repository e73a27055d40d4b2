//! What a node notes in its folder for its next start, since no map would tell it.

use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};
use tidemark_env::{Disk, Env, Lane, state_file};
use tidemark_wire::map::NodeState;
use tokio::time::sleep;

use super::{MapClient, Shared};

/// Whether a log node is draining. One that is stopped leaves the map.
pub(super) const DRAINING: &str = "draining";
/// A shard's [`tidemark_wire::map::Allegiance::last_served`].
pub(super) const SERVED: &str = "last-served";
/// The rosters that a shard or gateway [has seen](super::witness).
pub(super) const VOTERS: &str = "voters";
/// The era that a shard or gateway follows. It is saved first, so that a node which was adopted stays so.
pub(super) const ERA: &str = "era";
const VERSION: u32 = 1;

const SERVED_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn load<T: DeserializeOwned + Default + Send + 'static>(env: &Env, path: &'static str) -> T {
    let disk = env.disk();
    env.run(Lane::Raft, move || read(&*disk, path)).await
}

pub(super) fn read<T: DeserializeOwned + Default>(disk: &dyn Disk, path: &str) -> T {
    state_file::load(disk, path, VERSION)
        .inspect_err(|error| tracing::warn!(%error, path, "the node goes on without a note of its last run"))
        .unwrap_or_default()
        .unwrap_or_default()
}

pub(super) async fn save<T: Serialize + Send + 'static>(env: &Env, path: &'static str, note: T) -> bool {
    let disk = env.disk();
    let saved = env.run(Lane::Raft, move || state_file::save(&*disk, path, VERSION, &note)).await;
    saved.inspect_err(|error| tracing::debug!(%error, path, "a note could not be saved")).is_ok()
}

pub(super) async fn keep_draining(client: MapClient) {
    let Shared { env, me, was_draining, .. } = &*client.0;
    let Ok(mut map) = client.map().await else { return };
    let mut saved = *was_draining;
    loop {
        let is_draining = map.borrow_and_update().member(&me.address).map_or(saved, |me| me.draining);
        if is_draining != saved && save(env, DRAINING, is_draining).await {
            saved = is_draining;
        }
        if map.changed().await.is_err() {
            return;
        }
    }
}

/// It writes only while a voter is down, since only such a one can have been forced by mistake.
pub(super) async fn keep_served(client: MapClient) {
    let Shared { env, last_served, .. } = &*client.0;
    let Ok(mut map) = client.map().await else { return };
    let mut saved = None;
    while map
        .wait_for(|map| map.members.iter().any(|it| it.voter && it.state == NodeState::Down))
        .await
        .is_ok()
    {
        let served = *last_served.lock();
        if served != saved && save(env, SERVED, served.unwrap_or_default()).await {
            saved = served;
        }
        sleep(SERVED_INTERVAL).await;
    }
}
