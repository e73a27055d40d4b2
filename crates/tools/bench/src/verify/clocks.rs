//! How far one load machine's clock can be ahead of another's, at each moment of a split run.
//!
//! A batch is stamped between its sending and its answer, which bounds the lead of its writer's clock over the
//! cluster's. The cluster's clock may itself be set, so only batches of one index and one second are compared.
//! Clocks drift, so a second's bound loosens with the time from it.

use std::collections::BTreeMap;

use tidemark_core::Index;

use crate::{
    plan::Seconds,
    record::{Batch, Run},
};

/// The most that NTP slews a clock by, for each second. Two virtual machines have been seen to drift a 15th as fast.
const MOST_DRIFT: f64 = 0.0005;
/// Taken where the writes show nothing.
const UNKNOWN_DIFFERENCE: Seconds = 0.05;

/// Of a part's clock over the cluster's, in one second of one index.
struct Lead {
    time: Seconds,
    least: Seconds,
    most: Seconds,
}

type Leads = BTreeMap<(Index, i64), Lead>;

/// Times in order, each with the tightest bound that any second gives for it.
struct Bounds(Vec<(Seconds, Seconds)>);

impl Bounds {
    fn new(own: &Leads, other: &Leads) -> Self {
        let of_second = |(second, own): (_, &Lead)| Some((own.time, own.most - other.get(second)?.least));
        let mut bounds = Vec::from_iter(own.iter().filter_map(of_second));
        bounds.sort_by(|a, b| a.0.total_cmp(&b.0));
        let neighbours = (1..bounds.len()).map(|later| (later - 1, later));
        for (from, to) in neighbours.clone().chain(neighbours.rev().map(|(earlier, later)| (later, earlier)))
        {
            bounds[to].1 = bounds[to].1.min(drifted(bounds[from], bounds[to].0));
        }
        Self(bounds)
    }

    fn at(&self, time: Seconds) -> Seconds {
        let next = self.0.partition_point(|bound| bound.0 < time);
        let nearest = self.0[next.saturating_sub(1)..].iter().take(2);
        nearest.map(|&bound| drifted(bound, time)).reduce(f64::min).unwrap_or(UNKNOWN_DIFFERENCE)
    }
}

fn drifted((then, bound): (Seconds, Seconds), time: Seconds) -> Seconds {
    bound + MOST_DRIFT * (time - then).abs()
}

/// Parts are counted from 0.
pub struct Clocks {
    /// For each pair of parts. With itself, a part has the width of what is known of its lead.
    bounds: Vec<Vec<Bounds>>,
}

impl Clocks {
    pub fn new(run: &Run) -> Self {
        let mut parts = Vec::from_iter(run.searches.iter().map(|_| Leads::new()));
        for (index, batches) in run.batches.iter() {
            for batch @ Batch { sent, acknowledged, commit_time, .. } in batches {
                let unknown = Lead { time: *sent, least: f64::MIN, most: f64::MAX };
                let lead = parts[run.part_of(batch)].entry((index, *commit_time as i64)).or_insert(unknown);
                lead.least = lead.least.max(sent - commit_time);
                lead.most = lead.most.min(acknowledged - commit_time);
            }
        }
        let against_each = |own| parts.iter().map(|other| Bounds::new(own, other)).collect();
        Self { bounds: parts.iter().map(against_each).collect() }
    }

    /// The least that the writer's clock can have shown when the reader's showed `time`.
    pub fn earliest(&self, reader: usize, time: Seconds, writer: usize) -> Seconds {
        if reader == writer { time } else { time - self.bounds[reader][writer].at(time) }
    }

    /// How much further the reader's clock may be ahead of the cluster's than its writes prove.
    pub fn unproven_lead(&self, reader: usize, time: Seconds) -> Seconds {
        if self.bounds.len() > 1 { self.bounds[reader][reader].at(time).max(0.0) } else { 0.0 }
    }

    /// The most that two parts' clocks can have differed by, if their writes show it.
    pub fn largest_difference(&self) -> Option<Seconds> {
        let pairs = self.bounds.iter().enumerate().flat_map(|(reader, bounds)| {
            bounds.iter().enumerate().filter(move |(writer, _)| *writer != reader).map(|(_, bounds)| bounds)
        });
        pairs.flat_map(|bounds| &bounds.0).map(|bound| bound.1).reduce(f64::max)
    }
}
