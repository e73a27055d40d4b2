//! Which shard holds which partition.
//!
//! Apart from a trade for the sake of [zones](super::zones), a partition is only taken from a shard when enough other replicas are ready, and for each index two of
//! them are *settled*: they have a checkpoint from which the log can be followed, however far it is trimmed. No
//! more can be asked, since the trim point is the second newest checkpoint. A dead replica keeps its place in case it returns.

use std::{cmp::Reverse, collections::BTreeMap};

use tidemark_core::{Index, PerIndex};
use tidemark_wire::{
    Address,
    map::{Claim, Member, NodeState, Role},
};

use super::{Observations, trim};
use crate::roster::Roster;

#[derive(Clone)]
pub(super) struct Replica {
    address: Address,
    pub zone: Option<String>,
    pub is_up: bool,
    pub is_ready: bool,
    /// It is up, and has no claim that would undo a move.
    can_move: bool,
    is_settled: PerIndex<bool>,
}

#[derive(Clone, Default)]
pub(super) struct Partition {
    /// The replicas that are neither dead nor draining.
    pub staying: Vec<Replica>,
    /// Whether any are.
    has_losses: bool,
    /// Whether a new replica would have a peer to copy from.
    has_source: bool,
}

impl Partition {
    fn in_zone(&self, zone: &Option<String>) -> usize {
        self.staying.iter().filter(|replica| replica.zone == *zone).count()
    }

    fn count(&self, test: impl Fn(&Replica) -> bool) -> usize {
        self.staying.iter().filter(|replica| test(replica)).count()
    }

    /// Whether it has enough replicas, and none of them is away or catching up.
    pub fn is_whole(&self, wanted: usize) -> bool {
        self.staying.len() >= wanted
            && self.staying.iter().all(|replica| replica.is_ready && replica.can_move)
    }

    /// Whether it has all the copies that it should, not counting `leaver`.
    pub fn is_covered(&self, wanted: usize, leaver: Option<&Replica>) -> bool {
        let others =
            |test: &dyn Fn(&Replica) -> bool| self.count(test) - usize::from(leaver.is_some_and(test));
        others(&|replica| replica.is_ready) >= wanted
            && Index::ALL.into_iter().all(|index| {
                others(&|replica| replica.is_settled[index]) >= wanted.min(trim::CHECKPOINTS_NEEDED)
            })
    }
}

pub(super) struct Layout<'a> {
    roster: &'a mut Roster,
    pub partitions: Vec<Partition>,
    pub wanted: usize,
}

pub(super) fn place(roster: &mut Roster, seen: &Observations) {
    let mut layout =
        Layout { partitions: survey(roster, seen), wanted: roster.settings.replicas.into(), roster };
    layout.release_drained();

    let (mut spares, mut newcomers) = (Vec::new(), Vec::new());
    for node in layout.roster.nodes.values() {
        let Member { address, role, zone, partition, draining, .. } = &node.member;
        let is_free = seen.report(address).is_some_and(|report| report.claim == Claim::Nothing);
        if *role == Role::Shard && partition.is_none() && !draining && is_free {
            let replica = Replica {
                address: address.clone(),
                zone: zone.clone(),
                is_up: true,
                is_ready: false,
                can_move: true,
                is_settled: PerIndex::default(),
            };
            if node.spare { &mut spares } else { &mut newcomers }.push(replica);
        }
    }
    // Dealing out one zone after another gives each partition as many zones as it can have.
    newcomers.sort_by(|a, b| a.zone.cmp(&b.zone));
    for newcomer in newcomers {
        layout.assign(layout.neediest_for(&newcomer.zone), newcomer);
    }

    while let Some(short) = layout.most_in_need_of_repair(seen) {
        let crowding = |place: &usize| layout.partitions[short].in_zone(&spares[*place].zone);
        let spare = (0..spares.len()).min_by_key(crowding).map(|place| spares.remove(place));
        let Some(replica) = spare.or_else(|| layout.take_surplus_for(short)) else { break };
        layout.assign(short, replica);
    }
    layout.spread_over_zones(&mut spares);
}

