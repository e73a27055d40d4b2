//! Faults of a disk.
//!
//! The copies cover one lost disk at a time, in a role that has copies. A disk counts as lost until its node
//! reports that it is ready, and for a shard until it has also had the time to checkpoint.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use tidemark_env::disk::DiskImage;
use tidemark_wire::{
    Address,
    map::{NodeState, Role},
};
use tokio::time::{Instant, sleep};

use super::{Faults, Kind, announce};

/// The map shows a node's state from before its restart for up to 4 s, and a shard checkpoints every 5 s.
pub(super) const SETTLING: Duration = Duration::from_secs(6);
const NO_LIMIT: u64 = 1 << 40;

#[derive(Default)]
pub(super) struct Losses {
    last: RefCell<Loss>,
    old_disks: RefCell<BTreeMap<Address, DiskImage>>,
}

#[derive(Clone, Default, PartialEq)]
enum Loss {
    #[default]
    None,
    /// Under way, or such that nobody can tell when it is made good.
    Open,
    Restarted(Address, Instant),
}

impl Faults {
    pub(super) async fn fill_disk(&self, address: &Address) {
        let (disk, duration) = (self.cluster.bed.disk(address), self.duration() + self.duration());
        announce(Kind::FullDisk, address, duration);
        let used = disk.used_bytes();
        disk.set_capacity(used + self.pick(&[0, 100, used / 20, used / 5, used / 2]));
        if self.one_in(3) {
            sleep(duration / 2).await;
            self.restart(Kind::Crash, address, Duration::ZERO).await;
        }
        sleep(duration / 2).await;
        disk.set_capacity(NO_LIMIT);
    }

    /// Makes the disks as they are now those that nodes will return with.
    pub(super) fn keep_old_disks(&self) {
        let image = |address: Address| (address.clone(), self.cluster.bed.disk(&address).snapshot());
        self.losses.old_disks.replace(self.cluster.all().into_iter().map(image).collect());
    }

    pub(super) async fn lose_disk(&self, kind: Kind, address: &Address, down_for: Duration) {
        let (cluster, disk) = (&self.cluster, self.cluster.bed.disk(address));
        let old = self
            .losses
            .old_disks
            .borrow_mut()
            .entry(address.clone())
            .or_insert_with(|| disk.snapshot())
            .clone();
        if kind == Kind::OldDisk {
            sleep(self.duration()).await;
        }
        if !self.begin_loss(address).await {
            return;
        }
        announce(kind, address, down_for);
        let while_running = kind == Kind::FlippedBit && self.one_in(4);
        if !while_running {
            cluster.cut_power(address);
        }
        match kind {
            Kind::EmptyDisk => disk.restore(&DiskImage::default()),
            Kind::OldDisk => disk.restore(&old),
            _ => self.flip_bit(address),
        }
        if !while_running {
            sleep(down_for).await;
            cluster.boot(address);
            self.losses.last.replace(Loss::Restarted(address.clone(), Instant::now()));
        }
    }

    fn flip_bit(&self, address: &Address) {
        let disk = self.cluster.bed.disk(address);
        let files: Vec<_> = disk.snapshot().into_iter().filter(|(_, bytes)| !bytes.is_empty()).collect();
        if !files.is_empty() {
            let (path, bytes) = self.pick(&files);
            // Headers and footers are few of a file's bits, and much of its code.
            let bits = bytes.len() as u64 * 8;
            let near_edge = self.draw(0..bits.min(256));
            let bit = self.pick(&[near_edge, bits - 1 - near_edge, self.draw(0..bits), self.draw(0..bits)]);
            tracing::info!(path, bit, bits, "flipping a bit");
            disk.flip_bit(&path, bit).expect("the file exists");
        }
    }

    pub(super) fn has_lost_a_disk(&self) -> bool {
        *self.losses.last.borrow() != Loss::None
    }

    /// Whether the copies cover losing this disk now. If so, they cover no other until it is made good.
    pub(super) async fn begin_loss(&self, address: &Address) -> bool {
        let shape = &self.cluster.shape;
        let has_copies = match self.cluster.role(address) {
            Role::Log => shape.voters > 1,
            Role::Shard => shape.replicas > 1,
            Role::Gateway => return false,
        };
        let last = self.losses.last.borrow().clone();
        let made_good = match &last {
            Loss::None => true,
            Loss::Open => false,
            Loss::Restarted(victim, when) => {
                when.elapsed() >= SETTLING && self.all_are_ready().await && self.cluster.is_ready(victim)
            }
        };
        let covered = has_copies && made_good && *self.losses.last.borrow() == last;
        if covered {
            self.losses.last.replace(Loss::Open);
        }
        covered
    }

    async fn all_are_ready(&self) -> bool {
        let map = self.cluster.map().await;
        map.is_ok_and(|map| map.members.iter().all(|member| member.state == NodeState::Ready))
    }
}
