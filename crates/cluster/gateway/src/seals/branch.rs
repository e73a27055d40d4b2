//! Whether a sweep's earlier pages are still in the log.
//!
//! A sweep goes on after the last key that it has withheld. A forced recovery or old disks can lose those facts and keep
//! their order. The log takes a [step](tidemark_core::Steps) whenever that may have happened, so a place in a sweep is
//! good only until the next step.

use serde::{Deserialize, Serialize};
use tidemark_api::ApiError;
use tidemark_core::{Commit, Index};
use tidemark_log::{LastCommit, LogClient};

use crate::{
    services::Services,
    view::{READ_TIMEOUT, Seen},
};

/// The first keyword commit after the last step.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    inner: Commit,
    /// Two histories can step at one inner number, but not by the same length.
    outer: Commit,
}

impl Branch {
    pub fn of(seen: &Seen) -> Self {
        let numbering = &seen.terms.numbering;
        let inner = numbering.steps.keyword.last();
        Self { inner, outer: numbering.outer(Index::Keyword, inner) }
    }
}

impl Services {
    pub(super) async fn branch(&self) -> Result<Branch, ApiError> {
        Ok(Branch::of(&*self.views.pass_within(READ_TIMEOUT).await?))
    }

    /// Its keyword orders are refused once the log has taken another step.
    pub(super) fn log_on(&self, branch: Branch) -> LogClient {
        self.log.landing_by(Some((
            Index::Keyword,
            LastCommit { commit: Commit::NEVER, known_step: branch.inner },
        )))
    }
}
