//! An operator's commands for a forced recovery.

use std::{collections::BTreeSet, time::Duration};

use tidemark_core::WholeThrough;
use tidemark_map::AdminError;
use tidemark_wire::Address;
use tokio::time::{Instant, sleep};

use crate::Cluster;

const COMMAND_TIME: Duration = Duration::from_secs(20);
pub(crate) const ADOPTER: &str = "adopter:1";
const ADOPTION_PAUSE: Duration = Duration::from_millis(500);

impl Cluster {
    /// As [`Self::force_recovery_alone`], and then [adopts](Self::keep_adopting) the nodes that return later.
    pub async fn force_recovery(&self, survivors: &[Address]) -> Result<Option<WholeThrough>, AdminError> {
        self.force_recovery_alone(survivors).await.inspect(|_| self.keep_adopting(survivors))
    }

    /// `tidemark admin force-recovery`, without the nodes that are off. It leaves the cluster closed.
    pub async fn force_recovery_alone(
        &self,
        survivors: &[Address],
    ) -> Result<Option<WholeThrough>, AdminError> {
        let (env, deadline) = (self.bed.env("recovery:1"), Instant::now() + COMMAND_TIME);
        tidemark_log::force_recovery(&env, &self.operator, survivors, &self.nodes_that_are_off(), deadline)
            .await
    }

    /// `tidemark admin adopt`.
    pub async fn adopt(&self, log_nodes: &[Address]) -> Result<BTreeSet<Address>, AdminError> {
        tidemark_map::adopt(&self.operator, log_nodes, Instant::now() + COMMAND_TIME).await
    }

    /// From now on an operator adopts each node that the log on `log_nodes` turns away. A later call takes this one's place.
    pub fn keep_adopting(&self, log_nodes: &[Address]) {
        self.bed.kill(ADOPTER);
        let (operator, log_nodes) = (self.operator.clone(), log_nodes.to_vec());
        self.bed.env(ADOPTER).spawn(async move {
            loop {
                let _ = tidemark_map::adopt(&operator, &log_nodes, Instant::now() + COMMAND_TIME).await;
                sleep(ADOPTION_PAUSE).await;
            }
        });
    }
}
