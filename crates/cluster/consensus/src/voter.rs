//! A log node's replicas of all four groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use parking_lot::{Mutex, RwLock};
use tidemark_core::Index;
use tidemark_env::Env;
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::Address;
use tokio::{sync::watch, time::Instant};

use crate::{
    AddressTaken, AdminError, Barrier, Fence, FollowedEra, Group, GroupId, OpenError, Retention, SeenRosters,
    StateMachine, admin,
    claims::Claims,
    clock::{self, Clocks},
    messages::{Answer, Ask, Greet, Greeting, Hail, Remind},
    replica::{self, Host, Replica},
    storage::{Storage, reserve::Reserve},
};

const OWN_GREETING_PAUSE: Duration = Duration::from_secs(1);

/// Every log node runs one, and hosts all four groups on it. A spare's replicas idle until it is made a voter.
#[derive(Clone)]
pub struct Voter(Arc<Parts>);

struct Parts {
    host: Host,
    replicas: RwLock<BTreeMap<GroupId, Arc<Replica>>>,
    clocks: Clocks,
}

impl Voter {
    /// `me` is the node's advertised address, which names it in every group.
    pub fn new(env: Env, rpc: Rpc, me: Address) -> Self {
        Self::with_retention(env, rpc, me, Retention::default())
    }

    pub fn with_retention(env: Env, rpc: Rpc, me: Address, retention: Retention) -> Self {
        let claims = Arc::new(Claims::new(&env, me.clone()));
        let acquaintances = Arc::<Mutex<BTreeSet<Address>>>::default();
        let host = Host {
            env: env.clone(),
            fence: Arc::new(Fence::new(env.clone(), rpc.clone(), me.clone(), acquaintances.clone())),
            rpc,
            me,
            claims,
            greetings: Arc::default(),
            contact: Arc::default(),
            round_trips: Arc::default(),
            retention,
            acquaintances,
            possible_voters: Arc::default(),
            forgotten: Arc::default(),
            followed: Arc::default(),
            is_routed: watch::Sender::new(false),
        };
        let voter = Self(Arc::new(Parts { host, replicas: RwLock::default(), clocks: Clocks::default() }));
        env.spawn(Reserve::OF_LOG_NODE.keep_filled(env.clone()));
        env.spawn(voter.clone().greet_voters());
        env.spawn(voter.clone().greet_own_address());
        voter
    }

    /// Opens a group's files and returns at once; the replica recovers in the background. Damaged files are
    /// moved to `raft/<group>.aside`, and the replica starts as if its disk were empty.
    pub async fn host<M: StateMachine>(&self, group: GroupId, initial: M) -> Result<Group<M>, OpenError> {
        let Parts { host, replicas, .. } = &*self.0;
        assert!(self.replica(group).is_none(), "the {group} group is already hosted");
        let state = Arc::new(RwLock::new(initial));
        let storage = Storage::open(&host.env, group, state.clone(), host.retention.segment_bytes).await;
        let storage = storage.map_err(|cause| OpenError { group, cause })?;
        let replica = Replica::start(host.clone(), group, storage);
        replicas.write().insert(group, replica.clone());
        Ok(Group { replica, state })
    }

    /// Serves Raft, recovery and barriers.
    pub fn routes(&self, router: &Router) {
        replica::routes(self, router);
        self.fence().routes(router);
        let voter = self.clone();
        router.route(move |Greet { from }, _| std::future::ready(Ok(voter.greeted(from))));
        let voter = self.clone();
        router.route(move |Hail { last_was_answered }, _| {
            let Host { me, contact, .. } = &voter.0.host;
            if last_was_answered {
                contact.note(me, Duration::ZERO);
            }
            std::future::ready(Ok(()))
        });
        let voter = self.clone();
        router.route(move |Remind(rosters), _| {
            voter.reminded(&rosters);
            std::future::ready(Ok(()))
        });
        let voter = self.clone();
        router.route(move |Ask, _| {
            let era = voter.era();
            let mut answer = Answer { era, clock: voter.0.host.env.now(), ..Answer::default() };
            for index in Index::ALL.into_iter().filter(|_| voter.fence().is_clear(era)) {
                let Some(replica) = voter.replica(GroupId::Sequencer(index)) else { continue };
                let Some((known, allowances)) = replica.knowledge() else { continue };
                (answer.indexes[index], answer.allowances[index]) = (Some(known), allowances);
            }
            let rosters = answer.indexes.values().flatten().map(|known| &known.roster);
            let voters: BTreeSet<_> = rosters.flat_map(|roster| roster.halves.iter().flatten()).collect();
            answer.claims = voter.0.host.claims.about(voters);
            std::future::ready(Ok(answer))
        });
        self.0.host.is_routed.send_replace(true);
    }

