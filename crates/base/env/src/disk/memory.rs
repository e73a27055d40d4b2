//! A disk in memory that fails in the ways real ones do.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::{
        Arc, Weak,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{Disk, File, Space, WRITE_PROBE, Watch, check_path, folder_of};

const ALIGNMENT: usize = 64;

/// Clones are the same disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// The files of a [`MemoryDisk`] at one moment, by path. The default is an empty disk.
pub type DiskImage = BTreeMap<String, Vec<u8>>;

type Inode = Arc<Mutex<Contents>>;

struct State {
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    /// Applied in order to `synced_names`, these give `names`.
    unsynced_names: Vec<NameChange>,
    capacity: u64,
    /// What another program has taken.
    taken: u64,
    has_inodes: bool,
    cache_room: u64,
    /// How many more changes succeed, if a failure is planned.
    changes_left: Option<u64>,
    changes: u64,
    /// Files opened before the last crash no longer work.
    crashes: u64,
    random: StdRng,
    foreign_writes: u64,
    page_ins: u64,
}

/// A create, a remove, or (with both parts) a rename. It survives a crash whole or not at all.
struct NameChange {
    removed: Vec<String>,
    added: Vec<(String, Inode)>,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    /// `bytes[..synced]` is durable.
    synced: usize,
    /// How many of the first bytes have been dropped from the cache.
    forgotten: usize,
    /// How many of the first bytes are to be evicted last.
    kept: u64,
    /// The durable contents, if an unsynced truncation has cut into them.
    before_truncation: Option<Vec<u8>>,
    /// A sync failed. As on Linux, the bytes past `synced` stay readable but no later sync writes them.
    sync_failed: bool,
    /// Allocated zeros after `bytes`. They take room but no memory, can't be read, and a crash frees them.
    allocated: u64,
    /// A byte that is wrong on the device, while the cache still has it right.
    rotten_under_cache: Option<usize>,
    /// A byte that cannot be read.
    bad_sector: Option<usize>,
    mappings: Vec<Weak<Pages>>,
    watch: Arc<Watch>,
}

/// The memory of one mapping. Damage shows through it, as through a real one.
struct Pages {
    padded: Box<[AtomicU8]>,
}

impl Pages {
    fn bytes(&self) -> &[AtomicU8] {
        &self.padded[self.padded.as_ptr().align_offset(ALIGNMENT)..][..self.padded.len() - ALIGNMENT]
    }
}

struct Mapping(Arc<Pages>);

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        let bytes = self.0.bytes();
        // SAFETY: the layouts are the same. Only a test's injected damage changes the bytes, between reads.
        unsafe { std::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len()) }
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new(0)
    }
}

