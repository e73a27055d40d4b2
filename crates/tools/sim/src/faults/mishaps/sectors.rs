//! A sector can't be read. Once its node has had the time to notice, and all are ready, another disk is lost.

use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_env::disk::DiskImage;
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use super::TRIM_TIME;
use crate::faults::{Faults, Kind};

/// Longer than a round of scrubbing.
const NOTICE_TIME: Duration = Duration::from_secs(30);

impl Faults {
    pub(super) async fn spoil_sector(&self) -> Result<()> {
        let cluster = &self.cluster;
        sleep(TRIM_TIME).await;
        let pair = if self.one_in(4) {
            self.voters().await?
        } else {
            let map = cluster.map().await?;
            let partition = self.draw(0..map.settings.partitions.into()) as u16;
            map.replicas(partition).map(|member| member.address.clone()).collect()
        };
        let first = self.draw(0..pair.len() as u64) as usize;
        let (sick, other) = (&pair[first], &pair[(first + 1) % pair.len()]);
        self.amid_faults(async {
            sleep(self.duration()).await;
            self.make_unreadable(sick).await?;
            sleep(NOTICE_TIME).await;
            anyhow::Ok(())
        })
        .await?;
        // Some files are read only at a start.
        self.restart(Kind::Crash, sick, Duration::ZERO).await;
        sleep(NOTICE_TIME / 3).await;
        if cluster.role(sick) == Role::Log && !cluster.is_ready(sick) {
            // A log node that can't read a file exits, and is given a new disk.
            self.replace_disk(sick, &DiskImage::default()).await;
        }
        self.settle().await?;
        self.amid_faults(self.replace_disk(other, &DiskImage::default())).await;
        Ok(())
    }

    async fn make_unreadable(&self, node: &Address) -> Result<()> {
        let (_victim, disk) = (self.when_free(node).await, self.cluster.bed.disk(node));
        let sizes = disk.snapshot().into_iter().map(|(path, bytes)| (bytes.len(), path));
        let files = Vec::from_iter(sizes.filter(|(size, path)| *size > 0 && !path.contains("reserve")));
        // The largest lasts longest.
        let largest = files.iter().max().context("the disk is empty")?.clone();
        let (size, path) = if self.one_in(2) { largest } else { self.pick(&files) };
        let place = self.draw(0..size as u64) as usize;
        tracing::info!(address = &**node, path, place, size, "spoiling a sector");
        Ok(disk.set_bad_sector(&path, Some(place))?)
    }
}
