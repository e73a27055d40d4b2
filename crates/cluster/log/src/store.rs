//! One index's batches on one log node.
//!
//! One task appends all waiting batches to the newest file and syncs them together. Nothing on disk says which
//! batches are still wanted: a start takes in all that are sound, and the caretaker releases them again.
//!
//! All log nodes trim at the same moment, and often gigabytes at once, which can take a file system seconds.
//! So another task removes the files, and leaves the disk to the appends most of the time.

mod archiving;
mod catalog;
mod files;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::{Commit, Index, SlotRange, record::BatchId};
use tidemark_env::{Env, Lane, disk::is_unreadable, warn_if_slow};
use tidemark_wire::{
    Refusal,
    batch::{self, Layout, Slice},
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, sleep},
};

pub use self::files::{OpenError, batch_file_name, batch_file_number, batch_folder, reserve_bytes};
use self::{
    catalog::{Catalog, Entry},
    files::{Appender, Folder},
};
use crate::archive::Archive;

/// Room for the largest batch and a second or two of ordinary ones. Past it, gateways use other nodes or wait.
const QUEUE_BYTES: usize = batch::MAX_BYTES + (32 << 20);

/// The batches that share one sync. More would gain nothing, and delay the first of them.
const GROUP_BATCHES: usize = 256;

/// A reply stops once it has this much, so that it holds its link for tens of milliseconds at most.
pub const REPLY_BYTES: usize = 4 << 20;

/// Half of the lane's threads, so that an append never waits behind readers that are catching up.
const READS_AT_ONCE: usize = 4;

/// After removing a file, the disk is left alone for this many times as long, unless it is filling.
const REST_PER_REMOVAL: u32 = 8;
/// Even so, files go faster than the busiest index makes them.
const LONGEST_REST: Duration = Duration::from_millis(100);

const RETRY_REMOVAL_AFTER: Duration = Duration::from_secs(5);

pub fn rest_after_removal(took: Duration) -> Duration {
    (took * REST_PER_REMOVAL).min(LONGEST_REST)
}

#[derive(Clone)]
pub struct BatchStore {
    env: Env,
    folder: Folder,
    shared: Arc<Shared>,
    /// Bounded by `queue_room`.
    queue: mpsc::UnboundedSender<Waiting>,
    queue_room: Arc<Semaphore>,
}

struct Shared {
    catalog: Mutex<Catalog>,
    /// Tells the writer that a file may have become empty.
    released: Notify,
    /// A file that the writer is to append no more to.
    closing: Mutex<Option<u64>>,
    reads: Semaphore,
}

struct Waiting {
    batch: Bytes,
    done: oneshot::Sender<Result<(), Refusal>>,
    _room: OwnedSemaphorePermit,
}

impl BatchStore {
    /// Reads and checks every file, and starts the writer.
    pub async fn open(env: &Env, archive: Arc<Archive>, index: Index) -> Result<Self, OpenError> {
        let folder = Folder::new(env.disk(), archive, index);
        let recovering = folder.clone();
        let (catalog, appender) = env.run(Lane::Io(index), move || recovering.recover()).await?;
        let (queue, waiting) = mpsc::unbounded_channel();
        let store = Self {
            env: env.clone(),
            folder,
            shared: Arc::new(Shared {
                catalog: Mutex::new(catalog),
                released: Notify::new(),
                closing: Mutex::default(),
                reads: Semaphore::new(READS_AT_ONCE),
            }),
            queue,
            queue_room: Arc::new(Semaphore::new(QUEUE_BYTES)),
        };
        store.shared.released.notify_one();
        // Bounded by the number of files on the disk.
        let (emptied, to_remove) = mpsc::unbounded_channel();
        env.spawn(store.clone().write_groups(appender, waiting, emptied.clone()));
        env.spawn(store.clone().remove_files(to_remove, emptied));
        Ok(store)
    }

