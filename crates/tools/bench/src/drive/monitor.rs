//! Reads the cluster's status once a second, for its lag, size and CPU time.

use std::{collections::HashMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_api::{NodeRole, NodeUsage, Status};
use tidemark_client::{Client, ClientOptions};

use super::Driver;
use crate::record::Snapshot;

/// A later answer would be filed under the wrong time.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Each calls every shard. The CPU time of any more gateways goes uncounted.
const MAX_GATEWAYS: usize = 8;

pub(super) async fn watch(driver: &Driver, connection: &ClientOptions) -> Result<Vec<Snapshot>> {
    let only = |url: &String| Client::new(&ClientOptions { urls: vec![url.clone()], ..connection.clone() });
    let gateways = connection.urls.iter().take(MAX_GATEWAYS).map(only).collect::<Result<Vec<_>, _>>()?;
    let (client, end) = (driver.client.with_timeout(TIMEOUT), driver.plan.measured().end as u64);
    let style =
        ProgressStyle::with_template("running {wide_bar} {pos}/{len} s").expect("the template is valid");
    let progress = ProgressBar::new(end).with_style(style);
    let mut last_seen = HashMap::new();
    let mut snapshots: Vec<Snapshot> = Vec::new();
    for second in 0..=end {
        if driver.clock.now() > second as f64 + 1.0 {
            continue;
        }
        driver.clock.sleep_until(second as f64).await;
        progress.set_position(second);
        if let (Ok(status), nodes) = tokio::join!(client.status(), usage(&gateways)) {
            let last = snapshots.last().cloned().unwrap_or_default();
            snapshots.push(advance(
                Snapshot { time: second as f64, ..last },
                &status,
                &nodes,
                &mut last_seen,
            ));
        }
    }
    progress.finish_and_clear();
    Ok(snapshots)
}

/// Each gateway tells of the other roles and of itself alone.
async fn usage(gateways: &[Client]) -> Vec<NodeUsage> {
    let answers =
        join_all(gateways.iter().map(async |gateway| gateway.with_timeout(TIMEOUT).usage().await)).await;
    let mut nodes: Vec<NodeUsage> = answers.into_iter().flatten().flat_map(|usage| usage.nodes).collect();
    nodes.sort_by(|a, b| a.address.cmp(&b.address));
    nodes.dedup_by(|a, b| a.address == b.address);
    nodes
}

/// Adds up each node's gain since it was last seen, so that a restart or a silence loses little.
fn advance(
    mut snapshot: Snapshot,
    status: &Status,
    nodes: &[NodeUsage],
    last_seen: &mut HashMap<String, NodeUsage>,
) -> Snapshot {
    let per_copy = |bytes: u64| bytes / u64::from(status.replicas.max(1));
    let shards = || nodes.iter().filter(|node| node.role == NodeRole::Shard);
    let disks =
        status.nodes.iter().filter(|node| node.role == NodeRole::Shard).filter_map(|node| node.disk_bytes);
    snapshot.lag_ms = status.indexes.map(|index| index.lag_ms);
    snapshot.documents = status.indexes.keyword.documents;
    snapshot.disk_bytes = per_copy(disks.sum());
    snapshot.resident_bytes = per_copy(shards().map(|node| node.resident_bytes).sum());
    snapshot.anonymous_bytes = per_copy(shards().map(|node| node.anonymous_bytes).sum());
    for node in nodes {
        let before = last_seen.insert(node.address.clone(), node.clone());
        let Some(before) = before.filter(|before| before.cpu_seconds <= node.cpu_seconds) else { continue };
        let mut rest = node.cpu_seconds - before.cpu_seconds;
        for (work, seconds) in &node.work_seconds {
            let gain = seconds - before.work_seconds.get(work).unwrap_or(&0.0);
            *snapshot.work_seconds.entry(work.clone()).or_default() += gain;
            rest -= gain;
        }
        *snapshot.other_seconds.entry(node.role.to_string()).or_default() += rest;
    }
    snapshot
}
