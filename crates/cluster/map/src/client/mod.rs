//! A node's side of the map: it reports to the leader, and follows the map from any voter.

mod era;
mod follow;
mod heartbeat;
mod levels;
mod membership;
mod notes;
#[cfg(test)]
mod samples;
mod witness;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_consensus::{Barrier, FollowedEra, KnownShards, SeenRosters};
use tidemark_env::{Env, state_file::StateFileError};
use tidemark_rpc::{LinkError, Router, Rpc};
use tidemark_wire::{
    Address,
    map::{
        Callers, Claim, ClusterMap, GetCallers, GetVitals, Identity, NodeAction, Report, Role, TrimPoint,
        Vitals, WhichStart,
    },
    upgrade::{GetUpgrade, Upgrade},
};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{AdminError, CALLS_WITHIN};
use era::Era;
use membership::Membership;
use witness::Witness;

/// A heartbeat, the map's way to the gateways, and their next poll.
const NOTICED_WITHIN: Duration = Duration::from_secs(2);

/// Why a node cannot be part of the cluster. Each needs an operator, so the node should exit.
#[derive(Clone, Debug, thiserror::Error)]
pub enum JoinError {
    #[error("a node needs the address of at least one log node to join")]
    NoSeeds,
    #[error(
        "the data folder belongs to another cluster than {0} does; join that cluster, or use an empty folder"
    )]
    ForeignFolder(Address),
    #[error("the data folder belongs to a {0} node; start it in that role, or use an empty folder")]
    OtherRole(Role),
    #[error(
        "the data folder's `membership` is damaged, and what is left does not name this cluster and role; \
         use an empty folder, or delete `membership` and `membership.copy` if you are sure of both"
    )]
    UnknownFolder,
    #[error("cannot join through {0}: {1}")]
    Rejected(Address, LinkError),
    #[error("{0}")]
    Level(String),
    #[error(transparent)]
    Disk(Arc<StateFileError>),
}

/// Clones are the same client. Its tasks run until the environment is stopped.
#[derive(Clone)]
pub struct MapClient(Arc<Shared>);

type Joined = Result<watch::Receiver<Arc<ClusterMap>>, JoinError>;

struct Shared {
    env: Env,
    rpc: Rpc,
    me: Identity,
    start: u64,
    seeds: Vec<Address>,
    /// On a log node, the others that it knew of before this start.
    acquaintances: Mutex<BTreeSet<Address>>,
    /// As last saved.
    membership: Mutex<Option<Membership>>,
    remnants: membership::Remnants,
    witness: Witness,
    /// Set by the first map that lists this node, and by the reason that there will be no more.
    joined: watch::Sender<Option<Joined>>,
    report: Mutex<Report>,
    report_now: Notify,
    /// When the report last changed its readiness, partition or claim.
    ready_since: Mutex<Instant>,
    vitals: Mutex<Option<Vitals>>,
    trim_point: watch::Sender<TrimPoint>,
    /// The version of the leader's map at the last heartbeat, if that was answered.
    leader_version: watch::Sender<Option<u64>>,
    era: Era,
    /// False until a log node has opened its files, which may have to tell its era.
    is_open: watch::Sender<bool>,
    /// The last leader that answered. It may be a voter that this node has not heard of yet.
    leader: Mutex<Option<Address>>,
    /// When that was, or else when the node started.
    answered: Mutex<Instant>,
    /// The voters that a recovery has named, until the node has their map.
    forced_voters: Mutex<Vec<Address>>,
    /// Why a leader last turned the node away, and when, unless one has answered since.
    turned_away: Mutex<Option<(String, Instant)>>,
    /// The node was draining when it last ran.
    was_draining: bool,
    /// See [`notes::STARTS`].
    earlier_starts: Vec<u64>,
}