fn survey(roster: &Roster, seen: &Observations) -> Vec<Partition> {
    let points = trim::partition_points(roster, seen);
    let mut partitions = vec![Partition::default(); points.len()];
    for member in roster.members() {
        let Some(number) = member.partition.map(usize::from) else { continue };
        let report = seen.report(&member.address);
        let is_ready = report.is_some_and(|report| report.ready && report.partition == member.partition);
        let checkpoint = report.and_then(|report| report.checkpointed);
        let partition = &mut partitions[number];
        partition.has_source |= is_ready;
        if member.draining || seen.is_dead(&member.address) {
            partition.has_losses = true;
            continue;
        }
        partition.staying.push(Replica {
            address: member.address.clone(),
            zone: member.zone.clone(),
            is_up: member.state != NodeState::Down,
            is_ready,
            can_move: report.is_some_and(|report| report.claim == Claim::Nothing),
            is_settled: PerIndex::from_fn(|index| {
                is_ready && checkpoint.is_some_and(|commits| commits[index] >= points[number][index])
            }),
        });
    }
    partitions
}

impl Layout<'_> {
    pub fn assign(&mut self, partition: usize, replica: Replica) {
        self.roster.member_mut(&replica.address).partition = Some(partition as u16);
        self.partitions[partition].staying.push(Replica {
            is_ready: false,
            is_settled: PerIndex::default(),
            ..replica
        });
    }

    fn release_drained(&mut self) {
        let is_covered =
            |partition: &mut u16| self.partitions[usize::from(*partition)].is_covered(self.wanted, None);
        for node in self.roster.nodes.values_mut().filter(|node| node.member.draining) {
            node.member.partition.take_if(is_covered);
        }
    }

    /// Partitions that lack replicas come first, and then those whose replicas are down, since a newcomer is often
    /// the successor of one. Among those, the spread over zones matters most.
    fn neediest_for(&self, zone: &Option<String>) -> usize {
        let mut in_cluster = BTreeMap::<_, usize>::new();
        for replica in self.partitions.iter().flat_map(|partition| &partition.staying) {
            *in_cluster.entry(&replica.zone).or_default() += 1;
        }
        let need = |number: &usize| {
            let partition = &self.partitions[*number];
            let (count, up) = (partition.staying.len(), partition.count(|replica| replica.is_up));
            let up_in_zone = partition.count(|replica| replica.is_up && replica.zone == *zone);
            // The next shard is likeliest to be from the zone with the fewest so far, so leave room for that one.
            let rarity = partition.staying.iter().map(|replica| in_cluster[&replica.zone]).min();
            if count < self.wanted {
                (0, partition.in_zone(zone), count, up, rarity)
            } else if up < self.wanted {
                (1, up_in_zone, up, count, rarity)
            } else {
                (2, up, up_in_zone, count, rarity)
            }
        };
        (0..self.partitions.len()).min_by_key(need).expect("a cluster has a partition")
    }

    fn most_in_need_of_repair(&self, seen: &Observations) -> Option<usize> {
        let needs_repair = |partition: &Partition| {
            let is_unused = partition.staying.is_empty() && !partition.has_losses;
            // A place that was never filled is left for the shards that are still starting.
            let is_due = partition.has_losses || !seen.shards_are_arriving();
            partition.staying.len() < self.wanted && is_due && (partition.has_source || is_unused)
        };
        let short = self.partitions.iter().enumerate().filter(|(_, partition)| needs_repair(partition));
        short.min_by_key(|(_, partition)| partition.staying.len()).map(|(number, _)| number)
    }

    /// Takes a replica from a partition that is covered without it.
    fn take_surplus_for(&mut self, short: usize) -> Option<Replica> {
        let mut candidates = Vec::new();
        for (number, donor) in self.partitions.iter().enumerate() {
            for (place, replica) in donor.staying.iter().enumerate() {
                if replica.can_move && donor.is_covered(self.wanted, Some(replica)) {
                    let crowding = self.partitions[short].in_zone(&replica.zone);
                    let rank = (
                        crowding,
                        donor.in_zone(&replica.zone) == 1,
                        Reverse(donor.staying.len()),
                        Reverse(donor.in_zone(&replica.zone)),
                        replica.is_settled.values().any(|settled| *settled),
                    );
                    candidates.push((rank, number, place));
                }
            }
        }
        let (_, number, place) = candidates.into_iter().min()?;
        Some(self.partitions[number].staying.remove(place))
    }
}
