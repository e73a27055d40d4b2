//! Groups sealed records into the steps in which they are fetched and applied.
//!
//! Much of a step's cost is the same however few puts it has: the calls to the log, a new segment, and the
//! merges that absorb it. So under a stream of writes, steps keep to a beat. It is counted on the records' own
//! clock, so every replica ends its steps at the same commits, and a session from one is good on the others.

use std::{sync::Arc, time::Duration};

use tidemark_core::record::Record;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep_until, timeout_at},
};

/// Three commits under load. It adds half as much, on average, to the time until a write is searchable.
const BEAT_MS: u64 = 120;
/// Commits smaller than this are a trickle, which is applied at once.
const STREAM_BYTES: u64 = 16 << 10;
/// The most of a partition's packed bytes in a step of more than one commit.
pub(super) const STEP_BYTES: u64 = 4 << 20;
pub(super) const STEP_COMMITS: usize = 2048;

/// A sealed record, and when it may be applied.
pub(super) type Waiting = (Arc<Record>, Instant);

pub(super) struct Steps {
    waiting: UnboundedReceiver<Waiting>,
    /// Taken from `waiting`, but not yet due.
    first: Option<Waiting>,
    max_bytes: u64,
    /// The beat of the last step's last record, if that was part of a stream.
    streaming_in: Option<u64>,
}

fn beat(record: &Record) -> u64 {
    record.stamp.elapsed_ms / BEAT_MS
}

impl Steps {
    pub fn new(waiting: UnboundedReceiver<Waiting>, partitions: u16) -> Self {
        Self { waiting, first: None, max_bytes: STEP_BYTES * u64::from(partitions), streaming_in: None }
    }

    /// At least one record.
    pub async fn next(&mut self) -> Vec<Arc<Record>> {
        let (mut last, due) = match self.first.take() {
            Some(first) => first,
            None => self.waiting.recv().await.expect("the steps end together"),
        };
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let (mut bytes, mut records) = (last.batch_bytes(), vec![last.clone()]);
        while bytes < self.max_bytes && records.len() < STEP_COMMITS {
            let next = if self.streaming_in == Some(beat(&last)) {
                timeout_at(due + Duration::from_millis(BEAT_MS), self.waiting.recv()).await.ok().flatten()
            } else {
                self.waiting.try_recv().ok()
            };
            self.first = next;
            // Within a step, the store needs consecutive numbers.
            let joins = |(next, due): &mut Waiting| {
                *due <= Instant::now() && next.stamp.commit == last.stamp.commit.next()
            };
            let Some((record, _)) = self.first.take_if(joins) else { break };
            bytes += record.batch_bytes();
            last = record;
            records.push(last.clone());
        }
        self.streaming_in = (bytes >= STREAM_BYTES).then(|| beat(&last));
        records
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{
        Commit, CommitStamp,
        record::{BatchId, BatchRef},
    };
    use tokio::{sync::mpsc::unbounded_channel, time::sleep};

    use super::*;

    /// The time of the last commit in each step, for commits of one size every 20 ms from `first_ms` to 300.
    async fn step_ends(bytes: u32, first_ms: u64) -> Vec<u64> {
        let (sealed, waiting) = unbounded_channel();
        let feed = sealed.clone();
        tokio::spawn(async move {
            for elapsed_ms in (first_ms..=300).step_by(20) {
                let batches = vec![BatchRef { id: BatchId([0; 16]), holders: Vec::new(), bytes }];
                let stamp =
                    CommitStamp { commit: Commit(elapsed_ms / 20), elapsed_ms, ..CommitStamp::default() };
                feed.send((Arc::new(Record { stamp, batches, ..Record::default() }), Instant::now()))
                    .unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        });
        let (mut steps, mut ends) = (Steps::new(waiting, 1), Vec::new());
        while ends.last() != Some(&300) {
            ends.push(steps.next().await.last().unwrap().stamp.elapsed_ms);
        }
        ends
    }

    #[tokio::test(start_paused = true)]
    async fn replicas_end_a_streams_steps_at_the_same_commits_and_flush_its_tail() {
        assert_eq!(step_ends(100_000, 0).await, [0, 120, 240, 300]);
        assert_eq!(step_ends(100_000, 40).await, [40, 120, 240, 300]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_is_not_held_back() {
        assert_eq!(step_ends(500, 240).await, [240, 260, 280, 300]);
    }
}
