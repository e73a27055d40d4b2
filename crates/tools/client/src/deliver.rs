//! Writing until the batch is saved.

use std::{
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use serde::Serialize;
use tidemark_api::{Landing, OpKind, Wait, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index, Timestamp};
use tokio::time::Instant;

use crate::{Client, Error, Request, Start, stamps::lacks_stamp};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Short, so that writes resume soon after an election.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Delivered {
    pub response: WriteResponse,
    /// Attempts that were answered 429.
    pub throttled: u32,
    /// Attempts of unknown outcome. After one, the batch may be in an earlier commit too.
    pub failed: u32,
    /// The commit of the batch's deletes, if they went ahead alone.
    pub deletes_ahead: Option<Commit>,
}

/// A batch with terms that it did not have, to save copying its ops.
#[derive(Serialize)]
struct WithTerms<'a> {
    #[serde(flatten)]
    write: &'a WriteRequest,
    #[serde(skip_serializing_if = "Option::is_none")]
    clock_lead_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stamp: Option<Commit>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_stamp: Option<Commit>,
    #[serde(flatten)]
    landing: Landing,
}

impl<'a> WithTerms<'a> {
    fn new(write: &'a WriteRequest, clock_lead_ms: Option<u64>) -> Self {
        Self { write, clock_lead_ms, stamp: None, first_stamp: None, landing: Landing::default() }
    }
}

/// The growing pauses between the attempts at one batch.
pub(crate) struct Pauses {
    deadline: Instant,
    next: Duration,
}

impl Pauses {
    pub fn until(deadline: Instant) -> Self {
        Self { deadline, next: FIRST_PAUSE }
    }

    /// Waits after a failure, and says whether there is time for another attempt.
    pub async fn wait(&mut self, error: &Error) -> bool {
        if Instant::now() >= self.deadline {
            return false;
        }
        let wait = match error {
            Error::Refused { status: 429, retry_after: Some(asked), .. } => self.next.max(*asked),
            _ => self.next,
        };
        // The jitter keeps writers that were refused together from returning together.
        let resume = Instant::now() + wait.mul_f64(rand::random_range(1.0..1.5));
        tokio::time::sleep_until(resume.min(self.deadline)).await;
        self.next = (self.next * 2).min(LONGEST_PAUSE);
        true
    }
}

fn wall_clock() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64)
}

impl Client {
    /// Offers a batch to each gateway once. [`Client::deliver`] keeps trying. Both take a stamp for puts that have none.
    pub async fn write(&self, index: Index, write: &WriteRequest) -> Result<WriteResponse, Error> {
        let mut batch = WithTerms::new(write, None);
        self.stamp_once(index, &mut batch, &mut self.start(index)).await?;
        self.call(&Request::write(index, &batch))
            .await
            .inspect(|saved| self.commit_times().note(index, saved))
    }

    /// Sends a batch until it is saved, it is rejected, or `patience` runs out.
    ///
    /// A seal must not wait behind puts, so the deletes of a batch that gets 429 or 503 go ahead alone, without
    /// its watermark. After an error, those deletes or the whole batch may have been saved.
    ///
    /// A watermark without `clock_lead_ms` is taken to be by this machine's clock, and gets that clock's lead.
    /// Unless the batch has a session, no copy of it lands after this client has removed a writer.
    ///
    /// If its stamp comes late, the watermark follows the ops, and only if no put may have lost.
    pub async fn deliver(
        &self,
        index: Index,
        write: &WriteRequest,
        patience: Duration,
    ) -> Result<Delivered, Error> {
        let mut start = self.start(index);
        let clock_lead_ms = match (write.complete_through, write.clock_lead_ms) {
            (Some(_), None) => Some(self.clock_lead_ms(index, wall_clock, patience).await?),
            _ => None,
        };
        let delivered = self.persist(index, write, clock_lead_ms, &mut start, patience).await?;
        let WriteResponse { lost, unchecked, .. } = &delivered.response;
        if start.is_late() && write.complete_through.is_some() && lost.is_empty() && unchecked.is_empty() {
            let watermark = WriteRequest { ops: Vec::new(), ..write.clone() };
            let marked =
                self.persist(index, &watermark, clock_lead_ms, &mut self.start(index), patience).await;
            let WriteResponse { commit, commit_time, session, .. } =
                marked.map_err(|error| error.after_unanswered(1))?.response;
            let response = WriteResponse { commit, commit_time, session, ..delivered.response };
            return Ok(Delivered { response, ..delivered });
        }
        Ok(delivered)
    }

