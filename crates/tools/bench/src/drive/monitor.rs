//! Reads the cluster's status once a second, for its lag, size and CPU time.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_api::{NodeState, NodeStatus, NodeUsage, Status};
use tidemark_client::{Client, ClientOptions};

use super::Driver;
use crate::record::Snapshot;

/// A later answer would be filed under the wrong time.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Each gateway that is asked calls every node. Past this many calls, more gateways' CPU time goes uncounted.
const MAX_USAGE_CALLS: usize = 400;

pub(super) async fn watch(driver: &Driver, connection: &ClientOptions) -> Result<Vec<Snapshot>> {
    let only = |url: &String| Client::new(&ClientOptions { urls: vec![url.clone()], ..connection.clone() });
    let asked = (MAX_USAGE_CALLS / driver.client.status().await?.nodes.len().max(1)).max(1);
    let gateways = connection.urls.iter().take(asked).map(only).collect::<Result<Vec<_>, _>>()?;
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
    let memory = |bytes: fn(&NodeUsage) -> u64| {
        one_copy(&status.nodes, |shard| nodes.iter().find(|node| node.address == shard.address).map(bytes))
    };
    snapshot.lag_ms = status.indexes.map(|index| index.lag_ms);
    snapshot.documents = status.indexes.keyword.documents;
    snapshot.disk_bytes = one_copy(&status.nodes, |shard| shard.disk_bytes);
    snapshot.resident_bytes = memory(|node| node.resident_bytes);
    snapshot.anonymous_bytes = memory(|node| node.anonymous_bytes);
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

/// The size of one copy of the data: the sum over partitions of the mean of their ready replicas. A partition
/// may have more replicas than the cluster's setting, or fewer.
fn one_copy(nodes: &[NodeStatus], bytes: impl Fn(&NodeStatus) -> Option<u64>) -> u64 {
    let mut partitions = BTreeMap::<u16, Vec<u64>>::new();
    for node in nodes.iter().filter(|node| node.state == NodeState::Ready) {
        if let Some((partition, bytes)) = node.partition.zip(bytes(node)) {
            partitions.entry(partition).or_default().push(bytes);
        }
    }
    partitions.values().map(|sizes| sizes.iter().sum::<u64>() / sizes.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_copy_has_the_same_size_however_many_replicas_there_are() {
        let shard = |partition: Option<u16>, state: NodeState, disk_bytes: u64| {
            let node = json!({
                "address": "", "role": "shard", "partition": partition, "state": state, "disk_bytes": disk_bytes
            });
            serde_json::from_value::<NodeStatus>(node).unwrap()
        };
        let mut nodes = vec![shard(Some(0), NodeState::Ready, 100); 5];
        nodes.extend([
            shard(Some(1), NodeState::Ready, 10),
            shard(Some(1), NodeState::Ready, 30),
            shard(Some(1), NodeState::CatchingUp, 1),
            shard(None, NodeState::Ready, 7),
        ]);
        assert_eq!(one_copy(&nodes, |node| node.disk_bytes), 120);
    }
}
