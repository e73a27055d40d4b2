//! Parks a rewritten file on log nodes, so that the old one can go before the new one is on this disk.
//!
//! The steps are these, and a crash after any of them leaves a whole store or the means to finish it:
//!
//! 1. The new file is sent to the *hosts*, and read back.
//! 2. With the store closed, a note is saved of where the file is parked. Then the old file is removed.
//! 3. Before the store opens, the file is fetched if it is missing, and the note is removed.
//!
//! The file is encrypted, and only the note has the key. So a host keeps nothing that a later erasure must reach: the
//! content is gone with the note, and until then it counts as being on this shard's disk. A plain CRC-32 of the
//! encrypted bytes follows them, by which a host can verify its copy.

use std::{io, ops::Range, time::Duration};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidemark_core::Partition;
use tidemark_env::{
    Disk, Lane,
    disk::folder_of,
    state_file::{self, StateFileError},
};
use tidemark_rpc::CallError;
use tidemark_store::{FOLDER, Replacement, Store, StoreError};
use tidemark_wire::{
    Address,
    map::{ClusterMap, Member, NodeState, Role},
    parking::{GetParkingRoom, ListVariants, ParkPiece, ParkedName, ReadParked, Ticket},
};
use tokio::time::{Instant, sleep};

use crate::{rewriting::other_copies, shard::Shard, usage::Work};

/// The kernel gives a file huge pages only if it is written in whole ones.
const PIECE_BYTES: u64 = 2 << 20;
const TAG_BYTES: u64 = 16;
/// A file that does not fit in memory is rewritten once for each part. This bounds that work.
const MOST_PARTS: u64 = 16;
const CALL_TIME: Duration = Duration::from_secs(1);
const PIECE_TIME: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const NOTE_VERSION: u32 = 1;
/// The CRC-32 of any bytes that end in their own CRC-32, as a store's files do.
const SOUND_CHECKSUM: u32 = 0x2144_df1c;

/// Where a file is parked, and how to read it. This is what the note holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parked {
    ticket: Ticket,
    key: [u8; 32],
    /// Each has the whole file.
    pub hosts: Vec<Address>,
    /// Where the file belongs on the shard's disk.
    path: String,
    pub bytes: u64,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ParkingError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the parked file is lost or damaged")]
    Lost,
}

/// Whether a partition is as safe as usual while `me` relies on a file that is parked on `hosts`.
///
/// Each of the `peers` has a whole copy, and each host completes that of `me`. Together they must outlive any disk that
/// the cluster could otherwise lose. So two replicas need one host, and a lone replica needs two if there are several voters.
pub(crate) fn is_safe(map: &ClusterMap, me: &Address, peers: &[Address], hosts: &[Address]) -> bool {
    let voters = map.with_role(Role::Log).filter(|node| node.voter).count();
    let copies_needed = map.settings.copies_needed();
    let zone = |node: &Address| map.member(node).and_then(|member| member.zone.as_ref());
    // Losing the zone of `me` takes its copy anyway. No other zone may have all of the peers and hosts.
    let outlives_a_zone = |host: &Address| {
        zone(host) == zone(me)
            || peers.iter().chain(hosts).any(|other| zone(other) != zone(host))
            || map.with_role(Role::Log).all(|node| node.zone.as_ref() == zone(host))
    };
    peers.len() + 1 >= copies_needed
        && peers.len() + hosts.len() >= copies_needed.max(tidemark_log::copies_needed(voters))
        && hosts.iter().any(outlives_a_zone)
}

