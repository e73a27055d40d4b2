//! The Raft log: all of it in memory, with every change queued for the disk.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::RangeBounds,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use tidemark_env::{Env, Lane};
use tokio::sync::{mpsc, oneshot};

use super::{
    segments::Segments,
    writer::{self, Done, Job},
};
use crate::{
    messages::Lineage,
    raft::{Entry, LogId, Types, Vote},
};

/// A leader whose disk is this many writes behind stops, and so loses its place to another.
const QUEUED_WRITES: usize = 256;

/// Entries share a connection with barriers, which a longer message would hold up.
const APPEND_BYTES: usize = 1 << 20;

/// All that a replica stores apart from entries and its snapshot. Every frame holds a copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub lineage: Option<Lineage>,
    /// This disk founded the group, or has caught up at least once. It may still be an old one.
    pub whole: bool,
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    Append(Vec<Entry>),
    TruncateFrom(u64),
}

#[derive(Default)]
pub(crate) struct Contents {
    pub head: Head,
    pub entries: BTreeMap<u64, Entry>,
    /// Roughly what the entries take in memory.
    pub bytes: usize,
}

impl Contents {
    pub fn last(&self) -> Option<&LogId> {
        self.entries.last_key_value().map(|(_, entry)| &entry.log_id).or(self.head.purged.as_ref())
    }

    /// Makes a change, and drops what the head says is purged.
    pub(super) fn apply(&mut self, change: Option<Change>) {
        match change {
            Some(Change::Append(entries)) => {
                for entry in entries {
                    self.bytes += size_of_entry(&entry);
                    self.bytes -=
                        self.entries.insert(entry.log_id.index, entry).as_ref().map_or(0, size_of_entry);
                }
            }
            Some(Change::TruncateFrom(index)) => {
                self.bytes -= self.entries.split_off(&index).values().map(size_of_entry).sum::<usize>();
            }
            None => {}
        }
        let first_kept = self.head.purged.next_index();
        while let Some(first) = self.entries.first_entry().filter(|first| *first.key() < first_kept) {
            self.bytes -= size_of_entry(&first.remove());
        }
    }
}

fn size_of_entry(entry: &Entry) -> usize {
    size_of::<Entry>() + if let EntryPayload::Normal(command) = &entry.payload { command.0.len() } else { 0 }
}

#[derive(Clone)]
pub(crate) struct Log {
    contents: Arc<RwLock<Contents>>,
    env: Env,
    segments: Arc<Mutex<Segments>>,
    jobs: mpsc::Sender<Job>,
    stalled: Arc<AtomicBool>,
}

impl Log {
    pub(super) fn start(env: &Env, contents: Contents, segments: Segments) -> Self {
        let (jobs, queue) = mpsc::channel(QUEUED_WRITES);
        let stalled = Arc::new(AtomicBool::new(false));
        let segments = Arc::new(Mutex::new(segments));
        env.spawn(writer::run(env.clone(), segments.clone(), queue, stalled.clone()));
        Self { contents: Arc::new(RwLock::new(contents)), env: env.clone(), segments, jobs, stalled }
    }

    /// Includes what is still on its way to the disk.
    pub fn contents(&self) -> RwLockReadGuard<'_, Contents> {
        self.contents.read()
    }

    /// Whether the disk is refusing writes, or hangs.
    pub fn is_stalled(&self) -> bool {
        self.stalled.load(Ordering::Relaxed)
    }

    /// Edits the head and the entries as one step, and waits until that is on the disk.
    pub async fn save(&self, change: Option<Change>, edit: impl FnOnce(&mut Head)) -> io::Result<()> {
        let (done, saved) = oneshot::channel();
        self.submit(change, edit, Done::Notify(done)).await?;
        saved.await.map_err(io::Error::other)
    }

    async fn submit(
        &self,
        change: Option<Change>,
        edit: impl FnOnce(&mut Head),
        done: Done,
    ) -> io::Result<()> {
        let place = self.jobs.reserve().await.map_err(io::Error::other)?;
        // Queued under the lock, so that the disk sees changes in the order that memory did.
        let mut contents = self.contents.write();
        edit(&mut contents.head);
        contents.apply(change.clone());
        place.send(Job::Write { head: contents.head.clone(), change, done });
        Ok(())
    }

    /// Empties the log, and moves the group's files out of the way.
    pub(super) async fn set_aside(&self) -> io::Result<()> {
        self.run(Job::SetAside).await?;
        *self.contents.write() = Contents::default();
        Ok(())
    }

    /// Waits until all changes so far are on the disk.
    pub async fn flush(&self) -> io::Result<()> {
        self.run(Job::Flush).await
    }

    /// Runs `job` between two writes.
    pub async fn with_files<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Segments) -> T + Send + 'static,
    ) -> T {
        let segments = self.segments.clone();
        self.env.run(Lane::Raft, move || job(&mut segments.lock())).await
    }

    async fn run(&self, job: fn(oneshot::Sender<()>) -> Job) -> io::Result<()> {
        let (done, finished) = oneshot::channel();
        self.jobs.send(job(done)).await.map_err(io::Error::other)?;
        finished.await.map_err(io::Error::other)
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.contents().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let had_room = bytes < APPEND_BYTES;
            bytes += size_of_entry(entry);
            had_room
        };
        Ok(self
            .contents()
            .entries
            .range(start..end)
            .map(|(_, entry)| entry)
            .take_while(fits)
            .cloned()
            .collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().head.vote.clone())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        Ok(LogState {
            last_purged_log_id: contents.head.purged.clone(),
            last_log_id: contents.last().cloned(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.save(None, |head| head.vote = Some(vote.clone())).await
    }

    /// This reaches the disk with the next write. A new roster is worth a write of its own: until that is
    /// known to be committed, a roll call also waits for the members that it dropped.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let commits_roster = {
            let mut contents = self.contents.write();
            let (start, end) = (contents.head.committed.next_index(), committed.next_index());
            contents.head.committed = committed;
            let mut newly = contents.entries.range(start..end.max(start));
            newly.any(|(_, entry)| matches!(entry.payload, EntryPayload::Membership(_)))
        };
        if commits_roster { self.submit(None, |_| {}, Done::Nobody).await } else { Ok(()) }
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.contents().head.committed.clone())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        self.submit(Some(Change::Append(entries.into_iter().collect())), |_| {}, Done::Raft(flushed)).await
    }

    /// Waits for the disk: a snapshot that conflicts with these entries may be saved next.
    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.save(Some(Change::TruncateFrom(last.next_index())), |_| {}).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.submit(None, |head| head.purged = head.purged.take().max(Some(through)), Done::Nobody).await
    }
}