    pub(crate) async fn persist(
        &self,
        index: Index,
        write: &WriteRequest,
        clock_lead_ms: Option<u64>,
        start: &mut Start,
        patience: Duration,
    ) -> Result<Delivered, Error> {
        let mut pauses = Pauses::until(Instant::now() + patience);
        let mut deletes_ahead = None;
        let (mut throttled, mut failed) = (0, 0);
        let unmarked = LazyLock::new(|| WriteRequest {
            writer: None,
            complete_through: None,
            clock_lead_ms: None,
            ..write.clone()
        });
        let mut batch = WithTerms::new(write, clock_lead_ms);
        loop {
            let attempt = async {
                self.stamp_once(index, &mut batch, start).await?;
                if start.is_late() && write.complete_through.is_some() {
                    (batch.write, batch.clock_lead_ms) = (&unmarked, None);
                }
                self.send_once(index, &mut batch, &mut failed).await
            };
            let error = match attempt.await {
                Ok(response) => {
                    self.commit_times().note(index, &response);
                    return Ok(Delivered { response, throttled, failed, deletes_ahead });
                }
                Err(error) if error.is_transient() => error,
                Err(error) => return Err(error.after_unanswered(failed)),
            };
            throttled += u32::from(error.status() == Some(429));
            if matches!(error.status(), Some(429 | 503)) && write.has_puts() && deletes_ahead.is_none() {
                deletes_ahead = self.send_deletes_alone(index, write, &mut failed).await;
            }
            if !pauses.wait(&error).await {
                return Err(error.after_unanswered(failed));
            }
        }
    }

    async fn stamp_once(
        &self,
        index: Index,
        batch: &mut WithTerms<'_>,
        start: &mut Start,
    ) -> Result<(), Error> {
        if batch.stamp.is_none() && lacks_stamp(batch.write) {
            batch.stamp = Some(self.stamp_from(index, start).await?);
            batch.first_stamp = batch.stamp.filter(|_| batch.write.first_stamp.is_none());
        }
        Ok(())
    }

    async fn send_once(
        &self,
        index: Index,
        batch: &mut WithTerms<'_>,
        failed: &mut u32,
    ) -> Result<WriteResponse, Error> {
        if batch.write.complete_through.is_some() && batch.write.landing() == Landing::default() {
            batch.landing = self.watermark_landing(index).await?;
        }
        let failed_before = *failed;
        let request = Request::write(index, batch);
        let outcome = match batch.write.wait {
            // Its wait is for the shards, which no other gateway would shorten.
            Some(Wait::Searchable) => self.call_counting(&request, failed).await,
            _ => self.call_with_copies(&request, failed).await,
        };
        if *failed > failed_before {
            self.note_unanswered(index, batch.landing);
        }
        outcome
    }

    async fn send_deletes_alone(
        &self,
        index: Index,
        write: &WriteRequest,
        failed: &mut u32,
    ) -> Option<Commit> {
        let deletes: Vec<_> = write.ops.iter().filter(|op| op.op == OpKind::Delete).cloned().collect();
        if deletes.is_empty() {
            return None;
        }
        let response = self
            .call_counting::<WriteResponse>(&Request::write(index, &WriteRequest::from(deletes)), failed)
            .await;
        response.ok().map(|response| response.commit)
    }
}
