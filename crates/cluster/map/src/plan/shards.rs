//! Which shard holds which partition.
//!
//! Apart from a trade for the sake of [zones](super::zones), a partition is only taken from a shard when enough other replicas are ready, and two of
//! them are *settled*: they have a checkpoint from which the log can be followed in every index, however far it is trimmed. No
//! more can be asked, since [trimming](super::trim) waits for only two. The [`ZoneRule`] must let it go, too. A dead replica keeps its place in case it returns.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tidemark_core::SlotRange;
use tidemark_wire::{
    Address,
    map::{Claim, Member, NodeState, Role, Settings, ShardDisk},
};

use super::{
    Observations,
    copies::{self, Copies},
};
use crate::{
    ZoneRule,
    redundancy::{Redundancy, voters_outlive_a_zone},
    roster::Roster,
};

#[derive(Clone)]
pub(super) struct Replica {
    address: Address,
    pub zone: Option<String>,
    pub is_up: bool,
    pub is_ready: bool,
    /// It is up, and has no claim that would undo a move.
    can_move: bool,
    is_settled: bool,
    /// It is dead, or has lost its disk.
    is_lost: bool,
    disk: ShardDisk,
    stored_bytes: u64,
}

impl Replica {
    /// A replica that holds nothing yet.
    fn new(member: &Member, seen: &Observations) -> Self {
        let report = seen.report(&member.address);
        Self {
            address: member.address.clone(),
            zone: member.zone.clone(),
            is_up: member.state != NodeState::Down,
            is_ready: false,
            can_move: report.is_some_and(|report| report.claim == Claim::Nothing && !report.disk.is_failing),
            is_settled: false,
            is_lost: seen.is_lost(&member.address),
            disk: report.map(|report| report.disk.clone()).unwrap_or_default(),
            stored_bytes: report.map_or(0, |report| report.stored_bytes),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Partition {
    /// The replicas that are not dead or draining, and have not lost their disks.
    pub staying: Vec<Replica>,
    /// Whether any are.
    has_losses: bool,
    /// Whether a new replica would have a peer to copy from, or the whole log.
    has_source: bool,
    /// Whether a ready replica could go on from its checkpoint. Unlike a settled one, it needs no second.
    can_follow_log: bool,
    /// Whether the voters can outlive a zone, so that its settled replicas should too.
    counts_zones: bool,
    zone_rule: ZoneRule,
    /// The size of its smallest ready replica.
    bytes: Option<u64>,
    pub duty: Duty,
}

/// A partition's part in a split. Shards go to those that come first here.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Duty {
    #[default]
    Serving,
    Filling,
    Retiring,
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

    /// Whether it has all the copies that it should without `leaver`.
    fn is_covered(&self, settings: &Settings, leaver: &Replica) -> bool {
        self.has_ready(settings.replicas.into(), settings, leaver)
    }

    /// Whether it serves no searches, and without `leaver` would still outlive a lost disk, and a lost zone if it does now.
    fn can_do_without(&self, settings: &Settings, leaver: &Replica) -> bool {
        self.duty != Duty::Serving && self.has_ready(settings.copies_needed(), settings, leaver)
    }

    /// Whether without `leaver` it has so many ready replicas, of which enough are settled, and keeps its second zone.
    fn has_ready(&self, count: usize, settings: &Settings, leaver: &Replica) -> bool {
        let ready = || self.ready_beside(leaver);
        let ready_zones = BTreeSet::from_iter(ready().map(|replica| &replica.zone));
        let needed = Redundancy::new(settings.copies_needed(), self.counts_zones && ready_zones.len() > 1);
        ready().count() >= count
            && self.keeps_zones_without(leaver)
            && needed.is_met_by(ready().filter(|replica| replica.is_settled).map(|replica| &replica.zone))
    }

    /// A leaver that is restarting or still copying counts too, since it is the partition's way to a second zone.
    pub fn keeps_zones_without(&self, leaver: &Replica) -> bool {
        leaver.is_lost || self.zone_rule.lets_go(&leaver.zone, self.ready_beside(leaver).map(|it| &it.zone))
    }

    fn ready_beside<'a>(&'a self, leaver: &'a Replica) -> impl Iterator<Item = &'a Replica> + Clone {
        self.staying.iter().filter(|replica| replica.is_ready && replica.address != leaver.address)
    }
}

pub(super) struct Layout<'a> {
    pub roster: &'a mut Roster,
    pub partitions: Vec<Partition>,
    /// In the same order.
    names: Vec<tidemark_core::Partition>,
    pub wanted: usize,
}

pub(super) fn place(roster: &mut Roster, seen: &Observations) {
    let mut layout = Layout {
        partitions: survey(roster, seen),
        names: roster.partitionings().partitions().collect(),
        wanted: roster.settings.replicas.into(),
        roster,
    };
    layout.release_drained(seen);

    let (mut spares, mut newcomers) = (Vec::new(), Vec::new());
    for node in layout.roster.nodes.values() {
        let Member { role, partition, draining, .. } = &node.member;
        let replica = Replica { is_up: true, ..Replica::new(&node.member, seen) };
        if *role == Role::Shard && partition.is_none() && !draining && replica.can_move {
            if node.spare { &mut spares } else { &mut newcomers }.push(replica);
        }
    }
    // Dealing out one zone after another gives each partition as many zones as it can have.
    newcomers.sort_by(|a, b| a.zone.cmp(&b.zone));
    for newcomer in newcomers {
        layout.assign(layout.neediest_for(&newcomer.zone), newcomer);
    }

    let mut beyond_help = BTreeSet::new();
    while let Some(short) = layout.most_in_need_of_repair(seen, &beyond_help) {
        // A split uses up the spares, so it takes from the zone with the most, and leaves a choice for the last child.
        let mut supply = BTreeMap::<_, usize>::new();
        if layout.partitions[short].duty == Duty::Filling {
            spares.iter().for_each(|spare| *supply.entry(spare.zone.clone()).or_default() += 1);
        }
        let crowding = |place: &usize| {
            let zone = &spares[*place].zone;
            (layout.partitions[short].in_zone(zone), Reverse(supply.get(zone)))
        };
        let fitting = (0..spares.len()).filter(|place| layout.has_room(&spares[*place], short, 0));
        let spare = fitting.min_by_key(crowding).map(|place| spares.remove(place));
        match spare.or_else(|| layout.take_surplus_for(short)) {
            Some(replica) => layout.assign(short, replica),
            None => drop(beyond_help.insert(short)),
        }
    }
    layout.spread_over_zones(&mut spares);
}

fn survey(roster: &Roster, seen: &Observations) -> Vec<Partition> {
    let copies = Copies::count(roster, seen);
    let log_is_whole = seen.recent().any(|heartbeat| heartbeat.report.log_is_whole);
    let counts_zones = voters_outlive_a_zone(roster.members());
    let zone_rule = ZoneRule::for_copies(&roster.settings, roster.members());
    let partitionings = roster.partitionings();
    let others = if partitionings.filling().is_some() { Duty::Filling } else { Duty::Retiring };
    let mut partitions = Vec::from_iter(partitionings.partitions().map(|name| Partition {
        has_source: log_is_whole,
        counts_zones,
        zone_rule,
        duty: if partitionings.serving.has(name) { Duty::Serving } else { others },
        ..Partition::default()
    }));
    for member in roster.members() {
        let Some(name) = member.partition else { continue };
        let Some(number) = partitionings.place(name) else { continue };
        let (partition, report) = (&mut partitions[number], seen.report(&member.address));
        if let Some(lender) = report.filter(|report| report.ready && report.partition == member.partition) {
            partition.has_source = true;
            partition.bytes = Some(lender.stored_bytes.min(partition.bytes.unwrap_or(u64::MAX)));
        }
        if member.draining || seen.is_lost(&member.address) {
            partition.has_losses = true;
            continue;
        }
        let copy = copies.report(member).filter(|report| report.ready);
        let checkpoint = copy.and_then(|report| report.checkpointed);
        partition.can_follow_log |=
            checkpoint.zip(seen.point_to_reach(name)).is_some_and(|(saved, point)| saved.reaches(&point));
        partition.staying.push(Replica {
            is_ready: copy.is_some(),
            // The log waits only for the serving partitions.
            is_settled: partition.duty != Duty::Serving
                || checkpoint
                    .zip(seen.allowed_point(name))
                    .is_some_and(|(saved, point)| saved.reaches(&point)),
            ..Replica::new(member, seen)
        });
    }
    for (place, child) in partitionings.partitions().enumerate() {
        let Some(name) = partitionings.parent(child) else { continue };
        let Some(parent) = partitionings.place(name) else { continue };
        let share = partitions[parent].bytes.map(|bytes| bytes / u64::from(child.factor / name.factor));
        partitions[place].has_source |= share.is_some();
        partitions[place].bytes = partitions[place].bytes.or(share);
    }
    partitions
}

impl Layout<'_> {
    pub fn assign(&mut self, partition: usize, replica: Replica) {
        self.roster.member_mut(&replica.address).partition = Some(self.names[partition]);
        self.partitions[partition].staying.push(Replica { is_ready: false, is_settled: false, ..replica });
    }

