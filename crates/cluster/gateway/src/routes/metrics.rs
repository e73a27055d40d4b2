//! The metrics: this gateway's counts, and what it reads of the cluster at a scrape.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    metrics::{
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use tidemark_api::{IndexStatus, NodeState, NodeStatus, Status};
use tidemark_core::{Index, PerIndex};
use tidemark_wire::log::{CopiesStatus, SequencerStatus};

use super::{holds, status::look};
use crate::{gateway::Gateway, metrics::Labels, services::Services};

/// All that the metrics say of the cluster.
struct Readings {
    status: Status,
    sequencers: PerIndex<Option<SequencerStatus>>,
    copies: PerIndex<CopiesStatus>,
    queued_bytes: PerIndex<usize>,
    /// Summed over the partitions, in one copy.
    held_bytes: u64,
    /// On the shard where it is highest.
    hold_budget_used: f64,
    queue_wait: Duration,
}

impl Gateway {
    /// In Prometheus's text format.
    pub async fn metrics(&self) -> String {
        let readings = match self.services() {
            Ok(services) => Some(readings(services).await),
            Err(_) => None,
        };
        let is_ready = self.ready().await.is_ok();
        self.counters().render(&self.env().process_usage(), |registry| {
            let ready = ConstGauge::new(u64::from(is_ready));
            registry.register("ready", "Whether searches can be answered", ready);
            if let Some(readings) = &readings {
                register_indexes(registry, readings);
                register_nodes(registry, readings);
            }
        })
    }
}

async fn readings(services: &Services) -> Readings {
    let Services { views, ingest, .. } = services;
    let (status, sequencers, copies) = look(services).await;
    let wave = views.waves.latest();
    Readings {
        status,
        sequencers,
        copies,
        queued_bytes: ingest.queued_bytes(),
        held_bytes: wave.survey.furthest(Index::Keyword).flatten().map(|report| report.held_bytes).sum(),
        hold_budget_used: wave.survey.reports().map(holds::budget_used).fold(0.0, f64::max),
        queue_wait: views.waves.shedding.queue_wait(),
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
            "lost_batches",
            "Batches that no log node can find",
            copies.map(|copies| Some(copies.unfound as f64)),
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
    let watermarks = status.indexes.iter().flat_map(|(index, status)| {
        status.writers.iter().map(move |writer| {
            let labels = [("index", index.to_string()), ("writer", writer.name.clone())];
            (labels, writer.complete_through.0 as f64 / 1000.0)
        })
    });
    register_gauges(registry, ("writer_timestamp_seconds", "Each writer's watermark"), watermarks);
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
    type Reading = fn(&NodeStatus) -> Option<f64>;
    let of_each_node: [(_, _, Reading); _] = [
        ("node_up", "Whether a node is heard from", |node| Some((node.state != NodeState::Down).into())),
        ("node_queue_wait_seconds", "How long a new search would wait for one of a shard's cores", |node| {
            Some(node.queue_wait_ms? as f64 / 1000.0)
        }),
        ("node_delay_seconds", "How long one more search is expected to spend on a shard", |node| {
            Some(node.delay_ms? / 1000.0)
        }),
        (
            "node_lag_seconds",
            "How far a shard trails the saved commit, in the index where it trails most",
            |node| Some(node.lag_ms? as f64 / 1000.0),
        ),
        ("node_disk_free_bytes", "Room on the disk of a node's data", |node| {
            Some(node.disk_free_bytes? as f64)
        }),
        ("node_disk_total_bytes", "The size of that disk", |node| Some(node.disk_total_bytes? as f64)),
        ("node_warnings", "Warnings and errors in a node's log since it started", |node| {
            Some(node.warnings? as f64)
        }),
        ("node_stolen_seconds", "How long a virtual machine's cores have waited for its host", |node| {
            Some(node.stolen_ms? as f64 / 1000.0)
        }),
    ];
    for (name, help, read) in of_each_node {
        let values =
            status.nodes.iter().filter_map(|node| Some(([("node", node.address.clone())], read(node)?)));
        register_gauges(registry, (name, help), values);
    }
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
        ("doubts", "Filings that are withheld until an admin's word", status.doubts),
        ("held_bytes", "What only holds keep, in one copy", readings.held_bytes),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let headroom = || status.headroom.iter();
    let help = "The part of their capacity that the busiest partition's shards, or the gateways, use";
    headroom().for_each(|it| registry.register("load", help, ConstGauge::new(it.load)));
    let losses = headroom().flat_map(|it| [("shard", Some(&it.shard)), ("zone", it.zone.as_ref())]);
    let loads = losses.filter_map(|(of, loss)| Some(([("of", of.to_owned())], loss?.load?)));
    register_gauges(registry, ("load_after_loss", "What that would be after the worst such loss"), loads);
    let help = "The part of its budget that holds use, on the fullest shard";
    registry.register("hold_budget_used", help, ConstGauge::new(readings.hold_budget_used));
    let help = "How long a search would wait for a thread, in the partition where that is longest";
    registry.register("queue_wait_seconds", help, ConstGauge::new(readings.queue_wait.as_secs_f64()));
}
