//! How many copies data needs, and in how many zones. Nodes that name no zone count as one zone.

use std::{collections::BTreeSet, fmt};

use tidemark_wire::map::Member;

use crate::ZoneRule;

/// The copies that must have some data before it is acknowledged, or before another copy is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Redundancy {
    pub copies: usize,
    /// This is never more than `copies`.
    pub zones: usize,
}

impl Redundancy {
    pub fn new(copies: usize, must_outlive_a_zone: bool) -> Self {
        Self { copies, zones: copies.min(if must_outlive_a_zone { 2 } else { 1 }) }
    }

    /// The least number of copies to add to some that exist, which are given by their zones.
    pub fn lacking<'a>(self, copies: impl IntoIterator<Item = &'a Option<String>>) -> usize {
        let mut count = 0;
        let zones = BTreeSet::from_iter(copies.into_iter().inspect(|_| count += 1));
        self.copies.saturating_sub(count).max(self.zones.saturating_sub(zones.len()))
    }

    pub fn is_met_by<'a>(self, copies: impl IntoIterator<Item = &'a Option<String>>) -> bool {
        self.lacking(copies) == 0
    }
}

impl fmt::Display for Redundancy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { copies: 1, .. } => write!(f, "1 copy"),
            Self { copies, zones: 1 } => write!(f, "{copies} copies"),
            Self { copies, zones } => write!(f, "{copies} copies in {zones} zones"),
        }
    }
}

/// Whether the voters among these members are in three zones or more, of which none has most of them. Only such a
/// cluster can go on without any one zone, so only its data must be in two.
pub fn voters_outlive_a_zone<'a>(members: impl Iterator<Item = &'a Member>) -> bool {
    let voters = Vec::from_iter(members.filter(|member| member.voter));
    // While one voter takes another's place, the map shows both, which makes an even number.
    let rule = ZoneRule::for_voters(voters.len().saturating_sub(1), []);
    count_zones(voters.iter().copied()) >= 3 && rule.is_met_by(voters.iter().map(|voter| &voter.zone))
}

pub(crate) fn count_zones<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    members.map(|member| &member.zone).collect::<BTreeSet<_>>().len()
}
