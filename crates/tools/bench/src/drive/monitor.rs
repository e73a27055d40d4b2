//! Reads the cluster's status once a second, for its lag, size and CPU time.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_api::{NodeState, NodeStatus, NodeUsage, Status};
use tidemark_client::ClientOptions;

use super::{
    Driver,
    usage::{TIMEOUT, Usage},
};
use crate::record::Snapshot;

pub(super) async fn watch(driver: &Driver, connection: &ClientOptions) -> Result<Vec<Snapshot>> {
    let mut usage = Usage::new(connection, &driver.client.status().await?)?;
    let (client, end) = (driver.client.with_timeout(TIMEOUT), driver.plan.measured().end as u64);
    let style =
        ProgressStyle::with_template("running {wide_bar} {pos}/{len} s").expect("the template is valid");
    let progress = ProgressBar::new(end).with_style(style);
    let mut snapshots: Vec<Snapshot> = Vec::new();
    for second in 0..=end {
        if driver.clock.now() > second as f64 + 1.0 {
            continue;
        }
        driver.clock.sleep_until(second as f64).await;
        progress.set_position(second);
        if let (Ok(status), nodes) = tokio::join!(client.status(), usage.read()) {
            let mut cpu = snapshots.last().map(|last| last.cpu.clone()).unwrap_or_default();
            usage.add_gains(&nodes, &mut cpu);
            snapshots.push(Snapshot { time: second as f64, cpu, ..sizes(&status, &nodes) });
        }
    }
    progress.finish_and_clear();
    Ok(snapshots)
}

fn sizes(status: &Status, nodes: &[NodeUsage]) -> Snapshot {
    let memory = |bytes: fn(&NodeUsage) -> u64| {
        one_copy(&status.nodes, |shard| nodes.iter().find(|node| node.address == shard.address).map(bytes))
    };
    Snapshot {
        lag_ms: status.indexes.map(|index| index.lag_ms),
        documents: status.indexes.keyword.documents,
        disk_bytes: one_copy(&status.nodes, |shard| shard.disk_bytes),
        resident_bytes: memory(|node| node.resident_bytes),
        anonymous_bytes: memory(|node| node.anonymous_bytes),
        ..Snapshot::default()
    }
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
