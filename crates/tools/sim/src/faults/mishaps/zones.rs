//! One of three zones is destroyed for good, and new machines take its place.

use anyhow::{Context, Result, anyhow};
use tidemark_api::SearchRequest;
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_map::NodeAction;
use tidemark_wire::map::Role;
use tokio::time::sleep;

use super::{SETTLING, TRIM_TIME};
use crate::{faults::Faults, filings, run::RECOVERY_PATIENCE, within};

/// No filing of the load has this number.
const PROBE: u64 = 2_000_000;

impl Faults {
    pub(super) async fn destroy_zone(&self) -> Result<()> {
        let cluster = &self.cluster;
        self.amid_faults(sleep(self.millis(0..TRIM_TIME.as_millis() as u64))).await;
        self.settle().await?;
        within(RECOVERY_PATIENCE, async || self.check_zones().await).await?;

        // The zone's gateway stops reaching the other zones' log nodes, though its orders still get round the cut.
        let zone = format!("zone{}", self.draw(0..3));
        let doomed = cluster.in_zone(&zone);
        for gateway in doomed.iter().filter(|node| cluster.role(node) == Role::Gateway) {
            for log in cluster.with_role(Role::Log).iter().filter(|log| !doomed.contains(log)) {
                cluster.bed.network.cut(gateway, log);
            }
        }
        sleep(self.duration() + self.duration()).await;
        tracing::info!(zone, "destroying a zone");
        cluster.destroy_zone(&zone);
        self.until_serving().await.context("with a zone lost")?;
        if self.one_in(2) {
            sleep(SETTLING).await;
            let log = self.pick(&cluster.with_role(Role::Log));
            cluster.stop(&log).await;
            cluster.boot(&log);
            self.until_serving().await.context("after a restart with a zone lost")?;
        }

        for lost in &doomed {
            cluster.add_in_zone(cluster.role(lost), false, Some(zone.clone()));
        }
        for lost in &doomed {
            within(2 * RECOVERY_PATIENCE, async || cluster.administer(lost, NodeAction::Forget).await)
                .await?;
        }
        Ok(())
    }

    /// Waits until a search has seen a new put.
    async fn until_serving(&self) -> Result<()> {
        let client = self.pick(&self.cluster.clients());
        let serves = async || {
            let saved = client.write(Index::Dense, vec![filings::put(Index::Dense, PROBE, 1)].into()).await?;
            client.search(SearchRequest { session: Some(saved.session), ..filings::query(0) }).await
        };
        within(RECOVERY_PATIENCE / 6, serves).await.map(drop).map_err(|failure| anyhow!("{failure}"))
    }
}