impl MemoryDisk {
    /// An empty disk of a terabyte. `seed` decides what its crashes lose.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            names: BTreeMap::new(),
            synced_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            capacity: 1 << 40,
            taken: 0,
            has_inodes: true,
            cache_room: u64::MAX,
            changes_left: None,
            changes: 0,
            crashes: 0,
            random: StdRng::seed_from_u64(seed),
            foreign_writes: 0,
            page_ins: 0,
        })))
    }

    /// A power loss: each unsynced change is lost, kept or torn. Files that were open stop working.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        for change in std::mem::take(&mut state.unsynced_names) {
            if state.random.random() {
                change.apply(&mut state.synced_names);
            }
        }
        let files = state.synced_names.iter();
        let image =
            files.map(|(path, inode)| (path.clone(), inode.lock().after_crash(&mut state.random))).collect();
        state.restore(image);
    }

    /// Lets `changes` more creates, appends, truncations, syncs, renames and removes succeed, and fails the
    /// rest until the next crash. Trying each number in turn crashes a piece of code at every step.
    pub fn fail_after(&self, changes: u64) {
        self.0.lock().changes_left = Some(changes);
    }

    /// Takes back [`Self::fail_after`].
    pub fn stop_failing(&self) {
        self.0.lock().changes_left = None;
    }

    /// How many changes have succeeded so far.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    /// Makes it a disk of this size, with nothing allocated on it. Appends past it fail with `StorageFull`.
    pub fn set_capacity(&self, bytes: u64) {
        let mut state = self.0.lock();
        state.capacity = bytes;
        state.names.values().for_each(|inode| inode.lock().allocated = 0);
    }

    /// Another program takes all the space that is free just now.
    pub fn fill(&self) {
        let mut state = self.0.lock();
        state.taken += state.free_bytes();
    }

    /// Gives back what [`Self::fill`] took.
    pub fn unfill(&self) {
        self.0.lock().taken = 0;
    }

    /// From now on, making a file under a new name fails with `StorageFull`, however many bytes are free.
    pub fn use_up_inodes(&self) {
        self.0.lock().has_inodes = false;
    }

    /// Makes it the disk of a machine with this much available memory.
    pub fn set_cache_room(&self, bytes: u64) {
        self.0.lock().cache_room = bytes;
    }

    /// What has been written to the files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// What has been written to the files, and not dropped by [`File::forget_cached`].
    pub fn cached_bytes(&self) -> u64 {
        let cached = |contents: &Contents| contents.bytes.len().saturating_sub(contents.forgotten) as u64;
        self.0.lock().names.values().map(|inode| cached(&inode.lock())).sum()
    }

    /// Whether [`File::keep_cached`] has covered all of a file.
    pub fn is_kept_cached(&self, path: &str) -> io::Result<bool> {
        let inode = self.0.lock().find(path)?;
        let contents = inode.lock();
        Ok(contents.kept == contents.size())
    }

    pub fn snapshot(&self) -> DiskImage {
        self.0.lock().names.iter().map(|(path, inode)| (path.clone(), inode.lock().bytes.clone())).collect()
    }

    /// Swaps in an old or empty disk. Files that were open stop working.
    pub fn restore(&self, image: &DiskImage) {
        self.0.lock().restore(image.clone());
    }

    /// Damages a file, as a write by another program would. `bit` wraps around its size.
    pub fn flip_bit(&self, path: &str, bit: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.find(path)?;
        let mut contents = inode.lock();
        contents.watch.note_write();
        state.foreign_writes += 1;
        contents.flip_bit(bit)
    }

    /// Damages a file as a bad disk would: the only sign is that a page was read in.
    pub fn rot_bit(&self, path: &str, bit: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        state.page_ins += 1;
        state.find(path)?.lock().flip_bit(bit)
    }

    /// Damages a byte of a file on the device alone. Only a read past the cache shows it.
    pub fn rot_under_cache(&self, path: &str, place: usize) -> io::Result<()> {
        self.0.lock().find(path)?.lock().rotten_under_cache = Some(place);
        Ok(())
    }

    /// Fails every read of a file that takes in this byte, or with `None`, no longer. Mappings are spared.
    pub fn set_bad_sector(&self, path: &str, place: Option<usize>) -> io::Result<()> {
        self.0.lock().find(path)?.lock().bad_sector = place;
        Ok(())
    }

    fn change(&self, path: &str) -> io::Result<MutexGuard<'_, State>> {
        check_path(path)?;
        let mut state = self.0.lock();
        state.count_change(path == WRITE_PROBE)?;
        Ok(state)
    }
}

impl State {
    /// A probe comes by the clock, so it must not shift the step at which other work fails.
    fn count_change(&mut self, is_probe: bool) -> io::Result<()> {
        if let Some(left) = &mut self.changes_left {
            if *left == 0 {
                return Err(io::Error::other("the simulated disk has failed"));
            }
            *left -= u64::from(!is_probe);
        }
        self.changes += 1;
        Ok(())
    }

    fn find(&self, path: &str) -> io::Result<Inode> {
        check_path(path)?;
        let missing = || io::Error::new(ErrorKind::NotFound, format!("{path}: no such file"));
        self.names.get(path).cloned().ok_or_else(missing)
    }

    /// The paths below `folder`, each with the part that follows it.
    fn below(&self, folder: &str) -> impl Iterator<Item = (&String, &str)> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        self.names
            .range(prefix.clone()..)
            .map_while(move |(path, _)| Some((path, path.strip_prefix(&prefix)?)))
    }

    fn change_name(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push(change);
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        let occupied: u64 = self.names.values().map(|inode| inode.lock().size()).sum();
        self.capacity.saturating_sub(self.taken + occupied)
    }

    fn restore(&mut self, image: DiskImage) {
        let durable = |bytes: Vec<u8>| Contents { synced: bytes.len(), bytes, ..Contents::default() };
        self.names =
            image.into_iter().map(|(path, bytes)| (path, Arc::new(Mutex::new(durable(bytes))))).collect();
        self.synced_names = self.names.clone();
        self.unsynced_names.clear();
        self.changes_left = None;
        self.crashes += 1;
    }
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        for path in &self.removed {
            names.remove(path);
        }
        names.extend(self.added.clone());
    }

    fn paths(&self) -> impl Iterator<Item = &String> {
        self.removed.iter().chain(self.added.iter().map(|(path, _)| path))
    }
}

