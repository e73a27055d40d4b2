//! Keeps a file for a shard whose disk has no room to hold it twice.
//!
//! The shard encrypts the file and keeps the key, so an erasure need not look here. But the file may be a needed copy
//! of confirmed writes while the shard is down. So it goes only once enough replicas say that they are whole without it.
//!
//! While the shard is away, every log node with room copies the file. An operator replaces the next disk once every node is
//! ready. So while one disk has the last copy of a file, neither its node nor one that has just started is ready.
//!
//! A file ends in its CRC-32. A node verifies its copy when it starts, when it makes one, and then again and again. One that
//! is damaged or can't be read counts as none. It stays until a sound one replaces it, as the shard may use its other pieces.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_env::{
    Disk, Env, File, Lane,
    disk::{checksum_of, ends_in_checksum, is_unreadable},
};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Address, Refusal,
    map::{ClusterMap, Member, NodeState, Role},
    parking::{
        GetParkingRoom, GetReliance, ListParked, ListVariants, ParkPiece, ParkedName, ReadParked, Reliance,
        Ticket,
    },
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{placement, store::reserve_bytes};

const FOLDER: &str = "parked";
const LOOK_EVERY: Duration = Duration::from_secs(2);
const CALL_TIME: Duration = Duration::from_secs(1);
/// Where a copy is written until it is whole.
const DRAFT: &str = "parked/draft";
const PIECE_BYTES: u64 = 2 << 20;
const PIECE_TIME: Duration = Duration::from_secs(15);
/// How long a node that has just started waits for a silent one. By then, that one has seen for itself what it alone has.
const PATIENCE: Duration = Duration::from_secs(5);
/// Files that 0.4.0 or an earlier release parked lack this ending, and the checksum.
const ENDING: &str = ".checked";
/// Verifying rests this many times as long as it took, which leaves the disk to the log.
const SCRUB_REST: u32 = 100;
const LONGEST_SCRUB_REST: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Need {
    None,
    /// Its shard is sending it, or fetching it back.
    InUse,
    /// Its shard is away, and may lack the file when it returns.
    Awaited,
}

/// A file that some log node keeps.
#[derive(Clone, PartialEq)]
struct Parked {
    name: ParkedName,
    /// The size of the longest copy. A shorter one was made while the shard was still sending.
    bytes: u64,
    /// The log nodes that have all those bytes.
    hosts: Vec<Address>,
    need: Need,
    /// Losing one disk could lose the file's rows, in a cluster that should outlive that.
    is_at_risk: bool,
}

/// The files that failed their last check or read, each with its size then. One that has grown since was still being sent.
#[derive(Clone, Default)]
struct Unsound(Arc<Mutex<BTreeMap<ParkedName, u64>>>);

/// Returns whether the parked files let this node be ready.
pub fn start(
    env: &Env,
    me: Address,
    rpc: Rpc,
    router: &Router,
    map: watch::Receiver<Arc<ClusterMap>>,
) -> watch::Receiver<bool> {
    let node = env.clone();
    router.route(move |GetParkingRoom, _| on_disk(node.clone(), room));
    let node = env.clone();
    router.route(move |call: ParkPiece, _| {
        on_disk(node.clone(), move |disk| append(disk, &path(call.ticket.into()), &call))
    });
    let node = env.clone();
    router.route(move |ListVariants(ticket), _| {
        on_disk(node.clone(), move |disk| {
            Ok(list(disk)?.into_iter().map(|(name, _)| name).filter(|name| name.ticket == ticket).collect())
        })
    });
    let unsound = Unsound::default();
    let (node, known) = (env.clone(), unsound.clone());
    router.route(move |call: ReadParked, _| {
        let known = known.clone();
        on_disk(node.clone(), move |disk| known.read(disk, call))
    });
    let (has_scrubbed, mut is_scrubbed) = watch::channel(false);
    let (node, known, may_list) = (env.clone(), unsound.clone(), is_scrubbed.clone());
    router.route(move |ListParked, _| {
        let (node, known, mut may_list) = (node.clone(), known.clone(), may_list.clone());
        async move {
            may_list
                .wait_for(|&may| may)
                .await
                .map_err(|_| Refusal::NotReady("the node is stopping".into()))?;
            on_disk(node, move |disk| known.list_others(disk)).await
        }
    });
    env.spawn(unsound.clone().scrub(env.clone(), has_scrubbed));
    env.spawn(remove_unneeded(env.clone(), rpc.clone(), map.clone()));
    let files = watch::Sender::new(Vec::new());
    let (verdict, allows_ready) = watch::channel(false);
    env.spawn(copy_needed(env.clone(), me.clone(), rpc.clone(), files.subscribe(), unsound));
    env.spawn(async move {
        if is_scrubbed.wait_for(|&is| is).await.is_ok() {
            keep_watch(me, rpc, map, files, verdict).await;
        }
    });
    allows_ready
}

