//! Reports each stage, compares it with the limit, and finds the cause and the remedy for a refusal.

use tidemark_api::{ApiError, ErrorCode, Stage, Stages};
use tidemark_core::{Index, PerIndex, limits::MAX_TOLERATED_MISSING};
use tidemark_wire::log::{LOST_WRITES, RESTORED_BACKUP};

use super::{
    evidence::Evidence,
    history::{History, Now},
};

/// An index that misses a limit by more than this rarely catches up within a deadline, and a prompt refusal is
/// more use than a wait.
const NEAR_MISS_MS: u64 = 1000;
/// An index that is staler than this is not between commits or leaders, but behind. Waiting for it would hold up
/// every search with a limit at the moment when the index passes that limit.
const BEHIND_MS: u64 = 3000;

/// The longest that a healthy index goes without a commit.
const IDLE_COMMIT_GAP_MS: u64 = 250;

pub enum Verdict {
    Answer(Stages),
    /// A little later the commits will be fresher, or their age better known.
    Wait,
    /// This stage is the furthest past the limit.
    TooStale(Index, Stages),
    /// This gateway cannot tell this index's staleness yet.
    Unknown(Index),
}

/// One request's limit, and what is known at one moment.
pub struct Judge<'a> {
    pub history: &'a History,
    pub now: Now,
    pub evidence: &'a Evidence,
    pub max_staleness_ms: Option<u64>,
    /// The indexes whose commit the request names, so that no fresher one will do.
    pub is_named: PerIndex<bool>,
    /// For fresher commits, which a request does only in its first moments.
    pub has_time_to_wait: bool,
}

