//! Whose heartbeats the map's leader answers. A node follows the era of the leader that answers it.
//!
//! | The caller | Is let in |
//! | --- | --- |
//! | Follows another era | Once an operator *adopts* it. No timeout can tell its voters' absence from their loss |
//! | Is an empty shard or gateway, and the replaced log may still run on nodes that the recovery left out | The same |
//! | Is a shard that the map lacks, or an empty shard or voter | Once the log has passed the [fence](tidemark_consensus::Fence), since it will be asked in turn |
//! | Is any other | At once |

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::future::join_all;
use tidemark_consensus::is_counted_era;
use tidemark_wire::{
    Address, Refusal,
    fence::LetIn,
    map::{Heartbeat, Role},
};
use tokio::time::{Instant, sleep, timeout_at};

use super::Keeper;
use crate::{
    CALLS_WITHIN, HEARTBEAT_INTERVAL, VOTERS_PATIENCE,
    roster::{History, Roster},
};

/// Enough for a save on slow disks.
const FENCE_PATIENCE: Duration = Duration::from_secs(5);
/// How often the leader looks for newcomers. Those that have come meanwhile pass the fence together.
const NEWCOMERS_PAUSE: Duration = Duration::from_millis(20);

/// A node whose last heartbeat was not answered.
struct Caller {
    role: Role,
    start: u64,
    era: Option<u64>,
    earlier_starts: Vec<u64>,
    first_call: Instant,
    last_call: Instant,
    /// Unless this node did not lead.
    waits_for: Option<Wait>,
}

#[derive(Clone, Copy, PartialEq)]
enum Wait {
    Operator,
    Fence,
}

impl Caller {
    fn is_calling(&self) -> bool {
        self.last_call.elapsed() < CALLS_WITHIN
    }

    fn is_of_other_era(&self, era: u64) -> bool {
        self.era.is_some_and(|own| own != era)
    }

    fn awaits_adoption(&self, era: u64) -> bool {
        self.is_calling()
            && match self.waits_for {
                Some(Wait::Operator) => true,
                Some(Wait::Fence) => self.first_call.elapsed() >= FENCE_PATIENCE,
                None => self.is_of_other_era(era),
            }
    }
}

#[derive(Default)]
pub(super) struct Admission {
    callers: BTreeMap<Address, Caller>,
    /// When each node was adopted, and out of which era.
    adopted: BTreeMap<Address, (Instant, Option<u64>)>,
    /// The start of each node for which the log has passed the fence, or an operator has waived that, and in which era.
    fenced: BTreeMap<Address, (u64, u64)>,
    /// A node that [shows](super::lookout) the log of this era to have been replaced by one that goes on.
    pub replaced_by: Option<(Address, u64)>,
}

/// What the leader knows of its own log.
pub(super) struct Log<'a> {
    pub era: u64,
    pub history: &'a History,
    /// The nodes that it has lately heard in that era.
    pub is_following: &'a dyn Fn(&Address) -> bool,
}

impl Admission {
    /// Every log node notes its callers, since a recovery may be forced on it.
    pub fn note(&mut self, Heartbeat { identity, start, allegiance, .. }: &Heartbeat) {
        let earlier = self.callers.get(&identity.address).filter(|it| it.start == *start && it.is_calling());
        let caller = Caller {
            role: identity.role,
            start: *start,
            era: allegiance.era,
            earlier_starts: allegiance.earlier_starts.0.clone(),
            first_call: earlier.map_or(Instant::now(), |earlier| earlier.first_call),
            last_call: Instant::now(),
            waits_for: earlier.and_then(|earlier| earlier.waits_for),
        };
        self.callers.insert(identity.address.clone(), caller);
    }