    fn slots(&self, partition: usize) -> SlotRange {
        self.roster.partitionings().serving.slots(self.names[partition])
    }

    /// Whether a shard could take a copy of the partition, once `freed_bytes` more are free on its disk.
    pub fn has_room(&self, replica: &Replica, partition: usize, freed_bytes: u64) -> bool {
        let bytes = self.partitions[partition].bytes.unwrap_or(0);
        replica.disk.copies.contains(&self.slots(partition))
            || replica.disk.room_bytes.is_none_or(|room| room + freed_bytes > bytes)
    }

    /// Whether a replica can leave `donor` for `short` with none in return. Its old copy then goes at once.
    pub fn can_donate(&self, donor: usize, replica: &Replica, short: usize) -> bool {
        replica.can_move
            && self.partitions[donor].is_covered(&self.roster.settings, replica)
            && self.has_room(replica, short, replica.stored_bytes)
    }

    /// Whether a replica can leave a filling child or a retiring parent that has no surplus, because `short` lacks even the
    /// copies that a split waits for. It keeps its old copy, since `donor` then lacks a replica.
    fn can_rescue(&self, donor: usize, replica: &Replica, short: usize) -> bool {
        replica.can_move
            && self.partitions[short].staying.len() < self.roster.settings.copies_needed()
            && (self.partitions[donor].can_do_without(&self.roster.settings, replica)
                || self.is_last_resort(donor))
            && self.has_room(replica, short, 0)
    }