impl MapClient {
    /// Checks the data folder and starts to join, without waiting for the cluster. Call it before the node
    /// serves or calls anything else, so that a folder from another cluster is never heard.
    pub async fn join(env: Env, rpc: Rpc, seeds: Vec<Address>, me: Identity) -> Result<Self, JoinError> {
        let first_seed = seeds.first().ok_or(JoinError::NoSeeds)?;
        let (membership, remnants) = Membership::load(&env, me.role).await?;
        if let Some(saved) = &membership {
            if saved.role != me.role {
                return Err(JoinError::OtherRole(saved.role));
            }
            if !rpc.set_cluster(saved.cluster) {
                return Err(JoinError::ForeignFolder(first_seed.clone()));
            }
            levels::recall(&env, saved.cluster).await?;
        }
        let noted = env.level();
        let claim = if me.role == Role::Shard { Claim::Undecided } else { Claim::Nothing };
        let (seen_rosters, era) = tokio::join!(notes::load(&env, notes::VOTERS), Era::load(&env));
        let seen_rosters: SeenRosters = seen_rosters.unwrap_or_default();
        if membership.is_some() && me.role != Role::Log {
            era.assume(seen_rosters.era());
        }
        let was_draining = me.role == Role::Log && notes::load(&env, notes::DRAINING).await == Some(true);
        let earlier_starts =
            if me.role == Role::Shard { notes::load(&env, notes::STARTS).await } else { None };
        let shared = Arc::new(Shared {
            earlier_starts: earlier_starts.unwrap_or_default(),
            start: env.random(),
            acquaintances: Mutex::default(),
            membership: Mutex::new(membership),
            remnants,
            witness: Witness::new(&rpc, &seen_rosters, era.followed.clone()),
            era,
            was_draining,
            is_open: watch::Sender::new(me.role != Role::Log),
            answered: Mutex::new(Instant::now()),
            forced_voters: Mutex::default(),
            joined: watch::Sender::new(None),
            report: Mutex::new(Report { claim, ..Report::default() }),
            report_now: Notify::new(),
            ready_since: Mutex::new(Instant::now()),
            vitals: Mutex::default(),
            trim_point: watch::Sender::default(),
            leader_version: watch::Sender::new(None),
            leader: Mutex::default(),
            turned_away: Mutex::default(),
            env: env.clone(),
            rpc,
            me,
            seeds,
        });
        let client = Self(shared.clone());
        if shared.me.role == Role::Log {
            env.spawn(notes::keep_draining(client.clone()));
            env.spawn(era::keep_era_with_shard(client.clone()));
        }
        if shared.me.role == Role::Shard {
            env.spawn(notes::keep_for_shard(client.clone()));
        }
        if shared.me.role != Role::Gateway {
            env.spawn(era::keep_shards(client.clone()));
        }
        if shared.me.role != Role::Log {
            let shared = shared.clone();
            env.spawn(async move { witness::run(&shared).await });
        }
        env.spawn(async move {
            let error = tokio::select! {
                biased;
                error = levels::follow(&shared.env, &shared.rpc, noted) => error,
                error = heartbeat::run(&shared) => error,
                error = follow::run(&shared) => error,
            };
            shared.joined.send_replace(Some(Err(error)));
        });
        Ok(client)
    }

    /// Serves the fence, and lets the leader call back. Until it has, a shard's checkpoints do not count.
    pub fn routes(&self, router: &Router) {
        let start = self.0.start;
        router.route(move |_: WhichStart, _| std::future::ready(Ok(start)));
        era::routes(&self.0, router);
    }

    /// Waits until the cluster exists and its map lists this node. A shard's partition can change later.
    pub async fn map(&self) -> Result<watch::Receiver<Arc<ClusterMap>>, JoinError> {
        let mut joined = self.0.joined.subscribe();
        loop {
            if let Some(outcome) = joined.borrow_and_update().clone() {
                return outcome;
            }
            joined.changed().await.expect("the client holds the sender");
        }
    }

    /// Completes if the node can't be part of the cluster, now or later. It should then exit.
    pub async fn refused(&self) -> JoinError {
        let mut joined = self.0.joined.subscribe();
        loop {
            if let Some(Err(error)) = &*joined.borrow_and_update() {
                return error.clone();
            }
            joined.changed().await.expect("the client holds the sender");
        }
    }

    /// Sets what the next heartbeats say. A change of readiness, partition or claim is sent at once.
    pub fn set_report(&self, report: Report) {
        self.update_report(|current| *current = report);
    }

