//! A forced log takes a node that has followed other voters only on an operator's word.
//!
//! A recovery can be forced on a former voter while the true ones work out of its sight. Later some node misses its voters
//! for a while, asks every log node for a leader, and finds that one. If it went over, it would give up all that the true
//! voters have saved since. No timeout can tell their absence from their loss, so none decides this.
//!
//! A *stranger* is a node that knows of fewer recoveries than this log has had, and had none of its voters for a voter. So
//! is one that has seen later voters than this log has. Its heartbeats are refused until it is *adopted*, which the command
//! that forces the recovery does for those that are calling.
//!
//! A recovery can be forced by mistake on a true voter too. So while the replaced log may still run on a log node that was
//! left out, every gateway that has not followed yet is a stranger, since it would confirm writes. So is any other node, until
//! a gateway follows: so far only the replaced log can have confirmed writes. After that, a node is a stranger only if
//! wall clocks say that it has known the replaced log to work after the recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_core::Timestamp;
use tidemark_wire::{
    Address, Refusal,
    map::{Heartbeat, Role},
};
use tokio::time::Instant;

/// Several elections. After that a node asks the spares too, since a forced recovery may have made them the voters.
pub(crate) const VOTERS_PATIENCE: Duration = Duration::from_secs(5);

/// A node that has no leader calls each log node at least this often. An adoption lapses after twice as long, so that
/// a node which has found its own voters again does not come over at their next absence.
pub(crate) const CALLS_WITHIN: Duration = Duration::from_secs(6);

/// How long a node and a forced log's leader look for the earlier log: three roll calls, in each of which some node may be
/// silent. The node sends no heartbeat meanwhile, so it is less than the time after which it counts as down.
pub(crate) const SEARCH_TIME: Duration = Duration::from_secs(3);

/// What speaks for the replaced log being the cluster's still.
#[derive(Default)]
pub(super) struct Rivalry {
    /// The log nodes that the recovery left out, and that are not following this log.
    pub rivals: Vec<Address>,
    /// The recovery's time, by the forced node's wall clock.
    pub forced_at: Timestamp,
    /// And by this process's own clock, if it was the forced one.
    pub forced_here: Option<Instant>,
    /// A gateway follows this log, which may then be serving searches and need a late shard's deletes.
    pub has_gateway: bool,
}

pub(super) struct Strangers {
    /// The voters' addresses before they moved, if this node has started at a new one.
    former_addresses: Vec<Address>,
    refused: Mutex<BTreeMap<Address, Instant>>,
    /// The callers that may yet turn out to be strangers.
    seeking: Mutex<BTreeMap<Address, Instant>>,
    adopted: Mutex<BTreeMap<Address, Instant>>,
    last_adoption: Mutex<Option<Instant>>,
}

impl Strangers {
    pub fn new(former_addresses: Vec<Address>) -> Self {
        Self {
            former_addresses,
            refused: Mutex::default(),
            seeking: Mutex::default(),
            adopted: Mutex::default(),
            last_adoption: Mutex::default(),
        }
    }

    /// Refuses the sender if it is a stranger to the log of this era and these voters, which `me` leads, and has not been adopted.
    pub fn check(
        &self,
        heartbeat: &Heartbeat,
        me: &Address,
        era: u64,
        voters: &BTreeSet<Address>,
        rivalry: impl FnOnce() -> Rivalry,
    ) -> Result<(), Refusal> {
        let Heartbeat { identity, allegiance, .. } = heartbeat;
        let is_own = |node: &Address| voters.contains(node) || self.former_addresses.contains(node);
        let is_familiar = allegiance.era >= era
            || allegiance.voters.is_empty()
            || allegiance.voters.iter().any(is_own)
            || voters.contains(&identity.address);
        let Rivalry { mut rivals, forced_at, forced_here, has_gateway } =
            if allegiance.era < era { rivalry() } else { Rivalry::default() };
        let is_in_doubt = !(has_gateway || forced_here.is_some_and(|when| self.is_under_way(when)))
            || allegiance.last_served.is_none_or(|served| served > forced_at);
        let has_no_log = allegiance.last_served == Some(Timestamp::default());
        let must_wait_for_rivals = match identity.role {
            Role::Gateway => true,
            Role::Shard => is_in_doubt,
            // A log node saves no era, so only the list tells that it has yet to follow.
            Role::Log => is_in_doubt && !has_no_log && rivals.contains(&identity.address),
        };
        if !must_wait_for_rivals {
            rivals.clear();
        }
        let may_follow = (is_familiar && rivals.is_empty() && !allegiance.doubted.contains(me))
            || self
                .adopted
                .lock()
                .get(&identity.address)
                .is_some_and(|when| when.elapsed() < 2 * CALLS_WITHIN);
        if may_follow {
            self.refused.lock().remove(&identity.address);
            return Ok(());
        }
        let reason = match rivals.is_empty() {
            true => REASON.into(),
            false => format!(
                "this log was forced without the log nodes {}, where the earlier log may still run. If they are lost for \
                 good, run `tidemark admin forget` for each, or `tidemark admin adopt` for the nodes that wait now. If not, stop \
                 this log's nodes and empty their folders",
                rivals.join(", ")
            ),
        };
        Err(self.turn_away(&identity.address, reason))
    }

    /// Whether the command that forced a recovery then has yet to adopt the callers. They need not wait for that.
    fn is_under_way(&self, forced: Instant) -> bool {
        *self.last_adoption.lock() < Some(forced) && forced.elapsed() < 2 * CALLS_WITHIN
    }

    /// Lists the node among those that await adoption.
    pub fn turn_away(&self, node: &Address, reason: String) -> Refusal {
        if self.refused.lock().insert(node.clone(), Instant::now()).is_none() {
            tracing::warn!(%node, "turning a node away: {reason}");
        }
        Refusal::Invalid(reason)
    }

    /// A caller that has this node for no voter has lost its own. If a recovery is forced here, it is a stranger at once, or
    /// may be once it has had time to doubt this log.
    pub fn note_seeker(&self, heartbeat: &Heartbeat, me: &Address) {
        let Heartbeat { identity, allegiance, .. } = heartbeat;
        if identity.address != *me && !allegiance.voters.is_empty() && !allegiance.voters.contains(me) {
            self.seeking.lock().insert(identity.address.clone(), Instant::now());
        }
    }

    pub fn awaiting_adoption(&self) -> BTreeSet<Address> {
        let refused = self.refused.lock();
        refused
            .iter()
            .filter(|(_, when)| when.elapsed() < CALLS_WITHIN)
            .map(|(node, _)| node.clone())
            .collect()
    }

    /// Adopts the strangers that are calling, and returns them.
    pub fn adopt(&self) -> BTreeSet<Address> {
        *self.last_adoption.lock() = Some(Instant::now());
        let callers = [&self.refused, &self.seeking].map(|callers| std::mem::take(&mut *callers.lock()));
        let calling = callers.into_iter().flatten().filter(|(_, when)| when.elapsed() < CALLS_WITHIN);
        let calling = BTreeSet::from_iter(calling.map(|(node, _)| node));
        for node in &calling {
            tracing::warn!(target: "audit", %node, "an operator lets a node follow this forced log");
            self.adopted.lock().insert(node.clone(), Instant::now());
        }
        calling
    }
}

const REASON: &str = "this log was forced on other log nodes than the caller's voters. If those are lost for good, run \
                      `tidemark admin adopt`. If not, stop this log's nodes and empty their folders";
