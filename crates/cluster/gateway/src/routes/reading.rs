//! The one way into a read. Every route that tells a client about filings goes through [`Gateway::reading`], so a rule on who
//! may see what belongs here.

use tidemark_api::ApiError;
use tokio::time::Instant;

use super::shown::Shown;
use crate::{
    audit::{self, ReadEvents},
    caller::Caller,
    error::unavailable,
    gateway::Gateway,
    view::{READ_TIMEOUT, Reader},
};

/// What a read shows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    /// Eligible filings, as a search or a receipt does. A closed cluster shows them to nobody.
    Filings,
    /// What one index holds or lacks. Imports and seals need that, so a closed cluster shows it to writers and admins.
    Index,
}

impl Gateway {
    /// Makes a call that passes a barrier, and returns its answer only if the cluster was open to such a read throughout.
    /// Under `--audit-reads`, what the answer shows is in the log by then.
    pub(crate) async fn reading<'a, T: Shown, F: Future<Output = Result<T, ApiError>>>(
        &'a self,
        caller: &'a Caller,
        reading: Reading,
        call: impl FnOnce(Reader<'a>) -> F,
    ) -> Result<T, ApiError> {
        let views = &self.services()?.views;
        let can_be_refused = reading == Reading::Filings || caller.is_analyst();
        let check = || if can_be_refused { views.check_open() } else { Ok(()) };
        // The latest barrier may be from just before the opening.
        if can_be_refused && views.barriers.seen().is_none_or(|seen| seen.terms.closure.is_some()) {
            Box::pin(views.pass_within(READ_TIMEOUT)).await?;
            check()?;
        }
        let era = views.era();
        let answer = call(Reader { views, caller }).await;
        // The call's own barrier may have been the first to show a closure, which a later one may have ended.
        check()?;
        if can_be_refused && views.era() != era {
            return Err(unavailable("the cluster has just been recovered; try again"));
        }
        let mut answer = answer?;
        if let Some(keeper) = audit::read_keeper() {
            let began = Instant::now();
            let events = ReadEvents::new(caller.key(), &answer.head(), answer.ids());
            Box::pin(events.keep(keeper)).await?;
            answer.age(began.elapsed())?;
        }
        Ok(answer)
    }
}
