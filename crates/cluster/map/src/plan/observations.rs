//! What one leader has heard during its term.
//!
//! None of this is saved. A checkpoint is therefore believed only while the very process that reported it
//! keeps saying so, and a node that comes back with an old disk can't be credited with what it once had.

use std::{collections::BTreeMap, time::Duration};

use tidemark_wire::{
    Address,
    map::{Heartbeat, Report, Role},
};

use super::{DOWN_AFTER, REPLACE_AFTER};
use crate::roster::Roster;

#[derive(Default)]
pub(crate) struct Observations {
    /// How long the leader has been listening. It leaves out any time for which the leader itself was paused.
    now: Duration,
    heard: BTreeMap<Address, (Duration, Heartbeat)>,
    /// When a shard that is not a spare was last heard for the first time.
    last_arrival: Duration,
    /// The saved states are from before a restart of the whole cluster, so they earn a silent node no credit.
    pub distrusts_saved_states: bool,
}

impl Observations {
    pub fn advance(&mut self, elapsed: Duration) {
        self.now += elapsed;
    }

    pub fn listened(&self) -> Duration {
        self.now
    }

    pub fn hear(&mut self, heartbeat: Heartbeat) {
        let takes_partition = heartbeat.identity.role == Role::Shard && !heartbeat.identity.spare;
        if self.heard.insert(heartbeat.identity.address.clone(), (self.now, heartbeat)).is_none()
            && takes_partition
        {
            self.last_arrival = self.now;
        }
    }

    /// Drops what was heard from nodes that have left the roster.
    pub fn prune(&mut self, roster: &Roster) {
        self.heard
            .retain(|address, (when, _)| self.now - *when < DOWN_AFTER || roster.nodes.contains_key(address));
    }

    /// The last heartbeat of each node that is up.
    pub fn recent(&self) -> impl Iterator<Item = &Heartbeat> {
        self.heard.values().filter(|(when, _)| self.now - *when < DOWN_AFTER).map(|(_, heartbeat)| heartbeat)
    }

    /// The last report of a node that is up.
    pub fn report(&self, address: &Address) -> Option<&Report> {
        let (when, heartbeat) = self.heard.get(address)?;
        (self.now - *when < DOWN_AFTER).then_some(&heartbeat.report)
    }

    /// The last report of a node, however old.
    pub(super) fn last_report(&self, address: &Address) -> Option<&Report> {
        self.heard.get(address).map(|(_, heartbeat)| &heartbeat.report)
    }

    pub(super) fn silence(&self, address: &Address) -> Duration {
        self.now - self.heard.get(address).map_or(Duration::ZERO, |(when, _)| *when)
    }

    /// Whether a node with no report may just not have found this leader yet.
    pub(super) fn may_be_up(&self, address: &Address) -> bool {
        !self.distrusts_saved_states && self.silence(address) < DOWN_AFTER
    }

    pub(super) fn is_dead(&self, address: &Address) -> bool {
        self.silence(address) >= REPLACE_AFTER
    }

    /// Whether more shards are likely to be on their way, as when a cluster is being started.
    pub(super) fn shards_are_arriving(&self) -> bool {
        self.now - self.last_arrival < REPLACE_AFTER
    }
}
