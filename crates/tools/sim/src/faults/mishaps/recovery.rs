//! Most log nodes are lost, while the survivors and the shards are at different commits. The runbook is followed.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use rand::seq::SliceRandom;
use tidemark_api::OpenRequest;
use tidemark_env::disk::DiskImage;
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::{
    faults::{Faults, disks::SETTLING},
    ledger::Losses,
    run::RECOVERY_PATIENCE,
    within,
};

const COMMAND_TIME: Duration = Duration::from_secs(20);

impl Faults {
    pub(super) async fn lose_most_log_nodes(&self, losses: &Losses) -> Result<()> {
        let cluster = &self.cluster;
        sleep(self.millis(0..self.pick(&[5000, 45_000]))).await;
        let (mut survivors, shards) = (self.voters().await?, cluster.with_role(Role::Shard));
        survivors.shuffle(&mut self.random.borrow_mut());
        survivors.truncate(self.draw(1..survivors.len() as u64 / 2 + 1) as usize);
        let mut lost = cluster.with_role(Role::Log);
        lost.retain(|log| !survivors.contains(log));
        let spares_shards = self.one_in(3);
        losses.begin(spares_shards);
        // The shards now save all that came before.
        sleep(SETTLING * 2).await;

        let mut early = survivors.clone();
        early.extend(shards.iter().filter(|_| !spares_shards).cloned());
        early.retain(|_| self.one_in(2));
        let longest = self.pick(&[500, 3000, 12_000]);
        join_all(early.iter().map(async |node| {
            sleep(self.millis(0..longest)).await;
            tracing::info!(address = &**node, "losing power before the others");
            cluster.cut_power(node);
        }))
        .await;
        sleep(self.duration()).await;
        tracing::info!(?survivors, ?lost, "losing log nodes");
        let held = join_all(lost.iter().map(|log| self.when_free(log))).await;
        for log in &lost {
            cluster.cut_power(log);
            cluster.bed.disk(log).restore(&DiskImage::default());
        }
        survivors.iter().for_each(|survivor| cluster.boot(survivor));

        let shards_return = join_all(early.iter().filter(|it| shards.contains(it)).map(async |shard| {
            let _victim = self.when_free(shard).await;
            sleep(self.millis(0..self.pick(&[1, 3000, 25_000]))).await;
            cluster.boot(shard);
        }));
        let recover = async {
            sleep(self.duration()).await;
            self.force_recovery(&survivors).await?;
            losses.end();
            cluster.keep_adopting(&survivors);
            sleep(self.duration()).await;
            drop(held);
            lost.iter().for_each(|log| cluster.boot(log));
            anyhow::Ok(())
        };
        let steps = async { futures::join!(recover, shards_return).0 };
        if spares_shards {
            steps.await?
        } else {
            self.amid_faults(steps).await?
        }
        within(RECOVERY_PATIENCE, async || self.open().await).await?;
        self.until_voters(cluster.shape.voters).await
    }

    async fn force_recovery(&self, survivors: &[Address]) -> Result<()> {
        let env = self.cluster.bed.env("commands:1");
        let force = async || {
            let deadline = Instant::now() + COMMAND_TIME;
            let outcome = tidemark_map::force_recovery(
                &env,
                &self.cluster.operator,
                survivors,
                &self.cluster.nodes_that_are_off(),
                deadline,
            )
            .await;
            tracing::info!(?outcome, "ran force-recovery");
            outcome
        };
        within(RECOVERY_PATIENCE, force).await.context("no recovery could be forced")
    }

    async fn open(&self) -> Result<()> {
        let (client, failed) = (self.pick(&self.cluster.clients()), |failure| anyhow!("{failure}"));
        let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(failed)?;
        let since = status.closed.and_then(|closed| closed.since).context("the cluster is not closed")?;
        let open = client.call(|gateway| async move { gateway.open(OpenRequest { since }).await });
        open.await.map(drop).map_err(failed)
    }
}