    /// Whether `donor` is a retiring parent with no third shard, and every child has a replica that needs it no more.
    /// It waits for the children's second copies, so it would never retire if only its own shards can make those.
    fn is_last_resort(&self, donor: usize) -> bool {
        let donor = &self.partitions[donor];
        let mut children = self.partitions.iter().filter(|it| it.duty == Duty::Serving);
        donor.duty == Duty::Retiring
            && donor.count(|replica| replica.is_ready) <= self.roster.settings.copies_needed()
            && children.all(|child| child.can_follow_log)
    }

    /// A shard with no partition shows as drained, so it keeps its own until no copy on its disk is needed.
    fn release_drained(&mut self, seen: &Observations) {
        let serving = self.roster.partitionings().serving;
        let Roster { nodes, settings, .. } = &mut *self.roster;

        for member in nodes.values_mut().map(|node| &mut node.member).filter(|member| member.draining) {
            let has = |name| {
                member.partition == Some(name) || copies::may_keep(member, name, serving.slots(name), seen)
            };
            let mut held = self.names.iter().zip(&self.partitions).filter(|(name, _)| has(**name));
            let leaver = Replica::new(member, seen);
            if held.all(|(_, partition)| partition.is_covered(settings, &leaver)) {
                member.partition = None;
            }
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
                ((0, partition.duty), partition.in_zone(zone), count, up, rarity)
            } else if up < self.wanted {
                ((1, partition.duty), up_in_zone, up, count, rarity)
            } else {
                ((2, Duty::Serving), up, up_in_zone, count, rarity)
            }
        };
        (0..self.partitions.len())
            .filter(|&it| self.partitions[it].duty != Duty::Retiring)
            .min_by_key(need)
            .expect("a cluster has a partition")
    }

    fn most_in_need_of_repair(&self, seen: &Observations, beyond_help: &BTreeSet<usize>) -> Option<usize> {
        let needs_repair = |partition: &Partition| {
            let is_unused = partition.staying.is_empty() && !partition.has_losses;
            // A place that was never filled is left for the shards that are still starting.
            let is_due = match partition.duty {
                Duty::Serving => {
                    partition.has_losses || !seen.shards_are_arriving() || self.roster.splits.serving > 1
                }
                Duty::Filling => true,
                Duty::Retiring => false,
            };
            partition.staying.len() < self.wanted && is_due && (partition.has_source || is_unused)
        };
        let short = self
            .partitions
            .iter()
            .enumerate()
            .filter(|(number, partition)| needs_repair(partition) && !beyond_help.contains(number));
        short.min_by_key(|(_, partition)| (partition.duty, partition.staying.len())).map(|(number, _)| number)
    }

    /// Takes a replica from a partition that is covered without it, or else one that [can rescue](Self::can_rescue) `short`.
    fn take_surplus_for(&mut self, short: usize) -> Option<Replica> {
        let mut candidates = Vec::new();
        for (number, donor) in self.partitions.iter().enumerate() {
            for (place, replica) in donor.staying.iter().enumerate() {
                let is_surplus = self.can_donate(number, replica, short);
                if is_surplus || self.can_rescue(number, replica, short) {
                    let crowding = self.partitions[short].in_zone(&replica.zone);
                    let rank = (
                        !is_surplus,
                        !replica.disk.copies.contains(&self.slots(short)),
                        crowding,
                        donor.in_zone(&replica.zone) == 1,
                        Reverse(donor.staying.len()),
                        Reverse(donor.in_zone(&replica.zone)),
                        replica.is_settled,
                    );
                    candidates.push((rank, number, place));
                }
            }
        }
        let (_, number, place) = candidates.into_iter().min()?;
        Some(self.partitions[number].staying.remove(place))
    }
}
