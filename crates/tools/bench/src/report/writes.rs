//! Write latency and backlog. Each block is timed from the tick at which its writer should have sent it.

use std::ops::Range;

use serde::Serialize;
use tidemark_core::{Index, PerIndex};

use crate::{
    latency::{Latency, Summary},
    plan::Seconds,
    record::{Batch, Run},
};

/// An index has caught up once its writes are searchable this soon.
pub const WRITE_LIMIT_MS: f64 = 1000.0;

#[derive(Serialize)]
pub struct Writes {
    /// Attempts that were answered 429.
    pub throttled: u64,
    /// Batches that were sent again after a 5xx or no answer.
    pub retried: usize,
    /// The most that readable trailed saved, by the cluster's status.
    pub max_lag_ms: u64,
    /// The median write-to-searchable time in the last quarter of the run, less that in the first.
    pub backlog_growth_ms: Option<f64>,
}

impl Writes {
    pub fn new(run: &Run, index: Index) -> Self {
        let Range { start, end } = run.plan.measured();
        let quarter = (end - start) / 4.0;
        let [first, last] =
            [start..start + quarter, end - quarter..end].map(|during| searchable(run, index, &during).p50_ms);
        Self {
            throttled: run.batches[index].iter().map(|batch| u64::from(batch.throttled)).sum(),
            retried: run.batches[index].iter().filter(|batch| batch.unsure_after.is_some()).count(),
            max_lag_ms: run.snapshots.iter().map(|snapshot| snapshot.lag_ms[index]).max().unwrap_or(0),
            backlog_growth_ms: last.zip(first).map(|(last, first)| last - first),
        }
    }
}

/// How a burst or a skew went.
#[derive(Serialize)]
pub struct Disturbance {
    pub index: Index,
    /// From its end until the index's writes were searchable in time again. `None` if that never came.
    pub drain_seconds: Option<Seconds>,
    pub acknowledged_before: PerIndex<Summary>,
    /// The same time in windows as long as the disturbance, which show how far p99 moves by chance.
    pub acknowledged_in_calm_windows: Vec<PerIndex<Summary>>,
    /// Until it had drained.
    pub acknowledged_during: PerIndex<Summary>,
}

impl Disturbance {
    pub fn new(run: &Run) -> Option<Self> {
        let (plan, (index, during)) = (&run.plan, run.plan.disturbance()?);
        let probed = run.batches[index]
            .iter()
            .filter_map(|batch| Some((plan.send_time(index, batch.first), batch.searchable?)));
        let in_time = |&(sent, searchable): &(Seconds, Seconds)| {
            sent >= during.end && (searchable - sent) * 1000.0 < WRITE_LIMIT_MS
        };
        let drained = probed.filter(in_time).map(|(sent, _)| sent).reduce(f64::min);
        let each_index =
            |during: Range<Seconds>| PerIndex::from_fn(|index| acknowledged(run, index, &during));
        let length = during.end - during.start;
        let calm_windows = (1..)
            .map(|back| during.start - f64::from(back) * length)
            .take_while(|start| *start >= plan.measured().start);
        Some(Self {
            index,
            acknowledged_in_calm_windows: calm_windows
                .map(|start| each_index(start..start + length))
                .collect(),
            drain_seconds: drained.map(|time| time - during.end),
            acknowledged_before: each_index(plan.measured().start..during.start),
            acknowledged_during: each_index(during.start..drained.unwrap_or(plan.measured().end)),
        })
    }
}

pub fn acknowledged(run: &Run, index: Index, during: &Range<Seconds>) -> Summary {
    latency(run, index, during, |batch| Some(batch.acknowledged))
}

pub fn searchable(run: &Run, index: Index, during: &Range<Seconds>) -> Summary {
    latency(run, index, during, |batch| batch.searchable)
}

fn latency(run: &Run, index: Index, during: &Range<Seconds>, done: fn(&Batch) -> Option<Seconds>) -> Summary {
    let mut latency = Latency::default();
    let overlaps =
        |batch: &&Batch| batch.acknowledged >= during.start && run.plan.due(batch.first) < during.end;
    for batch in run.batches[index].iter().filter(overlaps) {
        let Some(done) = done(batch) else { continue };
        for block in run.plan.writer_blocks(batch.first, batch.blocks) {
            let send_time = run.plan.send_time(index, block);
            // A late batch also takes blocks whose tick has yet to come, which would flatter the figures.
            if during.contains(&send_time) && (block == batch.first || send_time <= batch.sent) {
                latency.record(done - send_time);
            }
        }
    }
    latency.summary()
}
