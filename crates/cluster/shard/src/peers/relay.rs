//! The last minute of one index's commits, kept for the replicas that follow this one.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_core::{
    Commit, Index,
    record::{Changes, Delete, Record},
};
use tidemark_wire::Refusal;
use tokio::{sync::watch, time::timeout};

/// A minute under load, which covers a peer's restart or the end of its copy. One that is further behind reads
/// the log.
const MAX_COMMITS: usize = 3072;
const MAX_BYTES: usize = 64 << 20;
/// Keeps a reply to about a megabyte under load.
const MAX_REPLY_RECORDS: usize = 256;
/// A child is told after this long that its commit is not here yet. An idle index commits twice as often.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(250);

pub(crate) struct Relay {
    /// In a partition with no tree, nothing is kept.
    wanted: AtomicBool,
    records: Recent<Record>,
    changes: Recent<Changes>,
}

impl Relay {
    pub fn new(index: Index, last: Commit) -> Self {
        Self {
            wanted: AtomicBool::new(false),
            records: Recent::new(index, last),
            changes: Recent::new(index, last),
        }
    }

    pub fn set_wanted(&self, wanted: bool) {
        self.wanted.store(wanted, Relaxed);
    }

    pub fn add_record(&self, record: &Arc<Record>) {
        self.records.push(
            record.stamp.commit,
            self.wanted.load(Relaxed).then(|| (record.clone(), record.seal_weight() * size_of::<Delete>())),
        );
    }

    pub fn add_changes(&self, records: &[Arc<Record>], changes: &[Changes]) {
        for (record, changes) in records.iter().zip(changes) {
            let bytes = || {
                changes
                    .puts
                    .iter()
                    .map(|put| size_of_val(put) + put.id.len() + put.content.len())
                    .chain(changes.directives.iter().map(|bytes| bytes.len()))
            };
            self.changes.push(
                record.stamp.commit,
                self.wanted.load(Relaxed).then(|| (Arc::new(changes.clone()), bytes().sum())),
            );
        }
    }

    pub async fn records(&self, after: Commit) -> Result<Vec<Arc<Record>>, Refusal> {
        self.records.after(after, after.next(), MAX_REPLY_RECORDS).await
    }

    pub async fn changes(&self, after: Commit, through: Commit) -> Result<Vec<Arc<Changes>>, Refusal> {
        self.changes.after(after, through, through.0.saturating_sub(after.0) as usize).await
    }
}

/// One item for each of a run of commits.
struct Recent<T> {
    index: Index,
    window: watch::Sender<Window<T>>,
}

struct Window<T> {
    /// With their sizes. The last belongs to the commit `last`.
    items: VecDeque<(Arc<T>, usize)>,
    bytes: usize,
    last: Commit,
}

impl<T> Recent<T> {
    fn new(index: Index, last: Commit) -> Self {
        Self { index, window: watch::Sender::new(Window { items: VecDeque::new(), bytes: 0, last }) }
    }

    /// Moves on by one commit. Without an item, or past skipped numbers, the run starts afresh.
    fn push(&self, commit: Commit, item: Option<(Arc<T>, usize)>) {
        self.window.send_modify(|window| {
            if std::mem::replace(&mut window.last, commit).next() != commit {
                (window.items, window.bytes) = Default::default();
            }
            let most = if item.is_some() { MAX_COMMITS } else { 0 };
            window.bytes += item.as_ref().map_or(0, |(_, bytes)| *bytes);
            window.items.extend(item);
            while window.items.len() > most || window.bytes > MAX_BYTES {
                window.bytes -= window.items.pop_front().map_or(0, |(_, bytes)| bytes);
            }
        });
    }

    /// Waits for the commit `least`, then returns up to `most` items after `after`.
    async fn after(&self, after: Commit, least: Commit, most: usize) -> Result<Vec<Arc<T>>, Refusal> {
        let (mut receiver, wanted) = (self.window.subscribe(), least.max(after));
        let _ = timeout(LONGEST_WAIT, receiver.wait_for(|window| window.last >= wanted)).await;
        let window = self.window.borrow();
        if window.last < wanted {
            return Err(Refusal::Behind { index: self.index, wanted, reached: window.last });
        }
        let before_first = window.last.0 - window.items.len() as u64;
        let expired =
            Refusal::Expired { index: self.index, wanted: after.next(), oldest: Commit(before_first + 1) };
        let skipped = after.0.checked_sub(before_first).ok_or(expired)?;
        Ok(window.items.range(skipped as usize..).take(most).map(|(item, _)| item.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_child_gets_an_unbroken_run_or_is_sent_to_the_log() {
        let recent = Recent::new(Index::Dense, Commit(10));
        for commit in 11..=15 {
            recent.push(Commit(commit), (commit != 12).then(|| (Arc::new(commit), 1)));
        }
        assert_eq!(recent.after(Commit(12), Commit(13), 9).await.unwrap(), [13, 14, 15].map(Arc::new));
        assert!(matches!(recent.after(Commit(11), Commit(12), 9).await, Err(Refusal::Expired { .. })));
        assert!(matches!(recent.after(Commit(15), Commit(16), 9).await, Err(Refusal::Behind { .. })));

        recent.push(Commit(16), Some((Arc::new(16), MAX_BYTES)));
        assert_eq!(recent.after(Commit(15), Commit(16), 9).await.unwrap(), [Arc::new(16)]);
        assert!(recent.after(Commit(14), Commit(15), 9).await.is_err());
    }
}
