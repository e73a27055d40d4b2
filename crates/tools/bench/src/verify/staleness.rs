//! Compares reported staleness and deletes with what the writers know.
//!
//! A view's true lag is the age of the oldest event that it lacks. Without watermarks the cluster cannot know
//! that; it must then report the age of the oldest new document that another index has and this one lacks.

use std::collections::BTreeMap;

use serde::Serialize;
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_workload::Block;

use super::{clocks::Clocks, history::History};
use crate::{
    latency::{Latency, Summary},
    plan::{STALENESS_LIMIT_MS, Seconds},
    record::{Batch, Findings, Observation, Run},
};

/// Times are reported in whole milliseconds.
const ROUNDING: Seconds = 0.002;
/// A watermark trails its source by a writer's tick and a commit, so a refusal this close to the limit is fair.
const REFUSAL_MARGIN: Seconds = 1.0;

#[derive(Debug, Default, Serialize)]
pub struct Staleness {
    pub answers_checked: u64,
    pub refusals_checked: u64,
    /// Refusals of searches whose views were well within the limit.
    pub needless_refusals: u64,
    pub max_true_lag_ms: f64,
    pub clock_difference_ms: Option<f64>,
    /// How much more than the true lag was reported, in the stalest stage.
    pub overstated: Summary,
}

/// One index's batches, in the orders that the checks search them in.
struct Deliveries<'a> {
    by_writer: Vec<Vec<&'a Batch>>,
    /// For each part, times of acknowledgement, each with its highest commit by then. Every batch has a delete.
    deletes: Vec<Vec<(Seconds, Commit)>>,
}

impl<'a> Deliveries<'a> {
    fn new(run: &'a Run, index: Index) -> Self {
        let writers = run.plan.traffic.writers;
        let mut by_writer = vec![Vec::new(); writers as usize];
        run.batches[index].iter().for_each(|batch| by_writer[(batch.first.0 % writers) as usize].push(batch));
        let mut deletes = vec![Vec::new(); run.searches.len()];
        for batch in &run.batches[index] {
            deletes[run.part_of(batch)].push((batch.acknowledged, batch.first_possible_delete()));
        }
        for part in &mut deletes {
            part.sort_by(|a, b| a.0.total_cmp(&b.0));
            (1..part.len()).for_each(|place| part[place].1 = part[place].1.max(part[place - 1].1));
        }
        Self { by_writer, deletes }
    }

    /// Each writer's first batch that `commit` certainly lacks.
    fn missing(&self, commit: Commit) -> impl Iterator<Item = &'a Batch> {
        let may_have = move |batch: &&Batch| batch.first_possible_commit() <= commit;
        self.by_writer
            .iter()
            .filter_map(move |batches| batches.get(batches.partition_point(may_have)).copied())
    }

    /// `time` gives one moment by each part's clock.
    fn deletes_acknowledged_by(&self, time: impl Fn(usize) -> Seconds) -> Commit {
        let newest = self.deletes.iter().enumerate().filter_map(|(part, deletes)| {
            let time = time(part);
            deletes[..deletes.partition_point(|delete| delete.0 < time)].last()
        });
        newest.map(|delete| delete.1).max().unwrap_or(Commit::ZERO)
    }
}

impl Batch {
    pub(super) fn first_possible_commit(&self) -> Commit {
        self.unsure_after.map_or(self.commit, Commit::next)
    }

    fn first_possible_delete(&self) -> Commit {
        self.unsure_after.map_or(self.deletes_commit, Commit::next)
    }
}

/// Puts commit times on the benchmark's clock. A batch that was stamped before it was sent proves that clock to
/// be ahead by as much. Nothing but such proof counts, so on one machine the times stay as they are.
struct ProvenLead {
    by_second: BTreeMap<i64, Seconds>,
}

impl ProvenLead {
    fn new(run: &Run) -> Self {
        let mut by_second = BTreeMap::new();
        for batch in run.batches.values().flatten().filter(|batch| batch.sent > batch.commit_time) {
            let lead: &mut Seconds = by_second.entry(batch.commit_time as i64).or_default();
            *lead = lead.max(batch.sent - batch.commit_time);
        }
        Self { by_second }
    }

    fn convert(&self, commit_time: Seconds) -> Seconds {
        let second = commit_time as i64;
        commit_time + self.by_second.range(second - 1..=second + 1).fold(0.0, |most, lead| lead.1.max(most))
    }
}

