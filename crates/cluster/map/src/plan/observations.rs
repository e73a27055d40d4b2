//! What one leader has heard during its term.
//!
//! None of this is saved. A checkpoint is therefore believed only while the very process that reported it
//! keeps saying so, and a node that comes back with an old disk can't be credited with what it once had.

use std::{collections::BTreeMap, time::Duration};

use tidemark_core::{Commits, Partition};
use tidemark_wire::{
    Address,
    map::{Heartbeat, Member, NodeState, Report, Role},
};

use super::{DOWN_AFTER, REPLACE_AFTER, REPLACE_FAILING_AFTER, trim::Chain};
use crate::roster::Roster;

#[derive(Default)]
pub(crate) struct Observations {
    /// How long the leader has been listening. It leaves out any time for which the leader itself was paused.
    now: Duration,
    heard: BTreeMap<Address, Heard>,
    /// Since when each spare log node has answered no call, though it sends heartbeats.
    deaf_since: BTreeMap<Address, Duration>,
    /// For how long each node had not been ready when this term began.
    before_term: Absences,
    /// When a shard that is not a spare was last heard for the first time.
    last_arrival: Duration,
    /// The saved states are from before a restart of the whole cluster, so they earn a silent node no credit.
    pub distrusts_saved_states: bool,
    /// How far each serving partition has let the log be trimmed.
    pub(super) chains: BTreeMap<Partition, Chain>,
    /// When the leader first found those partitions serving.
    pub(super) serving_since: Duration,
}

/// For how long each node that is not ready has had its state on the map. Every voter counts this, so that an election does
/// not put off the replacing of the dead.
#[derive(Clone, Default)]
pub(crate) struct Absences(BTreeMap<Address, (NodeState, Duration)>);

impl Absences {
    pub fn advance(&mut self, roster: &Roster, elapsed: Duration) {
        let absent = roster.members().filter(|member| member.state != NodeState::Ready);
        let lasted = |it: &Member| (it.address.clone(), (it.state, self.of(&it.address, it.state) + elapsed));
        self.0 = absent.map(lasted).collect();
    }

    fn of(&self, address: &Address, state: NodeState) -> Duration {
        self.0.get(address).filter(|it| it.0 == state).map_or(Duration::ZERO, |it| it.1)
    }
}

pub(super) struct Heard {
    when: Duration,
    pub heartbeat: Heartbeat,
    /// A version of the map that was made after this process had started.
    pub started_by: u64,
    failing_since: Option<Duration>,
    ready_since: Option<Duration>,
}

impl Observations {
    pub fn after(before_term: Absences) -> Self {
        Self { before_term, ..Self::default() }
    }

    pub fn advance(&mut self, elapsed: Duration) {
        self.now += elapsed;
    }

    pub fn listened(&self) -> Duration {
        self.now
    }

    pub fn hear(&mut self, heartbeat: Heartbeat, started_by: u64) {
        let takes_partition = heartbeat.identity.role == Role::Shard && !heartbeat.identity.spare;
        let address = heartbeat.identity.address.clone();
        let earlier = self.heard.get(&address).filter(|earlier| earlier.heartbeat.start == heartbeat.start);
        let started_by = earlier.map_or(started_by, |earlier| earlier.started_by);
        let failing_since = earlier.and_then(|earlier| earlier.failing_since).unwrap_or(self.now);
        let failing_since = heartbeat.report.disk.is_failing.then_some(failing_since);
        let same_partition = earlier.filter(|it| it.heartbeat.report.partition == heartbeat.report.partition);
        let ready_since = same_partition.and_then(|earlier| earlier.ready_since).unwrap_or(self.now);
        let ready_since = heartbeat.report.ready.then_some(ready_since);
        if failing_since.is_none() {
            self.before_term.0.remove(&address);
        }
        let heard = Heard { when: self.now, heartbeat, started_by, failing_since, ready_since };
        if self.heard.insert(address, heard).is_none() && takes_partition {
            self.last_arrival = self.now;
        }
    }

    pub fn note_deafness(&mut self, address: Address, is_deaf: bool) {
        if is_deaf {
            self.deaf_since.entry(address).or_insert(self.now);
        } else {
            self.deaf_since.remove(&address);
        }
    }