impl Judge<'_> {
    /// The limit applies to the stages in `bound`. Those also count the age of the other stages' commits, since they may
    /// lack a document that another index has saved after its pinned commit.
    pub fn verdict(&self, bound: &[Index]) -> Verdict {
        if self.history.is_settling(self.now) {
            return Verdict::Wait;
        }
        let mut stages = match PerIndex::try_from_fn(|index| self.stage(index).ok_or(index)) {
            Ok(stages) => stages,
            Err(index) => return Verdict::Unknown(index),
        };
        if let Some((age, _)) = self.oldest_unbound(bound) {
            for &index in bound {
                stages[index].staleness_ms = stages[index].staleness_ms.max(age);
            }
        }
        let limit = self.max_staleness_ms.unwrap_or(u64::MAX);
        let too_stale = || bound.iter().copied().filter(|&index| stages[index].staleness_ms > limit);
        let Some(stalest) = too_stale().max_by_key(|&index| stages[index].staleness_ms) else {
            return Verdict::Answer(stages);
        };
        let may_freshen = too_stale().all(|index| !self.is_named[index])
            && stages[stalest].staleness_ms < (limit + NEAR_MISS_MS).min(BEHIND_MS);
        if may_freshen && self.has_time_to_wait { Verdict::Wait } else { Verdict::TooStale(stalest, stages) }
    }

    /// The age and index of the oldest commit outside `bound`. A stage that is known has a known age.
    fn oldest_unbound(&self, bound: &[Index]) -> Option<(u64, Index)> {
        let unbound = self.evidence.stamps.iter().filter(|(index, _)| !bound.contains(index));
        unbound.filter_map(|(index, stamp)| Some((self.history.age_ms(index, stamp, self.now)?, index))).max()
    }

    fn stage(&self, index: Index) -> Option<Stage> {
        let Self { history, evidence, now, .. } = *self;
        let (stamp, counted) = (evidence.stamps[index], evidence.counted_gap(index));
        Some(Stage {
            commit: stamp.commit,
            commit_time: stamp.time,
            source_time: stamp.source_time,
            missing_since: evidence.missing_since(index),
            staleness_ms: history.staleness_ms(index, &stamp, counted.map(|gap| gap.since), now)?,
            deletes_through: evidence.seals[index],
            left_out: evidence.left_out.map(|left_out| left_out[index]),
        })
    }

    pub fn refusal(&self, index: Index, stages: Stages) -> ApiError {
        let (staleness, limit) = (stages[index].staleness_ms, self.max_staleness_ms.unwrap_or(u64::MAX));
        let is_fresh_itself = self.stage(index).is_some_and(|stage| stage.staleness_ms <= limit);
        let cause = match self.oldest_unbound(&[index]).filter(|_| is_fresh_itself) {
            Some((age, other)) => format!(
                "it may lack what the {other} index has saved since its readable commit, which is {age} ms old. Check \
                 that index's leader and `lag_ms` in /v1/status, or raise `max_staleness_ms`"
            ),
            None => self.cause(index, limit),
        };
        let message =
            format!("the {index} stage is {staleness} ms stale, over the limit of {limit} ms: {cause}");
        ApiError { stages: Some(Box::new(stages)), ..ApiError::new(ErrorCode::TooStale, message) }
    }

    /// Why a stage is stale, and the remedy.
    fn cause(&self, index: Index, limit: u64) -> String {
        let Self { history, evidence, now, .. } = *self;
        let (stamp, gap) = (evidence.stamps[index], evidence.counted_gap(index));
        let age_of = |stamp| history.age_ms(index, &stamp, now).unwrap_or(0);
        let (age, newest_age) = (age_of(stamp), age_of(history.newest()[index]));
        let allowance = history.allowance_ms(index, &stamp, gap.map(|gap| gap.since));
        // Writers that are behind explain the documents that they have yet to deliver.
        let source_time = stamp.source_time.filter(|&through| gap.is_none_or(|gap| through <= gap.since));
        let trails = |time| stamp.time.millis_since(time) > age;

        if stamp.source_time == Some(Default::default()) {
            format!(
                "nothing says how far its writers have come. If /v1/status lists {LOST_WRITES} among them, have them \
                 deliver again, and an admin then run `tidemark staleness accept-loss`"
            )
        } else if let Some(ahead) = history.own_clock_ahead_ms(now) {
            format!(
                "this gateway's clock is {ahead} ms ahead of the log nodes'. Set it, or use another gateway"
            )
        } else if allowance > limit / 2 && allowance > IDLE_COMMIT_GAP_MS {
            format!(
                "{allowance} ms of that allows for a writer's clock that is ahead, or log nodes' clocks that were set \
                 back. Set the clocks, and check that the writers in /v1/status are running"
            )
        } else if let Some(through) = source_time.filter(|&through| trails(through)) {
            format!(
                "its writers have delivered only through {through}. Let them catch up, or remove one that has \
                 stopped with DELETE /v1/indexes/{index}/writers/NAME. After a restore, the backup counts as the \
                 writer {RESTORED_BACKUP}"
            )
        } else if let Some(gap) = gap.filter(|gap| trails(gap.since)) {
            let edits = match (stamp.source_time, index) {
                (Some(_), _) => "",
                (None, Index::Keyword) => ". With no watermark, lacking the newest revision counts too",
                (None, _) => {
                    ". With no watermark and `same_revision`, lacking the newest revision counts too, and \
                     POST /v1/indexes/keyword/changes shows each filing's revisions"
                }
            };
            format!(
                "it lacks {}, which another index has had since {}. Deliver it to the {index} index, \
                 seal it, or have an admin waive it with `tidemark staleness waive`. Meanwhile a search can set \
                 `tolerate_missing` (up to {MAX_TOLERATED_MISSING}); GET /v1/indexes/{index}/missing lists all that it lacks{edits}",
                gap.id.as_ref().map_or("a document".into(), |id| format!("the document {id:?}")),
                gap.since
            )
        } else if self.is_named[index] {
            "`at` or `cursor` names an old commit. Search again without them, or raise `max_staleness_ms`"
                .into()
        } else if let Some(ahead) = history.jump_ms(index, now) {
            format!(
                "the log nodes' clocks have jumped {ahead} ms ahead of commit times. If they are right, commit times \
                 follow within 20 s once all of them agree; if not, set them"
            )
        } else if newest_age > limit.max(age / 2) && newest_age > 2 * IDLE_COMMIT_GAP_MS {
            format!(
                "the index has not committed for {newest_age} ms. Check that it has a leader in /v1/status"
            )
        } else if age <= 2 * IDLE_COMMIT_GAP_MS {
            format!(
                "commits may be {IDLE_COMMIT_GAP_MS} ms apart, and take time to apply. Raise `max_staleness_ms`"
            )
        } else {
            "the shards are behind in applying its saved commits. Slow its writers, or wait for `lag_ms` in \
             /v1/status to fall"
                .into()
        }
    }
}
