//! Who belongs to a group, and the steps by which that changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_wire::Address;

use crate::raft::{Membership, Name};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// One set of voters, or the old and the new during a change. None before the group exists.
    pub halves: Vec<BTreeSet<Address>>,
    /// The voters, and the learners, which get the log but don't count.
    pub members: BTreeSet<Address>,
}

impl Roster {
    pub fn of(voters: BTreeSet<Address>) -> Self {
        Self { halves: vec![voters.clone()], members: voters }
    }

    pub fn voters(&self) -> BTreeSet<Address> {
        self.halves.iter().flatten().cloned().collect()
    }

    /// Whether the chosen nodes are a majority of every half.
    pub fn is_quorum(&self, chosen: impl Fn(&Address) -> bool) -> bool {
        !self.halves.is_empty() && self.halves.iter().all(|half| is_majority(half, &chosen))
    }

    /// Whether `node` can commit with no other's help.
    pub fn is_sole_voter(&self, node: &Address) -> bool {
        self.is_quorum(|voter| voter == node)
    }

    /// The next roster on the way to `target`, or `None` on arrival.
    ///
    /// A node is a learner for one step before it votes and for one step after. Recovery relies on that:
    /// whoever could win an election is a member of the latest committed roster.
    pub fn step_towards(&self, target: &BTreeSet<Address>) -> Option<Self> {
        let voters = self.halves.last()?;
        let members = voters | target;
        if self.halves.len() > 1 {
            Some(Self { halves: vec![voters.clone()], members: self.members.clone() })
        } else if self.members != members {
            Some(Self { halves: vec![voters.clone()], members })
        } else if voters != target {
            Some(Self { halves: vec![voters.clone(), target.clone()], members })
        } else {
            None
        }
    }
}

pub(crate) fn is_majority(voters: &BTreeSet<Address>, chosen: impl Fn(&Address) -> bool) -> bool {
    voters.iter().filter(|voter| chosen(voter)).count() > voters.len() / 2
}

/// Addresses as a message shows them.
pub(crate) fn listed(addresses: &BTreeSet<Address>) -> String {
    Vec::from_iter(addresses.iter().cloned()).join(", ")
}

impl From<&Membership> for Roster {
    fn from(membership: &Membership) -> Self {
        let addresses = |names: &BTreeSet<Name>| names.iter().map(|name| name.0.clone()).collect();
        Self {
            halves: membership.get_joint_config().iter().map(addresses).collect(),
            members: membership.nodes().map(|(name, _)| name.0.clone()).collect(),
        }
    }
}

impl From<&Roster> for Membership {
    fn from(roster: &Roster) -> Self {
        let names =
            |addresses: &BTreeSet<Address>| addresses.iter().cloned().map(Name).collect::<BTreeSet<_>>();
        Self::new_with_defaults(roster.halves.iter().map(names).collect(), names(&roster.members))
    }
}

/// One address for each letter.
#[cfg(test)]
pub(crate) fn nodes(letters: &str) -> BTreeSet<Address> {
    letters.chars().map(|letter| letter.to_string().into()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replacement_enters_and_leaves_through_learners() {
        let steps =
            std::iter::successors(Some(Roster::of(nodes("abc"))), |at| at.step_towards(&nodes("abd")));
        let expected = [
            Roster::of(nodes("abc")),
            Roster { halves: vec![nodes("abc")], members: nodes("abcd") },
            Roster { halves: vec![nodes("abc"), nodes("abd")], members: nodes("abcd") },
            Roster { halves: vec![nodes("abd")], members: nodes("abcd") },
            Roster::of(nodes("abd")),
        ];
        assert_eq!(steps.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_joint_quorum_needs_both_halves() {
        let joint = Roster { halves: vec![nodes("abc"), nodes("cde")], members: nodes("abcdef") };
        for (chosen, expected) in [("ab", false), ("abcf", false), ("acd", true), ("abde", true)] {
            assert_eq!(joint.is_quorum(|node| nodes(chosen).contains(node)), expected, "{chosen}");
        }
        assert!(!Roster::default().is_quorum(|_| true));
    }
}
