//! An `init` or a forced recovery on a cluster that works. Each must be refused, and leave nothing behind.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::{faults::Faults, run::RECOVERY_PATIENCE};

const COMMAND_TIME: Duration = Duration::from_secs(10);

impl Faults {
    pub(super) async fn give_stray_commands(&self) -> Result<()> {
        let mut named = self.some_log_nodes(1);
        if self.cluster.shape.voters > 1 && !self.one_in(4) {
            named = vec![self.leave_a_voter_behind().await?];
        }
        let (env, operator) = (self.cluster.bed.env("commands:1"), &self.cluster.operator);
        for _ in 0..self.draw(1..4) {
            // With other faults at work, a recovery could rightly be accepted.
            tracing::info!(?named, "a stray force-recovery");
            let outcome =
                tidemark_map::force_recovery(&env, operator, &named, &[], Instant::now() + COMMAND_TIME)
                    .await;
            ensure!(outcome.is_err(), "a recovery from {named:?} was accepted");
            named = self.some_log_nodes(self.draw(1..4) as usize);
        }
        // It has never voted, so it has no Raft files.
        let spare = self.cluster.add(Role::Log, false);
        self.cluster.until_healthy(RECOVERY_PATIENCE).await?;
        self.amid_faults(async {
            for _ in 0..self.draw(2..6) {
                sleep(self.duration()).await;
                let named = self.pick(&[vec![spare.clone()], self.some_log_nodes(1), self.some_log_nodes(3)]);
                let settings = self.cluster.shape.settings();
                tracing::info!(?named, "a stray init");
                let outcome =
                    tidemark_map::init(&env, operator, &named, settings, Instant::now() + COMMAND_TIME).await;
                ensure!(outcome.is_err(), "an init of {named:?} was accepted");
            }
            Ok(())
        })
        .await
    }

    /// A voter is off while it and others are replaced, and returns as a spare that remembers the old roster.
    async fn leave_a_voter_behind(&self) -> Result<Address> {
        let (cluster, voters) = (&self.cluster, self.voters().await?);
        let replaced = &voters[..voters.len().min(cluster.shape.spare_logs)];
        cluster.kill(&replaced[0]);
        for voter in replaced {
            self.take_vote_from(voter).await?;
        }
        cluster.boot(&replaced[0]);
        self.settle().await?;
        for voter in &replaced[1..] {
            cluster.retire(voter);
        }
        self.undrain(&replaced[0]).await?;
        self.settle().await?;
        Ok(replaced[0].clone())
    }

    fn some_log_nodes(&self, count: usize) -> Vec<Address> {
        let logs = self.cluster.with_role(Role::Log);
        logs.choose_multiple(&mut self.random.borrow_mut(), count).cloned().collect()
    }
}
