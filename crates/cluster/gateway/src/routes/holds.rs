//! Holds, which keep three commits readable for longer than the retention window.

use std::{collections::BTreeMap, time::Duration};

use futures::TryFutureExt;
use tidemark_api::{ApiError, ErrorCode, Hold, HoldList, HoldRequest};
use tidemark_core::{Commit, Commits};
use tidemark_log::LogError;
use tidemark_wire::{
    Refusal,
    log::{self, Owner, Rejection},
    shard::{HoldCosts, Progress, Room},
};
use tokio::time::{Instant, timeout};

use super::closure;
use crate::{
    audit::Audit,
    error::{check_at_most, from_log, not_found, overloaded, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    keys::{Key, Role},
    services::Services,
    view::{Seen, Views, Wanted},
};

const MAX_LABEL_BYTES: usize = 1024;
/// Ten years.
const MAX_TTL_SECONDS: u64 = 3653 * 24 * 3600;
/// Holds may keep as many bytes on a shard as all its other files take, or this many if that is more.
const LEAST_BUDGET_BYTES: u64 = 1 << 30;
const TIMEOUT: Duration = Duration::from_secs(5);

fn budget_bytes(shard: &Progress) -> u64 {
    shard.disk_bytes.saturating_sub(shard.held_bytes).max(LEAST_BUDGET_BYTES)
}

/// Past 1, the keys whose holds keep the most are refused new ones.
pub fn budget_used(shard: &Progress) -> f64 {
    shard.held_bytes as f64 / budget_bytes(shard) as f64
}

fn no_room(cause: &str) -> ApiError {
    let message = format!("{cause}; end holds that are no longer needed (GET /v1/holds), or add space");
    ApiError::new(ErrorCode::HoldBudget, message)
}

/// Whether the holds of `owner` keep an equal share of the held bytes, or more. Some owner's always do.
fn has_its_share(owner: &Owner, holds: &[(log::Hold, Option<u64>)]) -> bool {
    let mut bytes = BTreeMap::<_, u64>::new();
    for (hold, kept) in holds {
        *bytes.entry(&hold.owner).or_default() += kept.unwrap_or(0);
    }
    bytes.get(owner).is_some_and(|own| own.saturating_mul(bytes.len() as u64) >= bytes.values().sum())
}

fn owner(key: &Key) -> Owner {
    if key.is_token() { Owner::Token(key.name.clone()) } else { Owner::Key(key.name.clone()) }
}

/// The owner whose holds a key may see and end, or `None` for everyone.
fn scope(key: &Key) -> Option<Owner> {
    (!key.has_any(&[Role::Admin])).then(|| owner(key))
}

pub(super) fn described((hold, bytes): (log::Hold, Option<u64>)) -> Hold {
    let log::Hold { id, label, at, expires, owner, created } = hold;
    let owner = match owner {
        Owner::Key(name) => Some(name),
        Owner::Token(subject) => Some(format!("token:{subject}")),
        Owner::Unknown | Owner::Backup => None,
    };
    Hold { id, at, expires, label, owner, created, bytes, session: None }
}

impl Gateway {
    pub async fn place_hold(&self, key: &Key, request: HoldRequest) -> Result<Hold, ApiError> {
        let audit = Audit::begin("place hold", format!("for {} s", request.ttl_seconds));
        let services = self.services()?;
        services.views.known_numbering().await?;
        let session = request.session.unwrap_or_default();
        let place = services.views.numbered(request, |request| place(services, key, request));
        let hold = audit.around(place, |hold| format!("hold {} at {}", hold.id, hold.at)).await?;
        Ok(Hold { session: Some(session.merge(tidemark_api::Session(hold.at))), ..hold })
    }

    pub async fn holds(&self, key: &Key) -> Result<HoldList, ApiError> {
        let services = self.services()?;
        let numbering = services.views.known_numbering().await?;
        let holds = holds_with_bytes(services, scope(key)).await;
        // The bytes would show each change to a walled filing, and its size.
        let described =
            |(hold, bytes): (_, Option<_>)| described((hold, bytes.filter(|_| key.filter().is_none())));
        let holds =
            holds.map(|holds| HoldList { holds: holds.into_iter().map(described).collect(), session: None });
        let HoldList { holds, .. } = numbering.outward(holds)?;
        let newest = holds.iter().fold(Commits::default(), |newest, hold| newest.merge(hold.at));
        Ok(HoldList { holds, session: Some(tidemark_api::Session(newest)) })
    }

    pub async fn release_hold(&self, key: &Key, id: &str) -> Result<(), ApiError> {
        let audit = Audit::begin("end hold", format!("{id:?}"));
        let release = self.services()?.log.release_hold(id, scope(key), Instant::now() + SUBMIT_TIMEOUT);
        let release = release.map_err(|error| match error {
            LogError::Rejected(Rejection::NotFound) => {
                not_found("no hold that this key may end has this id; it may have expired")
            }
            error => from_log(error),
        });
        audit.around(release, |()| "done".into()).await
    }
}

async fn place(services: &Services, key: &Key, request: HoldRequest) -> Result<Hold, ApiError> {
    let Services { log, views, .. } = services;
    check_at_most("`label`", request.label.len(), MAX_LABEL_BYTES, "bytes")?;
    if !(1..=MAX_TTL_SECONDS).contains(&request.ttl_seconds) {
        return Err(ApiError::invalid(format!("`ttl_seconds` must be from 1 to {MAX_TTL_SECONDS}")));
    }
    let first = Commits::from_fn(|_| Commit(1));
    let seen = views.pass_within(SUBMIT_TIMEOUT).await?;
    // A closed cluster may hold revisions that a seal covered and that the writers have yet to replace. A hold would show
    // those after the opening.
    if let Some(closure) = seen.terms.closure {
        return Err(unavailable(closure::described(closure, seen.whole_by_clock).message));
    }
    let session = request.session.unwrap_or_default().0;
    seen.check_exists(session, session)?;
    seen.check_session_kept(session)?;
    let at = match request.at {
        Some(at) if at.reaches(&first) => {
            views.early_holds.check(&seen, at.keyword, Instant::now() + TIMEOUT).await?;
            at
        }
        Some(_) => return Err(ApiError::invalid("`at` names commit 0, but the first is 1")),
        None => {
            let readable = views.readable(first, Instant::now() + TIMEOUT).await.ok_or_else(|| {
                unavailable("some partition has no replica that answers; name `at`, or see /v1/status")
            })?;
            // A saved commit can be held before it is readable.
            readable.merge(session).merge(seen.terms.restored_at)
        }
    };
    check_open_through(views, &seen, at).await?;
    let owner = owner(key);
    check_hold_budget(services, &owner).await?;
    let ttl = Duration::from_secs(request.ttl_seconds);
    let hold = log.place_hold(owner, request.label, at, ttl, Instant::now() + SUBMIT_TIMEOUT).await;
    let hold = hold.map_err(|error| match error {
        LogError::NotSaved(Refusal::DiskFull) => ApiError::new(
            ErrorCode::HoldBudget,
            "a log node's disk is filling; bring back any shards that are down, or add space",
        ),
        LogError::Rejected(Rejection::CommitExpired { index, .. }) if request.at.is_none() => unavailable(format!(
            "the shards are so far behind in the {index} index that the log no longer keeps their commit; try \
             again when `lag_ms` in /v1/status has fallen"
        )),
        error => from_log(error),
    })?;
    Ok(described((hold, None)))
}

/// A hold outlasts a closure, so it must not be on a commit from one. That is known once a barrier has reached the
/// commit and still finds the cluster open. A closure that begins after that has only later commits.
async fn check_open_through(views: &Views, before: &Seen, at: Commits) -> Result<(), ApiError> {
    if before.has_terms_through(at.keyword) {
        return Ok(());
    }
    let seen = views.pass_within(SUBMIT_TIMEOUT).await?;
    if seen.terms.closure.is_some() || seen.terms.restored_at != before.terms.restored_at {
        return Err(unavailable("the cluster was closed while the hold was being placed; try again"));
    }
    seen.check_exists(at, Commits::default())?;
    match seen.has_terms_through(at.keyword) {
        true => Ok(()),
        false => Err(unavailable("the keyword commit to be held is still being saved; try again")),
    }
}

async fn check_hold_budget(services: &Services, owner: &Owner) -> Result<(), ApiError> {
    let wave = services.views.waves.latest();
    if wave.survey.reports().any(|shard| shard.room < Room::Holds) {
        return Err(no_room("a shard's disk is filling"));
    }
    let over = wave.survey.reports().find(|shard| budget_used(shard) > 1.0);
    let Some((held, budget)) = over.map(|shard| (shard.held_bytes, budget_bytes(shard))) else {
        return Ok(());
    };
    match has_its_share(owner, &holds_with_bytes(services, None).await?) {
        false => Ok(()),
        true => Err(no_room(&format!(
            "holds keep {held} bytes on a shard, over its budget of {budget}, and this key's keep their share"
        ))),
    }
}

/// An operator must be able to find and end holds while shards are down, so `bytes` may be absent.
async fn holds_with_bytes(
    Services { log, views, hold_listings, .. }: &Services,
    owner: Option<Owner>,
) -> Result<Vec<(log::Hold, Option<u64>)>, ApiError> {
    let _turn = timeout(2 * TIMEOUT, hold_listings.acquire())
        .await
        .map_err(|_| overloaded("too many listings of holds are waiting"))?;
    let holds = log.holds(owner, Instant::now() + TIMEOUT).await.map_err(|refusal| {
        unavailable(format!("the log could not list the holds ({refusal}); try again, and see /v1/status"))
    })?;
    let (call, wanted) =
        (&HoldCosts { holds: holds.iter().map(|hold| hold.at).collect() }, Wanted::within(TIMEOUT));
    let costs = match holds.is_empty() {
        true => None,
        false => views.pinned(&wanted, |pin| async move { pin.ask_all(call).await }).await.ok(),
    };
    let bytes = |place: usize| costs.as_ref().map(|costs| costs.iter().map(|shares| shares[place]).sum());
    Ok(holds.into_iter().enumerate().map(|(place, hold)| (hold, bytes(place))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn past_the_budget_only_the_keys_that_keep_their_share_are_refused() {
        let owner = |name: &str| Owner::Key(name.into());
        let hold = |(name, bytes)| {
            let (id, label, at, expires) = Default::default();
            (log::Hold { id, label, at, expires, owner: owner(name), created: None }, Some(bytes))
        };
        let holds = [("greedy", 600), ("greedy", 600), ("modest", 700)].map(hold);
        let refused = |name, holds| has_its_share(&owner(name), holds);
        assert_eq!(["greedy", "modest", "new"].map(|name| refused(name, &holds)), [true, false, false]);
        assert!(refused("modest", &holds[2..]));
    }
}
