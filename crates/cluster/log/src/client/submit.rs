//! Saving writes: store the batch, then order it.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tidemark_core::{
    Commit, CommitStamp, Index, Timestamp,
    record::{BatchId, BatchRef, Delete, Put},
};
use tidemark_env::warn_if_slow;
use tidemark_wire::{
    Address, Refusal,
    batch::{self, BatchError},
    log::{Action, Leads, Order, StoreBatch, Submit, Write},
    overtaking::Marks,
    seals::RulesVersion,
};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    LogClient, LogError,
    overtaking::{self, Arrival},
    peers::{RETRY_PAUSE, patience},
};
use crate::placement;

/// How much longer the last copy may take once enough are synced. This bounds the memory that a slow node
/// ties up; past it, that node fetches the batch itself.
const LAST_COPY_GRACE: Duration = Duration::from_secs(1);

/// A batch that took all its time to cross a thin link still gets this long to be ordered.
const LEAST_TIME_TO_ORDER: Duration = Duration::from_secs(1);

/// The nodes that may be working on one batch. When all disks are slow, asking more would only slow them further.
const MAX_ASKED: usize = placement::COPIES + 2;

/// Writes that land together in one commit, or not at all.
#[derive(Clone, Debug, Default)]
pub struct Submission {
    pub puts: Vec<Put>,
    /// They replace no put of the same revision. So it is with those from a backup, which a writer may have corrected.
    pub is_yielding: bool,
    /// The unpacked size of their texts.
    pub text_bytes: usize,
    /// Instructions that every partition gets.
    pub directives: Vec<Bytes>,
    pub deletes: Vec<Delete>,
    /// Writers' names, each with its `complete_through`.
    pub watermarks: Vec<(String, Timestamp)>,
    pub leads: Leads,
    /// The seal rules that the puts were tested against. Keyword puts need it, once there are any.
    pub screened: Option<RulesVersion>,
    /// The last commit that they may land in, if their writer names one.
    pub last_commit: Option<Commit>,
    /// With it, they are refused if a later request puts other content at one of their revisions first.
    pub arrival: Option<Arrival>,
    /// Those of all the puts that were sent, if a seal rule took some out. A delete in a put's place must not be late either.
    pub marks_as_sent: Option<Marks>,
}

impl LogClient {
    /// Saves writes. By the time this returns their commit, every barrier that starts will cover it.
    pub async fn submit(
        &self,
        index: Index,
        submission: Submission,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        self.submit_in_steps(index, submission, deadline, |_| {}).await
    }