    /// Returns once the batch is synced.
    pub async fn store(&self, batch: Bytes) -> Result<(), Refusal> {
        let weight = batch.len().clamp(1024, batch::MAX_BYTES) as u32;
        let room = self.queue_room.clone().try_acquire_many_owned(weight).map_err(|_| Refusal::Overloaded)?;
        let (done, outcome) = oneshot::channel();
        let _ = self.queue.send(Waiting { batch, done, _room: room });
        outcome.await.unwrap_or_else(|_| Err(Refusal::NotReady("the node is stopping".into())))
    }

    async fn write_groups(
        self,
        mut appender: Appender,
        mut waiting: mpsc::UnboundedReceiver<Waiting>,
        emptied: mpsc::UnboundedSender<u64>,
    ) {
        loop {
            let mut group = Vec::new();
            tokio::select! {
                biased;
                () = self.shared.released.notified() => {}
                _ = waiting.recv_many(&mut group, GROUP_BATCHES) => {}
            }
            for file in self.shared.catalog.lock().take_empty_files() {
                appender.abandon(file);
                let _ = emptied.send(file);
            }
            self.shared.closing.lock().take().inspect(|&file| appender.abandon(file));
            if group.is_empty() {
                continue;
            }
            let shared = self.shared.clone();
            let job = move || {
                write_group(&mut appender, &shared.catalog, group);
                appender
            };
            appender = self.timed("sync batches", job).await;
            for file in appender.strays.drain(..) {
                let _ = emptied.send(file);
            }
        }
    }

    /// A file that can't be removed goes to the back of the queue, since an erasure waits for it.
    async fn remove_files(self, mut files: mpsc::UnboundedReceiver<u64>, again: mpsc::UnboundedSender<u64>) {
        while let Some(file) = files.recv().await {
            let (folder, started) = (self.folder.clone(), Instant::now());
            let (is_gone, is_filling) =
                self.timed("remove a file", move || (folder.remove(file), folder.is_filling())).await;
            if !is_gone {
                let again = again.clone();
                self.env.spawn(async move {
                    sleep(RETRY_REMOVAL_AFTER).await;
                    let _ = again.send(file);
                });
            } else if !is_filling {
                sleep(rest_after_removal(started.elapsed())).await;
            }
        }
    }