    pub fn check(&mut self, heartbeat: &Heartbeat, log: Log<'_>) -> Result<(), Refusal> {
        let Heartbeat { identity, start, allegiance, .. } = heartbeat;
        let node = &identity.address;
        if let Some((witness, _)) = self.replaced_by.as_ref().filter(|(_, era)| *era == log.era) {
            return Err(Refusal::Invalid(format!(
                "a forced recovery has replaced this log, as {witness} shows. Run `tidemark admin adopt` on the forced \
                 log, or if that is lost or unwanted, force a recovery on this one"
            )));
        }
        // It lapses, so that a node which has found its own voters again does not come over at their next absence.
        let is_adopted = (self.adopted.get(node))
            .is_some_and(|(when, era)| *era == allegiance.era && when.elapsed() < 2 * CALLS_WITHIN);
        if let Some(reason) = objection(heartbeat, &log).filter(|_| !is_adopted) {
            return Err(self.turn_away(node, reason));
        }
        if needs_fence(heartbeat, log.history) && self.fenced.get(node) != Some(&(*start, log.era)) {
            self.callers.entry(node.clone()).and_modify(|caller| caller.waits_for = Some(Wait::Fence));
            return Err(Refusal::NotReady(
                "this node joins once every voter or any one shard has answered the leader. If those are lost for good, \
                 run `tidemark admin adopt`"
                    .into(),
            ));
        }
        if log.history.roster.nodes.get(node).is_some_and(|listed| listed.start == *start) {
            self.fenced.remove(node);
        }
        self.callers.remove(node);
        Ok(())
    }

    /// Lists the node among those that await adoption.
    pub fn turn_away(&mut self, node: &Address, reason: String) -> Refusal {
        if let Some(caller) = self.callers.get_mut(node)
            && caller.waits_for.replace(Wait::Operator) != Some(Wait::Operator)
        {
            tracing::warn!(%node, "turning a node away: {reason}");
        }
        Refusal::Invalid(reason)
    }

    pub fn awaiting_adoption(&self, era: u64) -> BTreeMap<Address, Role> {
        let waiting = self.callers.iter().filter(|(_, caller)| caller.awaits_adoption(era));
        waiting.map(|(node, caller)| (node.clone(), caller.role)).collect()
    }

    /// Each with its role and its start. `has_era` picks the shards that have moved with their disks, or all the others.
    fn awaiting_fence(&self, has_era: bool) -> Vec<(Address, Role, u64)> {
        let waiting = (self.callers.iter()).filter(|(_, it)| {
            it.waits_for == Some(Wait::Fence) && it.is_calling() && it.era.is_some() == has_era
        });
        waiting.map(|(node, caller)| (node.clone(), caller.role, caller.start)).collect()
    }

    /// The shards that the roster lists, and the new addresses of those that have moved with their folders.
    fn listed_shards(&self, roster: &Roster) -> BTreeSet<Address> {
        let listed = || roster.nodes.values().filter(|node| node.member.role == Role::Shard);
        let starts = BTreeSet::from_iter(listed().map(|node| node.start));
        let moved = self.callers.iter().filter(|(_, caller)| {
            caller.waits_for == Some(Wait::Fence)
                && caller.is_calling()
                && caller.earlier_starts.iter().any(|start| starts.contains(start))
        });
        listed().map(|node| &node.member.address).chain(moved.map(|(node, _)| node)).cloned().collect()
    }

    /// Whether a shard of another era has been turned away for longer than a running command would leave it.
    pub fn keeps_shard_waiting(&self, era: u64) -> bool {
        self.callers.values().any(|caller| {
            caller.role == Role::Shard
                && caller.is_of_other_era(era)
                && caller.waits_for == Some(Wait::Operator)
                && caller.is_calling()
                && caller.last_call - caller.first_call >= VOTERS_PATIENCE
        })
    }

    /// Adopts the nodes that await it, and returns them.
    pub fn adopt(&mut self, era: u64) -> Result<BTreeSet<Address>, Refusal> {
        if self.replaced_by.as_ref().is_some_and(|(_, replaced)| *replaced == era) {
            return Err(Refusal::NotReady("a forced recovery has replaced this node's log".into()));
        }
        let mut adopted = BTreeSet::new();
        for (node, caller) in self.callers.extract_if(.., |_, caller| caller.awaits_adoption(era)) {
            tracing::warn!(target: "audit", %node, "an operator lets a node follow this log");
            self.adopted.insert(node.clone(), (Instant::now(), caller.era));
            if caller.waits_for == Some(Wait::Fence) {
                self.fenced.insert(node.clone(), (caller.start, era));
            }
            adopted.insert(node);
        }
        Ok(adopted)
    }
}