impl Contents {
    fn size(&self) -> u64 {
        self.bytes.len() as u64 + self.allocated
    }

    fn flip_bit(&mut self, bit: u64) -> io::Result<()> {
        let place = (bit / 8).checked_rem(self.bytes.len() as u64).ok_or(ErrorKind::UnexpectedEof)? as usize;
        self.bytes[place] ^= 1 << (bit % 8);
        for pages in self.mappings.iter().filter_map(Weak::upgrade) {
            pages.bytes().get(place).inspect(|byte| byte.store(self.bytes[place], Relaxed));
        }
        Ok(())
    }

    fn after_crash(&self, random: &mut StdRng) -> Vec<u8> {
        if let Some(old) = self.before_truncation.as_ref().filter(|_| random.random()) {
            return old.clone();
        }
        let mut bytes = self.bytes.clone();
        let tear = random.random_range(self.synced..=bytes.len());
        match random.random_range(0..4) {
            0 => bytes.truncate(self.synced),
            1 => bytes.truncate(tear),
            // The new size reached the disk, but not all of the data.
            2 => bytes[tear..].fill(0),
            _ => {}
        }
        bytes
    }
}

impl Disk for MemoryDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.change(path)?;
        if !state.has_inodes && !state.names.contains_key(path) {
            return Err(ErrorKind::StorageFull.into());
        }
        state.change_name(NameChange { removed: Vec::new(), added: vec![(path.into(), Inode::default())] });
        drop(state);
        self.open(path)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let state = self.0.lock();
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            inode: state.find(path)?,
            crashes: state.crashes,
            is_probe: path == WRITE_PROBE,
        }))
    }

    fn map(&self, path: &str) -> io::Result<Bytes> {
        let inode = self.0.lock().find(path)?;
        let mut contents = inode.lock();
        let padded = (0..contents.bytes.len() + ALIGNMENT).map(|_| AtomicU8::new(0)).collect();
        let pages = Arc::new(Pages { padded });
        pages.bytes().iter().zip(&contents.bytes).for_each(|(mapped, &byte)| mapped.store(byte, Relaxed));
        contents.mappings.push(Arc::downgrade(&pages));
        Ok(Bytes::from_owner(Mapping(pages)))
    }

    fn cache_room(&self) -> u64 {
        self.0.lock().cache_room
    }

    fn watch(&self, path: &str) -> io::Result<Arc<Watch>> {
        Ok(self.0.lock().find(path)?.lock().watch.clone())
    }

    fn foreign_writes(&self) -> u64 {
        self.0.lock().foreign_writes
    }

    fn foreign_uses(&self) -> u64 {
        self.foreign_writes()
    }

    fn page_ins(&self) -> Option<u64> {
        Some(self.0.lock().page_ins)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change(to)?;
        let inside = |(path, rest): (&String, &str)| {
            (path.clone(), (format!("{to}/{rest}"), state.names[path].clone()))
        };
        let (mut removed, mut added): (Vec<_>, Vec<_>) = state.below(from).map(inside).unzip();
        if removed.is_empty() {
            (removed, added) = (vec![from.into()], vec![(to.into(), state.find(from)?)]);
        } else if state.below(to).next().is_some() {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        state.change_name(NameChange { removed, added });
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = self.change(path)?;
        let paths: Vec<String> =
            state.below(path).map(|(path, _)| path.clone()).chain([path.into()]).collect();
        for path in paths {
            state.change_name(NameChange { removed: vec![path], added: Vec::new() });
        }
        Ok(())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        check_path(folder)?;
        let state = self.0.lock();
        let names: BTreeSet<&str> =
            state.below(folder).filter_map(|(_, rest)| rest.split('/').next()).collect();
        Ok(names.into_iter().map(String::from).collect())
    }

    fn sync_dir(&self, folder: &str) -> io::Result<()> {
        let state = &mut *self.change(folder)?;
        // Going backwards, keep every change to this folder (or to a subfolder that is now gone), and every
        // earlier change to the same names, so that a rename between folders is not overtaken by its past.
        let is_here = |path: &String| {
            let parent = folder_of(path);
            parent == folder || (parent.starts_with(folder) && state.below(parent).next().is_none())
        };
        let mut touched = BTreeSet::new();
        let mut durable = Vec::new();
        for change in state.unsynced_names.iter().rev() {
            let synced = change.paths().any(|path| is_here(path) || touched.contains(path));
            if synced {
                touched.extend(change.paths());
            }
            durable.push(synced);
        }
        for change in state.unsynced_names.extract_if(.., |_| durable.pop() == Some(true)) {
            change.apply(&mut state.synced_names);
        }
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.0.lock();
        Ok(Space { total_bytes: state.capacity, free_bytes: state.free_bytes() })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
    crashes: u64,
    is_probe: bool,
}

impl MemoryFile {
    fn disk(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.crashes != self.crashes {
            return Err(io::Error::other("the file was opened before the simulated disk crashed"));
        }
        Ok(state)
    }
}

impl File for MemoryFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.disk()?;
        disk.count_change(self.is_probe)?;
        let fits = disk.free_bytes().min(bytes.len() as u64) as usize;
        self.inode.lock().bytes.extend_from_slice(&bytes[..fits]);
        if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let _disk = self.disk()?;
        let contents = self.inode.lock();
        if contents
            .bad_sector
            .is_some_and(|place| (offset as usize..offset as usize + length).contains(&place))
        {
            return Err(super::unreadable::error("the simulated sector is bad".into()));
        }
        if offset.saturating_add(length as u64) > contents.size() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        // What was only allocated reads as zeros.
        let written = contents.bytes.get(offset as usize..).unwrap_or_default();
        let mut bytes = written[..length.min(written.len())].to_vec();
        bytes.resize(length, 0);
        Ok(bytes.into())
    }

    fn read_past_cache(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::from(self.read_at(offset, length)?);
        let rotten =
            self.inode.lock().rotten_under_cache.and_then(|place| place.checked_sub(offset as usize));
        if let Some(byte) = rotten.and_then(|place| bytes.get_mut(place)) {
            *byte = !*byte;
        }
        Ok(bytes.into())
    }

    fn size(&self) -> io::Result<u64> {
        let _disk = self.disk()?;
        Ok(self.inode.lock().size())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk()?.count_change(self.is_probe)?;
        let contents = &mut *self.inode.lock();
        if contents.allocated > 0 && size >= contents.bytes.len() as u64 {
            contents.allocated = size - contents.bytes.len() as u64;
            return Ok(());
        }
        contents.allocated = 0;
        contents.sync_failed &= size as usize > contents.synced;
        if (size as usize) < contents.synced {
            contents.before_truncation.get_or_insert_with(|| contents.bytes[..contents.synced].to_vec());
            contents.synced = size as usize;
        }
        contents.bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let outcome = self.disk()?.count_change(self.is_probe);
        let mut contents = self.inode.lock();
        contents.sync_failed |= outcome.is_err() && contents.bytes.len() > contents.synced;
        if outcome.is_ok() && !contents.sync_failed {
            contents.synced = contents.bytes.len();
            contents.before_truncation = None;
        }
        outcome
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        let mut disk = self.disk()?;
        disk.count_change(self.is_probe)?;
        let more = size.saturating_sub(self.inode.lock().size());
        if more > disk.free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        self.inode.lock().allocated += more;
        Ok(())
    }

    fn keep_cached(&self, offset: u64, length: usize) {
        let contents = &mut *self.inode.lock();
        if offset <= contents.kept {
            contents.kept = contents.kept.max(offset + length as u64);
        }
    }

    fn forget_cached(&self) -> io::Result<()> {
        let _disk = self.disk()?;
        let contents = &mut *self.inode.lock();
        if std::mem::take(&mut contents.sync_failed) {
            contents.bytes[contents.synced..].fill(0);
        }
        contents.forgotten = contents.synced;
        Ok(())
    }
}
