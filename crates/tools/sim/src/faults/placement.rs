//! Faults of where things are: disks in the wrong machine, machines that move, whole zones, and thin links.
//!
//! None of them loses a copy, so they need no leave from [`super::disks`].

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidemark_api::Op;
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_store::Shelf;
use tidemark_wire::{
    Address,
    map::{Member, Role},
};
use tokio::time::sleep;

use super::{Faults, Kind, Victim, announce};

/// Enough for a shard's usual traffic. A reply with [`DELETES`] takes over a second.
const THIN_BITS_PER_SECOND: u64 = 1_500_000;
const DELETES: usize = 10_000;
/// Less than a shard keeps a copy that it has been moved away from.
const WATCH_TIME: Duration = Duration::from_secs(2);

impl Faults {
    /// A drained node is switched off without another look at its disk.
    fn staying_shard(&self) -> Option<Victim<'_>> {
        self.victim(Role::Shard).filter(|victim| !self.draining.borrow().contains(&victim.address))
    }

    pub(super) async fn swap_disks(&self) {
        if let Some((one, other)) = self.staying_shard().zip(self.staying_shard()) {
            announce(Kind::SwappedDisks, &format!("{} {}", one.address, other.address), Default::default());
            self.cluster.swap_disks(&one.address, &other.address);
            self.assert_keeps_its_copy(&one.address).await;
        }
    }

    /// Starts a shard's disk at a new address, in any zone.
    pub(super) async fn move_machine(&self) {
        if let Some(victim) = self.staying_shard() {
            announce(Kind::MovedMachine, &victim.address, Default::default());
            let zones = self.cluster.shape.zones as u64;
            let moved = self
                .cluster
                .move_shard(&victim.address, (zones > 0).then(|| format!("zone{}", self.draw(0..zones))));
            let _moved = self.claim(moved.clone());
            self.assert_keeps_its_copy(&moved).await;
        }
    }

    /// A shard that has just started with this disk must not become ready by discarding what the disk holds.
    async fn assert_keeps_its_copy(&self, shard: &Address) {
        let shelf = || Shelf::read(&self.cluster.bed.disk(shard)).ok();
        let Some(slots) = shelf().and_then(|shelf| shelf.in_use) else { return };
        sleep(WATCH_TIME).await;
        if let Some(Shelf { in_use, kept }) =
            shelf().filter(|_| self.cluster.is_ready(shard) && !self.has_lost_a_disk())
        {
            assert!(
                in_use == Some(slots) || kept.contains(&slots),
                "{shard} discarded its copy of {slots:?}"
            );
        }
    }

    pub(super) async fn cut_off_zone(&self) {
        let Ok(map) = self.cluster.map().await else { return };
        let Some(zone) = self.pick(&map.members).zone else { return };
        let duration = self.duration();
        announce(Kind::ZoneOutage, &zone, duration);
        let inside = map.members.iter().filter(|member| member.zone.as_ref() == Some(&zone));
        let victims = Vec::from_iter(inside.filter_map(|member| self.claim(member.address.clone())));
        join_all(victims.iter().map(|victim| self.isolate(&victim.address, duration))).await;
    }

    /// The link stays thin to the end of the run, so the shard must catch up through it. A run has one such link.
    pub(super) async fn thin_link(&self) {
        let Some(victim) = self.victim(Role::Shard).filter(|_| !self.has_thin_link.replace(true)) else {
            return;
        };
        announce(Kind::ThinLink, &victim.address, Default::default());
        self.cluster.bed.network.set_bandwidth(&victim.address, Some(THIN_BITS_PER_SECOND));
        self.cluster.kill(&victim.address);
        let deletes = (0..DELETES).map(|number| Op::delete(format!("never-put-{number}"), Revision(1)));
        let client = self.pick(&self.cluster.clients());
        let _ = client.write(self.pick(&Index::ALL), Vec::from_iter(deletes).into()).await;
        self.cluster.boot(&victim.address);
    }

    /// Fails if handing over one vote, or trading two replicas, would put a group in more zones at no cost to another.
    pub async fn check_zones(&self) -> Result<()> {
        let (map, running) = (self.cluster.map().await?, self.cluster.all());
        let zones = |test: &dyn Fn(&Member) -> bool| {
            let stays = |address: &Address| running.contains(address);
            let members = map.members.iter().filter(|it| stays(&it.address) && !it.draining && test(it));
            Vec::from_iter(members.map(|member| &member.zone))
        };
        let distinct = |zones: &[&Option<String>]| BTreeSet::from_iter(zones).len();
        let (voters, logs) = (zones(&|it| it.voter), zones(&|it| it.role == Role::Log));
        ensure!(
            distinct(&voters) == distinct(&logs).min(voters.len()),
            "the voters are in {voters:?} of {logs:?}"
        );

        let mut partitions =
            Vec::from_iter(map.serving().partitions().map(|p| zones(&|it| it.partition == Some(p))));
        partitions.retain(|zones| zones.len() >= usize::from(map.settings.replicas).max(2));
        for (ours, theirs) in
            partitions.iter().flat_map(|ours| partitions.iter().map(move |theirs| (ours, theirs)))
        {
            for (given, taken) in
                (0..ours.len()).flat_map(|given| (0..theirs.len()).map(move |taken| (given, taken)))
            {
                let (mut our_new, mut their_new) = (ours.clone(), theirs.clone());
                std::mem::swap(&mut our_new[given], &mut their_new[taken]);
                let gains = distinct(&our_new) > distinct(ours) && distinct(&their_new) >= distinct(theirs);
                ensure!(!gains, "two partitions are in {ours:?} and {theirs:?}");
            }
        }
        Ok(())
    }
}
