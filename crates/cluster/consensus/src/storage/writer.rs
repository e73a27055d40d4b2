//! The task that takes the log's changes to the disk, many to a sync.
//!
//! openraft stops for good at a storage error. So it never sees one: a full or failing disk only makes a
//! write slow. Nothing is acknowledged meanwhile, and the replica goes on by itself once the write succeeds.

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use openraft::{LogIdOptionExt, storage::IOFlushed};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_env::{Env, Lane, warn_if_slow};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::{
    log::{Change, Head},
    reserve,
    segments::Segments,
};
use crate::raft::Types;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A write that has taken this long counts as refused. The other voters have given up on it by then.
const HUNG_AFTER: Duration = Duration::from_secs(3);
const JOBS_PER_FRAME: usize = 64;

#[expect(clippy::large_enum_variant, reason = "nearly every job is a write")]
pub(super) enum Job {
    Write {
        head: Head,
        change: Option<Change>,
        done: Done,
    },
    /// Waits for the writes before it, and needs no room on the disk.
    Flush(oneshot::Sender<()>),
    SetAside(oneshot::Sender<()>),
}

/// Whom to tell that a write is durable.
pub(super) enum Done {
    Nobody,
    Notify(oneshot::Sender<()>),
    Raft(IOFlushed<Types>),
}

/// Some changes, and the head after them.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Frame {
    pub changes: Vec<Change>,
    pub head: Head,
}

impl Frame {
    pub fn end_index(&self) -> u64 {
        let end = |change: &Change| match change {
            Change::Append(entries) => entries.last().map(|entry| entry.log_id.index + 1),
            Change::TruncateFrom(_) => None,
        };
        self.changes.iter().filter_map(end).max().unwrap_or(0)
    }

    fn write_to(&self, segments: &mut Segments) -> io::Result<()> {
        segments.write(&postcard::to_stdvec(self).expect("frames can be encoded"), self.end_index())?;
        if let Err(error) = segments.remove_below(self.head.purged.next_index()) {
            tracing::warn!(%error, "can't remove an old Raft segment; the next write tries again");
        }
        Ok(())
    }
}

pub(super) async fn run(
    env: Env,
    segments: Arc<Mutex<Segments>>,
    mut queue: mpsc::Receiver<Job>,
    stalled: Arc<AtomicBool>,
) {
    let folder = segments.lock().folder.clone();
    let mut jobs = Vec::new();
    while queue.recv_many(&mut jobs, JOBS_PER_FRAME).await > 0 {
        let (mut frame, mut waiting): (Option<Frame>, _) = (None, Vec::new());
        for job in jobs.drain(..) {
            match job {
                Job::Write { head, change, done } => {
                    let frame = frame.get_or_insert_default();
                    frame.head = head;
                    frame.changes.extend(change);
                    waiting.push(done);
                }
                Job::Flush(done) => waiting.push(Done::Notify(done)),
                Job::SetAside(done) => {
                    (frame, waiting) = Default::default();
                    let segments = segments.clone();
                    persist(&env, &stalled, move || segments.lock().set_aside()).await;
                    let _ = done.send(());
                }
            }
        }
        if let Some(frame) = frame {
            let segments = segments.clone();
            let writing = persist(&env, &stalled, move || frame.write_to(&mut segments.lock()));
            warn_if_slow("sync Raft's log", &folder, writing).await;
        }
        for done in waiting {
            match done {
                Done::Nobody => {}
                Done::Notify(done) => drop(done.send(())),
                Done::Raft(flushed) => flushed.io_completed(Ok(())),
            }
        }
    }
}

/// Repeats disk work until it succeeds. There is no bound, since nothing may go ahead without it.
pub(super) async fn persist(
    env: &Env,
    stalled: &AtomicBool,
    work: impl Fn() -> io::Result<()> + Send + Sync + 'static,
) {
    let work = Arc::new(work);
    loop {
        let (work, disk) = (work.clone(), env.disk());
        let mut attempt = pin!(env.run(Lane::Raft, move || reserve::drawing_on(&*disk, &*work)));
        let outcome = match timeout(HUNG_AFTER, &mut attempt).await {
            Ok(outcome) => outcome,
            Err(_) => {
                if !stalled.swap(true, Ordering::Relaxed) {
                    tracing::error!("a write to Raft's files has hung; waiting for the disk");
                }
                attempt.await
            }
        };
        let Err(error) = outcome else { break };
        if !stalled.swap(true, Ordering::Relaxed) {
            tracing::error!(%error, "can't write Raft's files; waiting for the disk");
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    if stalled.swap(false, Ordering::Relaxed) {
        tracing::info!("the disk takes Raft's writes again");
    }
}
