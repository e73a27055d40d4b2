//! Requests that read a text into words. Those words must be of the same level as the shards'.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode};

use crate::gateway::Gateway;

/// As long as a search has by default.
const BARRIER_PATIENCE: Duration = Duration::from_secs(2);

impl Gateway {
    /// Makes a call with the keyword index's level in force, and again if an upgrade changes that under it.
    ///
    /// The call must read its text itself, and set [`Wanted::rules`](crate::view::Wanted::rules) to the level in force.
    pub(crate) async fn by_current_rules<R: Clone, T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        mut request: R,
        call: impl Fn(R) -> F,
    ) -> Result<T, ApiError> {
        let (views, program) = (&self.services()?.views, self.env().program());
        loop {
            let (rules, has_barrier) = (views.barriers.rules(), views.barriers.seen().is_some());
            let may_change = program.oldest < program.newest && (rules < program.newest || !has_barrier);
            let copy = may_change.then(|| Box::new(request.clone()));
            let (error, copy) = match (rules.apply_to(call(request)).await, copy) {
                (Err(error), Some(copy)) => (error, copy),
                (outcome, _) => return outcome,
            };
            // A text or a cursor is refused before any barrier, and may be right by rules that this gateway has yet to see.
            if matches!(error.code, ErrorCode::InvalidRequest | ErrorCode::TooLarge | ErrorCode::ViewExpired)
            {
                Box::pin(views.pass_within(BARRIER_PATIENCE)).await?;
            }
            if views.barriers.rules() == rules {
                return Err(error);
            }
            request = *copy;
        }
    }
}