    /// Names the cluster's log nodes, as far as this one knows them. Its own rosters may be out of date, so a sole
    /// voter asks these too, as does a forced recovery. Call it before [`Self::routes`], and whenever they change.
    pub fn set_acquaintances(&self, nodes: BTreeSet<Address>) {
        *self.0.host.acquaintances.lock() = nodes;
    }

    /// Names the acquaintances that vote or could be made voters. A sole voter that starts waits for their answers.
    pub fn set_possible_voters(&self, nodes: BTreeSet<Address>) {
        *self.0.host.possible_voters.lock() = nodes;
    }

    pub fn fence(&self) -> &Fence {
        &self.0.host.fence
    }

    /// Has this node answer for the fence only in `era`, and give up its other logs once it meets that era's.
    pub fn follow(&self, era: FollowedEra) {
        *self.0.host.followed.lock() = era;
    }

    /// That of this node's log of the map.
    pub fn era(&self) -> u64 {
        self.replica(GroupId::Map).and_then(|map| map.lineage()).map_or(0, |lineage| lineage.era)
    }

    /// The wall clocks of one group's voters, or `None` unless a quorum of them has been heard lately.
    pub fn clocks(&self, group: GroupId) -> Option<crate::VoterClocks> {
        self.0.clocks.read(&self.replica(group)?.roster(), &self.0.host.me, self.0.host.env.now())
    }

    /// The id that [`crate::create`] gave the cluster, once this node has belonged to it.
    pub fn cluster(&self) -> Option<u128> {
        self.replicas().iter().find_map(|replica| replica.lineage()).map(|lineage| lineage.cluster)
    }

    pub fn is_ready(&self) -> bool {
        GroupId::ALL
            .iter()
            .all(|&group| self.replica(group).is_some_and(|replica| replica.status.borrow().ready))
    }

    /// Whether the node is ready, and every group counts its vote and its copy. A voter that was retired stays ready,
    /// and may have missed its own retirement, so its rosters must be no older than those that `barrier` has seen.
    pub fn is_counted(&self, barrier: &Barrier) -> bool {
        let counts = |replica: &Arc<Replica>| {
            let seen = match replica.group {
                GroupId::Sequencer(index) => {
                    barrier.mandate(index).and_then(|(mandate, _)| mandate.roster_entry)
                }
                GroupId::Map => None,
            };
            let applied = replica.storage.machine.applied();
            *applied.membership.log_id() >= seen
                && applied.roster.halves.iter().all(|half| half.contains(&replica.me))
        };
        self.is_ready() && self.replicas().iter().all(counts)
    }

    /// Completes if another process turns out to have this node's address. This one is then never heard, and
    /// should exit.
    pub async fn refused(&self) -> AddressTaken {
        let Host { me, claims, .. } = &self.0.host;
        let _ = claims.address_is_taken.subscribe().wait_for(|is_taken| *is_taken).await;
        AddressTaken(me.clone())
    }

    /// False while a write to any group's log fails or hangs.
    pub fn disk_works(&self) -> bool {
        !self.replicas().iter().any(|replica| replica.storage.log.is_stalled())
    }

    /// Makes `target` the voters of every group. New ones catch up before they count. It may be called on
    /// any voter, and again after an error.
    pub async fn change_voters(
        &self,
        target: BTreeSet<Address>,
        deadline: Instant,
    ) -> Result<(), AdminError> {
        let nodes = &self.voters() | &target;
        let change = |group| admin::change_voters(&self.0.host.rpc, group, &nodes, &target, deadline);
        try_join_all(GroupId::ALL.map(change)).await.map(drop)
    }

