//! Calls whose late copy could undo or cover what the caller does next.
//!
//! Each attempt names the last commit that it may land in. After one that goes unanswered, nothing more is sent or
//! reported until the index has reached that commit. So the answer describes the last copy that acts.

use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tidemark_api::{Landing, Session, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index};

use crate::{Client, Error, Request, transport::parse};

/// Two seconds of a busy index, which is also how long an unanswered attempt is waited out.
const FIRST_LAND_WITHIN: u64 = 100;
/// A healthy gateway answers in a fraction of this.
const FIRST_TIMEOUT: Duration = Duration::from_secs(6);
/// For a call that the first terms were too short for. These outlast a gateway's wait for the log.
const SECOND_LAND_WITHIN: u64 = 600;
const SECOND_TIMEOUT: Duration = Duration::from_secs(21);
/// A stream of watermarks does not wait for its unanswered attempts, so they may have many commits.
const WATERMARK_LAND_WITHIN: u64 = 1000;
/// A session this old leaves three quarters of those.
const WATERMARK_SESSION_AGE: Duration = Duration::from_secs(5);

impl Client {
    pub(crate) async fn watermark_landing(&self, index: Index) -> Result<Landing, Error> {
        let session = match self.commit_times().session_within(index, WATERMARK_SESSION_AGE) {
            Some(session) => session,
            None => self.reach(index, Commit::ZERO).await?,
        };
        Ok(Landing { session: Some(session), land_within: Some(WATERMARK_LAND_WITHIN) })
    }

    /// Makes the next bounded call, such as a writer's removal, wait until that attempt can't land.
    pub(crate) fn note_unanswered(&self, index: Index, landing: Landing) {
        if let Landing { session: Some(session), land_within: Some(commits) } = landing {
            let last = &mut self.in_doubt_through().lock()[index];
            *last = Commit(session.0[index].0 + commits).max(*last);
        }
    }

    /// As [`Client::call`], for a change that `index` saves. No copy of it acts after this has returned an answer.
    pub(crate) async fn call_bounded<T: DeserializeOwned>(
        &self,
        index: Index,
        request: impl Fn(Landing) -> Request,
    ) -> Result<T, Error> {
        match self.call_within(index, FIRST_LAND_WITHIN, FIRST_TIMEOUT, &request).await {
            Err(error) if error.is_transient() && error.outcome_unknown() => {
                self.call_within(index, SECOND_LAND_WITHIN, SECOND_TIMEOUT, &request).await
            }
            outcome => outcome,
        }
    }

    async fn call_within<T: DeserializeOwned>(
        &self,
        index: Index,
        land_within: u64,
        timeout: Duration,
        request: &impl Fn(Landing) -> Request,
    ) -> Result<T, Error> {
        // The last commit of the attempt that has no answer, if there is one.
        let in_doubt = &Mutex::new(None);
        let attempt = |gateway| async move {
            let earlier = *in_doubt.lock();
            let watermark = self.in_doubt_through().lock()[index];
            let session = self.reach(index, watermark.max(earlier.unwrap_or_default())).await?;
            *in_doubt.lock() = Some(Commit(session.0[index].0 + land_within));
            let landing = Landing { session: Some(session), land_within: Some(land_within) };
            let outcome = self.attempt(gateway, &Request { timeout, ..request(landing) }).await;
            in_doubt.lock().take_if(|_| !outcome.as_ref().is_err_and(Error::outcome_unknown));
            outcome
        };
        let unbounded = request(Landing::default());
        let outcome = self.fail_over_with(&unbounded, &mut 0, attempt).await;
        let in_doubt = *in_doubt.lock();
        if let Some(last) = in_doubt {
            let doubt = |cause: Error| Error::MayActLater { index, last, cause: cause.to_string() };
            self.reach(index, last).await.map_err(doubt)?;
        }
        outcome.and_then(parse)
    }

    /// Makes empty writes, at least one, until the index has reached `commit`. They make an idle index commit sooner.
    async fn reach(&self, index: Index, commit: Commit) -> Result<Session, Error> {
        let (empty, mut previous) = (Request::write(index, &WriteRequest::default()), Commit::ZERO);
        loop {
            let saved: WriteResponse =
                self.call(&Request { timeout: SECOND_TIMEOUT, ..empty.clone() }).await?;
            self.commit_times().note(index, &saved);
            // Only another cluster gives a commit that is no later, and that one refuses the earlier attempt's session.
            if saved.commit >= commit || saved.commit <= previous {
                return Ok(saved.session);
            }
            previous = saved.commit;
        }
    }
}
