//! Holds, which keep three commits readable for longer than the retention window.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode, Hold, HoldList, HoldRequest};
use tidemark_core::{Commit, Commits};
use tidemark_log::LogError;
use tidemark_wire::{
    Refusal,
    log::{self, Rejection},
    shard::{HoldCosts, Progress, Room},
};
use tokio::time::Instant;

use crate::{
    cluster::Cluster,
    error::{check_at_most, from_log, not_found, unavailable},
    shards::Pace,
    view::Wanted,
    write::SUBMIT_TIMEOUT,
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

/// Past 1, new holds are refused.
pub fn budget_used(shard: &Progress) -> f64 {
    shard.held_bytes as f64 / budget_bytes(shard) as f64
}

fn check_budget(shard: &Progress) -> Result<(), ApiError> {
    let budget = budget_bytes(shard);
    let cause = if shard.room < Room::Holds {
        "a shard's disk is filling".into()
    } else if shard.held_bytes > budget {
        format!("holds keep {} bytes on a shard, over its budget of {budget}", shard.held_bytes)
    } else {
        return Ok(());
    };
    let message = format!("{cause}; end holds that are no longer needed (GET /v1/holds), or add space");
    Err(ApiError::new(ErrorCode::HoldBudget, message))
}

fn described(hold: log::Hold, bytes: Option<u64>) -> Hold {
    Hold { id: hold.id, at: hold.at, expires: hold.expires, label: hold.label, bytes }
}

impl Cluster {
    pub async fn place_hold(&self, request: HoldRequest) -> Result<Hold, ApiError> {
        check_at_most("`label`", request.label.len(), MAX_LABEL_BYTES, "bytes")?;
        if !(1..=MAX_TTL_SECONDS).contains(&request.ttl_seconds) {
            return Err(ApiError::invalid(format!("`ttl_seconds` must be from 1 to {MAX_TTL_SECONDS}")));
        }
        let first = Commits::from_fn(|_| Commit(1));
        let at = match request.at {
            Some(at) if at.reaches(&first) => at,
            Some(_) => return Err(ApiError::invalid("`at` names commit 0, but the first is 1")),
            None => self.readable(first, Instant::now() + TIMEOUT).await.ok_or_else(|| {
                unavailable("some partition has no replica that answers; name `at`, or see /v1/status")
            })?,
        };
        self.waves.latest().survey.reports().try_for_each(check_budget)?;
        let ttl = Duration::from_secs(request.ttl_seconds);
        let hold = self.log.place_hold(request.label, at, ttl, Instant::now() + SUBMIT_TIMEOUT).await;
        let hold = hold.map_err(|error| match error {
            LogError::NotSaved(Refusal::DiskFull) => ApiError::new(
                ErrorCode::HoldBudget,
                "a log node's disk is filling; bring back any shards that are down, or add space",
            ),
            error => from_log(error),
        })?;
        Ok(described(hold, None))
    }

    /// An operator must be able to find and end holds while shards are down, so `bytes` may be absent.
    pub async fn holds(&self) -> Result<HoldList, ApiError> {
        let holds = self.log.holds(Instant::now() + TIMEOUT).await.map_err(|refusal| {
            unavailable(format!(
                "the log could not list the holds ({refusal}); try again, and see /v1/status"
            ))
        })?;
        let (call, wanted) =
            (&HoldCosts { holds: holds.iter().map(|hold| hold.at).collect() }, Wanted::within(TIMEOUT));
        let costs = match holds.is_empty() {
            true => None,
            false => {
                self.pinned(&wanted, |pin| async move { pin.ask_all(call, Pace::Slow).await }).await.ok()
            }
        };
        let bytes = |place: usize| costs.as_ref().map(|costs| costs.iter().map(|shares| shares[place]).sum());
        Ok(HoldList {
            holds: holds.into_iter().enumerate().map(|(place, hold)| described(hold, bytes(place))).collect(),
        })
    }

    pub async fn release_hold(&self, id: &str) -> Result<(), ApiError> {
        self.log.release_hold(id, Instant::now() + SUBMIT_TIMEOUT).await.map_err(|error| match error {
            LogError::Rejected(Rejection::NotFound) => not_found("no hold has this id; it may have expired"),
            error => from_log(error),
        })
    }
}