/// The fewest log nodes that have room for a file of `bytes`, and on which it would be safe.
pub(crate) async fn choose_hosts(shard: &Shard, peers: &[Address], bytes: u64) -> Option<Vec<Address>> {
    let map = shard.map();
    let is_staying = |node: &&Member| node.state == NodeState::Ready && !node.draining;
    let ask = async |node: &Member| {
        let room = shard.rpc.call(&node.address, &GetParkingRoom, Instant::now() + CALL_TIME).await.ok()?;
        (room >= bytes).then(|| node.address.clone())
    };
    let replies = join_all(map.with_role(Role::Log).filter(is_staying).map(ask)).await;
    let mut roomy = Vec::from_iter(replies.into_iter().flatten());
    // A host whose disk fails is not chosen every time.
    let first = shard.env.random() as usize % roomy.len().max(1);
    roomy.rotate_left(first);
    let singles = roomy.iter().map(|host| vec![host.clone()]);
    let pairs = roomy.iter().enumerate().flat_map(|(place, host)| {
        roomy[..place].iter().map(move |earlier| vec![earlier.clone(), host.clone()])
    });
    singles.chain(pairs).find(|hosts| is_safe(&map, &shard.address, peers, hosts))
}

/// Sends the new file to the hosts, in parts that take a quarter of the `available_memory`, and checks what they have.
/// `build` returns one part, and the size of the whole file.
pub(crate) async fn park(
    shard: &Shard,
    partition: Partition,
    file: Replacement,
    build: impl Fn(Range<u64>) -> Result<(Bytes, u64), StoreError> + Clone + Send + 'static,
    hosts: Vec<Address>,
    available_memory: u64,
) -> Result<Parked, ParkingError> {
    let ticket = Ticket { partition, id: shard.env.random_id() };
    *shard.parked.lock() = Some(ticket);
    let mut parked = Parked { ticket, key: shard.env.random_bytes(), hosts, path: file.path(), bytes: 0 };
    let part_bytes = (available_memory / 4)
        .min(file.old_bytes)
        .max(file.old_bytes / MOST_PARTS)
        .next_multiple_of(PIECE_BYTES);
    let (mut offset, mut checksum) = (0, crc32fast::Hasher::new());
    while offset == 0 || offset < parked.bytes {
        let build = build.clone();
        let build = move || build(offset..offset + part_bytes);
        let (part, bytes) =
            shard.meter.run(Lane::Compact(file.index), Work::Compact(file.index), build).await?;
        parked.bytes = bytes;
        for piece in part.chunks(PIECE_BYTES as usize) {
            let encrypted = parked.encrypt(shard, offset / PIECE_BYTES, part.slice_ref(piece)).await;
            checksum.update(&encrypted);
            parked.send(shard, offset / PIECE_BYTES, encrypted).await?;
            offset += piece.len() as u64;
        }
    }
    parked.send(shard, parked.pieces(), Bytes::copy_from_slice(&checksum.finalize().to_le_bytes())).await?;
    try_join_all(parked.hosts.iter().map(|host| parked.verify(shard, host))).await?;
    Ok(parked)
}

impl Parked {
    fn pieces(&self) -> u64 {
        self.bytes.div_ceil(PIECE_BYTES)
    }

    /// Where a piece starts in a host's file, in which each is followed by its tag.
    fn offset_of(&self, piece: u64) -> u64 {
        (piece * PIECE_BYTES).min(self.bytes) + piece * TAG_BYTES
    }