    /// For how long a spare log node has answered no call.
    pub(super) fn deafness(&self, address: &Address) -> Option<Duration> {
        self.deaf_since.get(address).map(|since| self.now - *since)
    }

    /// Drops what was heard from nodes that have left the roster.
    pub fn prune(&mut self, roster: &Roster) {
        self.heard.retain(|address, heard| {
            self.now - heard.when < DOWN_AFTER || roster.nodes.contains_key(address)
        });
        self.deaf_since.retain(|address, _| self.heard.contains_key(address));
    }

    /// The last heartbeat of each node that is up.
    pub fn recent(&self) -> impl Iterator<Item = &Heartbeat> {
        self.heard.values().filter(|heard| self.now - heard.when < DOWN_AFTER).map(|heard| &heard.heartbeat)
    }

    /// What was last heard from a node that is up.
    pub(super) fn live(&self, address: &Address) -> Option<&Heard> {
        self.heard.get(address).filter(|heard| self.now - heard.when < DOWN_AFTER)
    }

    /// The last report of a node that is up.
    pub fn report(&self, address: &Address) -> Option<&Report> {
        self.live(address).map(|heard| &heard.heartbeat.report)
    }

    /// Whether every node that the roster shows as up has reported.
    pub fn has_heard_all(&self, roster: &Roster) -> bool {
        roster.nodes.iter().all(|(address, node)| !node.is_up() || self.report(address).is_some())
    }

    /// The last report of a node, however old.
    pub(super) fn last_report(&self, address: &Address) -> Option<&Report> {
        self.last_heartbeat(address).map(|heartbeat| &heartbeat.report)
    }

    pub(super) fn last_heartbeat(&self, address: &Address) -> Option<&Heartbeat> {
        self.heard.get(address).map(|heard| &heard.heartbeat)
    }

    /// The furthest that the log may have been trimmed with a partition's leave, if that is known yet.
    pub(super) fn allowed_point(&self, partition: Partition) -> Option<Commits> {
        self.chains.get(&partition)?.allowed
    }

    /// As [`Self::allowed_point`], or else the first point that this leader will allow, which reaches all earlier ones.
    pub(super) fn point_to_reach(&self, partition: Partition) -> Option<Commits> {
        self.allowed_point(partition).or(self.chains.get(&partition)?.next)
    }

    pub(super) fn silence(&self, address: &Address) -> Duration {
        match self.heard.get(address) {
            Some(heard) => self.now - heard.when,
            // It may have returned while there was no leader, and so gets the time to find this one.
            None if self.now < DOWN_AFTER => self.now,
            None => self.now + self.before_term.of(address, NodeState::Down),
        }
    }

    /// Whether a node with no report may just not have found this leader yet.
    pub(super) fn may_be_up(&self, address: &Address) -> bool {
        !self.distrusts_saved_states && self.silence(address) < DOWN_AFTER
    }

    pub(super) fn is_dead(&self, address: &Address) -> bool {
        self.silence(address) >= REPLACE_AFTER
    }

    /// Whether a shard has said for so long that its disk fails that another should take its place.
    pub(super) fn has_lost_its_disk(&self, address: &Address) -> bool {
        let since = self.heard.get(address).and_then(|heard| heard.failing_since);
        let earlier = self.before_term.of(address, NodeState::CatchingUp);
        since.is_some_and(|since| self.now - since + earlier >= REPLACE_FAILING_AFTER)
    }

    /// For how long a node has said that it is ready, for its present partition.
    pub(super) fn ready_for(&self, address: &Address) -> Duration {
        self.live(address)
            .and_then(|heard| heard.ready_since)
            .map_or(Duration::ZERO, |since| self.now - since)
    }

    pub(super) fn is_lost(&self, address: &Address) -> bool {
        self.is_dead(address) || self.has_lost_its_disk(address)
    }

    /// Whether more shards are likely to be on their way, as when a cluster is being started.
    pub(super) fn shards_are_arriving(&self) -> bool {
        self.now - self.last_arrival < REPLACE_AFTER
    }
}
