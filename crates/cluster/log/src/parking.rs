//! Keeps a file for a shard whose disk has no room to hold it twice.
//!
//! The shard encrypts the file and keeps the key, so an erasure need not look here. But the file may be a needed copy
//! of confirmed writes while the shard is down. So it goes only once enough replicas say that they are whole without it.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use tidemark_env::{Disk, Env, Lane, disk::is_unreadable};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Refusal,
    map::ClusterMap,
    parking::{GetParkingRoom, GetReliance, ParkPiece, ReadParked, Reliance, Ticket},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::store::reserve_bytes;

const FOLDER: &str = "parked";
const LOOK_EVERY: Duration = Duration::from_secs(2);
const CALL_TIME: Duration = Duration::from_secs(1);

pub fn start(env: &Env, rpc: Rpc, router: &Router, map: watch::Receiver<Arc<ClusterMap>>) {
    let node = env.clone();
    router.route(move |GetParkingRoom, _| on_disk(node.clone(), room));
    let node = env.clone();
    router.route(move |call: ParkPiece, _| on_disk(node.clone(), move |disk| append(disk, &call)));
    let node = env.clone();
    router.route(move |call: ReadParked, _| on_disk(node.clone(), move |disk| read(disk, call)));
    env.spawn(remove_unneeded(env.clone(), rpc, map));
}

async fn on_disk<T: Send + 'static>(
    env: Env,
    job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> Result<T, Refusal> {
    let disk = env.disk();
    let outcome = env.run(Lane::Background, move || job(&*disk)).await;
    outcome.map_err(|error| Refusal::InDoubt(error.to_string()))
}

fn path(Ticket { partition, id }: Ticket) -> String {
    format!("{FOLDER}/{partition}-{id:032x}")
}

fn ticket_in(name: &str) -> Option<Ticket> {
    let (partition, id) = name.split_once('-')?;
    Some(Ticket { partition: partition.parse().ok()?, id: u128::from_str_radix(id, 16).ok()? })
}

/// Holds are refused below twice the reserve, so a parked file leaves that much.
fn room(disk: &dyn Disk) -> io::Result<u64> {
    let space = disk.space()?;
    Ok(space.free_bytes.saturating_sub(2 * reserve_bytes(space)))
}

fn append(disk: &dyn Disk, call: &ParkPiece) -> io::Result<()> {
    if call.later_bytes.saturating_add(call.piece.len() as u64) > room(disk)? {
        return Err(ErrorKind::StorageFull.into());
    }
    let path = path(call.ticket);
    let file = if call.offset == 0 { disk.create(&path)? } else { disk.open(&path)? };
    if file.size()? != call.offset {
        return Err(io::Error::other(format!("{path} lacks its earlier pieces")));
    }
    file.append(&call.piece)?;
    file.sync()?;
    // The shard reads the file back before it relies on it, and that should test the device.
    file.forget_cached()?;
    disk.sync_dir(FOLDER)
}

fn read(disk: &dyn Disk, call: ReadParked) -> io::Result<Option<Bytes>> {
    let is_lost = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) || is_unreadable(error)
    };
    match disk.open(&path(call.ticket)).and_then(|file| file.read_at(call.offset, call.length as usize)) {
        Err(error) if is_lost(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

async fn remove_unneeded(env: Env, rpc: Rpc, map: watch::Receiver<Arc<ClusterMap>>) {
    loop {
        sleep(LOOK_EVERY).await;
        let names = on_disk(env.clone(), |disk| disk.list(FOLDER)).await.unwrap_or_default();
        for ticket in names.iter().filter_map(|name| ticket_in(name)) {
            let map = map.borrow().clone();
            if !is_needed(&rpc, &map, ticket).await
                && let Err(error) = on_disk(env.clone(), move |disk| disk.remove(&path(ticket))).await
            {
                tracing::warn!(%error, "cannot remove a parked file");
            }
        }
    }
}

async fn is_needed(rpc: &Rpc, map: &ClusterMap, ticket: Ticket) -> bool {
    let call = GetReliance(ticket);
    let deadline = Instant::now() + CALL_TIME;
    let calls = map.replicas(ticket.partition).map(|replica| rpc.call(&replica.address, &call, deadline));
    let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    let copies = replies.iter().filter(|reply| **reply == Reliance::HasCopy).count();
    replies.contains(&Reliance::NeedsFile) || copies < map.settings.copies_needed()
}