    /// A key serves one file, so a piece's number is its nonce.
    fn cipher(&self, piece: u64) -> (LessSafeKey, Nonce) {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&piece.to_le_bytes());
        let key = UnboundKey::new(&AES_256_GCM, &self.key).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }

    async fn encrypt(&self, shard: &Shard, piece: u64, contents: Bytes) -> Bytes {
        let (key, nonce) = self.cipher(piece);
        let encrypt = move || {
            let mut bytes = contents.to_vec();
            key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("a piece is small");
            Bytes::from(bytes)
        };
        shard.env.run(Lane::Heavy, encrypt).await
    }

    async fn send(&self, shard: &Shard, piece: u64, bytes: Bytes) -> Result<(), CallError> {
        let call = ParkPiece {
            ticket: self.ticket,
            offset: self.offset_of(piece),
            piece: bytes,
            later_bytes: self.offset_of(self.pieces()).saturating_sub(self.offset_of(piece + 1)),
        };
        let deadline = Instant::now() + PIECE_TIME;
        try_join_all(self.hosts.iter().map(|host| shard.rpc.transfer(host, &call, deadline))).await.map(drop)
    }

    async fn read(&self, shard: &Shard, host: &Address, piece: u64) -> Result<Vec<u8>, ParkingError> {
        match self.read_from(shard, host, self.ticket.into(), piece).await {
            Err(ParkingError::Lost) => {}
            outcome => return outcome,
        }
        let names = shard.rpc.call(host, &ListVariants(self.ticket), Instant::now() + PIECE_TIME).await?;
        for name in names.into_iter().filter(|name| name.variant.is_some()) {
            match self.read_from(shard, host, name, piece).await {
                Err(ParkingError::Lost) => {}
                outcome => return outcome,
            }
        }
        Err(ParkingError::Lost)
    }

    async fn read_from(
        &self,
        shard: &Shard,
        host: &Address,
        name: ParkedName,
        piece: u64,
    ) -> Result<Vec<u8>, ParkingError> {
        let offset = self.offset_of(piece);
        let call = ReadParked { name, offset, length: (self.offset_of(piece + 1) - offset) as u32 };
        let reply = shard.rpc.transfer(host, &call, Instant::now() + PIECE_TIME).await?;
        let (key, nonce) = self.cipher(piece);
        let decrypt = move || {
            let mut bytes = Vec::from(reply?);
            let length = key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
            bytes.truncate(length);
            Some(bytes)
        };
        shard.env.run(Lane::Heavy, decrypt).await.ok_or(ParkingError::Lost)
    }

    /// This also shows that the parts, each from its own rewrite, belong together.
    async fn verify(&self, shard: &Shard, host: &Address) -> Result<(), ParkingError> {
        let mut checksum = crc32fast::Hasher::new();
        for piece in 0..self.pieces() {
            checksum.update(&self.read(shard, host, piece).await?);
        }
        if checksum.finalize() == SOUND_CHECKSUM { Ok(()) } else { Err(ParkingError::Lost) }
    }

    /// Whether every host still has the file to its end.
    pub async fn is_there(&self, shard: &Shard) -> bool {
        try_join_all(self.hosts.iter().map(|host| self.read(shard, host, self.pieces() - 1))).await.is_ok()
    }

    pub fn save_note(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        state_file::save(disk, &note_path(), NOTE_VERSION, self).map_err(note_error)
    }

    /// Returns false if the store must be refilled instead.
    async fn fetch(&self, shard: &Shard) -> Result<bool, StoreError> {
        for piece in 0..self.pieces() {
            let Some(bytes) = self.wait_for(shard, piece).await else { return Ok(false) };
            let path = self.path.clone();
            let is_last = piece + 1 == self.pieces();
            shard
                .on_disk(move |disk| Store::install(disk, &path, piece * PIECE_BYTES, &bytes, is_last))
                .await?;
        }
        Ok(true)
    }

    /// A refill would begin by removing this disk's other files. So a host that is silent is waited for, unless the
    /// partition has enough copies without them. A host's disk may have a new address, so the other log nodes are asked
    /// too, and waited for if the partition has no other copy.
    async fn wait_for(&self, shard: &Shard, piece: u64) -> Option<Vec<u8>> {
        loop {
            let map = shard.map();
            let mut nodes = Vec::from_iter(map.with_role(Role::Log));
            nodes.sort_by_key(|node| (node.state == NodeState::Down, !self.hosts.contains(&node.address)));
            let mut silent = Vec::new();
            for node in nodes {
                match self.read(shard, &node.address, piece).await {
                    Ok(bytes) => return Some(bytes),
                    Err(ParkingError::Lost) => {}
                    Err(_) => silent.push(&node.address),
                }
            }
            let (host, copies_needed) = match silent.iter().find(|node| self.hosts.contains(node)) {
                Some(host) => (host, map.settings.copies_needed()),
                None => (silent.first()?, 1),
            };
            if other_copies(shard, self.ticket.partition).await.len() >= copies_needed {
                return None;
            }
            *shard.replica.write() = Err(format!("the shard is waiting for a file that it parked on {host}"));
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// In the store's folder, so that it is moved and wiped with the store.
fn note_path() -> String {
    format!("{FOLDER}/parked")
}

fn note_error(source: io::Error) -> StoreError {
    StoreError::Io { file: note_path(), source }
}

/// Completes a store that lacks a parked file. If that can't be had, opening the store finds it damaged.
pub(crate) async fn fetch_back(shard: &Shard) -> Result<(), StoreError> {
    let note = shard.on_disk(|disk| state_file::load::<Parked>(disk, &note_path(), NOTE_VERSION)).await;
    match note {
        Ok(None) => {}
        Ok(Some(parked)) => {
            *shard.parked.lock() = Some(parked.ticket);
            let path = parked.path.clone();
            let is_missing =
                move |disk: &dyn Disk| disk.open(&path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
            if !shard.on_disk(is_missing).await || parked.fetch(shard).await? {
                // The file's name may not be durable yet, if the process was killed just after giving it.
                shard
                    .on_disk(move |disk| disk.sync_dir(folder_of(&parked.path)))
                    .await
                    .map_err(note_error)?;
                shard.on_disk(remove_note).await?;
            }
        }
        Err(StateFileError::Damaged { .. }) => shard.on_disk(remove_note).await?,
        Err(StateFileError::Io(source)) => return Err(note_error(source)),
        Err(StateFileError::Newer { path, found, .. }) => {
            return Err(StoreError::Newer { file: path, version: found });
        }
    }
    *shard.parked.lock() = None;
    Ok(())
}

fn remove_note(disk: &dyn Disk) -> Result<(), StoreError> {
    disk.remove(&note_path()).and_then(|()| disk.sync_dir(FOLDER)).map_err(note_error)
}

#[cfg(test)]
mod tests {
    use tidemark_wire::map::Settings;

    use super::*;

    /// A node's name ends in its zone. The shard that parks is in zone 1.
    fn is_safe_with(replicas: u16, logs: &[&str], peers: &[&str], hosts: &[&str]) -> bool {
        let member = |name: &&str| Member {
            address: (*name).into(),
            role: if logs.contains(name) { Role::Log } else { Role::Shard },
            zone: Some(name[name.len() - 1..].into()),
            partition: None,
            state: NodeState::Ready,
            draining: false,
            voter: logs.contains(name),
        };
        let settings = Settings {
            partitions: 1,
            replicas,
            dense_dims: 1,
            token_dims: 1,
            retention_ms: 0,
            lag_bound_ms: 0,
            token_bits: Default::default(),
            models: None,
        };
        let members = logs.iter().chain(&["me1"]).chain(peers).map(member).collect();
        let map = ClusterMap {
            cluster: 0,
            version: 0,
            settings,
            splits: Default::default(),
            level: Default::default(),
            members,
        };
        let addresses = |names: &[&str]| Vec::from_iter(names.iter().map(|&name| Address::from(name)));
        is_safe(&map, &"me1".into(), &addresses(peers), &addresses(hosts))
    }

    #[test]
    fn a_parked_file_leaves_a_partition_as_safe_as_it_was() {
        let three = &["log1", "log2", "log3"];
        assert!(is_safe_with(2, three, &["peer2"], &["log1"]));
        assert!(is_safe_with(2, three, &["peer2"], &["log3"]));
        assert!(!is_safe_with(2, three, &["peer2"], &["log2"]), "zone 2 would have both copies");
        assert!(is_safe_with(2, &["log2"], &["peer2"], &["log2"]), "the log does not outlive zone 2 either");
        assert!(!is_safe_with(2, three, &[], &["log1", "log2"]), "nobody would serve");
        assert!(!is_safe_with(1, three, &[], &["log1"]));
        assert!(is_safe_with(1, three, &[], &["log1", "log2"]));
        assert!(is_safe_with(1, &["log1"], &[], &["log1"]));
    }
}