    /// Hands each group that this node leads to another voter, then stops taking part.
    pub async fn stop(&self) {
        join_all(self.replicas().iter().map(|replica| replica.stop())).await;
    }

    pub(crate) fn replica(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.0.replicas.read().get(&group).cloned()
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        self.0.replicas.read().values().cloned().collect()
    }

    /// Of any group. They differ only during a change.
    fn voters(&self) -> BTreeSet<Address> {
        self.replicas().iter().flat_map(|replica| replica.roster().voters()).collect()
    }

    /// Compares clocks and claims with the other voters, which also shows them that they can be called.
    async fn greet_voters(self) {
        let Host { env, me, round_trips, .. } = &self.0.host;
        loop {
            let others = Vec::from_iter(self.voters().into_iter().filter(|voter| voter != me));
            // Measuring takes some CPU, which is of no use to a sole voter.
            if !others.is_empty() {
                round_trips.note_stolen(env.stolen_share());
            }
            for voter in others {
                env.spawn(self.clone().greet(voter));
            }
            let due = Instant::now() + clock::INTERVAL;
            tokio::time::sleep_until(due).await;
            round_trips.note_wake(due);
        }
    }

    async fn greet(self, voter: Address) {
        let Parts { host: Host { rpc, me, claims, contact, round_trips, env, .. }, clocks, .. } = &*self.0;
        let asked = Instant::now();
        let deadline = asked + clock::TIMEOUT;
        if let Ok(greeting) = rpc.call(&voter, &Greet { from: me.clone() }, deadline).await {
            claims.learn(greeting.claims);
            if let Some(ago) = greeting.gateway_contact {
                contact.note(&voter, ago);
            }
            round_trips.note(&voter, asked, greeting.majority_round_trip);
            clocks.note(voter, greeting.clock, asked, env.now());
        }
    }

    /// Finds a rival that no other voter would: that of a sole voter or of a spare. Some networks don't let a
    /// machine call its own advertised address, so silence means nothing.
    async fn greet_own_address(self) {
        let Host { rpc, me, claims, .. } = &self.0.host;
        loop {
            tokio::time::sleep(OWN_GREETING_PAUSE).await;
            let deadline = Instant::now() + OWN_GREETING_PAUSE;
            if let Ok(greeting) = rpc.call(me, &Greet { from: me.clone() }, deadline).await {
                if !greeting.claim.is_of_same_process(*claims.own.borrow()) {
                    claims.note_rival();
                }
                return;
            }
        }
    }

    /// If one group's log is from when this node voted alone, so is the whole disk.
    fn reminded(&self, rosters: &SeenRosters) {
        for (index, seen) in rosters.0.iter().filter_map(|(index, seen)| Some((index, seen.as_ref()?))) {
            let is_news =
                || self.0.host.forgotten.lock().as_ref().is_none_or(|known| seen.is_later_than(known));
            if is_news() && self.replica(GroupId::Sequencer(index)).is_some_and(|it| it.has_forgotten(seen)) {
                *self.0.host.forgotten.lock() = Some(seen.clone());
                self.replicas().iter().for_each(|replica| replica.stop_voting_alone());
            }
        }
    }

    fn greeted(&self, from: Address) -> Greeting {
        let Host { env, me, claims, greetings, contact, round_trips, .. } = &self.0.host;
        let voters = self.voters();
        let is_fit_to_lead = self.is_ready() && self.disk_works();
        let mut greetings = greetings.lock();
        greetings.retain(|node, _| voters.contains(node));
        greetings.insert(from, Instant::now());
        drop(greetings);
        Greeting {
            clock: env.now(),
            claim: *claims.own.borrow(),
            claims: claims.about(&voters),
            gateway_contact: contact.ago(me),
            majority_round_trip: round_trips.to_majority(&voters, me).filter(|_| is_fit_to_lead),
        }
    }
}
