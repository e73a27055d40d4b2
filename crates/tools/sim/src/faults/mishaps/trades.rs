//! Two partitions trade replicas, and can't copy. An erasure or a drain begins, and then one disk is lost.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tidemark_api::{ErasurePhase, Op};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_store::Shelf;
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use super::TRIM_TIME;
use crate::{Secret, faults::Faults, run::RECOVERY_PATIENCE, within};

/// No filing of the load has this number.
const SECRET: Secret = Secret(1_000_000);
/// Beyond the retention, for an erasure to reach the shards' files.
const ERASURE_TIME: Duration = Duration::from_secs(45);
const DRAIN_TIME: Duration = Duration::from_secs(40);

struct Trade {
    /// Has left partition 0, and keeps a copy of it.
    trader: Address,
    /// Has the only other copy.
    staying: Address,
    cuts: Vec<(Address, Address)>,
}

impl Faults {
    pub(super) async fn erase_in_trade(&self) -> Result<()> {
        let (cluster, failed) = (&self.cluster, |failure| anyhow!("{failure}"));
        let client = cluster.clients().remove(0);
        for index in Index::ALL {
            client.write(index, vec![SECRET.put(index)].into()).await.map_err(failed)?;
        }
        let trade = self.stall_trade().await?;
        let seal = vec![Op::delete(SECRET.id(), Revision(1))];
        client.write(Index::Keyword, seal.into()).await.map_err(failed)?;
        client.call(|gateway| async move { gateway.erase().await }).await.map_err(failed)?;
        let longest = cluster.shape.retention + ERASURE_TIME;
        let stall =
            self.millis(0..longest.as_millis() as u64).max(self.millis(0..longest.as_millis() as u64));
        self.amid_faults(sleep(stall)).await;
        self.end_with_a_loss(trade).await;
        let has_finished = async || {
            let erasure =
                client.call(|gateway| async move { gateway.erasure().await }).await.map_err(failed)?;
            ensure!(erasure.phase == ErasurePhase::Finished, "the erasure did not finish: {erasure:?}");
            Ok(())
        };
        within(2 * longest + RECOVERY_PATIENCE, has_finished).await?;
        cluster.until_healthy(RECOVERY_PATIENCE).await?;
        SECRET.ensure_gone(cluster)
    }

    pub(super) async fn drain_in_trade(&self) -> Result<()> {
        let trade = self.stall_trade().await?;
        let leaver = if self.one_in(4) {
            self.pick(&self.cluster.with_role(Role::Shard))
        } else {
            trade.trader.clone()
        };
        tracing::info!(address = &*leaver, "draining in a trade");
        self.draining.borrow_mut().push(leaver.clone());
        self.cluster.add_in_zone(Role::Shard, true, Some(self.pick(&["a", "b", "c"]).into()));
        let patience = self.millis(0..DRAIN_TIME.as_millis() as u64);
        let drain = within(patience, async || {
            let _victim = self.when_free(&leaver).await;
            self.retire_if_drained(&leaver).await
        });
        let _ = self.amid_faults(drain).await;
        self.end_with_a_loss(trade).await;
        self.finish_drains().await
    }

    /// Moves both replicas of partition 0 to one zone, which only a trade can mend, and cuts the shards from each other.
    async fn stall_trade(&self) -> Result<Trade> {
        let cluster = &self.cluster;
        sleep(TRIM_TIME).await;
        let (map, mut shards) = (cluster.map().await?, Vec::new());
        for partition in 0..map.settings.partitions {
            let zones = if partition == 0 { ["a", "a"] } else { ["b", "c"] };
            for (member, zone) in map.replicas(partition).zip(zones) {
                shards.push(cluster.move_shard(&member.address, Some(zone.into())));
            }
        }
        let pairs =
            shards.iter().flat_map(|one| shards.iter().map(move |other| (one.clone(), other.clone())));
        let cuts = Vec::from_iter(pairs.filter(|(one, other)| one != other));
        cuts.iter().for_each(|(from, to)| cluster.bed.network.cut(from, to));
        let has_left =
            |shard: &Address| Shelf::read(&cluster.bed.disk(shard)).is_ok_and(|it| !it.kept.is_empty());
        let deadline = Instant::now() + RECOVERY_PATIENCE;
        loop {
            if let Some(place) = shards[..2].iter().position(has_left) {
                return Ok(Trade { trader: shards[place].clone(), staying: shards[1 - place].clone(), cuts });
            }
            ensure!(Instant::now() < deadline, "no trade began");
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn end_with_a_loss(&self, Trade { trader, staying, cuts }: Trade) {
        let victim = if self.one_in(4) { trader } else { staying };
        let mend = async {
            sleep(self.duration()).await;
            cuts.iter().for_each(|(from, to)| self.cluster.bed.network.mend(from, to));
        };
        let empty = DiskImage::default();
        self.amid_faults(async { futures::join!(self.replace_disk(&victim, &empty), mend) }).await;
    }
}