async fn on_disk<T: Send + 'static>(
    env: Env,
    job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> Result<T, Refusal> {
    let disk = env.disk();
    let outcome = env.run(Lane::Background, move || job(&*disk)).await;
    outcome.map_err(|error| Refusal::InDoubt(error.to_string()))
}

fn path(ParkedName { ticket, variant }: ParkedName) -> String {
    let variant = variant.map_or_else(String::new, |checksum| format!(".{checksum:08x}"));
    format!("{FOLDER}/{}-{:032x}{variant}{ENDING}", u32::from(ticket.partition), ticket.id)
}

fn earlier_path(name: ParkedName) -> String {
    path(name).trim_end_matches(ENDING).into()
}

fn parse_name(file: &str) -> Option<ParkedName> {
    let (partition, rest) = file.trim_end_matches(ENDING).split_once('-')?;
    let (id, variant) = match rest.split_once('.') {
        Some((id, variant)) => (id, Some(u32::from_str_radix(variant, 16).ok()?)),
        None => (rest, None),
    };
    let partition = partition.parse::<u32>().ok()?.into();
    Some(ParkedName { ticket: Ticket { partition, id: u128::from_str_radix(id, 16).ok()? }, variant })
}

/// A file keeps its earlier path while it can't be upgraded, as on a full disk.
fn open(disk: &dyn Disk, name: ParkedName) -> io::Result<Arc<dyn File>> {
    match disk.open(&earlier_path(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => disk.open(&path(name)),
        outcome => outcome,
    }
}

fn remove(disk: &dyn Disk, name: ParkedName) -> io::Result<()> {
    disk.remove(&earlier_path(name)).and_then(|()| disk.remove(&path(name)))
}

fn is_sound(file: &dyn File) -> io::Result<bool> {
    ends_in_checksum(file.size()?, |offset, length| file.read_past_cache(offset, length))
}

/// Gives a file of an earlier release its checksum, and returns its new name. It may be damaged already, so it then
/// counts only as a copy of the variant with that checksum.
fn upgrade(disk: &dyn Disk, name: ParkedName) -> io::Result<ParkedName> {
    let file = match disk.open(&earlier_path(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(name),
        outcome => outcome?,
    };
    // A crash may have come just before the renaming.
    let has_checksum = is_sound(&*disk.open(&earlier_path(name))?)?;
    let size = file.size()? - if has_checksum { size_of::<u32>() as u64 } else { 0 };
    let checksum = checksum_of(size, |offset, length| file.read_at(offset, length))?;
    if !has_checksum {
        file.append(&checksum.to_le_bytes()).inspect_err(|_| drop(file.truncate(size)))?;
    }
    file.sync()?;
    let upgraded = ParkedName { variant: Some(checksum), ..name };
    disk.rename(&earlier_path(name), &path(upgraded))?;
    disk.sync_dir(FOLDER)?;
    Ok(upgraded)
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

impl Unsound {
    fn read(&self, disk: &dyn Disk, call: ReadParked) -> io::Result<Option<Bytes>> {
        match read(disk, call) {
            Err(error) if is_unreadable(&error) => {
                self.add(call.name, size(disk, call.name), &error);
                Ok(None)
            }
            outcome => outcome,
        }
    }

    fn list_others(&self, disk: &dyn Disk) -> io::Result<Vec<(ParkedName, u64)>> {
        let mut files = list(disk)?;
        files.retain(|(name, bytes)| self.0.lock().get(name) != Some(bytes));
        Ok(files)
    }

    fn add(&self, name: ParkedName, bytes: u64, error: &io::Error) {
        if self.0.lock().insert(name, bytes).is_none() {
            tracing::warn!(%error, partition = %name.ticket.partition, "a parked file does not count as a copy");
        }
    }

    fn check_all(&self, disk: &dyn Disk) -> io::Result<()> {
        let files = list(disk)?;
        self.0.lock().retain(|id, _| files.iter().any(|(name, _)| name == id));
        for (name, _) in files {
            let upgraded = upgrade(disk, name);
            let name = *upgraded.as_ref().unwrap_or(&name);
            let bytes = size(disk, name);
            match upgraded.and_then(|_| verify(disk, &path(name))) {
                Ok(()) => _ = self.0.lock().remove(&name),
                Err(error) => self.add(name, bytes, &error),
            }
        }
        Ok(())
    }

    async fn scrub(self, env: Env, has_scrubbed: watch::Sender<bool>) {
        loop {
            let (began, known) = (Instant::now(), self.clone());
            if let Err(error) = on_disk(env.clone(), move |disk| known.check_all(disk)).await {
                tracing::warn!(%error, "cannot list the parked files");
            } else {
                has_scrubbed.send_replace(true);
            }
            sleep((began.elapsed() * SCRUB_REST).clamp(LOOK_EVERY, LONGEST_SCRUB_REST)).await;
        }
    }
}

fn verify(disk: &dyn Disk, path: &str) -> io::Result<()> {
    is_sound(&*disk.open(path)?)?.then_some(()).ok_or_else(|| io::Error::other("it is unfinished or damaged"))
}

fn size(disk: &dyn Disk, name: ParkedName) -> u64 {
    open(disk, name).and_then(|file| file.size()).unwrap_or(0)
}

fn read(disk: &dyn Disk, call: ReadParked) -> io::Result<Option<Bytes>> {
    match open(disk, call.name).and_then(|file| file.read_at(call.offset, call.length as usize)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn list(disk: &dyn Disk) -> io::Result<Vec<(ParkedName, u64)>> {
    let sized = |name| (name, size(disk, name));
    Ok(disk.list(FOLDER)?.iter().filter_map(|file| parse_name(file)).map(sized).collect())
}

async fn remove_unneeded(env: Env, rpc: Rpc, map: watch::Receiver<Arc<ClusterMap>>) {
    loop {
        sleep(LOOK_EVERY).await;
        for (name, _) in on_disk(env.clone(), list).await.unwrap_or_default() {
            let map = map.borrow().clone();
            if need(&map, name.ticket, &reliances(&rpc, &map, name.ticket).await) == Need::None
                && let Err(error) = on_disk(env.clone(), move |disk| remove(disk, name)).await
            {
                tracing::warn!(%error, "cannot remove a parked file");
            }
        }
    }
}

async fn keep_watch(
    me: Address,
    rpc: Rpc,
    map: watch::Receiver<Arc<ClusterMap>>,
    found: watch::Sender<Vec<Parked>>,
    allows_ready: watch::Sender<bool>,
) {
    let started = Instant::now();
    let mut has_caught_up = false;
    loop {
        let map = map.borrow().clone();
        let (files, have_all_answered) = survey(&me, &rpc, &map).await;
        let is_any_at_risk = files.iter().any(|file| file.is_at_risk);
        let has_last_copy = files.iter().any(|file| file.is_at_risk && file.hosts.contains(&me));
        has_caught_up |= !is_any_at_risk && (have_all_answered || started.elapsed() > PATIENCE);
        allows_ready.send_replace(has_caught_up && !has_last_copy);
        found.send_replace(files);
        sleep(if has_caught_up { LOOK_EVERY } else { LOOK_EVERY / 20 }).await;
    }
}

/// The files of the log nodes that are up, and whether all of those answered.
async fn survey(me: &Address, rpc: &Rpc, map: &ClusterMap) -> (Vec<Parked>, bool) {
    let deadline = Instant::now() + CALL_TIME;
    let nodes = map.with_role(Role::Log).filter(|node| node.state != NodeState::Down || node.address == *me);
    let ask =
        async |node: &Member| (node.address.clone(), rpc.call(&node.address, &ListParked, deadline).await);
    let replies = join_all(nodes.map(ask)).await;
    let have_all_answered = replies.iter().all(|(_, reply)| reply.is_ok());

    let mut copies = Vec::new();
    for (host, reply) in replies {
        copies.extend(reply.into_iter().flatten().map(|(name, bytes)| (name, bytes, host.clone())));
    }
    copies.sort_by_key(|&(name, bytes, _)| (name.ticket, Reverse(bytes), name.variant));
    let disks_needed = placement::copies_needed(placement::voters(map).len());
    let mut files = Vec::<Parked>::new();
    for (name, bytes, host) in copies {
        match files.last_mut().filter(|file| file.name.ticket == name.ticket) {
            Some(file) if file.bytes > bytes => {}
            Some(file) if file.name == name => file.hosts.push(host),
            _ => files.push(Parked { name, bytes, hosts: vec![host], need: Need::None, is_at_risk: false }),
        }
    }
    for file in &mut files {
        let replies = reliances(rpc, map, file.name.ticket).await;
        file.need = need(map, file.name.ticket, &replies);
        file.is_at_risk =
            file.need != Need::None && file.bytes > 0 && file.hosts.len() + whole(&replies) < disks_needed;
    }
    (files, have_all_answered)
}

/// Copies the files whose shards are away, and those that are at risk while their shards fetch them back.
async fn copy_needed(env: Env, me: Address, rpc: Rpc, found: watch::Receiver<Vec<Parked>>, unsound: Unsound) {
    let remove_draft = || on_disk(env.clone(), |disk| disk.remove(DRAFT));
    let _ = remove_draft().await;
    let mut earlier = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let files = found.borrow().clone();
        for file in files.iter().filter(|file| !file.hosts.contains(&me)) {
            // A file that is being sent seems at risk whenever one host is a piece ahead, but it keeps changing.
            let is_wanted = file.need == Need::Awaited || (file.is_at_risk && earlier.contains(file));
            if !is_wanted || !(1..=on_disk(env.clone(), room).await.unwrap_or(0)).contains(&file.bytes) {
                continue;
            }
            for host in &file.hosts {
                let Err(error) = copy(&env, &rpc, host, file.name, file.bytes).await else {
                    unsound.0.lock().remove(&file.name);
                    break;
                };
                tracing::warn!(%error, from = %host, "cannot copy a parked file");
                let _ = remove_draft().await;
            }
        }
        earlier = files;
    }
}

async fn copy(env: &Env, rpc: &Rpc, host: &Address, name: ParkedName, bytes: u64) -> Result<(), Refusal> {
    for offset in (0..bytes).step_by(PIECE_BYTES as usize) {
        let call = ReadParked { name, offset, length: PIECE_BYTES.min(bytes - offset) as u32 };
        let reply = rpc.transfer(host, &call, Instant::now() + PIECE_TIME).await;
        let piece = reply.map_err(|error| Refusal::NotReady(error.to_string()))?;
        let piece = piece.ok_or_else(|| Refusal::NotReady("the host no longer has it".into()))?;
        let later_bytes = bytes - offset - piece.len() as u64;
        let call = ParkPiece { ticket: name.ticket, offset, piece, later_bytes };
        on_disk(env.clone(), move |disk| append(disk, DRAFT, &call)).await?;
    }
    on_disk(env.clone(), move |disk| {
        verify(disk, DRAFT)?;
        disk.rename(DRAFT, &path(name))?;
        disk.sync_dir(FOLDER)
    })
    .await
}

async fn reliances(rpc: &Rpc, map: &ClusterMap, ticket: Ticket) -> Vec<Reliance> {
    let call = GetReliance(ticket);
    let deadline = Instant::now() + CALL_TIME;
    let calls = map.holders(ticket.partition).map(|replica| rpc.call(&replica.address, &call, deadline));
    join_all(calls).await.into_iter().flatten().collect()
}

fn whole(replies: &[Reliance]) -> usize {
    replies.iter().filter(|reply| **reply == Reliance::HasCopy).count()
}

fn need(map: &ClusterMap, ticket: Ticket, replies: &[Reliance]) -> Need {
    let has_retired =
        ticket.partition.factor < map.splits.serving && !map.partitionings().has(ticket.partition);
    if replies.contains(&Reliance::NeedsFile) {
        Need::InUse
    } else if whole(replies) < map.settings.copies_needed() && !has_retired {
        Need::Awaited
    } else {
        Need::None
    }
}
