//! What the batch store holds, and where.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use tidemark_core::{Commit, record::BatchId};
use tidemark_wire::batch::Layout;

/// About a second of an index's writes: shards that keep up never cause a read.
const CACHE_BYTES: usize = 24 << 20;

#[derive(Clone)]
pub struct Entry {
    pub file: u64,
    pub offset: u64,
    pub layout: Arc<Layout>,
    pub cached: Option<Bytes>,
}

#[derive(Default)]
struct FileUse {
    bytes: u64,
    batches: u64,
    /// The earliest expiry of any batch that it has had, released ones too. It is zero if the file has damaged bytes,
    /// which may be of any batch.
    first_expiry: Option<Commit>,
    last_expiry: Commit,
}

#[derive(Default)]
pub struct Catalog {
    batches: BTreeMap<BatchId, Entry>,
    files: BTreeMap<u64, FileUse>,
    /// The batches whose expiry has not been reported yet.
    expiries: BTreeSet<(Commit, BatchId)>,
    /// The cached batches and their sizes, oldest first.
    recent: VecDeque<(BatchId, usize)>,
    recent_bytes: usize,
    /// The batches whose last read failed. They are not held, but are kept, as the failure may pass.
    unreadable: BTreeSet<BatchId>,
    damaged: u64,
}

impl Catalog {
    pub fn note_file(&mut self, file: u64, bytes: u64) {
        self.files.entry(file).or_default().bytes = bytes;
    }

    pub fn note_damage(&mut self, file: u64) {
        self.files.entry(file).or_default().first_expiry = Some(Commit::ZERO);
    }

    pub fn has_file(&self, file: u64) -> bool {
        self.files.contains_key(&file)
    }

    /// Of the files that have had a batch which expires by `commit`: the newest, and the last expiry of any of their batches.
    pub fn files_expiring_by(&self, commit: Commit) -> Option<(u64, Commit)> {
        let files = self.files.iter().filter(|(_, file)| file.first_expiry <= Some(commit));
        files.map(|(&number, file)| (number, file.last_expiry)).reduce(|a, b| (b.0, a.1.max(b.1)))
    }

    /// Replaces any earlier copy.
    pub fn insert(&mut self, entry: Entry) {
        let (id, bytes) = (entry.layout.id, entry.layout.bytes());
        self.forget(id);
        let file = self.files.entry(entry.file).or_default();
        file.bytes = file.bytes.max(entry.offset + bytes as u64);
        file.batches += 1;
        file.first_expiry = Some(file.first_expiry.unwrap_or(Commit::NEVER).min(entry.layout.expires));
        file.last_expiry = file.last_expiry.max(entry.layout.expires);
        self.expiries.insert((entry.layout.expires, id));
        if entry.cached.is_some() {
            self.recent.push_back((id, bytes));
            self.recent_bytes += bytes;
        }
        self.batches.insert(id, entry);

        while self.recent_bytes > CACHE_BYTES
            && let Some((oldest, bytes)) = self.recent.pop_front()
        {
            self.recent_bytes -= bytes;
            self.batches.entry(oldest).and_modify(|entry| entry.cached = None);
        }
    }

    pub fn get(&self, id: BatchId) -> Option<&Entry> {
        self.batches.get(&id)
    }

    /// Returns whether that left its file empty.
    pub fn forget(&mut self, id: BatchId) -> bool {
        let Some(entry) = self.batches.remove(&id) else { return false };
        self.expiries.remove(&(entry.layout.expires, id));
        self.unreadable.remove(&id);
        let file = self.files.get_mut(&entry.file).expect("a file outlives its batches");
        file.batches -= 1;
        file.batches == 0
    }

    pub fn holds(&self, id: BatchId) -> bool {
        self.batches.contains_key(&id) && !self.unreadable.contains(&id)
    }

    /// False if this copy has been released or replaced, which explains a failed read.
    fn is_current(&self, entry: &Entry) -> bool {
        self.get(entry.layout.id).is_some_and(|now| (now.file, now.offset) == (entry.file, entry.offset))
    }

    /// Returns whether the copy was still current.
    pub fn forget_damaged(&mut self, entry: &Entry) -> bool {
        let current = self.is_current(entry);
        if current {
            self.forget(entry.layout.id);
            self.damaged += 1;
        }
        current
    }

    /// Returns whether that is news.
    pub fn note_unreadable(&mut self, entry: &Entry) -> bool {
        let is_news = self.is_current(entry) && self.unreadable.insert(entry.layout.id);
        self.damaged += u64::from(is_news);
        is_news
    }

    pub fn note_readable(&mut self, entry: &Entry) {
        self.unreadable.remove(&entry.layout.id);
    }

    pub fn take_empty_files(&mut self) -> Vec<u64> {
        self.files.extract_if(.., |_, file| file.batches == 0).map(|(number, _)| number).collect()
    }

    pub fn take_expired(&mut self, commit: Commit) -> Vec<BatchId> {
        let through = (commit, BatchId([u8::MAX; 16]));
        self.expiries.extract_if(..=through, |_| true).map(|(_, id)| id).collect()
    }

    pub fn renew_expiries(&mut self) {
        self.expiries = self.batches.iter().map(|(id, entry)| (entry.layout.expires, *id)).collect();
    }

    pub fn damaged(&self) -> u64 {
        self.damaged
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes).sum()
    }
}
