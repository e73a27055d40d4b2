//! Keeping the archive to what replicas still want, and to the space that nothing else needs.

use std::{sync::Arc, time::Duration};

use tidemark_core::Index;
use tidemark_env::{Env, Lane, Space};
use tidemark_wire::map::{ClusterMap, Role, TrimPoint};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::Archive;
use crate::store::{reserve_bytes, rest_after_removal};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The space that the archive leaves free. Holds are refused below twice the reserve, so it is well above that.
///
/// A shard on the same machine may share the disk, and needs room in proportion to its own files.
fn margin_bytes(space: Space, archived_bytes: u64, me: &str, map: &ClusterMap) -> u64 {
    let is_shared = map.with_role(Role::Shard).any(|shard| host(&shard.address) == host(me));
    ((space.free_bytes + archived_bytes) / if is_shared { 2 } else { 8 }).max(3 * reserve_bytes(space))
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// `room` is told how many more bytes the archive may take.
pub async fn tend(
    env: Env,
    archive: Arc<Archive>,
    me: Arc<str>,
    map: watch::Receiver<Arc<ClusterMap>>,
    trim_point: watch::Receiver<TrimPoint>,
    room: watch::Sender<u64>,
) {
    let mut pause = CHECK_INTERVAL;
    loop {
        sleep(std::mem::replace(&mut pause, CHECK_INTERVAL)).await;
        let (archive, me, map, room) = (archive.clone(), me.clone(), map.borrow().clone(), room.clone());
        let (unwanted, started) = (trim_point.borrow().unwanted, Instant::now());
        let job = move || {
            if let Ok(space) = archive.disk.space() {
                let margin_bytes = margin_bytes(space, archive.bytes(), &me, &map);
                archive.give_way(margin_bytes.saturating_sub(space.free_bytes));
                room.send_replace(space.free_bytes.saturating_sub(margin_bytes));
            }
            archive.remove_unwanted(unwanted)
        };
        if env.run(Lane::Io(Index::Dense), job).await {
            pause = rest_after_removal(started.elapsed());
        }
    }
}
