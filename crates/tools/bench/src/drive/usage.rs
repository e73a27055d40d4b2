//! Adds up the CPU time of a cluster's nodes.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_api::{NodeRole, NodeState, NodeUsage, Status};
use tidemark_client::{Client, ClientOptions};

/// A later answer would be filed under the wrong time.
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Each gateway that is asked calls every node. Past this many calls, those that are asked stand for the rest.
const MAX_CALLS: usize = 400;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CpuTime {
    /// On all nodes, by kind of work.
    pub work_seconds: BTreeMap<String, f64>,
    /// The rest, by role.
    pub other_seconds: BTreeMap<String, f64>,
}

pub struct Usage {
    gateways: Vec<Client>,
    /// How many of the cluster's gateways each one that is asked stands for.
    gateway_weight: f64,
    last_seen: HashMap<String, NodeUsage>,
}

impl Usage {
    pub fn new(connection: &ClientOptions, status: &Status) -> Result<Self> {
        let only =
            |url: &String| Client::new(&ClientOptions { urls: vec![url.clone()], ..connection.clone() });
        let asked = (MAX_CALLS / status.nodes.len().max(1)).max(1);
        let gateways = connection.urls.iter().take(asked).map(only).collect::<Result<Vec<_>, _>>()?;
        let running = status.nodes.iter().filter(|node| node.state != NodeState::Down);
        let all = running.filter(|node| node.role == NodeRole::Gateway).count();
        let gateway_weight = (all as f64 / gateways.len() as f64).max(1.0);
        Ok(Self { gateways, gateway_weight, last_seen: HashMap::new() })
    }

    /// Each gateway tells of the other roles and of itself alone.
    pub async fn read(&self) -> Vec<NodeUsage> {
        let answers =
            join_all(self.gateways.iter().map(async |gateway| gateway.with_timeout(TIMEOUT).usage().await))
                .await;
        let mut nodes: Vec<NodeUsage> = answers.into_iter().flatten().flat_map(|usage| usage.nodes).collect();
        nodes.sort_by(|a, b| a.address.cmp(&b.address));
        nodes.dedup_by(|a, b| a.address == b.address);
        nodes
    }

    /// The cluster's CPU seconds from the last reading to the end of `work`, by kind of work and role.
    pub async fn spent<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, BTreeMap<String, f64>)> {
        let (outcome, mut cpu) = (work.await?, CpuTime::default());
        let nodes = self.read().await;
        self.add_gains(&nodes, &mut cpu);
        Ok((outcome, cpu.work_seconds.into_iter().chain(cpu.other_seconds).collect()))
    }

    /// Adds each node's gain since it was last seen, so that a restart or a silence loses little.
    pub fn add_gains(&mut self, nodes: &[NodeUsage], total: &mut CpuTime) {
        for node in nodes {
            let before = self.last_seen.insert(node.address.clone(), node.clone());
            let Some(before) = before.filter(|before| before.cpu_seconds <= node.cpu_seconds) else {
                continue;
            };
            let mut rest = node.cpu_seconds - before.cpu_seconds;
            for (work, seconds) in &node.work_seconds {
                let gain = seconds - before.work_seconds.get(work).unwrap_or(&0.0);
                *total.work_seconds.entry(work.clone()).or_default() += gain;
                rest -= gain;
            }
            let weight = if node.role == NodeRole::Gateway { self.gateway_weight } else { 1.0 };
            *total.other_seconds.entry(node.role.to_string()).or_default() += rest * weight;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gateways_that_are_asked_stand_for_the_rest() {
        let node = |role: NodeRole, cpu_seconds| NodeUsage {
            address: role.to_string(),
            role,
            cpu_seconds,
            work_seconds: BTreeMap::new(),
            resident_bytes: 0,
            anonymous_bytes: 0,
        };
        let mut usage = Usage { gateways: Vec::new(), gateway_weight: 54.0, last_seen: HashMap::new() };
        let mut total = CpuTime::default();
        for seconds in [1.0, 3.0] {
            usage.add_gains(&[node(NodeRole::Gateway, seconds), node(NodeRole::Log, seconds)], &mut total);
        }
        assert_eq!((total.other_seconds["gateway"], total.other_seconds["log"]), (108.0, 2.0));
    }
}
