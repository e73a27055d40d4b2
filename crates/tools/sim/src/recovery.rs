//! An operator's commands for a forced recovery.

use std::{collections::BTreeSet, time::Duration};

use tidemark_core::WholeThrough;
use tidemark_map::AdminError;
use tidemark_wire::Address;
use tokio::time::Instant;

use crate::Cluster;

const COMMAND_TIME: Duration = Duration::from_secs(20);

impl Cluster {
    /// `tidemark admin force-recovery`, which leaves the cluster closed.
    pub async fn force_recovery(&self, survivors: &[Address]) -> Result<Option<WholeThrough>, AdminError> {
        let (env, deadline) = (self.bed.env("recovery:1"), Instant::now() + COMMAND_TIME);
        tidemark_log::force_recovery(&env, &self.operator, survivors, deadline).await
    }

    /// `tidemark admin adopt`.
    pub async fn adopt(&self, log_nodes: &[Address]) -> Result<BTreeSet<Address>, AdminError> {
        tidemark_map::adopt(&self.operator, log_nodes, Instant::now() + COMMAND_TIME).await
    }
}