/// Why the caller needs an operator's word, if it does.
fn objection(Heartbeat { identity, allegiance, .. }: &Heartbeat, log: &Log<'_>) -> Option<String> {
    let left_out =
        || Vec::from_iter(log.history.left_out.iter().filter(|it| !(log.is_following)(it)).cloned());
    match allegiance.era {
        Some(era) if era == log.era => None,
        // The first releases saved no era, so after an upgrade their nodes seem to have missed the recoveries.
        Some(era) if era < log.era && is_counted_era(log.era) && left_out().is_empty() => None,
        Some(_) => Some(
            "this node has missed a forced recovery, or has followed another. If the voters that it last had are lost \
             for good, run `tidemark admin adopt`"
                .into(),
        ),
        None if identity.role == Role::Log || left_out().is_empty() => None,
        None => Some(format!(
            "this log was forced without the log nodes {}, where the earlier log may still run. If they are lost for \
             good, run `tidemark admin forget` for each, or `tidemark admin adopt` for the nodes that wait now",
            left_out().join(", ")
        )),
    }
}

/// Whether the caller would answer for the fence, though a recovery may not know it, or it may have forgotten one.
fn needs_fence(Heartbeat { identity, start, allegiance, .. }: &Heartbeat, history: &History) -> bool {
    let listed = history.roster.nodes.get(&identity.address).filter(|it| it.member.role == identity.role);
    // The founders are listed with no start.
    let is_emptied = allegiance.era.is_none() && listed.is_some_and(|it| ![0, *start].contains(&it.start));
    let is_newcomer = match identity.role {
        Role::Shard => is_emptied || listed.is_none(),
        Role::Log => is_emptied && listed.is_some_and(|it| it.member.voter),
        Role::Gateway => false,
    };
    is_newcomer && history.roster.members().any(|member| member.role == Role::Shard)
}

impl Keeper {
    /// Passes the fence for the nodes that wait for that.
    pub(super) async fn let_in_newcomers(&self) -> Infallible {
        loop {
            sleep(NEWCOMERS_PAUSE).await;
            let have_moved = !self.admission.lock().awaiting_fence(true).is_empty();
            let waiting = self.admission.lock().awaiting_fence(have_moved);
            let Some(map_version) = self.read(|it| it.version).ok().filter(|_| !waiting.is_empty()) else {
                continue;
            };
            let shards = waiting.iter().filter(|(_, role, _)| *role == Role::Shard).map(|it| it.0.clone());
            let question = LetIn { era: self.group.era(), map_version, shards: shards.collect() };
            if self.passes_fence(&question, have_moved).await {
                let mut admission = self.admission.lock();
                for (node, _, start) in waiting {
                    admission.callers.remove(&node);
                    admission.fenced.insert(node, (start, question.era));
                }
            }
        }
    }

    async fn passes_fence(&self, question: &LetIn, have_moved: bool) -> bool {
        let (voters, deadline) =
            (self.group.status().borrow().voters.clone(), Instant::now() + FENCE_PATIENCE);
        let agrees = async |voter: &Address| {
            let answer = self
                .voter
                .fence()
                .call(voter, question, deadline.min(Instant::now() + FENCE_PATIENCE / 2))
                .await;
            answer.is_ok_and(|answer| answer.era == Some(question.era))
        };
        let voters_agree = async {
            while !join_all(voters.iter().map(agrees)).await.into_iter().all(|agrees| agrees) {
                sleep(HEARTBEAT_INTERVAL).await;
            }
            // They have saved the newcomers, but their word counts only if a shard has vouched for them. One that has
            // moved is such a shard itself, since its disk still follows this era.
            have_moved || self.group.pass_fence(deadline).await.is_ok()
        };
        // From the roster, since this node may be an emptied voter itself, which has no map until it is let in.
        let shards =
            || self.read(|history| self.admission.lock().listed_shards(&history.roster)).unwrap_or_default();
        let either = async {
            tokio::select! {
                biased;
                has_passed = voters_agree => has_passed,
                () = self.voter.fence().ask_among(shards, question.era, question) => true,
            }
        };
        timeout_at(deadline, either).await.unwrap_or(false)
    }
}