    /// As [`Self::submit`], and names each step to `finished` as it ends.
    pub async fn submit_in_steps(
        &self,
        index: Index,
        submission: Submission,
        mut deadline: Instant,
        mut finished: impl FnMut(&'static str),
    ) -> Result<CommitStamp, LogError> {
        let Submission {
            puts,
            is_yielding,
            text_bytes,
            directives,
            deletes,
            watermarks,
            leads,
            screened,
            last_commit,
            arrival,
            marks_as_sent,
        } = submission;
        let (id, expires) = (self.env.random_id(), self.expiry(index, deadline).await?);
        let expires = last_commit.map_or(expires, |last| last.min(expires));
        let mut write =
            Write { text_bytes: text_bytes as u64, deletes, watermarks, screened, ..Write::default() };
        let mut marks = Marks::new();
        if !puts.is_empty() || !directives.is_empty() {
            let (id, size) = (BatchId(id.to_le_bytes()), batch::size_bound(&puts, &directives));
            let _place = self.indexes[index].storing.enter(size, deadline).await?;
            let encode = move || {
                let encoded = match is_yielding {
                    true => batch::encode_yielding(id, expires, &puts, &directives),
                    false => batch::encode(id, expires, &puts, &directives),
                };
                (encoded, overtaking::marks(&puts, is_yielding))
            };
            let encoded;
            (encoded, marks) = self.compute(index, size, encode).await;
            let batch = encoded.map_err(|error| match error {
                BatchError::TooLarge(bytes) => LogError::TooLarge { bytes },
                other => LogError::NotSaved(Refusal::Invalid(other.to_string())),
            })?;
            let bytes = batch.len() as u32;
            let storing = self.store(StoreBatch { index, batch }, id, deadline);
            let (synced, pending) = warn_if_slow("store a batch", index, storing).await?;
            finished("store");
            deadline = deadline.max(Instant::now() + LEAST_TIME_TO_ORDER);
            write.copies = synced.len() as u8;
            write.batch = Some(BatchRef { id, holders: synced.into_iter().chain(pending).collect(), bytes });
        }
        let submit =
            Submit { index, order: Arc::new(Order { id, expires, action: Action::Write(write) }), leads };
        let marks = marks_as_sent.unwrap_or(marks);
        let ordering = async {
            match marks.is_empty() {
                true => self.send_order(submit, deadline).await,
                false => self.order_puts(submit, marks, arrival, deadline).await,
            }
        };
        warn_if_slow("order a write", index, ordering).await.inspect(|_| finished("order"))
    }

    /// Returns the nodes that have synced the batch, and those that are still at it.
    async fn store(
        &self,
        request: StoreBatch,
        id: BatchId,
        deadline: Instant,
    ) -> Result<(Vec<Address>, BTreeSet<Address>), LogError> {
        let (index, patience) = (request.index, patience(request.batch.len()));
        let (mut queue, first) = self.targets(index, id);
        let needed = placement::copies_needed(placement::voters(&self.map()).len());
        let can_spare = queue.len().saturating_sub(needed);
        let (mut calls, mut pending, mut synced) = (FuturesUnordered::new(), BTreeSet::new(), Vec::new());
        let (mut to_start, mut full) = (first.max(needed), 0);
        let mut failed = Vec::new();
        let mut cause = Refusal::NotReady(format!("fewer than {needed} log nodes stored the batch in time"));
        let mut due = Instant::now() + patience;
        while synced.len() < needed {
            for node in queue.drain(..to_start.min(queue.len())) {
                pending.insert(node.clone());
                let (client, request) = (self.clone(), request.clone());
                calls.push(async move { (client.transfer(&node, &request, deadline).await, node) });
            }
            to_start = 0;
            // Past the deadline, only calls whose bytes are still moving go on.
            let is_late = Instant::now() >= deadline;
            if full > can_spare || (is_late && synced.len() + pending.len() < needed) {
                return Err(if full > 0 { LogError::DiskFull } else { LogError::NotSaved(cause) });
            }
            tokio::select! {
                biased;
                Some((reply, node)) = calls.next() => {
                    pending.remove(&node);
                    let Err(refusal) = reply else {
                        synced.push(node);
                        continue;
                    };
                    self.indexes[index].slow_for_batches.add(&node);
                    match refusal {
                        Refusal::DiskFull => full += 1,
                        Refusal::DeadlinePassed => {}
                        refusal => {
                            cause = refusal;
                            failed.push(node);
                        }
                    }
                    to_start = 1;
                    if queue.is_empty() {
                        due = due.min(Instant::now() + RETRY_PAUSE);
                    }
                }
                () = sleep_until(due.min(deadline)), if !is_late => {
                    queue.extend(failed.drain(..));
                    to_start = MAX_ASKED.saturating_sub(pending.len() + synced.len()).min(needed - synced.len());
                    due = Instant::now() + patience;
                }
            }
        }

        let (client, mut unfinished) = (self.clone(), pending.clone());
        self.env.spawn(async move {
            let finish = async {
                while let Some((reply, node)) = calls.next().await {
                    if reply.is_ok() {
                        unfinished.remove(&node);
                    }
                }
            };
            let _ = timeout(LAST_COPY_GRACE + patience, finish).await;
            unfinished.iter().for_each(|node| client.indexes[index].slow_for_batches.add(node));
        });
        Ok((synced, pending))
    }

    /// The log nodes in the order to try it, and how many of them to start with.
    fn targets(&self, index: Index, id: BatchId) -> (VecDeque<Address>, usize) {
        let map = self.map();
        let (mut trusted, mut others) = self.indexes[index].slow_for_batches.sort(&map, &id.0);
        others.retain(|node| placement::keeps_copies(node));
        let mut chosen = Vec::new();
        placement::spread(&mut chosen, &mut trusted);
        let first = chosen.len();
        (chosen.into_iter().chain(trusted).chain(others).map(|node| node.address.clone()).collect(), first)
    }
}
