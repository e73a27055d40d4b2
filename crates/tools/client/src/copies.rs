//! Sending a late batch to a second gateway too.
//!
//! The log needs only two of three machines, but a batch needs its one gateway: for the cores that encode it, and for the
//! disk that syncs its deletes into the audit log. A gateway that lacks either still answers probes, so it is not silent.
//! The copy is a retry that leaves the first attempt running. It has the same stamp, so it changes nothing if both land.
//!
//! The measurements are in `journal/one-slow-machine.md`.

use std::{
    future::pending,
    pin::pin,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use tidemark_api::WriteResponse;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, Request,
    transport::{Gateway, parse},
};

/// Twice a busy cluster's slowest usual answer. It leaves the copy time to be searchable within a second of the first attempt.
const LEAST_PATIENCE: Duration = Duration::from_millis(400);
/// A batch is not late before it has taken this many times what the other gateway's do.
const TIMES_TYPICAL: u32 = 3;

/// When all gateways are slow, copies only add to the load. So each must be earned by this many batches...
const BATCHES_PER_COPY: u32 = 10;
/// ...and this many can be saved up: one for each writer that a disk's hang may catch.
const MOST_COPIES: u32 = 32;

/// Counted in batches.
#[derive(Default)]
pub(crate) struct CopyBudget(AtomicU32);

impl CopyBudget {
    fn earn(&self) {
        let earned = |saved| (saved < MOST_COPIES * BATCHES_PER_COPY).then_some(saved + 1);
        let _ = self.0.fetch_update(Relaxed, Relaxed, earned);
    }

    fn spend(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |saved| saved.checked_sub(BATCHES_PER_COPY)).is_ok()
    }
}

impl Client {
    /// As [`Client::call_counting`], for a batch. A copy counts as an attempt of unknown outcome, whichever is answered.
    pub(crate) async fn call_with_copies(
        &self,
        request: &Request,
        unknown: &mut u32,
    ) -> Result<WriteResponse, Error> {
        let copies = AtomicU32::new(0);
        let attempt = |gateway| self.attempt_with_copy(gateway, request, &copies);
        let outcome = self.fail_over_with(request, unknown, attempt).await;
        *unknown += copies.into_inner();
        self.copy_budget().earn();
        outcome.and_then(parse)
    }

    async fn attempt_with_copy(
        &self,
        gateway: &Gateway,
        request: &Request,
        copies: &AtomicU32,
    ) -> Result<Bytes, Error> {
        let (asked, mut first) = (Instant::now(), pin!(self.attempt(gateway, request)));
        let other = tokio::select! {
            biased;
            outcome = &mut first => return outcome,
            other = self.stand_in_when_late(gateway, request) => other,
        };
        copies.fetch_add(1, Relaxed);
        tokio::select! {
            biased;
            outcome = &mut first => outcome.map_err(|error| match error.outcome_unknown() {
                true => error,
                // A refusal would tell the caller that nothing was saved.
                false => other.no_answer(format!("it has a copy of a batch that another gateway refused ({error})")),
            }),
            Ok(body) = self.attempt(other, request) => {
                gateway.write_speed.note_overtaken(asked.elapsed());
                Ok(body)
            }
        }
    }

    /// Completes once the batch is late, if another gateway may have a copy.
    async fn stand_in_when_late(&self, slow: &Gateway, request: &Request) -> &Gateway {
        let began = Instant::now();
        sleep(request.sending_time() + LEAST_PATIENCE).await;
        if let Some(other) = self.quickest_writer_but(slow) {
            let usual = other.write_speed.typical().unwrap_or_default();
            sleep((usual * TIMES_TYPICAL).saturating_sub(began.elapsed())).await;
            if self.copy_budget().spend() {
                return other;
            }
        }
        pending().await
    }
}
