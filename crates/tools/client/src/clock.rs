//! A bound on how far a writer's clock is ahead of the cluster's.
//!
//! A write is stamped before its answer arrives. So from then on, commit times are at least that stamp plus the
//! monotonic time since the answer.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_api::{Session, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index, PerIndex, Timestamp};
use tokio::time::Instant;

use crate::{Client, Error};

/// Two machines' clocks are taken to differ in rate by less than one part in this many.
const DRIFT: u32 = 1000;

/// A larger lead may only show that the last answer was slow, so it is measured again.
const DOUBTFUL_LEAD_MS: u64 = 250;

/// Each index's latest commit time with its session, and when they were heard.
#[derive(Default)]
pub(crate) struct CommitTimes(Mutex<PerIndex<Option<(Timestamp, Session, Instant)>>>);

impl CommitTimes {
    pub fn note(&self, index: Index, saved: &WriteResponse) {
        let latest = &mut self.0.lock()[index];
        if latest.is_none_or(|(known, ..)| known <= saved.commit_time) {
            *latest = Some((saved.commit_time, saved.session, Instant::now()));
        }
    }

    pub fn session_within(&self, index: Index, age: Duration) -> Option<Session> {
        self.0.lock()[index].filter(|(.., heard)| heard.elapsed() < age).map(|(_, session, _)| session)
    }

    /// The newest commit that a write has been answered with, or 0.
    pub fn known(&self, index: Index) -> Commit {
        self.0.lock()[index].map_or(Commit::ZERO, |(_, session, _)| session.0[index])
    }

    fn now_at_least(&self, index: Index) -> Option<Timestamp> {
        let (time, _, heard) = self.0.lock()[index]?;
        let passed = heard.elapsed();
        Some(time.plus_millis((passed - passed / DRIFT).as_millis() as u64))
    }
}

impl Client {
    /// The `clock_lead_ms` for watermarks that are read from `clock`. Before the client's first write to the
    /// index, and if the lead seems large, this makes an empty one.
    pub async fn clock_lead_ms(
        &self,
        index: Index,
        clock: impl Fn() -> Timestamp,
        patience: Duration,
    ) -> Result<u64, Error> {
        let mut has_asked = false;
        loop {
            // Read first, and with the clock rounded up, so that the lead errs on the high side.
            let cluster_time = self.commit_times().now_at_least(index);
            let lead_ms = cluster_time.map(|time| clock().plus_millis(1).millis_since(time));
            if let Some(lead_ms) = lead_ms.filter(|&ms| has_asked || ms <= DOUBTFUL_LEAD_MS) {
                return Ok(lead_ms);
            }
            has_asked = true;
            self.persist(index, &WriteRequest::default(), None, &mut self.start(index), patience).await?;
        }
    }
}
