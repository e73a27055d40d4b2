//! Bounds the commit that a change may land in, so that a copy which was held up on any link does nothing.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode, Landing};
use tidemark_core::{Commit, Index};
use tidemark_log::{LastCommit, LogClient, Submission};
use tokio::time::Instant;

use crate::{error::from_log, gateway::Gateway, ingest::SUBMIT_TIMEOUT, view::Views};

/// A change does not depend on other indexes. If their voters take longer, its session goes unchecked.
const SESSION_PATIENCE: Duration = Duration::from_millis(250);

/// A call without `land_within` has this many commits from its check to its landing: five seconds of a busy index.
const COMMITS_AFTER_CHECK: u64 = 250;

/// Checks the session, and returns the last commit of `index` that the change may land in.
pub async fn resolve(views: &Views, index: Index, landing: Landing) -> Result<Option<LastCommit>, ApiError> {
    let outer = landing.session.unwrap_or_default().0;
    if !views.barriers.saved().reaches(&views.known_numbering().await?.inner_commits(outer))
        && let Ok(seen) = views.pass_within(SESSION_PATIENCE).await
    {
        let session = seen.terms.numbering.inner_commits(outer);
        seen.check_exists(session, session)?;
    }
    let numbering = views.numbering();
    let session = numbering.inner_commits(outer);
    views.barriers.seen().map_or(Ok(()), |seen| seen.check_session_kept(session))?;
    let last = landing.land_within.map(|commits| LastCommit {
        commit: numbering
            .inner(index, Commit(outer[index].0.max(numbering.offsets[index]).saturating_add(commits))),
        known_step: numbering.steps[index].last(),
    });
    Ok(last)
}

/// The same request can never be saved once the index is past its last commit, and the log gives no other cause.
pub fn with_session_advice(landing: Landing, mut error: ApiError) -> ApiError {
    if landing.land_within.is_some() && error.code == ErrorCode::Unavailable {
        error.message += ". The index may be past the call's `land_within`, so first get a newer session from an empty write";
    }
    error
}

impl Gateway {
    /// Makes a change that `index` saves. `change` gets a gateway whose orders the log refuses once they are late.
    pub async fn within<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        index: Index,
        landing: Landing,
        change: impl FnOnce(Gateway) -> F,
    ) -> Result<T, ApiError> {
        landing.check()?;
        let views = &self.services()?.views;
        let last = resolve(views, index, landing).await.map_err(|error| views.numbering().outward(error))?;
        let bounded = self.landing_by(last.map(|last| (index, last)));
        change(bounded).await.map_err(|error| with_session_advice(landing, error))
    }

    /// Refuses a keyword change without `land_within` if `harm` says what it would do as a late copy of an earlier call.
    /// Otherwise the change is to be made through the returned gateway, which keeps it from landing long after this check.
    pub(crate) async fn unless_late_copy(
        &self,
        harm: impl Future<Output = Result<Option<&'static str>, ApiError>>,
    ) -> Result<Self, ApiError> {
        if self.last_commit().is_some() {
            return Ok(self.clone());
        }
        // A barrier won't do: just after a restart, its commits are from before the numbers jump.
        let log = &self.services()?.log;
        let now = log
            .submit(Index::Keyword, Submission::default(), Instant::now() + SUBMIT_TIMEOUT)
            .await
            .map_err(from_log)?;
        let known_step = log.last_step(Index::Keyword);
        if let Some(harm) = harm.await? {
            return Err(ApiError::invalid(format!(
                "this call would {harm}, and without `land_within` it may be a late copy of an earlier one. Nothing was \
                 changed. Make an empty write to the keyword index, and send the call again with its `session` and \
                 `\"land_within\": 100`"
            )));
        }
        let last = LastCommit { commit: Commit(now.commit.0 + COMMITS_AFTER_CHECK), known_step };
        Ok(self.landing_by(Some((Index::Keyword, last))))
    }

    /// The log, for the orders that make a call's change.
    pub(crate) fn log_for_change(&self) -> Result<LogClient, ApiError> {
        Ok(self.services()?.log.landing_by(self.last_commit()))
    }
}
