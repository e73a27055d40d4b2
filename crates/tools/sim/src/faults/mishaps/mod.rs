//! Faults that take several steps and a certain kind of cluster. A run has one, and then the usual faults.

mod commands;
mod recovery;
mod rosters;
mod sectors;
mod trades;
mod zones;

use std::{cell::Cell, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::join_all;
use rand::{Rng, rngs::StdRng};
use tidemark_core::Index;
use tidemark_env::disk::DiskImage;
use tidemark_wire::Address;
use tokio::time::{Instant, sleep};

use super::{Faults, Kind, Victim, disks::SETTLING};
use crate::{Shape, ledger::Losses, run::RECOVERY_PATIENCE, trace};

/// The faults that lose no disk and change no member, so that they may strike during a mishap.
const PASSING: [Kind; 14] = [
    Kind::Stop,
    Kind::Crash,
    Kind::PowerLoss,
    Kind::SilentPowerLoss,
    Kind::FailingDisk,
    Kind::Pause,
    Kind::Blackout,
    Kind::Isolation,
    Kind::Partition,
    Kind::OneWayPartition,
    Kind::Delay,
    Kind::ClockJump,
    Kind::SlowNode,
    Kind::FullDisk,
];
/// They end after this long, so that a step which they keep from finishing can finish.
const LONGEST_PASSING: Duration = Duration::from_secs(20);
/// By then the log has been trimmed, and the shards' files are the only copies of the first writes.
const TRIM_TIME: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(crate) enum Mishap {
    StrayCommands,
    EarlierRoster,
    ForcedRecovery,
    UnreadableSector,
    ErasureInTrade,
    DrainInTrade,
    LostZone,
}

impl Mishap {
    /// They take turns, so that any few seeds in a row have them all.
    pub fn of(seed: u64) -> Self {
        let all = Self::value_variants();
        all[(seed % all.len() as u64) as usize]
    }

    /// Makes a drawn cluster one in which this can happen.
    pub fn fit(self, shape: Shape, random: &mut StdRng) -> Shape {
        let voters = shape.voters;
        match self {
            Self::StrayCommands => Shape { spare_logs: random.random_range(2..4), ..shape },
            Self::EarlierRoster => {
                let voters = if random.random() { 1 } else { 3 };
                Shape { voters, spare_logs: random.random_range(4..6) - voters, ..shape }
            }
            Self::ForcedRecovery => Shape { voters: if random.random() { 3 } else { 5 }, ..shape },
            Self::LostZone => {
                let (voters, spare_logs) = [(3, 0), (3, 3), (5, 0), (5, 1)][random.random_range(0..4)];
                let replicas = shape.replicas.clamp(2, 4);
                Shape { voters, spare_logs, replicas, gateways: 3, zones: 3, ..shape }
            }
            Self::UnreadableSector => Shape { replicas: 2, voters: voters.max(3), ..shape },
            Self::ErasureInTrade | Self::DrainInTrade => Shape {
                partitions: random.random_range(2..4),
                replicas: 2,
                spare_shards: 0,
                zones: 0,
                ..shape
            },
        }
    }
}

impl Faults {
    /// Returns once the cluster is whole again.
    pub async fn bring_about(&self, mishap: Mishap, losses: &Losses) -> Result<()> {
        tracing::info!("mishap {mishap:?}");
        let steps = async {
            match mishap {
                Mishap::StrayCommands => self.give_stray_commands().await?,
                Mishap::EarlierRoster => self.return_to_earlier_roster().await?,
                Mishap::ForcedRecovery => self.lose_most_log_nodes(losses).await?,
                Mishap::UnreadableSector => self.spoil_sector().await?,
                Mishap::ErasureInTrade => self.erase_in_trade().await?,
                Mishap::DrainInTrade => self.drain_in_trade().await?,
                Mishap::LostZone => self.destroy_zone().await?,
            }
            self.settle().await?;
            let leaders =
                Vec::from_iter(self.sequencers(Index::Keyword).await.into_iter().map(|it| it.leader));
            ensure!(leaders.len() <= 1, "there is a second log: {leaders:?} each lead one");
            Ok(())
        };
        steps.await.with_context(|| format!("{mishap:?}"))?;
        trace::add(format!("mishap {mishap:?} ended"), 1);
        Ok(())
    }

    /// Takes the steps while none, one or two passing faults strike at a time.
    async fn amid_faults<T>(&self, steps: impl Future<Output = T>) -> T {
        let (end, longest_pause) = (Cell::new(Instant::now() + LONGEST_PASSING), self.pick(&[1500, 5000]));
        let stream = async || {
            loop {
                sleep(self.millis(0..longest_pause)).await;
                if Instant::now() >= end.get() {
                    return;
                }
                Box::pin(self.inflict_one(self.pick(&PASSING))).await;
            }
        };
        let steps = async {
            let outcome = steps.await;
            end.set(Instant::now());
            outcome
        };
        futures::join!(steps, join_all((0..self.draw(0..3)).map(|_| stream()))).0
    }

    /// Waits until the copies cover another lost disk.
    async fn settle(&self) -> Result<()> {
        self.cluster.until_healthy(RECOVERY_PATIENCE).await?;
        sleep(SETTLING).await;
        self.cluster.until_healthy(RECOVERY_PATIENCE).await
    }

    async fn when_free(&self, address: &Address) -> Victim<'_> {
        loop {
            match self.claim(address.clone()) {
                Some(victim) => return victim,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    }

    async fn replace_disk(&self, address: &Address, image: &DiskImage) {
        let _victim = self.when_free(address).await;
        tracing::info!(address = &**address, files = image.len(), "replacing a disk");
        self.cluster.cut_power(address);
        self.cluster.bed.disk(address).restore(image);
        sleep(self.duration()).await;
        self.cluster.boot(address);
    }
}