    /// As [`Self::set_report`], for a part of the report.
    pub fn update_report(&self, change: impl FnOnce(&mut Report)) {
        let urgent = |report: &Report| (report.ready, report.partition, report.claim);
        let mut report = self.0.report.lock();
        let before = urgent(&report);
        change(&mut report);
        if urgent(&report) != before {
            *self.0.ready_since.lock() = Instant::now();
            self.0.report_now.notify_one();
        }
    }

    pub fn set_vitals(&self, vitals: Vitals) {
        *self.0.vitals.lock() = Some(vitals);
    }

    /// Every node's vitals, or none if the map's leader does not answer.
    pub async fn all_vitals(&self, deadline: Instant) -> BTreeMap<Address, Vitals> {
        let Some(leader) = self.0.leader.lock().clone() else { return BTreeMap::new() };
        self.0.rpc.call(&leader, &GetVitals, deadline).await.unwrap_or_default()
    }

    /// The nodes' programs and how far an upgrade is, or nothing if the map's leader does not answer.
    pub async fn upgrade(&self, deadline: Instant) -> Option<Upgrade> {
        let leader = self.0.leader.lock().clone()?;
        self.0.rpc.call(&leader, &GetUpgrade, deadline).await.ok()
    }

    /// The nodes that the map's leader turns away until an operator adopts them, or none if it does not answer.
    pub async fn awaiting_adoption(&self, deadline: Instant) -> BTreeSet<Address> {
        self.callers(deadline).await.awaiting_adoption.into_keys().collect()
    }

    /// The shards among those, which the map may lack.
    pub async fn shards_awaiting_adoption(&self, deadline: Instant) -> Vec<Address> {
        let waiting = self.callers(deadline).await.awaiting_adoption.into_iter();
        waiting.filter(|(_, role)| *role == Role::Shard).map(|(shard, _)| shard).collect()
    }

    async fn callers(&self, deadline: Instant) -> Callers {
        let Some(leader) = self.0.leader.lock().clone() else { return Callers::default() };
        self.0.rpc.call(&leader, &GetCallers, deadline).await.unwrap_or_default()
    }

    /// What the node says of itself now. The map can be behind this, and stays behind while it has no leader.
    pub fn is_ready(&self) -> bool {
        self.0.report.lock().ready
    }

    /// Fails with the reason unless this node has all its data.
    pub fn check_ready(&self) -> Result<(), String> {
        match (self.0.has_joined(), self.is_ready()) {
            (true, true) => Ok(()),
            (true, false) => Err("this node is catching up".into()),
            (false, _) => Err(format!("this node has not joined yet: {}", self.remedy())),
        }
    }

    /// Fails with the reason unless this node is back in use, and any one node can be stopped.
    pub fn check_safe_to_stop(&self) -> Result<(), String> {
        self.check_ready()?;
        if self.0.ready_since.lock().elapsed() < NOTICED_WITHIN {
            return Err("this node has only just become ready".into());
        }
        let Some(Ok(map)) = self.0.joined.borrow().clone() else { return Err("this node is exiting".into()) };
        let map = map.borrow().clone();
        let is_current = self.0.leader_version.borrow().is_some_and(|version| version <= map.version);
        if !is_current || self.0.answered.lock().elapsed() > NOTICED_WITHIN {
            return Err("this node's map of the cluster may be out of date".into());
        }
        crate::stopping::check_whole(&map)
    }

    /// What the leader last said may be trimmed. It falls back, even to zero, when replicas are lost.
    pub fn trim_point(&self) -> watch::Receiver<TrimPoint> {
        self.0.trim_point.subscribe()
    }