    async fn timed<T: Send + 'static>(
        &self,
        step: &'static str,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        warn_if_slow(step, self.folder.index, self.env.run(self.folder.lane(), job)).await
    }

    /// Cuts `slots` out of each batch in turn, until the reply is large enough. Those that have been released are
    /// looked for in the archive of `commits`.
    pub async fn fetch(
        &self,
        ids: &[BatchId],
        slots: SlotRange,
        commits: Option<RangeInclusive<Commit>>,
    ) -> Vec<Option<Slice>> {
        let mut entries: Vec<Option<Entry>> = Vec::new();
        {
            let (catalog, mut bytes) = (self.shared.catalog.lock(), 0);
            for entry in ids.iter().map(|id| catalog.get(*id)) {
                if bytes >= REPLY_BYTES {
                    break;
                }
                bytes += entry.map_or(1, |entry| entry.layout.head().len() + entry.layout.runs(slots).len());
                entries.push(entry.cloned());
            }
        }
        let is_archived = |commits: &_| self.folder.archive.has_any_of(self.folder.index, commits);
        if let Some(commits) = commits.filter(|it| entries.iter().any(Option::is_none) && is_archived(it)) {
            return self.fetch_with_archive(ids.iter().copied().zip(entries).collect(), slots, commits).await;
        }
        let on_disk = entries.iter().flatten().any(|entry| entry.cached.is_none());
        let store = self.clone();
        let cut = move || entries.into_iter().map(|entry| store.cut(&entry?, slots)).collect();
        if !on_disk {
            return cut();
        }
        let _turn = self.shared.reads.acquire().await;
        self.env.run(self.folder.lane(), cut).await
    }

    fn cut(&self, entry: &Entry, slots: SlotRange) -> Option<Slice> {
        if let Some(batch) = &entry.cached {
            return Some(entry.layout.slice(batch, slots));
        }
        let read = self.folder.read(entry, slots);
        let (mut catalog, file) = (self.shared.catalog.lock(), || self.folder.path(entry.file));
        match &read {
            Ok(_) => catalog.note_readable(entry),
            Err(error) if is_unreadable(error) && catalog.note_unreadable(entry) => {
                tracing::warn!(%error, file = file(), "cannot read a batch; fetching another copy");
            }
            Err(error) if files::is_damage(error) && catalog.forget_damaged(entry) => {
                tracing::warn!(%error, file = file(), "dropped a damaged batch");
                self.shared.released.notify_one();
            }
            Err(_) => {}
        }
        read.ok()
    }

    /// Forgets batches. A file goes once all of its batches have.
    pub fn release(&self, ids: impl IntoIterator<Item = BatchId>) {
        let mut catalog = self.shared.catalog.lock();
        if ids.into_iter().fold(false, |emptied, id| catalog.forget(id) | emptied) {
            self.shared.released.notify_one();
        }
    }

    /// The batches that can no longer be ordered after `commit`. Each is named once.
    pub fn take_expired(&self, commit: Commit) -> Vec<BatchId> {
        self.shared.catalog.lock().take_expired(commit)
    }

    /// Makes [`Self::take_expired`] name every batch again.
    pub fn renew_expiries(&self) {
        self.shared.catalog.lock().renew_expiries();
    }

    /// Keeps later batches out of the files with any that expire by `commit`, so that trimming comes to remove those
    /// files. If there are any, returns the commit by which all their batches have expired.
    pub fn close_files(&self, commit: Commit) -> Option<Commit> {
        let (newest, expiry) = self.shared.catalog.lock().files_expiring_by(commit)?;
        *self.shared.closing.lock() = Some(newest);
        Some(expiry)
    }

    /// Whether a file that has no batches any more is still on the disk. It blocks.
    pub fn has_released_files(&self) -> std::io::Result<bool> {
        let files = self.folder.files()?;
        let catalog = self.shared.catalog.lock();
        Ok(files.into_iter().any(|file| !catalog.has_file(file)))
    }

    pub fn contains(&self, id: BatchId) -> bool {
        self.shared.catalog.lock().holds(id)
    }

    /// How many batches have turned out to be damaged since the start.
    pub fn damaged(&self) -> u64 {
        self.shared.catalog.lock().damaged()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.shared.catalog.lock().disk_bytes()
    }

    /// Whether the disk will soon take no more batches.
    pub async fn is_filling(&self) -> bool {
        let folder = self.folder.clone();
        self.env.run(self.folder.lane(), move || folder.is_filling()).await
    }

    /// The room that Raft's files have: the disk's free space, and what is reserved for them.
    pub async fn free_bytes(&self) -> Option<u64> {
        let folder = self.folder.clone();
        self.env.run(self.folder.lane(), move || folder.free_bytes().ok()).await
    }

    /// How many more bytes of batches the disk would take.
    pub async fn room(&self) -> u64 {
        let folder = self.folder.clone();
        self.env.run(self.folder.lane(), move || folder.room().unwrap_or(0)).await
    }
}

fn write_group(appender: &mut Appender, catalog: &Mutex<Catalog>, group: Vec<Waiting>) {
    let mut appended = Vec::new();
    for waiting in group.into_iter().filter(|waiting| !waiting.done.is_closed()) {
        match Layout::parse(&waiting.batch) {
            Ok(layout) if layout.bytes() == waiting.batch.len() => appended.push((waiting, layout)),
            Ok(_) => drop(waiting.done.send(Err(Refusal::Invalid("bytes follow the batch".into())))),
            Err(error) => drop(waiting.done.send(Err(Refusal::Invalid(error.to_string())))),
        }
    }
    if appended.is_empty() {
        return;
    }
    let batches: Vec<&[u8]> = appended.iter().map(|(waiting, _)| &waiting.batch[..]).collect();
    let mut place = appender.append(&batches);
    let mut catalog = catalog.lock();
    for (waiting, layout) in appended {
        if let Ok((file, offset)) = &mut place {
            let cached = Some(waiting.batch.clone());
            catalog.insert(Entry { file: *file, offset: *offset, layout: Arc::new(layout), cached });
            *offset += waiting.batch.len() as u64;
        }
        let _ = waiting.done.send(place.clone().map(drop));
    }
}

#[cfg(test)]
mod tests;
