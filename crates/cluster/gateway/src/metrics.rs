//! Prometheus metrics: what this gateway counts as it works, and what it reads of the cluster at a scrape.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tidemark_api::{ErrorCode, IndexStatus, NodeState, Stages};
use tidemark_core::{Index, PerIndex};
use tidemark_env::ProcessUsage;
use tokio::time::Instant;

use crate::status::Readings;

type Labels<const N: usize> = [(&'static str, String); N];
type FixedLabels<const N: usize> = [(&'static str, &'static str); N];
type Histograms<L> = Family<L, Histogram, fn() -> Histogram>;

pub struct Metrics {
    latency: Histograms<Labels<1>>,
    errors: Family<Labels<2>, Counter>,
    steps: Histograms<FixedLabels<1>>,
    write_steps: Histograms<FixedLabels<2>>,
    staleness: Histograms<FixedLabels<1>>,
    left_out: Family<FixedLabels<1>, Counter>,
    saved_ops: Family<FixedLabels<2>, Counter>,
    extra_calls: Family<FixedLabels<1>, Counter>,
    pub repins: Counter,
    pub rotation_exits: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 3 ms to 100 s, with a boundary at 200 ms.
        let seconds: fn() -> Histogram = || Histogram::new(exponential_buckets(0.003125, 2.0, 16));
        Self {
            latency: Family::new_with_constructor(seconds),
            errors: Family::default(),
            steps: Family::new_with_constructor(seconds),
            write_steps: Family::new_with_constructor(seconds),
            staleness: Family::new_with_constructor(seconds),
            left_out: Family::default(),
            saved_ops: Family::default(),
            extra_calls: Family::default(),
            repins: Counter::default(),
            rotation_exits: Counter::default(),
        }
    }
}

impl Metrics {
    /// `route` is a pattern, such as `/v1/holds/{id}`, so no label grows with the data.
    pub fn note_request(&self, route: &str, error: Option<ErrorCode>, took: Duration) {
        let route = ("route", route.to_owned());
        match error {
            None => self.latency.get_or_create(&[route]).observe(took.as_secs_f64()),
            Some(code) => {
                self.errors.get_or_create(&[route, ("code", code.to_string())]).inc();
            }
        }
    }

    /// Each call of the result times one step of a search: since the last call, or since `arrived`.
    pub fn search_steps(&self, arrived: Instant) -> impl FnMut(&'static str) {
        time_steps(&self.steps, arrived, |step| [("step", step)])
    }

    /// The same for a write.
    pub fn write_steps(&self, index: Index, arrived: Instant) -> impl FnMut(&'static str) {
        time_steps(&self.write_steps, arrived, move |step| [("index", index.name()), ("step", step)])
    }

    pub fn note_stages(&self, stages: &Stages) {
        for (index, stage) in stages.iter() {
            let labels = [("index", index.name())];
            self.staleness.get_or_create(&labels).observe(stage.staleness_ms as f64 / 1000.0);
            self.left_out.get_or_create(&labels).inc_by(stage.left_out.unwrap_or(0).into());
        }
    }

    pub fn count_saved(&self, index: Index, (puts, deletes): (usize, usize)) {
        for (op, count) in [("put", puts), ("delete", deletes)] {
            self.saved_ops.get_or_create(&[("index", index.name()), ("op", op)]).inc_by(count as u64);
        }
    }

    pub fn count_extra_call(&self, reason: &'static str) {
        self.extra_calls.get_or_create(&[("reason", reason)]).inc();
    }

    pub fn render(&self, process: &ProcessUsage, readings: Option<&Readings>) -> String {
        let mut root = Registry::default();
        root.register("process_cpu_seconds", "CPU time used", ConstCounter::new(process.cpu.as_secs_f64()));
        root.register(
            "process_resident_memory_bytes",
            "Memory in use",
            ConstGauge::new(process.resident_bytes),
        );
        let registry = root.sub_registry_with_prefix("tidemark");
        registry.register("request_seconds", "Time to answer requests that succeeded", self.latency.clone());
        registry.register("errors", "Requests refused or failed", self.errors.clone());
        registry.register("search_step_seconds", "Time in each step of searches", self.steps.clone());
        registry.register("write_step_seconds", "Time in each step of writes", self.write_steps.clone());
        registry.register("staleness_seconds", "Staleness of the stages of searches", self.staleness.clone());
        registry.register(
            "left_out",
            "Candidates left out because an index lacked them",
            self.left_out.clone(),
        );
        registry.register("saved_ops", "Puts and deletes acknowledged", self.saved_ops.clone());
        registry.register("extra_calls", "Calls to shards beyond the first", self.extra_calls.clone());
        registry.register("repins", "Requests started again on new pins", self.repins.clone());
        registry.register(
            "rotation_exits",
            "Times that a replica was passed over for lagging or silence",
            self.rotation_exits.clone(),
        );
        let ready = readings.is_some_and(|readings| readings.ready);
        registry.register("ready", "Whether searches can be answered", ConstGauge::new(u64::from(ready)));
        if let Some(readings) = readings {
            register_indexes(registry, readings);
            register_nodes(registry, readings);
        }
        let mut text = String::new();
        encode(&mut text, &root).expect("writing to a string cannot fail");
        text
    }
}

fn time_steps<const N: usize>(
    histograms: &Histograms<FixedLabels<N>>,
    mut since: Instant,
    labels: impl Fn(&'static str) -> FixedLabels<N>,
) -> impl FnMut(&'static str) {
    move |step| {
        let now = Instant::now();
        let took = now - std::mem::replace(&mut since, now);
        histograms.get_or_create(&labels(step)).observe(took.as_secs_f64());
    }
}

fn register_gauges<const N: usize>(
    registry: &mut Registry,
    (name, help): (&str, &str),
    values: impl Iterator<Item = (Labels<N>, f64)>,
) {
    let family = Family::<Labels<N>, Gauge<f64, AtomicU64>>::default();
    for (labels, value) in values {
        family.get_or_create(&labels).inc_by(value);
    }
    registry.register(name, help, family);
}

fn register_indexes(registry: &mut Registry, readings: &Readings) {
    let Readings { status, sequencers, copies, queued_bytes, .. } = readings;
    let of_status = |read: fn(&IndexStatus) -> Option<f64>| status.indexes.map(read);
    let gauges: [(_, _, PerIndex<Option<f64>>); _] = [
        (
            "lag_seconds",
            "How far readable trails saved",
            of_status(|index| Some(index.lag_ms as f64 / 1000.0)),
        ),
        ("saved_commit", "The newest commit", of_status(|index| Some(index.saved_commit.0 as f64))),
        (
            "retained_commits",
            "Commits readable without a hold",
            of_status(|index| {
                Some(index.readable_commit.next().0.saturating_sub(index.oldest_commit.0) as f64)
            }),
        ),
        (
            "source_timestamp_seconds",
            "The least watermark among the writers",
            of_status(|index| Some(index.source_time?.0 as f64 / 1000.0)),
        ),
        ("documents", "Documents held", of_status(|index| Some(index.documents as f64))),
        ("throttled", "Whether puts are refused", of_status(|index| Some(index.throttled.into()))),
        (
            "has_leader",
            "Whether the sequencer has a leader",
            of_status(|index| Some(index.leader.is_some().into())),
        ),
        (
            "log_backlog_bytes",
            "Batches that the log cannot trim yet",
            sequencers.map(|status| Some(status.as_ref()?.backlog_bytes as f64)),
        ),
        ("log_disk_bytes", "Batches on all log nodes", copies.map(|copies| Some(copies.disk_bytes as f64))),
        (
            "under_replicated_batches",
            "Batches that are short of a copy",
            copies.map(|copies| Some(copies.under_replicated as f64)),
        ),
        (
            "write_queue_bytes",
            "Writes that this gateway is saving",
            queued_bytes.map(|&bytes| Some(bytes as f64)),
        ),
    ];
    for (name, help, values) in gauges {
        let values =
            values.iter().filter_map(|(index, value)| Some(([("index", index.to_string())], (*value)?)));
        register_gauges(registry, (name, help), values);
    }
    let lags = status.indexes.iter().flat_map(|(index, status)| {
        status.partition_lag_ms.iter().enumerate().map(move |(partition, &lag)| {
            ([("index", index.to_string()), ("partition", partition.to_string())], lag as f64 / 1000.0)
        })
    });
    register_gauges(registry, ("partition_lag_seconds", "How far a partition trails the saved commit"), lags);
    let followers = sequencers.iter().flat_map(|(index, status)| {
        status.iter().flat_map(move |status| {
            status.followers.iter().map(move |(backup, copied)| {
                let lag = status.saved.commit.0.saturating_sub(copied.0);
                ([("index", index.to_string()), ("backup", backup.clone())], lag as f64)
            })
        })
    });
    register_gauges(registry, ("backup_lag_commits", "Commits whose deletes a backup lacks"), followers);
}

fn register_nodes(registry: &mut Registry, readings: &Readings) {
    let status = &readings.status;
    let nodes = status
        .nodes
        .iter()
        .map(|node| ([("role", node.role.to_string()), ("state", node.state.to_string())], 1.0));
    register_gauges(registry, ("nodes", "Nodes in the cluster's map"), nodes);
    let ready = |partition| {
        status
            .nodes
            .iter()
            .filter(|node| node.partition == Some(partition) && node.state == NodeState::Ready)
            .count()
    };
    let short = (0..status.partitions).filter(|&partition| ready(partition) < status.replicas.into()).count();
    let gauges = [
        ("under_replicated_partitions", "Partitions that are short of a ready replica", short as u64),
        (
            "shard_disk_bytes",
            "Files of the replicas that this gateway uses",
            status.nodes.iter().flat_map(|node| node.disk_bytes).sum(),
        ),
        ("held_bytes", "What only holds keep, in one copy", readings.held_bytes),
        ("search_limit", "Searches that may run at once before more are shed", readings.search_limit.into()),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let help = "The part of its budget that holds use, on the fullest shard";
    registry.register("hold_budget_used", help, ConstGauge::new(readings.hold_budget_used));
}
