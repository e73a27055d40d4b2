//! What a node notes in its folder for its next start, since no map would tell it.

use serde::{Serialize, de::DeserializeOwned};
use tidemark_consensus::Reserve;
use tidemark_core::Level;
use tidemark_env::{Env, Lane, state_file};
use tokio::time::sleep;

use super::{MapClient, Shared};
use crate::HEARTBEAT_INTERVAL;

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
/// The last starts of a shard that had joined, newest first.
pub(super) const STARTS: &str = "starts";
/// The last era that a log node has seen a shard follow.
pub(super) const ERA_WITH_SHARD: &str = "era-with-shard";
const VERSION: u32 = 1;

/// A process may end before the map has recorded its start, so the latest alone would not do.
const STARTS_KEPT: usize = 8;

pub(super) async fn load<T: DeserializeOwned + Send + 'static>(env: &Env, path: &'static str) -> Option<T> {
    let disk = env.disk();
    let loaded = env.run(Lane::Raft, move || state_file::load(&*disk, path, VERSION)).await;
    loaded
        .inspect_err(|error| tracing::warn!(%error, path, "the node goes on without a note of its last run"))
        .unwrap_or_default()
}

pub(super) async fn save<T: Serialize + Send + 'static>(env: &Env, path: &'static str, note: T) -> bool {
    let disk = env.disk();
    let save = move || {
        // A folder has one of the two, or neither.
        let write = || state_file::save(&*disk, path, VERSION, &note);
        Reserve::OF_LOG_NODE.drawing_on(&*disk, || Reserve::OF_SHARD.drawing_on(&*disk, write))
    };
    let saved = env.run(Lane::Raft, save).await;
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

/// Notes a shard's start, and keeps room for its notes. A shard that refuses its folder is never ready, and leaves it unchanged.
pub(super) async fn keep_for_shard(client: MapClient) {
    let Shared { env, start, earlier_starts, .. } = &*client.0;
    while !(client.check_ready().is_ok() && env.level() >= Level::L8) {
        sleep(HEARTBEAT_INTERVAL / 10).await;
    }
    env.spawn(Reserve::OF_SHARD.keep_filled(env.clone()));
    let starts = Vec::from_iter([start].into_iter().chain(earlier_starts).take(STARTS_KEPT).copied());
    while !save(env, STARTS, starts.clone()).await {
        sleep(HEARTBEAT_INTERVAL).await;
    }
}
