//! Keeps a file for a shard whose disk has no room to hold it twice.
//!
//! The shard encrypts the file and keeps the key, so an erasure need not look here. But the file may be a needed copy
//! of confirmed writes while the shard is down. So it goes only once enough replicas say that they are whole without it.
//!
//! While the shard is away, every log node with room copies the file. So it outlives hosts that are replaced one after another.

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
    Address, Refusal,
    map::{ClusterMap, NodeState, Role},
    parking::{GetParkingRoom, GetReliance, ListParked, ParkPiece, ReadParked, Reliance, Ticket},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::store::reserve_bytes;

const FOLDER: &str = "parked";
const LOOK_EVERY: Duration = Duration::from_secs(2);
const CALL_TIME: Duration = Duration::from_secs(1);
/// Where a copy is written until it is whole.
const DRAFT: &str = "parked/draft";
const PIECE_BYTES: u64 = 2 << 20;
const PIECE_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq)]
enum Need {
    None,
    /// Its shard is sending it, or fetching it back.
    InUse,
    /// Its shard is away, and may lack the file when it returns.
    Awaited,
}

pub fn start(env: &Env, rpc: Rpc, router: &Router, map: watch::Receiver<Arc<ClusterMap>>) {
    let node = env.clone();
    router.route(move |GetParkingRoom, _| on_disk(node.clone(), room));
    let node = env.clone();
    router.route(move |call: ParkPiece, _| {
        on_disk(node.clone(), move |disk| append(disk, &path(call.ticket), &call))
    });
    let node = env.clone();
    router.route(move |call: ReadParked, _| on_disk(node.clone(), move |disk| read(disk, call)));
    let node = env.clone();
    router.route(move |ListParked, _| on_disk(node.clone(), list));
    env.spawn(remove_unneeded(env.clone(), rpc.clone(), map.clone()));
    env.spawn(copy_awaited(env.clone(), rpc, map));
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

fn append(disk: &dyn Disk, path: &str, call: &ParkPiece) -> io::Result<()> {
    if call.later_bytes.saturating_add(call.piece.len() as u64) > room(disk)? {
        return Err(ErrorKind::StorageFull.into());
    }
    let file = if call.offset == 0 { disk.create(path)? } else { disk.open(path)? };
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

fn list(disk: &dyn Disk) -> io::Result<Vec<(Ticket, u64)>> {
    let sized = |ticket| (ticket, disk.open(&path(ticket)).and_then(|file| file.size()).unwrap_or(0));
    Ok(disk.list(FOLDER)?.iter().filter_map(|name| ticket_in(name)).map(sized).collect())
}

async fn remove_unneeded(env: Env, rpc: Rpc, map: watch::Receiver<Arc<ClusterMap>>) {
    loop {
        sleep(LOOK_EVERY).await;
        for (ticket, _) in on_disk(env.clone(), list).await.unwrap_or_default() {
            let map = map.borrow().clone();
            if need(&rpc, &map, ticket).await == Need::None
                && let Err(error) = on_disk(env.clone(), move |disk| disk.remove(&path(ticket))).await
            {
                tracing::warn!(%error, "cannot remove a parked file");
            }
        }
    }
}

async fn copy_awaited(env: Env, rpc: Rpc, map: watch::Receiver<Arc<ClusterMap>>) {
    let remove_draft = || on_disk(env.clone(), |disk| disk.remove(DRAFT));
    let _ = remove_draft().await;
    loop {
        sleep(LOOK_EVERY).await;
        let map = map.borrow().clone();
        for node in map.with_role(Role::Log).filter(|node| node.state != NodeState::Down) {
            let files = rpc.call(&node.address, &ListParked, Instant::now() + CALL_TIME).await;
            for (ticket, bytes) in files.unwrap_or_default() {
                // A shorter copy was made while the shard was still sending.
                let is_lacked = move |disk: &dyn Disk| {
                    let has_it = list(disk)?.iter().any(|own| own.0 == ticket && own.1 >= bytes);
                    Ok(!has_it && (1..=room(disk)?).contains(&bytes))
                };
                if on_disk(env.clone(), is_lacked).await.unwrap_or(false)
                    && need(&rpc, &map, ticket).await == Need::Awaited
                    && let Err(error) = copy(&env, &rpc, &node.address, ticket, bytes).await
                {
                    tracing::warn!(%error, from = %node.address, "cannot copy a parked file");
                    let _ = remove_draft().await;
                }
            }
        }
    }
}

async fn copy(env: &Env, rpc: &Rpc, host: &Address, ticket: Ticket, bytes: u64) -> Result<(), Refusal> {
    for offset in (0..bytes).step_by(PIECE_BYTES as usize) {
        let call = ReadParked { ticket, offset, length: PIECE_BYTES.min(bytes - offset) as u32 };
        let reply = rpc.transfer(host, &call, Instant::now() + PIECE_TIME).await;
        let piece = reply.map_err(|error| Refusal::NotReady(error.to_string()))?;
        let piece = piece.ok_or_else(|| Refusal::NotReady("the host no longer has it".into()))?;
        let later_bytes = bytes - offset - piece.len() as u64;
        let call = ParkPiece { ticket, offset, piece, later_bytes };
        on_disk(env.clone(), move |disk| append(disk, DRAFT, &call)).await?;
    }
    on_disk(env.clone(), move |disk| disk.rename(DRAFT, &path(ticket)).and_then(|()| disk.sync_dir(FOLDER)))
        .await
}

async fn need(rpc: &Rpc, map: &ClusterMap, ticket: Ticket) -> Need {
    let call = GetReliance(ticket);
    let deadline = Instant::now() + CALL_TIME;
    let calls = map.replicas(ticket.partition).map(|replica| rpc.call(&replica.address, &call, deadline));
    let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    let copies = replies.iter().filter(|reply| **reply == Reliance::HasCopy).count();
    if replies.contains(&Reliance::NeedsFile) {
        Need::InUse
    } else if copies < map.settings.copies_needed() {
        Need::Awaited
    } else {
        Need::None
    }
}
