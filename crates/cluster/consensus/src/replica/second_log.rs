//! How a replica tells that its log is not the cluster's, and gives it up.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tidemark_rpc::CallError;
use tidemark_wire::{Address, Refusal};
use tokio::{sync::oneshot, time::Instant};

use super::{CONTACT_MEMORY, Replica, lifecycle::Order};
use crate::{
    admin,
    barrier::SeenRoster,
    era::is_of_era,
    messages::{Lineage, RollCall},
    raft::LEASE,
    recovery::Holding,
    roster::Roster,
};

impl Replica {
    /// Whether the replica is a sole voter by a log that it found on its disk, which may be an old one.
    pub fn may_wrongly_vote_alone(&self) -> bool {
        let began_lineage = self.state.lock().began_lineage;
        !began_lineage && self.holding().votes_alone(&self.me)
    }

    /// Returns once other nodes' calls are served.
    pub async fn until_reachable(&self) {
        let _ = self.host.is_routed.subscribe().wait_for(|is_routed| *is_routed).await;
    }

    /// Takes the acquaintances that have this history, or a later one, for contacts. It asks as an operator would,
    /// since a node that hears of a later era gives up its log, and this one's may not be the cluster's.
    ///
    /// Returns the possible voters that gave no answer, and those of a forgotten roster that showed no log.
    pub async fn look_up_acquaintances(&self, patience: Duration) -> BTreeSet<Address> {
        let mut silent = self.host.possible_voters.lock().clone();
        let (own, deadline) = (self.holding(), Instant::now() + patience);
        let forgotten = self.host.forgotten.lock().clone().filter(|seen| Some(seen.lineage) == own.lineage);
        let mut later_voters = forgotten.map(|seen| seen.roster.voters()).unwrap_or_default();
        let known = &own.acquaintances | &later_voters;
        let answers = admin::ask_all(&self.host.rpc, self.group, &known, deadline, |_| false).await;
        for (node, _) in answers.iter().filter(|(_, answer)| answer.lineage >= own.lineage) {
            self.note_contact(node);
            later_voters.remove(node);
        }
        silent.retain(|node| !answers.contains_key(node));
        silent.extend(later_voters);
        silent.remove(&self.me);
        silent
    }

    /// Whether the roster shows this replica's disk to be from a time when it voted alone.
    pub fn has_forgotten(&self, seen: &SeenRoster) -> bool {
        let witness = Holding {
            lineage: Some(seen.lineage),
            rosters: vec![Roster::clone(&seen.roster)],
            committed_roster: seen.entry.clone(),
            ..Holding::default()
        };
        self.may_wrongly_vote_alone() && self.holding().is_outdated_by(&self.me, &witness)
    }

    /// Has a sole voter recover as after a start.
    pub fn stop_voting_alone(self: &Arc<Self>) {
        if self.may_wrongly_vote_alone() {
            let replica = self.clone();
            self.host.env.spawn(async move { _ = replica.order(Order::Recover).await });
        }
    }

    /// The nodes that have lately taken this one for a fellow voter.
    pub fn greeters(&self) -> BTreeSet<Address> {
        let greetings = self.host.greetings.lock();
        let recent = greetings.iter().filter(|(_, greeted)| greeted.elapsed() < CONTACT_MEMORY);
        recent.map(|(address, _)| address.clone()).collect()
    }

    /// Asks what another replica holds. If that shows this one's disk to be old, its files are set aside.
    pub async fn ask_holding(&self, other: &Address, deadline: Instant) -> Result<Holding, CallError> {
        let answer = self.send(other, RollCall, deadline).await?;
        // Read after the answer, so that it has any roster which this replica has made meanwhile.
        let own = self.holding();
        if own.is_outdated_by(&self.me, &answer) {
            self.give_up(&own, "the disk is from a time when this node voted alone");
        }
        Ok(answer)
    }

    /// Refuses to go on with a node whose answer shows this one's disk to be old.
    pub(super) fn check_not_outdated_by(&self, answer: &Holding) -> Result<(), Refusal> {
        if self.holding().is_outdated_by(&self.me, answer) {
            return Err(Refusal::NotReady("this node's disk is old".into()));
        }
        Ok(())
    }

    /// Refuses Raft's messages from a node that shows this one to have gone on alone from an old disk. Raft takes
    /// committed entries to be the same everywhere, so it would append the sender's to those of the fork.
    pub(super) async fn check_not_forked_from(
        &self,
        sender: &Address,
        deadline: Instant,
    ) -> Result<(), Refusal> {
        if !self.roster().is_sole_voter(&self.me) || !self.may_wrongly_vote_alone() {
            return Ok(());
        }
        // A node that is about to be the sole voter rightly follows the last leader.
        if self.holding().last.is_some_and(|last| last.leader_id.node_id.0 == self.me) {
            let answer = self.ask_holding(sender, deadline).await;
            self.check_not_outdated_by(&answer.map_err(|error| Refusal::NotReady(error.to_string()))?)?;
        }
        Ok(())
    }

    /// Gives up this replica's history if `other` has replaced it. Only the node's own era does that, since any other
    /// may have been forced by mistake.
    pub fn note_lineage(&self, other: Lineage) {
        let followed = self.followed_era();
        let is_replaced = |own: Option<Lineage>| {
            own.is_some_and(|own| match followed {
                None => other.supersedes(own),
                Some(era) if is_of_era(own.era, era) => other.supersedes(own) && other.era <= era,
                Some(era) => other.cluster == own.cluster && is_of_era(other.era, era),
            })
        };
        if is_replaced(self.lineage())
            && let own = self.holding()
            && is_replaced(own.lineage)
        {
            self.give_up(&own, "a recovery was forced");
        }
    }

    /// Looks for the group's leader, if the node has left this replica's era. No leader calls a node that stays a spare.
    pub async fn check_era(&self) {
        if self.lineage().zip(self.followed_era()).is_some_and(|(own, era)| !is_of_era(own.era, era)) {
            let (nodes, deadline) = (self.host.acquaintances.lock().clone(), Instant::now() + LEASE);
            let answers = admin::ask_all(&self.host.rpc, self.group, &nodes, deadline, |_| false).await;
            answers
                .values()
                .filter(|it| it.leading)
                .flat_map(|it| it.lineage)
                .for_each(|it| self.note_lineage(it));
        }
    }

    /// Gives up a group that `init` founded here before the node joined another cluster.
    pub fn check_cluster(&self) {
        let is_foreign = |own: Option<Lineage>| {
            own.zip(self.host.rpc.cluster()).is_some_and(|(own, cluster)| own.cluster != cluster)
        };
        if is_foreign(self.lineage())
            && let own = self.holding()
            && is_foreign(own.lineage)
        {
            self.give_up(&own, "the group was founded apart from the cluster that this node has joined");
        }
    }

    /// If another order is waiting, this one is dropped. Its reason will be found again.
    pub(super) fn give_up(&self, own: &Holding, reason: &'static str) {
        let order = Order::SetAside { lineage: own.lineage, incarnation: own.incarnation, reason };
        let _ = self.orders.try_send((order, oneshot::channel().0));
    }
}
