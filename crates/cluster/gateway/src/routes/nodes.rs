//! What the nodes use, and an operator's decisions about them.

use std::time::Duration;

use futures::future::join_all;
use tidemark_api::{ApiError, NodeRole, NodeUsage, Usage};
use tidemark_map::AdminError;
use tidemark_wire::{
    map::{self, NodeAction, Role},
    shard::GetUsage,
};
use tokio::time::Instant;

use super::status::node_role;
use crate::{
    audit::Audit,
    error::{not_found, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    services::Services,
};

const USAGE_PATIENCE: Duration = Duration::from_secs(1);

impl Gateway {
    pub async fn usage(&self) -> Result<Usage, ApiError> {
        let Services { rpc, keeper, map, .. } = self.services()?;
        let (map, deadline) = (map.borrow().clone(), Instant::now() + USAGE_PATIENCE);
        let seconds = |micros| Duration::from_micros(micros).as_secs_f64();
        let others = map
            .members
            .iter()
            .filter(|node| node.role != Role::Gateway && node.state != map::NodeState::Down);
        let others = others.map(|node| (node.address.clone(), node_role(node.role))).collect::<Vec<_>>();
        let others = join_all(others.into_iter().map(|(address, role)| async move {
            let usage = rpc.call(&address, &GetUsage, deadline).await.ok()?;
            Some(NodeUsage {
                address: address.to_string(),
                role,
                cpu_seconds: seconds(usage.cpu_micros),
                work_seconds: usage
                    .work_micros
                    .into_iter()
                    .map(|(work, micros)| (work, seconds(micros)))
                    .collect(),
                resident_bytes: usage.resident_bytes,
                anonymous_bytes: usage.anonymous_bytes,
            })
        }));
        let process = self.env().process_usage();
        let own = NodeUsage {
            address: keeper.identity().address.to_string(),
            role: NodeRole::Gateway,
            cpu_seconds: process.cpu.as_secs_f64(),
            work_seconds: Default::default(),
            resident_bytes: process.resident_bytes,
            anonymous_bytes: process.anonymous_bytes,
        };
        Ok(Usage { nodes: others.await.into_iter().flatten().chain([own]).collect() })
    }

    /// Drains a node, takes that back, or forgets a node that is down.
    pub async fn administer(&self, address: &str, action: NodeAction) -> Result<(), ApiError> {
        let audit = Audit::begin("administer node", format!("{action:?} {address:?}"));
        let Services { keeper, map, .. } = self.services()?;
        let administer = async {
            if map.borrow().member(address).is_none() {
                return Err(not_found("no node has this address; /v1/status lists them"));
            }
            let outcome = keeper.administer(address.into(), action, Instant::now() + SUBMIT_TIMEOUT).await;
            outcome.map_err(|error| match error {
                AdminError::Invalid(message) => ApiError::invalid(message),
                error => unavailable(format!("the cluster's map could not be changed ({error}); try again")),
            })
        };
        audit.around(administer, |()| "done".into()).await
    }
}
