//! CPU time, disk and memory, from the cluster's status.
//!
//! Shards meter their own work. The rest of each role's CPU time (network, JSON, consensus) serves searches and
//! writes alike; what it comes to while writes run alone is put down to writes, and any more to searches.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use crate::{
    plan::Seconds,
    record::{Run, Snapshot},
};

const SEARCH_WORK: [&str; 5] = ["prepare", "keyword", "dense", "token", "fetch"];

type Shares = BTreeMap<String, f64>;

#[derive(Default, Serialize)]
pub struct Costs {
    pub cores: f64,
    pub micros_per_search: Shares,
    /// For one op on one index, on all its copies.
    pub micros_per_write: Shares,
    /// Sizes are those of one copy of the data.
    pub documents: u64,
    pub disk_bytes: Size,
    pub resident_bytes: Size,
    pub anonymous_bytes: Size,
    /// Disk per document in the last third of the run, over that in the middle third.
    pub disk_growth: Option<f64>,
}

#[derive(Default, Serialize)]
pub struct Size {
    pub peak: u64,
    pub mean_per_document: f64,
}

impl Size {
    fn new(snapshots: &[Snapshot], bytes: fn(&Snapshot) -> u64) -> Self {
        let per_document =
            snapshots.iter().map(|snapshot| bytes(snapshot) as f64 / snapshot.documents.max(1) as f64);
        let mean_per_document = per_document.sum::<f64>() / snapshots.len().max(1) as f64;
        Self { peak: snapshots.iter().map(bytes).max().unwrap_or(0), mean_per_document }
    }
}

impl Costs {
    pub fn new(run: &Run, search_rate: f64) -> Self {
        let measured = within(run, run.plan.measured());
        let (work, other) = rates(measured);
        let (_, other_alone) = rates(within(run, run.plan.writes_alone()));
        let write_rate = 3.0 * f64::from(run.plan.traffic.writes);
        let disk = |snapshots| Size::new(snapshots, |snapshot| snapshot.disk_bytes);
        let third = measured.len() / 3;
        let (middle, last) = (disk(&measured[third..2 * third]), disk(&measured[2 * third..]));
        let mut costs = Self {
            cores: work.values().chain(other.values()).sum::<f64>() / 1e6,
            documents: measured.last().map_or(0, |snapshot| snapshot.documents),
            disk_bytes: disk(measured),
            resident_bytes: Size::new(measured, |snapshot| snapshot.resident_bytes),
            anonymous_bytes: Size::new(measured, |snapshot| snapshot.anonymous_bytes),
            disk_growth: (middle.peak > 0).then(|| last.mean_per_document / middle.mean_per_document),
            ..Self::default()
        };
        let charge = |shares: &mut Shares, name: &str, micros: f64, rate: f64| {
            if rate > 0.0 && micros > 0.0 {
                shares.insert(name.into(), micros / rate);
            }
        };
        for (name, &micros) in &work {
            match SEARCH_WORK.contains(&name.as_str()) {
                true => charge(&mut costs.micros_per_search, name, micros, search_rate),
                false => charge(&mut costs.micros_per_write, name, micros, write_rate),
            }
        }
        for (role, &micros) in &other {
            let for_writes = other_alone.get(role).map_or(0.0, |alone| alone.min(micros));
            charge(&mut costs.micros_per_write, role, for_writes, write_rate);
            charge(&mut costs.micros_per_search, role, micros - for_writes, search_rate);
        }
        costs
    }
}

fn within(run: &Run, during: Range<Seconds>) -> &[Snapshot] {
    let start = run.snapshots.partition_point(|snapshot| snapshot.time < during.start);
    &run.snapshots[start..run.snapshots.partition_point(|snapshot| snapshot.time <= during.end)]
}

/// Microseconds of CPU a second: by kind of work, and the rest by role.
fn rates(snapshots: &[Snapshot]) -> (Shares, Shares) {
    let [first, .., last] = snapshots else { return Default::default() };
    let rates = |first_seconds: &Shares, last_seconds: &Shares| {
        let gain = |name| (last_seconds[name] - first_seconds.get(name).unwrap_or(&0.0)).max(0.0);
        last_seconds.keys().map(|name| (name.clone(), gain(name) * 1e6 / (last.time - first.time))).collect()
    };
    let (first, last) = (&first.cpu, &last.cpu);
    (rates(&first.work_seconds, &last.work_seconds), rates(&first.other_seconds, &last.other_seconds))
}
