//! A sole voter that has restarted takes a new gateway only once a node has called that remembers the cluster.
//!
//! Its disk may be from before the group grew, and a gateway with an empty folder would confirm writes that are lost when the
//! later voters return. A *veteran* is a shard or gateway that has kept its folder. One that has seen later voters stops this one.

use std::collections::BTreeSet;

use tidemark_wire::{
    Address,
    map::{Heartbeat, Role},
};

use crate::roster::Roster;

pub(super) const REASON: &str = "the only voter has restarted, and no shard has called that could tell if its disk is an old \
                                 one. Start a shard, or if the disk is current run `tidemark admin adopt`";

#[derive(Default)]
pub(super) struct Veterans {
    /// A veteran or an operator has vouched for this log.
    pub have_spoken: bool,
    /// The nodes that have come to this process with empty folders.
    newcomers: BTreeSet<Address>,
}

impl Veterans {
    /// Notes a heartbeat to the leader `me`, and says whether its sender must wait.
    pub fn must_wait(&mut self, heartbeat: &Heartbeat, me: &Address, roster: &Roster) -> bool {
        let Heartbeat { identity, allegiance, .. } = heartbeat;
        if self.have_spoken || identity.role == Role::Log {
            return false;
        }
        if !allegiance.voters.is_empty() {
            self.have_spoken =
                allegiance.voters.iter().eq([me]) && !self.newcomers.contains(&identity.address);
            return false;
        }
        self.newcomers.insert(identity.address.clone());
        let mut shards = roster.members().filter(|member| member.role == Role::Shard);
        identity.role == Role::Gateway && shards.any(|shard| !self.newcomers.contains(&shard.address))
    }
}
