//! Calls whose late copy could undo or cover what their caller does next.
//!
//! Each names the time by which it must act, on the cluster's clock. If an attempt goes unanswered, the call returns
//! only once that time has passed.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tidemark_api::{Clock, ErrorCode};
use tidemark_core::Timestamp;
use tokio::time::{Instant, sleep};

use crate::{Client, Error, Method, Request};

/// Short, because an unanswered attempt is waited out.
const FIRST_WINDOW: Duration = Duration::from_secs(5);
/// For a call that the first was too short for. It outlasts a gateway's wait for the log.
const SECOND_WINDOW: Duration = Duration::from_secs(20);
/// Added to a window, for the network.
const ANSWER_GRACE: Duration = Duration::from_secs(1);
const CLOCK_PAUSE: Duration = Duration::from_millis(250);
/// Enough for twice the longer window. A clock that needs more has been set back.
const MAX_CLOCK_READS: u128 = 2 * SECOND_WINDOW.as_millis() / CLOCK_PAUSE.as_millis();

/// Gives each attempt at a request its own window.
#[derive(Clone, Copy, Debug)]
pub struct Fence {
    cluster_time: Timestamp,
    heard: Instant,
    window: Duration,
}

impl Fence {
    /// For an attempt that begins now, and so no earlier than for any attempt so far.
    pub(crate) fn act_by(&self) -> Timestamp {
        self.cluster_time.plus_millis((self.heard.elapsed() + self.window).as_millis() as u64)
    }
}

impl Client {
    /// As [`Client::call`], but no copy of the request acts after this has returned an answer.
    pub async fn call_fenced<T: DeserializeOwned>(&self, request: &Request) -> Result<T, Error> {
        match self.call_within(request, FIRST_WINDOW).await {
            Err(error) if error.is_transient() && error.outcome_unknown() => {
                self.call_within(request, SECOND_WINDOW).await
            }
            outcome => outcome,
        }
    }

    async fn call_within<T: DeserializeOwned>(
        &self,
        request: &Request,
        window: Duration,
    ) -> Result<T, Error> {
        let fence = match self.cluster_time().await {
            Ok(cluster_time) => Fence { cluster_time, heard: Instant::now(), window },
            // A gateway that has yet to be upgraded has no clock.
            Err(error) if error.code() == Some(ErrorCode::NotFound) => return self.call(request).await,
            Err(error) => return Err(error),
        };
        let fenced = Request { fence: Some(fence), timeout: window + ANSWER_GRACE, ..request.clone() };
        let mut unknown = 0;
        let outcome = self.call_counting(&fenced, &mut unknown).await;
        if unknown > 0 {
            self.outwait(fence.act_by()).await?;
        }
        outcome
    }

    async fn cluster_time(&self) -> Result<Timestamp, Error> {
        Ok(self.call::<Clock>(&Request::new(Method::GET, "/v1/clock")).await?.now)
    }

    async fn outwait(&self, act_by: Timestamp) -> Result<(), Error> {
        for _ in 0..MAX_CLOCK_READS {
            match self.cluster_time().await {
                Ok(now) if now > act_by => return Ok(()),
                Ok(_) => sleep(CLOCK_PAUSE).await,
                Err(error) => return Err(Error::MayActLater { act_by, cause: error.to_string() }),
            }
        }
        Err(Error::MayActLater { act_by, cause: "the cluster's clock has not reached that time".into() })
    }
}
