//! The names of the writers that a backup's indexes had, and how old a restored index therefore is.

use tidemark_core::{Index, PerIndex};
use tidemark_wire::log::{Awaited, RESTORED_BACKUP};

use crate::{Backup, Cluster, error::Result};

impl Cluster {
    /// Whom a cluster that is restored from this one must hear from.
    pub(crate) async fn writers(&self) -> Result<PerIndex<Awaited>> {
        let mut all = PerIndex::from_fn(|_| Awaited::Admin);
        for index in Index::ALL {
            let status = self.sequencer(index).await?;
            let mut names = status.awaited;
            let awaits_nobody = names.is_empty();
            names.extend(status.writers.into_iter().map(|(name, _)| name));
            // This cluster may itself be a restored one that still waits for an admin.
            if !(names.remove(RESTORED_BACKUP) && awaits_nobody) {
                all[index] = Awaited::Writers(names);
            }
        }
        Ok(all)
    }
}

impl Backup {
    /// Makes each index of `cluster` count as no fresher than this backup, until its writers are back.
    pub(crate) async fn mark_restored(&self, cluster: &Cluster) -> Result<()> {
        let at = self.manifest.at;
        let all = self.seals.writers.clone().unwrap_or_else(|| {
            at.map(|stamp| stamp.source_time.map_or(Awaited::Writers(Default::default()), |_| Awaited::Admin))
        });
        for (index, stamp) in at.iter() {
            let through = stamp.source_time.map_or(stamp.time, |source| source.min(stamp.time));
            let mark = async |deadline| {
                Ok(cluster.log.mark_restored(index, through, all[index].clone(), deadline).await?)
            };
            cluster.retry("note the backup's age", mark).await?;
        }
        Ok(())
    }
}