    /// What an operator should do if this node finds no leader.
    pub fn remedy(&self) -> &'static str {
        self.0.remedy()
    }

    /// Why this node may not follow the only leader that it finds, and what an operator should do.
    pub fn turned_away(&self) -> Option<String> {
        let last = self.0.turned_away.lock();
        last.as_ref().filter(|(_, when)| when.elapsed() < CALLS_WITHIN).map(|(reason, _)| reason.clone())
    }

    /// Has one of this node's barriers recall the rosters that the node has seen, and forget them when it does.
    pub fn add_barrier(&self, barrier: Barrier) {
        barrier.follow(self.followed_era());
        self.0.witness.add_barrier(barrier);
    }

    pub fn followed_era(&self) -> FollowedEra {
        self.0.era.followed.clone()
    }

    /// Returns once the node follows another era than this.
    pub async fn until_era_is_not(&self, era: Option<u64>) {
        let _ = self.0.era.changed.subscribe().wait_for(|()| self.0.era.followed.get() != era).await;
    }

    /// Lets a log node send heartbeats, once it has opened its log of the map. `era` is that log's, if it has one.
    pub(crate) fn note_opened(&self, era: Option<u64>) {
        if let Some(era) = era.filter(|_| self.0.membership.lock().is_some()) {
            self.0.era.assume(era);
        }
        self.0.is_open.send_replace(true);
    }

    /// For a log node that has seen a shard follow this era.
    pub(crate) fn note_shard_in(&self, era: u64) {
        self.0.era.with_shard.send_if_modified(|noted| std::mem::replace(noted, era) != era);
    }

    pub(crate) fn listed_shards(&self) -> KnownShards {
        self.0.era.listed_shards()
    }

    pub fn identity(&self) -> &Identity {
        &self.0.me
    }

    pub(crate) fn env(&self) -> &Env {
        &self.0.env
    }

    pub(crate) fn rpc(&self) -> &Rpc {
        &self.0.rpc
    }

    pub(crate) fn start(&self) -> u64 {
        self.0.start
    }

    /// The cluster's voters as last known, or the seeds before that.
    pub fn log_nodes(&self) -> Vec<Address> {
        self.0.log_nodes()
    }

    /// As [`Self::log_nodes`], with no seeds.
    pub(crate) fn saved_voters(&self) -> Vec<Address> {
        self.0.saved_voters()
    }

    /// Names more log nodes to ask if the voters don't answer. An old disk's voters and seeds may be just this node.
    pub(crate) fn add_acquaintances(&self, nodes: BTreeSet<Address>) {
        self.0.acquaintances.lock().extend(nodes);
    }

    /// Any one of the voters, if this node has joined and is not among them.
    pub(crate) fn another_voter(&self) -> Option<Address> {
        let mut voters = self.log_nodes();
        (self.0.has_joined() && !voters.contains(&self.0.me.address))
            .then(|| voters.swap_remove(self.0.env.random() as usize % voters.len()))
    }

    /// See [`crate::administer`].
    pub async fn administer(
        &self,
        address: Address,
        action: NodeAction,
        deadline: Instant,
    ) -> Result<(), AdminError> {
        crate::administer(&self.0.rpc, &self.log_nodes(), address, action, deadline).await
    }
}

impl Shared {
    fn remedy(&self) -> &'static str {
        if self.membership.lock().is_some() {
            "no majority of the cluster's voters is working; start those that are down, at their old addresses. If \
             most are running and wait for the rest, run `tidemark admin trust-disks`, or if most are lost for good run `tidemark admin force-recovery`"
        } else {
            "check that the log nodes in --join are up; a new cluster needs `tidemark init`"
        }
    }

    fn has_joined(&self) -> bool {
        self.joined.borrow().is_some()
    }

    fn saved_voters(&self) -> Vec<Address> {
        self.membership.lock().as_ref().map_or_else(Vec::new, |saved| saved.voters.clone())
    }

    /// Until it has joined, a node tries the seeds as well as the voters it remembers: either may be outdated.
    fn log_nodes(&self) -> Vec<Address> {
        let mut nodes = self.forced_voters.lock().clone();
        if !nodes.is_empty() {
            return nodes;
        }
        nodes = self.saved_voters();
        if nodes.is_empty() || !self.has_joined() {
            nodes.extend(self.seeds.iter().cloned());
            nodes.sort();
            nodes.dedup();
        }
        nodes
    }

    /// Every log node that this one knows of, whether or not it votes.
    fn all_log_nodes(&self) -> Vec<Address> {
        let mut nodes = BTreeSet::from_iter(self.log_nodes().into_iter().chain(self.seeds.iter().cloned()));
        nodes.extend((self.me.role == Role::Log).then(|| self.me.address.clone()));
        match &*self.joined.borrow() {
            Some(Ok(map)) => nodes.extend(map.borrow().with_role(Role::Log).map(|node| node.address.clone())),
            _ => nodes.extend(self.acquaintances.lock().iter().cloned()),
        }
        nodes.into_iter().collect()
    }
}