pub fn judge(run: &Run, history: &History, violations: &mut Findings) -> Staleness {
    let plan = &run.plan;
    let clocks = Clocks::new(run);
    let deliveries = PerIndex::from_fn(|index| Deliveries::new(run, index));
    let lead = ProvenLead::new(run);
    let (mut staleness, mut overstated) = (Staleness::default(), Latency::default());
    let parts = run.searches.iter().enumerate();
    for (reader, observation) in
        parts.flat_map(|(part, seen)| seen.observations.iter().map(move |it| (part, it)))
    {
        let Observation { sent, received, stages, refused, paged } = observation;
        // Other clocks' times, as the latest that the reader's can have shown then.
        let of_commit = |time| lead.convert(time) + clocks.unproven_lead(reader, *sent);
        let due = |batch: &Batch| {
            plan.due(batch.first) + (sent - clocks.earliest(reader, *sent, run.part_of(batch)))
        };
        let committed = stages.map(|stage| of_commit(plan.time_of(stage.commit_time)));
        // Since when each view has been behind: at all, and as far as the cluster can know.
        let behind = PerIndex::from_fn(|index| {
            let missing = deliveries[index].missing(stages[index].commit).map(due);
            missing.fold(committed[index], f64::min)
        });
        let knowably_behind = PerIndex::from_fn(|index| {
            let known_since = |batch: &Batch| {
                // The cluster learns of a writer from its first watermark.
                let first = deliveries[index].by_writer[(batch.first.0 % plan.traffic.writers) as usize][0];
                match plan.traffic.no_watermarks || stages[index].commit < first.commit {
                    true => missing_since(history, observation, index, batch).map(of_commit),
                    false => Some(due(batch)),
                }
            };
            deliveries[index]
                .missing(stages[index].commit)
                .filter_map(known_since)
                .fold(committed[index], f64::min)
        });
        let oldest = |times: PerIndex<Seconds>| times.values().copied().fold(f64::MAX, f64::min);
        if !paged {
            staleness.max_true_lag_ms = staleness.max_true_lag_ms.max((sent - oldest(behind)) * 1000.0);
        }
        if *refused {
            let limit = STALENESS_LIMIT_MS as f64 / 1000.0;
            staleness.refusals_checked += 1;
            staleness.needless_refusals += u64::from(received - oldest(behind) + REFUSAL_MARGIN < limit);
            continue;
        }
        staleness.answers_checked += 1;
        let reported = stages.map(|stage| stage.staleness_ms as f64 / 1000.0);
        overstated.record(reported.values().copied().fold(0.0, f64::max) - (sent - oldest(knowably_behind)));
        for (index, stage) in stages.iter() {
            let lag = sent - knowably_behind[index];
            if reported[index] + ROUNDING < lag {
                violations.add(
                    "staleness is understated",
                    format!("{index} lagged {lag:.3} s at {sent:.3} s, but said {stage:?}"),
                );
            }
            let sealed = deliveries[index]
                .deletes_acknowledged_by(|part| clocks.earliest(reader, *sent, part) - ROUNDING);
            if stage.deletes_through < sealed {
                violations.add(
                    "an acknowledged delete was not checked",
                    format!("{index} had acknowledged {sealed}, but said {stage:?}"),
                );
            }
        }
    }
    let clock_difference_ms = clocks.largest_difference().map(|seconds| seconds * 1000.0);
    Staleness { clock_difference_ms, overstated: overstated.summary(), ..staleness }
}

/// When another index got the first of the batch's new documents that `index` lacks. Writers overtake each other,
/// so an edit may have brought it a document that is new in a batch which it has yet to get.
fn missing_since(
    history: &History,
    observation: &Observation,
    index: Index,
    batch: &Batch,
) -> Option<Seconds> {
    let is_lacking = |block: Block| {
        let document = block.appended(&history.plan.corpus).document;
        !history.is_ever_deleted(document)
            && !history.may_have(index, document, observation.stages[index].commit)
    };
    (history.plan.writer_blocks(batch.first, batch.blocks))
        .map_while(|block| Some((block, held_elsewhere_since(history, observation, block)?)))
        .find(|&(block, _)| is_lacking(block))
        .map(|(_, since)| since)
}

/// When the block's new document first came to an index whose pinned view has it.
fn held_elsewhere_since(history: &History, observation: &Observation, block: Block) -> Option<Seconds> {
    let holders = observation.stages.iter().filter_map(|(index, stage)| {
        history
            .batch(index, block)
            .filter(|batch| batch.commit <= stage.commit)
            .map(|batch| batch.commit_time)
    });
    holders.reduce(f64::min)
}
