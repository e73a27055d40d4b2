//! What a split would change: the approximate dense answers that rest on an earlier release's codebook.

use tidemark_core::{Commits, View};
use tidemark_wire::{
    log::{Hold, Owner},
    shard::Prepare,
};

use crate::{Cluster, cluster::Failure, error::Result};

impl Cluster {
    /// Whether a split would change the answers at the newest commits.
    pub async fn depends_on_partitions(&self) -> Result<bool> {
        self.depends_on_partitions_at(None).await
    }

    /// The analysts' holds whose answers a split may change, oldest first.
    pub async fn holds_that_depend_on_partitions(&self) -> Result<Vec<Hold>> {
        let list = async |deadline| self.log.holds(None, deadline).await.map_err(Failure::passing);
        let mut holds = self.retry("list the holds", list).await?;
        holds.retain(|hold| hold.owner != Owner::Backup);
        holds.sort_by_key(|hold| hold.at.dense);
        let mut depending = Vec::new();
        for alike in holds.chunk_by(|one, next| one.at.dense == next.at.dense) {
            if self.depends_on_partitions_at(Some(alike[0].at)).await? {
                depending.extend_from_slice(alike);
            }
        }
        Ok(depending)
    }

    async fn depends_on_partitions_at(&self, held: Option<Commits>) -> Result<bool> {
        let prepare = |_, newest: View| Prepare { at: held.unwrap_or(newest.at), query: None, gaps: None };
        Ok(self.ask_newest(0, held.unwrap_or_default(), prepare).await?.dense_depends_on_partitions)
    }
}
