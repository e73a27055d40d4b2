//! The conditions under which a run counts.

use serde::Serialize;
use tidemark_core::Index;

use super::{Period, Report, hard_cases, writes::WRITE_LIMIT_MS};
use crate::{
    plan::SEARCH_GOAL_MS,
    record::Tally,
    verify::{Quality, Share},
};

const LEAST_QUALITY: f64 = 0.95;
const DRAIN_LIMIT_SECONDS: f64 = 120.0;
/// Less than this is within the jitter of commits and merges.
const BACKLOG_LIMIT_MS: f64 = 250.0;
/// Replaced rows are kept for a minute, so the disk cannot level off before the middle third of such a run.
const STEADY_SECONDS: f64 = 180.0;
const DISK_GROWTH_LIMIT: f64 = 1.05;
const STEADY: &str = "compaction is steady (3 minutes or more, disk per document level within 5%)";
/// One search can lack most of its page, so a few pages say little.
const LEAST_JUDGED_HITS: usize = 1000;
const SAMPLED: &str = "the top 10 is judged on 1,000 hits or more";

#[derive(Serialize)]
pub struct Condition {
    pub name: &'static str,
    pub met: bool,
}

impl Report {
    /// The indexes whose writes must be prompt: all but one that is made to lag.
    fn prompt_indexes(&self) -> impl Iterator<Item = Index> {
        let disturbed = self.disturbance.as_ref().map(|disturbance| disturbance.index);
        Index::ALL.into_iter().filter(move |&index| Some(index) != disturbed && self.plan.traffic.writes > 0)
    }

    fn writes_are_prompt(&self, period: &Period) -> bool {
        self.prompt_indexes().all(|index| {
            period.acknowledged[index].p99_under(WRITE_LIMIT_MS)
                && period.searchable[index].p99_under(WRITE_LIMIT_MS)
        })
    }

    pub(super) fn keeps_up(&self, period: &Period) -> bool {
        period.searches.p99_under(SEARCH_GOAL_MS) && self.writes_are_prompt(period)
    }

    /// What keeps the run from counting, apart from being too short or too thinly checked.
    pub fn unmet_conditions(&self) -> Vec<&str> {
        let unmet = self.conditions.iter().filter(|condition| !condition.met).map(|condition| condition.name);
        unmet.filter(|name| ![STEADY, SAMPLED].contains(name)).collect()
    }
}

pub fn conditions(report: &Report, seconds: &[Tally]) -> Vec<Condition> {
    let (verification, measured) = (&report.verification, report.plan.measured());
    let no_backlog =
        |index| report.writes[index].backlog_growth_ms.is_some_and(|growth| growth < BACKLOG_LIMIT_MS);
    let level = report.costs.disk_growth.is_some_and(|growth| growth < DISK_GROWTH_LIMIT);
    let mut quality = verification.quality;
    let keyword_exact = quality.keyword_exact.value() == Some(1.0);
    // With few writes or narrow searches, no true neighbour may happen to be fresh. Every other figure must be there.
    let Quality { recall_unfiltered, recall_filtered, recall_fresh_queries, top_ten_overlap, .. } = quality;
    let is_judged = [recall_unfiltered, recall_filtered, recall_fresh_queries, top_ten_overlap]
        .iter()
        .all(|share| share.of > 0);
    let is_good = |share: &Share| share.value().is_none_or(|value| value >= LEAST_QUALITY);
    let mut conditions = hard_cases::conditions(&report.plan.traffic, seconds);
    conditions.extend(
        report
            .flood
            .iter()
            .map(|flood| ("the generator sent 90% of the flood", flood.sent >= 0.9 * flood.planned)),
    );
    if report.plan.overload().is_none() {
        conditions.push(("search p99 is under 200 ms", report.overall.searches.p99_under(SEARCH_GOAL_MS)));
    }
    conditions.extend([
        (
            "no promise is broken in the checked answers",
            verification.violations.total() == 0 && verification.answers_checked > 0,
        ),
        ("limits refuse only when they must", verification.staleness.needless_refusals == 0),
        ("all three fleets are running", report.plan.traffic.writes > 0),
        (
            "writes are acknowledged and searchable with p99 under 1 s",
            report.writes_are_prompt(&report.overall),
        ),
        ("no backlog grows", report.prompt_indexes().all(no_backlog)),
        ("keyword top 100 is exact", keyword_exact),
        (
            "recall and top 10 overlap are at least 0.95",
            is_judged
                && quality.named().iter().all(|(_, share)| is_good(share))
                && verification.recall_by_kind.values().all(is_good),
        ),
        (SAMPLED, top_ten_overlap.of >= LEAST_JUDGED_HITS),
        (STEADY, level && measured.end - measured.start >= STEADY_SECONDS),
    ]);
    conditions.extend(report.disturbance.iter().map(|disturbance| {
        (
            "the lagging index drains within 120 s",
            disturbance.drain_seconds.is_some_and(|time| time < DRAIN_LIMIT_SECONDS),
        )
    }));
    if report.plan.traffic.drift {
        conditions.push((
            "recall is at least 0.95 in every 10 s",
            verification.recall_by_window.iter().all(is_good),
        ));
    }
    conditions.into_iter().map(|(name, met)| Condition { name, met }).collect()
}
