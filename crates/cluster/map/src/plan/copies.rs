//! Which shards count as copies of a partition, for trimming, drains, moves and `forget` alike.
//!
//! A copy is a disk, but the leader hears from addresses. When a folder moves to a new address, the old one's last
//! report stays fresh for a few seconds, beside the new one's. Two processes never have one folder at the same time.
//! So a report counts only if it was sent after each other reporting replica had started: all that count were then
//! running at one moment. The version of the map in a heartbeat shows when it was sent, however late it arrives.

use std::collections::BTreeMap;

use tidemark_core::{Commits, Partition, SlotRange};
use tidemark_wire::{
    Address,
    map::{Claim, Heartbeat, Member, NodeState, Report},
};

use super::{Observations, observations::Heard};
use crate::roster::Roster;

/// A version of the map that is made after the sender has started: the present one if it records that start.
pub(crate) fn started_by(heartbeat: &Heartbeat, roster: &Roster, version: u64) -> u64 {
    let is_recorded =
        roster.nodes.get(&heartbeat.identity.address).is_some_and(|it| it.start == heartbeat.start);
    if is_recorded { version } else { version + 1 }
}

/// What one copy has saved, and where.
pub(super) struct Checkpoint<'a> {
    pub commits: Commits,
    pub zone: &'a Option<String>,
}

/// For each partition, the live replicas that have it open on a working disk of their own.
pub(super) struct Copies<'a>(BTreeMap<Partition, Vec<&'a Heard>>);

impl<'a> Copies<'a> {
    pub fn count(roster: &Roster, seen: &'a Observations) -> Self {
        let mut partitions = BTreeMap::<Partition, Vec<&Heard>>::new();
        for member in roster.members() {
            let Some((partition, heard)) = member.partition.zip(seen.live(&member.address)) else { continue };
            let report = &heard.heartbeat.report;
            if report.partition == Some(partition) && !report.disk.is_failing {
                partitions.entry(partition).or_default().push(heard);
            }
        }
        for copies in partitions.values_mut() {
            let starts = Vec::from_iter(copies.iter().map(|it| (address(it), it.started_by)));
            copies.retain(|copy| {
                let mut others = starts.iter().filter(|(other, _)| *other != address(copy));
                others.all(|(_, started_by)| *started_by <= copy.heartbeat.map_version)
            });
        }
        Self(partitions)
    }

    fn of(&self, partition: Partition) -> impl Iterator<Item = &'a Heard> {
        self.0.get(&partition).into_iter().flatten().copied()
    }

    /// The reports of all the partitions' copies.
    pub fn reports(&self) -> impl Iterator<Item = &'a Report> {
        self.0.values().flatten().map(|copy| &copy.heartbeat.report)
    }

    pub fn checkpoints(&self, partition: Partition) -> Vec<Checkpoint<'a>> {
        let of_copy = |copy: &'a Heard| {
            let Heartbeat { identity, report, .. } = &copy.heartbeat;
            Some(Checkpoint { commits: report.checkpointed?, zone: &identity.zone })
        };
        self.of(partition).filter_map(of_copy).collect()
    }

    /// The member's report, if it counts as a copy.
    pub fn report(&self, member: &Member) -> Option<&'a Report> {
        let copy = self.of(member.partition?).find(|it| *address(it) == member.address)?;
        Some(&copy.heartbeat.report)
    }

    pub fn has_ready(&self, partition: Partition) -> bool {
        self.of(partition).any(|copy| copy.heartbeat.report.ready)
    }
}

fn address(heard: &Heard) -> &Address {
    &heard.heartbeat.identity.address
}

/// Whether a shard's disk may hold a copy of a partition that the shard has left. It keeps one only while that
/// partition lacks replicas.
pub(super) fn may_keep(member: &Member, partition: Partition, slots: SlotRange, seen: &Observations) -> bool {
    let known = seen.last_report(&member.address).filter(|report| report.claim != Claim::Undecided);
    member.partition.is_some_and(|own| own != partition)
        && known.is_none_or(|report| report.disk.copies.contains(&slots))
}

/// A serving partition that has no ready copy, and of which this shard may have the last.
pub(super) fn last_copy_on(member: &Member, roster: &Roster, seen: &Observations) -> Option<Partition> {
    let serving = roster.partitionings().serving;
    let copies = Copies::count(roster, seen);
    let is_served = |partition: Partition| {
        // A leader that has just taken over has not heard from the ready ones yet.
        let is_awaited =
            |it: &Member| it.state == NodeState::Ready && seen.last_report(&it.address).is_none();
        copies.has_ready(partition)
            || roster.members().any(|it| it.partition == Some(partition) && is_awaited(it))
    };
    let may_have = |partition: &Partition| {
        member.partition.is_some_and(|own| own.covers(*partition))
            || may_keep(member, *partition, serving.slots(*partition), seen)
    };
    serving.partitions().filter(may_have).find(|partition| !is_served(*partition))
}
