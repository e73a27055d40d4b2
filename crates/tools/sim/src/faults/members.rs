//! An operator's changes under load: adding nodes, and draining them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_map::NodeAction;
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use super::{Faults, Kind, announce};
use crate::within;

/// Each makes the rest of the run dearer.
const MAX_ADDED: usize = 3;
/// A new shard gets a place that was never filled only after 30 s.
const DRAIN_PATIENCE: Duration = Duration::from_secs(90);
/// In a healthy cluster, for the other nodes to copy a drained one's batches and to learn of the new voters.
const REPAIR_TIME: Duration = Duration::from_secs(1);

impl Faults {
    pub(super) fn add_node(&self) {
        if self.added.replace(self.added.get() + 1) < MAX_ADDED {
            let role = self.pick(&[Role::Log, Role::Shard, Role::Shard]);
            announce(
                Kind::AddNode,
                &self.cluster.add(role, role == Role::Shard && self.one_in(2)),
                Duration::ZERO,
            );
        }
    }

    /// Starts a successor, drains the node, and switches it off as soon as the map says that it may go.
    pub(super) async fn drain(&self, address: &Address) {
        let role = self.cluster.role(address);
        let drained_before = self.draining.borrow().iter().any(|other| self.cluster.role(other) == role);
        if role == Role::Gateway || drained_before {
            return;
        }
        self.draining.borrow_mut().push(address.clone());
        announce(Kind::Drain, address, Duration::ZERO);
        self.cluster.add(role, role == Role::Shard);
        if role == Role::Log && !self.begin_loss(address).await {
            // Its batches may be the last copies, so it stays on until the others have surely fetched them.
            let _ = self.cluster.administer(address, NodeAction::Drain).await;
            return;
        }
        // Past this, the node is open to other faults, and is switched off once they are over.
        let _ = within(Duration::from_secs(6), async || self.retire_if_drained(address).await).await;
    }

    pub(super) async fn finish_drains(&self) -> Result<()> {
        for address in self.draining.take().iter().filter(|address| self.cluster.all().contains(address)) {
            self.cluster.until_healthy(DRAIN_PATIENCE).await?;
            let drained = async || self.check_drained(address).await;
            within(DRAIN_PATIENCE, drained)
                .await
                .with_context(|| format!("the drain of {address} did not end"))?;
            sleep(REPAIR_TIME).await;
            self.retire_if_drained(address).await?;
        }
        Ok(())
    }

    async fn check_drained(&self, address: &Address) -> Result<()> {
        let map = self.cluster.map().await?;
        let member = map.member(address).context("it is not on the map")?;
        if !member.draining {
            self.cluster.administer(address, NodeAction::Drain).await?;
        }
        ensure!(member.draining && member.partition.is_none() && !member.voter, "it is still {member:?}");
        Ok(())
    }

    pub(super) async fn retire_if_drained(&self, address: &Address) -> Result<()> {
        self.check_drained(address).await?;
        tracing::info!(address = &**address, "switching off a drained node");
        self.cluster.stop(address).await;
        self.cluster.retire(address);
        Ok(())
    }
}
