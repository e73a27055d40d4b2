//! The voters change, and then a log node returns with its disk from before that.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_map::NodeAction;
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::{faults::Faults, within};

/// A change waits 30 s for a newcomer that a fault has struck.
const CHANGE_PATIENCE: Duration = Duration::from_secs(120);
const CALL_TIME: Duration = Duration::from_secs(3);

impl Faults {
    pub(super) async fn return_to_earlier_roster(&self) -> Result<()> {
        let (cluster, mut old_disks) = (&self.cluster, Vec::new());
        for _ in 0..self.draw(1..3) {
            let voters = self.voters().await?;
            let voter = self.pick(&voters);
            old_disks.push((voter.clone(), cluster.bed.disk(&voter).snapshot()));
            let logs = cluster.with_role(Role::Log).len();
            let count = self.pick(&[3, if logs >= 5 { 5 } else { 3 }]);
            let change = async {
                if count != voters.len() || count == logs {
                    return self.set_voter_count(count).await;
                }
                let leaver = self.pick(&voters);
                self.take_vote_from(&leaver).await?;
                self.undrain(&leaver).await
            };
            self.amid_faults(change).await?;
            self.settle().await?;
        }
        let (node, disk) = self.pick(&old_disks);
        self.amid_faults(async {
            sleep(self.duration()).await;
            self.replace_disk(&node, &disk).await;
            sleep(self.duration()).await;
        })
        .await;
        Ok(())
    }

    pub(super) async fn voters(&self) -> Result<Vec<Address>> {
        let members = self.cluster.map().await?.members;
        Ok(members.into_iter().filter(|member| member.voter).map(|member| member.address).collect())
    }

    pub(super) async fn until_voters(&self, count: usize) -> Result<()> {
        let have_changed = async || {
            let voters = self.voters().await?;
            ensure!(voters.len() == count, "the voters are {voters:?}, and should be {count}");
            Ok(())
        };
        within(CHANGE_PATIENCE, have_changed).await
    }

    async fn set_voter_count(&self, count: usize) -> Result<()> {
        tracing::info!(count, "changing the number of voters");
        let (operator, logs) = (&self.cluster.operator, self.cluster.with_role(Role::Log));
        let ask = async || {
            tidemark_map::set_voter_count(operator, &logs, count as u8, Instant::now() + CALL_TIME).await
        };
        within(CHANGE_PATIENCE, ask).await?;
        self.until_voters(count).await
    }

    pub(super) async fn take_vote_from(&self, voter: &Address) -> Result<()> {
        tracing::info!(address = &**voter, "draining a voter");
        within(CHANGE_PATIENCE, async || self.cluster.administer(voter, NodeAction::Drain).await).await?;
        let has_left = async || {
            ensure!(!self.voters().await?.contains(voter), "{voter} keeps its vote");
            Ok(())
        };
        within(CHANGE_PATIENCE, has_left).await
    }

    pub(super) async fn undrain(&self, node: &Address) -> Result<()> {
        let undrain = async || self.cluster.administer(node, NodeAction::Undrain).await;
        within(CHANGE_PATIENCE, undrain).await.with_context(|| format!("{node} stays drained"))
    }
}
