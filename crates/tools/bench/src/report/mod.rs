//! A run's figures, and whether it counts.

mod costs;
mod hard_cases;
mod print;
mod verdict;
mod writes;

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;
use tidemark_core::PerIndex;
use tidemark_workload::{Corpus, QueryKind};

pub use self::print::{shares, spread};
use self::{
    costs::Costs,
    verdict::Condition,
    writes::{Disturbance, Writes},
};
use crate::{
    latency::{Latency, Summary},
    plan::{Plan, Seconds},
    record::{Findings, Run, Searches, Tally},
    verify::{Verification, verify},
};

const REPORT_VERSION: u32 = 1;

#[derive(Serialize)]
pub struct Report {
    version: u32,
    plan: Plan,
    overall: Period,
    /// One for each offered rate.
    steps: Vec<Period>,
    windows: Vec<Period>,
    /// The runs of seconds, since the end of the warm-up, in each of which p99 missed the goal.
    slow_spells: Vec<Range<usize>>,
    kinds: BTreeMap<QueryKind, Summary>,
    pages: Summary,
    peak_paged_commits: usize,
    generator_lateness: Summary,
    misses: Findings,
    flood: Option<FloodRates>,
    /// The searches of the minute that begins as the calm ends.
    upset_minute: Tally,
    short_lists: u64,
    answers_with_left_out: u64,
    writes: PerIndex<Writes>,
    disturbance: Option<Disturbance>,
    costs: Costs,
    pub verification: Verification,
    conditions: Vec<Condition>,
    counts: bool,
}

/// Searches a second of the key that floods.
#[derive(Serialize)]
struct FloodRates {
    planned: f64,
    sent: f64,
    answered: f64,
}

impl FloodRates {
    fn new(run: &Run) -> Option<Self> {
        let (planned, during) = run.plan.flood()?;
        let rate = |count: fn(&Searches) -> u64| {
            run.searches.iter().map(count).sum::<u64>() as f64 / (during.end - during.start)
        };
        Some(Self { planned, sent: rate(|part| part.flood.sent), answered: rate(|part| part.flood.answered) })
    }
}

/// The figures of some whole windows.
#[derive(Serialize)]
struct Period {
    /// Since the end of the warm-up.
    start_seconds: Seconds,
    offered_rate: f64,
    answered_rate: f64,
    searches: Summary,
    too_stale: u64,
    max_staleness_ms: u64,
    acknowledged: PerIndex<Summary>,
    searchable: PerIndex<Summary>,
}

impl Period {
    fn new(run: &Run, during: Range<Seconds>) -> Self {
        let inside: Vec<bool> = run.plan.windows().map(|window| during.contains(&window.start)).collect();
        let windows = || {
            run.searches
                .iter()
                .flat_map(|part| part.windows.iter().zip(&inside))
                .filter(|(_, inside)| **inside)
                .map(|(window, _)| window)
        };
        let searches = windows().map(|window| &window.latency).sum::<Latency>().summary();
        let rates: Vec<f64> = run
            .plan
            .windows()
            .filter(|window| during.contains(&window.start))
            .map(|window| run.plan.search_rate(window.start))
            .collect();
        Self {
            start_seconds: during.start - run.plan.measured().start,
            offered_rate: rates.iter().sum::<f64>() / rates.len() as f64,
            answered_rate: (searches.count - searches.misses) as f64 / (during.end - during.start),
            searches,
            too_stale: windows().map(|window| window.too_stale).sum(),
            max_staleness_ms: windows().map(|window| window.max_staleness_ms).max().unwrap_or(0),
            acknowledged: PerIndex::from_fn(|index| writes::acknowledged(run, index, &during)),
            searchable: PerIndex::from_fn(|index| writes::searchable(run, index, &during)),
        }
    }
}

fn slow_spells(seconds: &[Tally]) -> Vec<Range<usize>> {
    let mut spells: Vec<Range<usize>> = Vec::new();
    for (second, tally) in seconds.iter().enumerate() {
        if tally.misses_goal() {
            match spells.last_mut().filter(|spell| spell.end == second) {
                Some(spell) => spell.end += 1,
                None => spells.push(second..second + 1),
            }
        }
    }
    spells
}

impl Report {
    /// Takes a while: it verifies the answers.
    pub fn new(corpus: &Corpus, run: &Run) -> Self {
        let (plan, parts) = (&run.plan, || run.searches.iter());
        let merged = |latency: fn(&Searches) -> &Latency| parts().map(latency).sum::<Latency>().summary();
        let mut misses = Findings::default();
        parts().for_each(|part| misses.merge(&part.misses));
        let overall = Period::new(run, plan.measured());
        let pages = merged(|part| &part.pages);
        let of_kind = |kind| parts().filter_map(|part| part.kinds.get(kind)).sum::<Latency>().summary();
        let other_answers = pages.count - pages.misses + parts().map(|part| part.flood.answered).sum::<u64>();
        let other_rate = other_answers as f64 / (plan.measured().end - plan.measured().start);
        let seconds = run.seconds();
        let mut report = Self {
            version: REPORT_VERSION,
            plan: plan.clone(),
            steps: (0..plan.traffic.searches.len()).map(|step| Period::new(run, plan.step(step))).collect(),
            windows: plan.windows().map(|window| Period::new(run, window)).collect(),
            slow_spells: slow_spells(&seconds),
            kinds: parts().flat_map(|part| part.kinds.keys()).map(|kind| (*kind, of_kind(kind))).collect(),
            pages,
            peak_paged_commits: parts().map(|part| part.peak_paged_commits).max().unwrap_or(0),
            generator_lateness: merged(|part| &part.lateness),
            misses,
            flood: FloodRates::new(run),
            upset_minute: hard_cases::upset_minute(&plan.traffic, &seconds),
            short_lists: parts().map(|part| part.short_lists).sum(),
            answers_with_left_out: parts().map(|part| part.with_left_out).sum(),
            writes: PerIndex::from_fn(|index| Writes::new(run, index)),
            disturbance: Disturbance::new(run),
            costs: Costs::new(run, overall.answered_rate + other_rate),
            overall,
            verification: verify(corpus, run),
            conditions: Vec::new(),
            counts: false,
        };
        report.conditions = verdict::conditions(&report, &seconds);
        report.counts = report.conditions.iter().all(|condition| condition.met);
        report
    }
}
