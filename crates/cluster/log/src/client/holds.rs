//! Holds, which span the three sequencers.
//!
//! A hold exists only while all three have it. A call that fails half way leaves a part, which is never
//! listed, and which a sweep releases. A sweep takes only parts that it also saw a minute earlier, and a
//! placement succeeds only if it finishes within half that time, so no acknowledged hold is ever swept.

use std::{collections::BTreeSet, time::Duration};

use futures::future;
use tidemark_core::{Commits, Index};
use tidemark_wire::{
    Refusal,
    log::{Action, GetHolds, Hold, Owner, Rejection},
};
use tokio::time::{Instant, sleep};

use super::{LogClient, LogError};

const PLACEMENT_TIME: Duration = Duration::from_secs(30);
const SWEEP_INTERVAL: Duration = PLACEMENT_TIME.saturating_mul(2);

impl LogClient {
    /// Keeps the commits `at` readable for at least `ttl`.
    pub async fn place_hold(
        &self,
        owner: Owner,
        label: String,
        at: Commits,
        ttl: Duration,
        deadline: Instant,
    ) -> Result<Hold, LogError> {
        let deadline = deadline.min(Instant::now() + PLACEMENT_TIME);
        let id = format!("{:032x}", self.env.random_id());
        let ttl_ms = u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX);
        let action =
            Action::PlaceHold { id: id.clone(), label: label.clone(), at, ttl_ms, owner: owner.clone() };
        let outcomes =
            future::join_all(Index::ALL.map(|index| self.order(index, action.clone(), deadline))).await;
        // One index that certainly lacks it is enough to say that there is no hold.
        let error = match outcomes
            .iter()
            .filter_map(|outcome| outcome.as_ref().err())
            .min_by_key(|e| e.maybe_saved())
        {
            Some(error) => error.clone(),
            None if Instant::now() > deadline => LogError::Unknown(Refusal::DeadlinePassed),
            None => {
                let placed = outcomes.iter().flatten().map(|stamp| stamp.time).min().unwrap_or_default();
                return Ok(Hold {
                    id,
                    label,
                    at,
                    expires: placed.plus_millis(ttl_ms),
                    owner,
                    created: Some(placed),
                });
            }
        };
        let _ = self.release_hold(&id, None, deadline).await;
        Err(error)
    }

    /// Succeeds once any sequencer has let go of the hold, which ends it. With `owner`, another's hold is not found.
    pub async fn release_hold(
        &self,
        id: &str,
        owner: Option<Owner>,
        deadline: Instant,
    ) -> Result<(), LogError> {
        let release =
            |index| self.order(index, Action::ReleaseHold { id: id.into(), owner: owner.clone() }, deadline);
        let errors: Vec<_> =
            future::join_all(Index::ALL.map(release)).await.into_iter().filter_map(Result::err).collect();
        if errors.len() < Index::ALL.len() {
            return Ok(());
        }
        let weight = |error: &LogError| (*error == Rejection::NotFound.into(), error.maybe_saved());
        errors.into_iter().max_by_key(weight).map_or(Ok(()), Err)
    }

    /// One owner's holds, or everyone's, by expiry.
    pub async fn holds(&self, owner: Option<Owner>, deadline: Instant) -> Result<Vec<Hold>, Refusal> {
        let (mut whole, _) = self.holds_and_parts(&owner, deadline).await?;
        whole.sort_by_key(|hold| hold.expires);
        Ok(whole)
    }

    /// Releases the parts of holds that failed calls leave behind, whenever `is_on_duty`.
    pub(crate) async fn sweep_holds(self, is_on_duty: impl Fn() -> bool) {
        let mut seen = BTreeSet::new();
        loop {
            sleep(SWEEP_INTERVAL).await;
            if is_on_duty()
                && let Ok((_, parts)) = self.holds_and_parts(&None, Instant::now() + PLACEMENT_TIME).await
            {
                for id in parts.intersection(&seen) {
                    let _ = self.release_hold(id, None, Instant::now() + PLACEMENT_TIME).await;
                }
                seen = parts;
            }
        }
    }

    /// The holds that every sequencer has, and the ids of those that only some have.
    async fn holds_and_parts(
        &self,
        owner: &Option<Owner>,
        deadline: Instant,
    ) -> Result<(Vec<Hold>, BTreeSet<String>), Refusal> {
        let list = |index| async move {
            self.ask_leader(index, &GetHolds { index, owner: owner.clone() }, deadline).await.reply
        };
        let mut all = future::try_join_all(Index::ALL.map(list)).await?.concat();
        all.sort_by(|a, b| (&a.id, a.expires).cmp(&(&b.id, b.expires)));
        let (whole, parts): (Vec<_>, Vec<_>) =
            all.chunk_by(|a, b| a.id == b.id).partition(|copies| copies.len() == Index::ALL.len());
        let parts = parts.iter().map(|copies| copies[0].id.clone()).collect();
        Ok((whole.iter().map(|copies| copies[0].clone()).collect(), parts))
    }
}
