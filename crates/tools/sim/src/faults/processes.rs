//! Faults of a process or its machine, which lose nothing that was synced.

use std::time::Duration;

use futures::future::join_all;
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use super::{Faults, Kind, announce};

impl Faults {
    pub(super) async fn restart(&self, kind: Kind, address: &Address, down_for: Duration) {
        let cluster = &self.cluster;
        if !self.may_restart(address) {
            return;
        }
        announce(kind, address, down_for);
        match kind {
            Kind::Stop => cluster.stop(address).await,
            Kind::Crash => cluster.kill(address),
            // Peers learn of it only once the machine is back.
            Kind::SilentPowerLoss => cluster.bed.speed(address).pause(),
            Kind::FailingDisk => self.fail_midway(address).await,
            _ => cluster.cut_power(address),
        }
        sleep(down_for).await;
        if kind == Kind::SilentPowerLoss {
            cluster.cut_power(address);
        }
        cluster.boot(address);
    }

    /// A job is one step of the simulation, so only a disk that stops first can cut it short, between a write
    /// and its sync or between two files.
    async fn fail_midway(&self, address: &Address) {
        self.cluster.bed.disk(address).fail_after(self.draw(0..30));
        sleep(self.duration()).await;
        self.cluster.cut_power(address);
    }

    /// Every machine that no other fault holds loses power at once. They return one by one.
    pub(super) async fn blackout(&self) {
        let victims: Vec<_> = self
            .cluster
            .all()
            .into_iter()
            .filter(|address| self.may_restart(address))
            .filter_map(|address| self.claim(address))
            .collect();
        announce(Kind::Blackout, "all", Duration::ZERO);
        for victim in &victims {
            self.cluster.bed.disk(&victim.address).fail_after(self.draw(0..4));
        }
        sleep(self.millis(0..100)).await;
        victims.iter().for_each(|victim| self.cluster.cut_power(&victim.address));
        let longest = self.duration().as_millis() as u64;
        join_all(victims.iter().map(async |victim| {
            sleep(self.millis(0..longest + 1)).await;
            self.cluster.boot(&victim.address);
        }))
        .await;
        // Back to back, they would leave nothing to judge.
        sleep(Duration::from_secs(2)).await;
    }

    fn may_restart(&self, address: &Address) -> bool {
        self.restarts_gateways || self.cluster.role(address) != Role::Gateway
    }

    pub(super) async fn pause(&self, address: &Address, duration: Duration) {
        announce(Kind::Pause, address, duration);
        let speed = self.cluster.bed.speed(address);
        speed.pause();
        sleep(duration).await;
        speed.resume();
    }

    pub(super) async fn slow_down(&self, address: &Address) {
        let (speed, duration) = (self.cluster.bed.speed(address), self.duration());
        announce(Kind::SlowNode, address, duration);
        let longest_job = Duration::from_millis(self.pick(&[100, 500, 3000]));
        if self.one_in(3) {
            speed.set_cpu_time(longest_job)
        } else {
            speed.set_disk_time(longest_job)
        }
        sleep(duration).await;
        self.cluster.restore_speed(address);
    }

    /// The clock stays wrong until it next jumps, also after the faults are over.
    pub(super) fn jump_clock(&self, address: &Address) {
        let skew_ms = self.pick(&[-60_000, 60_000, 0, self.draw(0..4000) as i64 - 2000]);
        tracing::info!(address = &**address, skew_ms, "fault ClockJump");
        self.cluster.bed.clock(address).set_skew_ms(skew_ms);
    }
}
