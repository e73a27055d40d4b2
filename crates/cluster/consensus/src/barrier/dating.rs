//! Tells how far an index had got at a recent instant, so that all gateways put their requests in the same order. No I/O.
//!
//! A commit counts from when a quorum of the voters had applied it, since only then can it be acknowledged. Each voter
//! remembers when it applied its recent commits, and a barrier can ask for their ages. So no clocks are compared, and
//! the answer is as exact as a round trip, however long the caller was cut off before it could ask.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, ReadTerms};
use tidemark_wire::Address;
use tokio::time::Instant;

use crate::roster::Roster;

/// Over two minutes of the busiest index, which is longer than clients wait for an answer.
const REMEMBERED_COMMITS: usize = 8192;

/// A time in an index's history: its newest commit then, and how long ago that had been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogTime {
    pub commit: Commit,
    pub age: Duration,
}

/// When one voter applied its recent commits.
#[derive(Default)]
pub(crate) struct AppliedTimes {
    /// The newest commit, once it has begun to remember.
    newest: Option<Commit>,
    /// Oldest first.
    times: VecDeque<(Commit, Instant)>,
}

impl AppliedTimes {
    /// Begins to remember the commits after `newest`, if it has not yet. A voter must be ready first, since until then it
    /// replays commits that it may have applied long ago.
    pub fn begin(&mut self, newest: Commit) {
        self.newest.get_or_insert(newest);
    }

    pub fn note(&mut self, commit: Commit) {
        if self.newest.is_some_and(|newest| newest < commit) {
            self.newest = Some(commit);
            self.times.push_back((commit, Instant::now()));
        }
        if self.times.len() > REMEMBERED_COMMITS {
            self.times.pop_front();
        }
    }

    /// The commits that have been the newest during the last `span`, with their ages.
    pub fn recent(&self, span: Duration) -> Vec<LogTime> {
        let now = Instant::now();
        let first = self.times.partition_point(|(_, applied)| now - *applied > span).saturating_sub(1);
        self.times.range(first..).map(|&(commit, applied)| LogTime { commit, age: now - applied }).collect()
    }
}

/// One voter's [`AppliedTimes::recent`], as of some instant during `call`.
pub(crate) struct Report {
    pub call: Range<Instant>,
    pub recent: Vec<LogTime>,
}

impl Report {
    /// How far the voter was at `instant`, if it answered at `answered`.
    fn at(&self, instant: Instant, answered: Instant) -> Option<LogTime> {
        // One of these is zero.
        let (before, after) = (answered - instant, instant - answered);
        let LogTime { commit, age } = *self.recent.iter().rfind(|it| it.age >= before)?;
        Some(LogTime { commit, age: (age - before).saturating_add(after) })
    }
}

/// What one barrier has shown of an index's recent past.
pub struct Dating {
    pub started: Instant,
    pub terms: ReadTerms,
    pub(crate) newest: Commit,
    pub(crate) roster: Arc<Roster>,
    pub(crate) reports: BTreeMap<Address, Report>,
}

impl Dating {
    /// The index had got at least this far at `instant`. It is absent if too few voters remember that time.
    pub fn at_least(&self, instant: Instant) -> Option<LogTime> {
        self.reached_by_quorum(|report| report.and_then(|it| it.at(instant, it.call.end)))
    }

    /// The index had got no further than this at `instant`, which must not be after `started`.
    pub fn at_most(&self, instant: Instant) -> LogTime {
        let unknown = LogTime { commit: self.newest, age: Duration::MAX };
        self.reached_by_quorum(|report| report.and_then(|it| it.at(instant, it.call.start)).or(Some(unknown)))
            .unwrap_or(unknown)
    }

    /// A commit that had certainly been made by `instant`, if perhaps not yet applied by a quorum.
    pub fn made_by(&self, instant: Instant) -> Commit {
        let applied = self.reports.values().filter_map(|it| it.at(instant, it.call.end));
        applied.map(|time| time.commit).max().unwrap_or_default()
    }

    fn reached_by_quorum(&self, reached: impl Fn(Option<&Report>) -> Option<LogTime>) -> Option<LogTime> {
        let of = |voter: &Address| reached(self.reports.get(voter));
        let has_quorum = |time: &LogTime| self.roster.is_quorum(|voter| of(voter) >= Some(*time));
        self.roster.voters().iter().filter_map(of).filter(has_quorum).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::nodes;

    fn time(commit: u64, age_ms: u64) -> LogTime {
        LogTime { commit: Commit(commit), age: Duration::from_millis(age_ms) }
    }

    /// The bounds of the instant 500 ms before a barrier whose calls took 4 ms.
    fn bounds(reports: &[(&str, &[LogTime])]) -> (Option<LogTime>, LogTime) {
        let instant = Instant::now();
        let started = instant + Duration::from_millis(500);
        let call = started..started + Duration::from_millis(4);
        let report = |recent: &[LogTime]| Report { call: call.clone(), recent: recent.into() };
        let dating = Dating {
            started,
            terms: ReadTerms::default(),
            newest: Commit(9),
            roster: Arc::new(Roster::of(nodes("abc"))),
            reports: reports.iter().map(|&(voter, recent)| (voter.into(), report(recent))).collect(),
        };
        (dating.at_least(instant), dating.at_most(instant))
    }

    #[test]
    fn an_instant_long_past_is_dated_to_within_a_round_trip() {
        let recent = &[time(5, 600), time(6, 510), time(9, 20)];
        assert_eq!(bounds(&[("a", recent), ("b", recent)]), (Some(time(6, 6)), time(6, 10)));
    }

    #[test]
    fn a_commit_that_one_voter_had_applied_is_in_doubt_until_all_have_answered() {
        let (ahead, behind) = (&[time(5, 600), time(6, 510)], &[time(5, 600), time(6, 20)]);
        assert_eq!(bounds(&[("a", ahead), ("b", behind)]), (Some(time(5, 96)), time(6, 10)));
        assert_eq!(bounds(&[("a", ahead), ("b", behind), ("c", behind)]), (Some(time(5, 96)), time(5, 100)));
    }

    #[test]
    fn a_voter_that_has_restarted_since_may_have_applied_anything() {
        let (low, high) = bounds(&[("a", &[time(5, 600), time(9, 20)]), ("b", &[time(9, 10)])]);
        assert_eq!((low, high.commit), (None, Commit(9)));
    }

    #[tokio::test(start_paused = true)]
    async fn commits_that_are_replayed_at_a_start_get_no_times() {
        let mut times = AppliedTimes::default();
        times.note(Commit(4));
        times.begin(Commit(5));
        for commit in 6..9 {
            tokio::time::advance(Duration::from_millis(20)).await;
            times.note(Commit(commit));
        }
        assert_eq!(times.recent(Duration::MAX)[0], time(6, 40));
        assert_eq!(times.recent(Duration::from_millis(30)), [time(6, 40), time(7, 20), time(8, 0)]);
    }
}
