//! The one way into a read. Every route that tells a client about filings goes through [`Gateway::reading`], so a rule on who
//! may see what belongs here.

use tidemark_api::{ApiError, ReadResponse};

use crate::{error::unavailable, gateway::Gateway, keys::Key, view::READ_TIMEOUT};

/// Who reads an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// Has a key that may only search.
    Analyst,
    /// A writer or an admin. Imports and seals need its reads, so it gets them from a closed cluster too.
    Operator,
}

impl Caller {
    pub(crate) fn of(key: &Key) -> Self {
        if key.may_only_search() { Self::Analyst } else { Self::Operator }
    }

    /// That a filing was sealed or redacted may itself be secret. So to an analyst, a sealed id reads like an unknown one.
    pub(super) fn hide_seals(self, response: &mut ReadResponse) {
        for document in response.documents.iter_mut().filter(|_| self == Self::Analyst) {
            let is_shown = document.text.is_some() || document.vector.is_some() || document.tokens.is_some();
            document.revision = document.revision.filter(|_| is_shown);
            document.deleted_revision = None;
            document.veiled = false;
        }
    }
}

/// What a read shows.
#[derive(Clone, Copy)]
pub(crate) enum Reading {
    /// Eligible filings, as a search or a receipt does. A closed cluster shows them to nobody.
    Filings,
    /// What one index holds or lacks.
    Index(Caller),
}

impl Gateway {
    /// Makes a call that passes a barrier, and returns its answer only if the cluster was open to such a read throughout.
    pub(crate) async fn reading<T>(
        &self,
        reading: Reading,
        call: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let views = &self.services()?.views;
        let can_be_refused = !matches!(reading, Reading::Index(Caller::Operator));
        let check = || if can_be_refused { views.check_open() } else { Ok(()) };
        // The latest barrier may be from just before the opening.
        if can_be_refused && views.barriers.seen().is_none_or(|seen| seen.terms.closure.is_some()) {
            Box::pin(views.pass_within(READ_TIMEOUT)).await?;
            check()?;
        }
        let era = views.era();
        let answer = call.await;
        // The call's own barrier may have been the first to show a closure, which a later one may have ended.
        check()?;
        if can_be_refused && views.era() != era {
            return Err(unavailable("the cluster has just been recovered; try again"));
        }
        answer
    }
}
