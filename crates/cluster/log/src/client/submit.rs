//! Saving writes: store the batch, order it, and check that it is still stored.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tidemark_core::{
    CommitStamp, FilingFact, Index, Timestamp,
    record::{BatchId, BatchRef, Delete, Put},
};
use tidemark_env::warn_if_slow;
use tidemark_seals::RulesVersion;
use tidemark_wire::{
    Refusal,
    batch::{self, BatchError},
    log::{Action, Leads, Order, PutCheck, PutMark, Screening, StoreBatch, Submit, Write},
};
use tokio::time::Instant;

use super::{LastCommit, LogClient, LogError};

/// A batch that took all its time to cross a thin link still gets this long to be ordered.
const LEAST_TIME_TO_ORDER: Duration = Duration::from_secs(1);

/// Writes that land together in one commit, or not at all.
#[derive(Clone, Debug, Default)]
pub struct Submission {
    pub puts: Vec<Put>,
    /// The unpacked size of their texts.
    pub text_bytes: usize,
    /// Instructions that every partition gets.
    pub directives: Vec<Bytes>,
    pub deletes: Vec<Delete>,
    /// Only the keyword index takes any.
    /// Likewise.
    pub facts: Vec<FilingFact>,
    /// Writers' names, each with its `complete_through`.
    pub watermarks: Vec<(String, Timestamp)>,
    pub leads: Leads,
    /// The seal rules that the puts were tested against. Keyword puts need it, once there are any.
    pub screened: Option<RulesVersion>,
    /// The last commit that they may land in, if their writer names one.
    pub last_commit: Option<LastCommit>,
    /// One for each writer's batch that the puts come from.
    pub checks: Vec<PutCheck>,
    /// How often the leader has turned it away for its puts, or for those of a batch that it was joined with.
    pub times_turned_away: usize,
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
            text_bytes,
            directives,
            deletes,
            facts,
            watermarks,
            leads,
            screened,
            last_commit,
            checks,
            times_turned_away: _,
        } = submission;
        let id = self.env.random_id();
        let expires = self.expiry(index, last_commit, deadline).await?;
        let marks = puts.iter().map(PutMark::of).collect();
        let screening = Screening { version: screened, veils: Vec::new(), facts };
        let mut write =
            Write { text_bytes: text_bytes as u64, deletes, watermarks, screening, ..Write::default() };
        let mut stored = None;
        if !puts.is_empty() || !directives.is_empty() {
            let (id, size) = (BatchId(id.to_le_bytes()), batch::size_bound(&puts, &directives));
            let _place = self.indexes[index].storing.enter(size, deadline).await?;
            let encoded =
                self.compute(index, size, move || batch::encode(id, expires, &puts, &directives)).await;
            let batch = encoded.map_err(|error| match error {
                BatchError::TooLarge(bytes) => LogError::TooLarge { bytes },
                other => LogError::NotSaved(Refusal::Invalid(other.to_string())),
            })?;
            let bytes = batch.len() as u32;
            let request = StoreBatch { index, batch };
            // A batch with seals is refused at once, so that those can be sent alone.
            let may_wait = write.deletes.is_empty() && write.screening.facts.is_empty();
            let storing = async {
                loop {
                    match self.store(request.clone(), id, deadline).await {
                        Err(LogError::DiskFull)
                            if may_wait && self.await_trimming(bytes.into(), deadline).await => {}
                        stored => return stored,
                    }
                }
            };
            let (synced, pending) = warn_if_slow("store a batch", index, storing).await?;
            finished("store");
            deadline = deadline.max(Instant::now() + LEAST_TIME_TO_ORDER);
            write.copies = synced.len() as u8;
            write.batch = Some(BatchRef { id, holders: synced.into_iter().chain(pending).collect(), bytes });
            stored = Some(request).zip(write.batch.clone());
        }
        let submit = Submit {
            index,
            order: Arc::new(Order { id, expires, action: Action::Write(write) }),
            leads,
            checks,
            puts: marks,
            known_step: last_commit.map(|last| last.known_step),
        };
        let ordering = self.send_order(submit, deadline);
        let stamp = warn_if_slow("order a write", index, ordering).await?;
        if let Some((request, batch)) = stored {
            self.recheck(request, &batch, stamp.commit, deadline).await?;
        }
        finished("order");
        Ok(stamp)
    }
}
