//! The one test of whether a copy or a voter may go. Splits, drains, repairs, `/safe-to-stop` and the status all use it.
//!
//! **Nothing goes if the loss of a zone is survivable with it, and not without it.** Say that a partition has copies in
//! zones a, a and b. One in a may go, and the one in b may not, even if two copies are enough.
//!
//! The rule lapses once the nodes that are not draining are in too few zones to meet it. So an operator gives up a zone by
//! draining or forgetting all its nodes. Nodes that name no zone count as one zone.

use std::collections::BTreeMap;

use tidemark_core::Partition;
use tidemark_wire::map::{ClusterMap, Member, NodeState, Role, Settings};

use crate::redundancy::count_zones;

type Zone = Option<String>;

#[derive(Clone, Copy, Debug, Default)]
pub struct ZoneRule {
    /// How many must be left when a zone is lost.
    survivors: usize,
    is_in_force: bool,
}

impl ZoneRule {
    /// For a partition's copies, in a cluster of these members.
    pub fn for_copies<'a>(settings: &Settings, members: impl IntoIterator<Item = &'a Member>) -> Self {
        Self { survivors: 1, is_in_force: settings.replicas > 1 && zones_of(Role::Shard, members) >= 2 }
    }

    /// For a group of `count` voters, in a cluster of these members.
    pub(crate) fn for_voters<'a>(count: usize, members: impl IntoIterator<Item = &'a Member>) -> Self {
        Self { survivors: count / 2 + 1, is_in_force: zones_of(Role::Log, members) >= 3 }
    }

    /// Whether enough of the copies or voters in these zones are left after the loss of any one.
    pub(crate) fn is_met_by<'a>(self, zones: impl IntoIterator<Item = &'a Zone>) -> bool {
        let mut counts = BTreeMap::<_, usize>::new();
        zones.into_iter().for_each(|zone| *counts.entry(zone).or_default() += 1);
        counts.values().sum::<usize>() - counts.values().max().unwrap_or(&0) >= self.survivors
    }

    /// Whether those in the zones `after` may take over from those in the zones `before`.
    pub fn allows<'a>(
        self,
        before: impl IntoIterator<Item = &'a Zone>,
        after: impl IntoIterator<Item = &'a Zone>,
    ) -> bool {
        !self.is_in_force || !self.is_met_by(before) || self.is_met_by(after)
    }

    /// As [`Self::allows`], for two sets of voters, which may differ in size.
    pub(crate) fn allows_voters<'a>(
        members: impl IntoIterator<Item = &'a Member>,
        before: &[&Member],
        after: &[&Member],
    ) -> bool {
        let is_met = |voters: &[&Member]| {
            Self::for_voters(voters.len(), []).is_met_by(voters.iter().map(|it| &it.zone))
        };
        !Self::for_voters(after.len(), members).is_in_force || !is_met(before) || is_met(after)
    }

    /// Whether the copy in the zone `leaver` may go, if the others are in these zones.
    pub fn lets_go<'a>(self, leaver: &'a Zone, others: impl Iterator<Item = &'a Zone> + Clone) -> bool {
        self.allows(others.clone().chain([leaver]), others)
    }
}

/// Whether a shard is draining, and the ready replicas that are not could do without it.
pub fn has_successors(map: &ClusterMap, shard: &Member, partition: Partition) -> bool {
    let successors =
        Vec::from_iter(map.holders(partition).filter(|it| it.state == NodeState::Ready && !it.draining));
    shard.draining
        && successors.len() >= map.settings.replicas.into()
        && ZoneRule::for_copies(&map.settings, &map.members)
            .lets_go(&shard.zone, successors.iter().map(|it| &it.zone))
}

/// How many zones a role has. One counts until its nodes are drained or forgotten, even if they are down.
pub(crate) fn zones_of<'a>(role: Role, members: impl IntoIterator<Item = &'a Member>) -> usize {
    count_zones(members.into_iter().filter(|member| member.role == role && !member.draining))
}
