//! What a node notes in its folder for its next start, since no map would tell it.

use serde::{Serialize, de::DeserializeOwned};
use tidemark_env::{Env, Lane, state_file};

use super::{MapClient, Shared};

/// Whether a log node is draining. One that is stopped leaves the map.
pub(super) const DRAINING: &str = "draining";
/// The rosters that a shard or gateway [has seen](super::witness).
pub(super) const VOTERS: &str = "voters";
/// The [era](super::era) that the node follows.
pub(super) const ERA: &str = "era";
/// The shards that a shard or log node would tell a recovery of.
pub(super) const SHARDS: &str = "shards";
/// The cluster's id and level, once an upgrade has raised it.
pub(super) const LEVEL: &str = "level";
/// The voters that a shard has vouched for, and would tell a recovery of.
pub(super) const VOUCHED: &str = "vouched";
const VERSION: u32 = 1;

pub(super) async fn load<T: DeserializeOwned + Send + 'static>(env: &Env, path: &'static str) -> Option<T> {
    let disk = env.disk();
    let loaded = env.run(Lane::Raft, move || state_file::load(&*disk, path, VERSION)).await;
    loaded
        .inspect_err(|error| tracing::warn!(%error, path, "the node goes on without a note of its last run"))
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
