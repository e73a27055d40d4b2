//! Holds, which span the three indexes.
//!
//! The keyword sequencer gets a hold first and loses it last, and its list is the one that users see. So a
//! call that fails half way never leaves behind a hold that nobody can find and end.

use std::time::Duration;

use tidemark_core::{Commits, Index};
use tidemark_wire::{
    Refusal,
    log::{Action, GetHolds, Hold, Rejection},
};
use tokio::time::Instant;

use super::{LogClient, LogError};

impl LogClient {
    /// Keeps the commits `at` readable for at least `ttl`.
    pub async fn place_hold(
        &self,
        label: String,
        at: Commits,
        ttl: Duration,
        deadline: Instant,
    ) -> Result<Hold, LogError> {
        let id = format!("{:032x}", self.env.random_id());
        let ttl_ms = u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX);
        let action = Action::PlaceHold { id: id.clone(), label: label.clone(), at, ttl_ms };
        let first = self.order(Index::Keyword, action.clone(), deadline).await?;
        let Err(error) = self.order_after_keyword(&action, deadline).await else {
            return Ok(Hold { id, label, at, expires: first.time.plus_millis(ttl_ms) });
        };
        // An order in doubt may yet land after its release, so then the hold stays listed.
        if error.maybe_saved() || self.release_hold(&id, deadline).await.is_ok() {
            return Err(error);
        }
        Err(LogError::Unknown(Refusal::NotReady(format!("hold {id} is only partly placed: {error}"))))
    }

    pub async fn release_hold(&self, id: &str, deadline: Instant) -> Result<(), LogError> {
        let action = Action::ReleaseHold(id.into());
        let partly = |error: LogError| match error {
            LogError::NotSaved(refusal) => LogError::Unknown(refusal),
            other => other,
        };
        self.order_after_keyword(&action, deadline).await.map_err(partly)?;
        self.order(Index::Keyword, action, deadline).await.map(drop).map_err(partly)
    }

    /// The holds, by expiry.
    pub async fn holds(&self, deadline: Instant) -> Result<Vec<Hold>, Refusal> {
        let index = Index::Keyword;
        let mut holds = self.ask_leader(index, &GetHolds { index }, deadline).await.reply?;
        holds.sort_by_key(|hold| hold.expires);
        Ok(holds)
    }

    /// Gives an order to the dense and token sequencers. That they lack a hold is no error.
    async fn order_after_keyword(&self, action: &Action, deadline: Instant) -> Result<(), LogError> {
        let order = |index| self.order(index, action.clone(), deadline);
        let (dense, token) = tokio::join!(order(Index::Dense), order(Index::Token));
        let errors = [dense.err(), token.err()].into_iter().flatten();
        let errors = errors.filter(|error| *error != LogError::Rejected(Rejection::NotFound));
        errors.max_by_key(LogError::maybe_saved).map_or(Ok(()), Err)
    }
}
