//! Reports how stale each stage is, and enforces the staleness limit.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode, Stage, Stages};
use tidemark_core::{CommitStamp, Commits, Index, PerIndex, Timestamp};
use tokio::time::Instant;

use super::{Failure, Pin};
use crate::error::unavailable;

/// A request waits for fresher commits only if it misses its limit by less than this, and for no longer.
/// An index that is further behind rarely catches up within a deadline, and a prompt refusal is more use.
const FRESHNESS_WAIT: Duration = Duration::from_millis(1000);

/// The longest that a healthy index goes without a commit.
const IDLE_COMMIT_GAP_MS: u64 = 250;

/// What the shards said about a view.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    pub stamps: PerIndex<CommitStamp>,
    pub seals: Commits,
    pub missing_since: PerIndex<Option<Timestamp>>,
    pub left_out: PerIndex<u32>,
}

impl Evidence {
    /// Takes in one partition's share.
    pub fn note_missing(&mut self, missing_since: PerIndex<Option<Timestamp>>) {
        for (index, since) in missing_since.iter() {
            self.missing_since[index] = [self.missing_since[index], *since].into_iter().flatten().min();
        }
    }
}

impl Pin<'_> {
    /// The stages as of now, or a refusal if one of `bound` is past the limit. An answer is made from the
    /// last call of this, with no waiting in between.
    pub fn stages(&self, evidence: &Evidence, bound: &[Index]) -> Result<Stages, Failure> {
        let stages = self.cluster.waves.with_history(|history, now| {
            PerIndex::try_from_fn(|index| {
                let (stamp, missing_since) = (evidence.stamps[index], evidence.missing_since[index]);
                let staleness_ms = history.staleness_ms(index, &stamp, missing_since, now).ok_or(index)?;
                Ok(Stage {
                    commit: stamp.commit,
                    commit_time: stamp.time,
                    source_time: stamp.source_time,
                    missing_since,
                    staleness_ms,
                    deletes_through: evidence.seals[index],
                    left_out: evidence.left_out[index],
                })
            })
        });
        let stages = stages.map_err(|index: Index| {
            unavailable(format!(
                "this gateway has not yet seen the {index} index commit, so its staleness is unknown; try again, \
                 and check that it has a leader in /v1/status"
            ))
        })?;
        let Some(limit) = self.wanted.max_staleness_ms else { return Ok(stages) };
        let mut too_stale: Vec<_> =
            bound.iter().copied().filter(|&index| stages[index].staleness_ms > limit).collect();
        too_stale.sort_by_key(|&index| stages[index].staleness_ms);
        let Some(&stalest) = too_stale.last() else { return Ok(stages) };

        let staleness = stages[stalest].staleness_ms;
        let patience = FRESHNESS_WAIT.min((self.wanted.deadline - self.wanted.arrived) / 2);
        let may_freshen = too_stale.iter().all(|&index| self.wanted.at[index].is_none())
            && Duration::from_millis(staleness - limit) < FRESHNESS_WAIT
            && Instant::now() < self.wanted.arrived + patience;
        if may_freshen {
            return Err(Failure::Wait);
        }
        let cause = self.cause(stalest, evidence, limit);
        let message =
            format!("the {stalest} stage is {staleness} ms stale, over the limit of {limit} ms: {cause}");
        let error =
            ApiError { stages: Some(Box::new(stages)), ..ApiError::new(ErrorCode::TooStale, message) };
        Err(Failure::Final(error))
    }

    /// Why a stage is stale, and the remedy.
    fn cause(&self, index: Index, evidence: &Evidence, limit: u64) -> String {
        let stamp = evidence.stamps[index];
        let (clock_ahead, allowance, age, newest_age) = self.cluster.waves.with_history(|history, now| {
            let age = |stamp| history.age_ms(index, &stamp, now).unwrap_or(0);
            let allowance = history.allowance_ms(index, &stamp, evidence.missing_since[index]);
            (history.own_clock_ahead_ms(now), allowance, age(stamp), age(history.newest()[index]))
        });
        let complete = stamp.source_time.or(evidence.missing_since[index]);
        let upstream = complete.filter(|&complete| stamp.time.millis_since(complete) > age);
        match (clock_ahead, upstream) {
            (Some(ahead), _) => {
                format!("this gateway's clock is {ahead} ms ahead of the log nodes'. Set it, or use another gateway")
            }
            _ if allowance > limit / 2 && allowance > IDLE_COMMIT_GAP_MS => format!(
                "{allowance} ms of that allows for a writer's clock that is ahead, or log nodes' clocks that were \
                 set back. Set the clocks, and check that the writers in /v1/status are running"
            ),
            (_, Some(through)) if stamp.source_time.is_some() => format!(
                "its writers have delivered only through {through}. Let them catch up, or remove one that has \
                 stopped with DELETE /v1/indexes/{index}/writers/NAME"
            ),
            (_, Some(since)) => format!(
                "it lacks a document that another index has had since {since}. Let its writers catch up; GET \
                 /v1/indexes/{index}/missing lists what it lacks"
            ),
            _ if self.wanted.at[index].is_some() => {
                "`at` or `cursor` names an old commit. Search again without them, or raise `max_staleness_ms`".into()
            }
            _ if newest_age > limit.max(age / 2) && newest_age > 2 * IDLE_COMMIT_GAP_MS => format!(
                "the index has not committed for {newest_age} ms. Check that it has a leader in /v1/status"
            ),
            _ if age <= 2 * IDLE_COMMIT_GAP_MS => format!(
                "commits may be {IDLE_COMMIT_GAP_MS} ms apart, and take time to apply. Raise `max_staleness_ms`"
            ),
            _ => "the shards are behind in applying its saved commits. Slow its writers, or wait for `lag_ms` in \
                  /v1/status to fall"
                .into(),
        }
    }
}
