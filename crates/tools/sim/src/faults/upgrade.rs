//! An upgrade under the faults: part of the way, back, all the way, and then `finish`.
//!
//! This operator does not wait until it is safe to stop the next node, so its restarts are further faults.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use tidemark_core::{Index, Level, Program};
use tidemark_map::NodeAction;
use tidemark_wire::{
    Address,
    map::{NodeState, Role},
};
use tokio::time::sleep;

use super::{Faults, Kind};
use crate::{run::RECOVERY_PATIENCE, trace, within};

/// Outlasts the faults, and an erasure.
const PATIENCE: Duration = Duration::from_secs(400);

impl Faults {
    pub async fn inflict_during_upgrade(&self) -> Result<()> {
        self.is_upgrading.set(true);
        self.keep_old_disks();
        futures::join!(self.inflict(), self.roll_to_and_fro()).0?;
        self.cluster.until_healthy(RECOVERY_PATIENCE).await?;
        let newer = self.cluster.files_of_next_level();
        ensure!(newer.is_empty(), "no node could go back from these files: {newer:?}");

        self.cluster.install_on_new_machines(Program::REHEARSAL);
        self.roll(self.cluster.all(), Program::REHEARSAL).await;
        if self.one_in(2) {
            // Otherwise the faults often keep `finish` from seeing every node, until they are over.
            self.finish().await?;
        }
        futures::try_join!(self.inflict(), async {
            self.finish().await?;
            self.strike_the_finish().await;
            Ok(())
        })?;
        within(PATIENCE, async || self.cluster.check_upgrade_has_ended().await).await?;
        trace::add("upgrades finished".into(), 1);
        Ok(())
    }

    async fn roll_to_and_fro(&self) {
        let mut nodes = self.cluster.all();
        nodes.shuffle(&mut self.random.borrow_mut());
        nodes.truncate(1 + self.draw(0..nodes.len() as u64) as usize);
        self.roll(nodes.clone(), Program::REHEARSAL).await;
        sleep(self.millis(0..6000)).await;
        nodes.retain(|_| self.one_in(2));
        trace::add("nodes rolled back".into(), nodes.len() as u64);
        self.roll(nodes, Program::RELEASE).await;
    }

    async fn roll(&self, mut nodes: Vec<Address>, program: Program) {
        nodes.shuffle(&mut self.random.borrow_mut());
        for address in nodes {
            let Ok(_victim) = within(PATIENCE, async || self.claim(address.clone()).ok_or(())).await else {
                continue;
            };
            if self.cluster.program(&address) != Some(program) {
                self.cluster.replace_program(&address, program).await;
                sleep(self.millis(0..1000)).await;
            }
        }
    }

    async fn finish(&self) -> Result<()> {
        let attempt = async || {
            self.forget_retired().await;
            let level = self.cluster.finish_upgrade().await?;
            ensure!(level == Level::REHEARSAL, "it stays at level {level}");
            Ok(())
        };
        within(PATIENCE, attempt).await.context("the upgrade was not finished")
    }

    /// As the refusal tells the operator to.
    async fn forget_retired(&self) {
        let Ok(map) = self.cluster.map().await else { return };
        for member in map.members.iter().filter(|it| it.state == NodeState::Down) {
            if !self.cluster.all().contains(&member.address) {
                let _ = self.cluster.administer(&member.address, NodeAction::Forget).await;
            }
        }
    }

    /// The keyword index's leader crashes, and then a node returns with its disk from before the upgrade.
    async fn strike_the_finish(&self) {
        sleep(self.millis(0..1500)).await;
        if let Some(leader) =
            self.sequencer(Index::Keyword).await.and_then(|status| self.claim(status.leader))
        {
            self.restart(Kind::PowerLoss, &leader.address, self.duration()).await;
        }
        if let Some(victim) = self.victim(self.pick(&[Role::Log, Role::Shard])) {
            self.lose_disk(Kind::OldDisk, &victim.address, self.duration()).await;
        }
    }
}
