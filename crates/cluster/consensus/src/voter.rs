//! A log node's replicas of all four groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::{join_all, try_join_all};
use parking_lot::RwLock;
use tidemark_core::Index;
use tidemark_env::Env;
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::Address;
use tokio::time::Instant;

use crate::{
    AdminError, Group, GroupId, OpenError, Retention, StateMachine, admin,
    clock::{self, Clocks},
    messages::{Answer, Ask},
    replica::{self, Replica},
    storage::Storage,
};

/// Every log node runs one, and hosts all four groups on it. A spare's replicas idle until it is made a voter.
#[derive(Clone)]
pub struct Voter(Arc<Parts>);

struct Parts {
    env: Env,
    rpc: Rpc,
    me: Address,
    retention: Retention,
    replicas: RwLock<BTreeMap<GroupId, Arc<Replica>>>,
    clocks: Clocks,
}

impl Voter {
    /// `me` is the node's advertised address, which names it in every group.
    pub fn new(env: Env, rpc: Rpc, me: Address) -> Self {
        Self::with_retention(env, rpc, me, Retention::default())
    }

    pub fn with_retention(env: Env, rpc: Rpc, me: Address, retention: Retention) -> Self {
        let parts = Parts { env, rpc, me, retention, replicas: RwLock::default(), clocks: Clocks::default() };
        let voter = Self(Arc::new(parts));
        voter.0.env.spawn(voter.clone().compare_clocks());
        voter
    }

    /// Opens a group's files and returns at once; the replica recovers in the background. Damaged files are
    /// moved to `raft/<group>.aside`, and the replica starts as if its disk were empty.
    pub async fn host<M: StateMachine>(&self, group: GroupId, initial: M) -> Result<Group<M>, OpenError> {
        let Parts { env, rpc, me, retention, replicas, .. } = &*self.0;
        assert!(self.replica(group).is_none(), "the {group} group is already hosted");
        let state = Arc::new(RwLock::new(initial));
        let storage = Storage::open(env, group, state.clone(), retention.segment_bytes).await;
        let storage = storage.map_err(|cause| OpenError { group, cause })?;
        let replica = Replica::start(env.clone(), rpc.clone(), me.clone(), group, storage, *retention);
        replicas.write().insert(group, replica.clone());
        Ok(Group { replica, state })
    }

    /// Serves Raft, recovery and barriers.
    pub fn routes(&self, router: &Router) {
        replica::routes(self, router);
        let voter = self.clone();
        router.route(move |_: Ask, _| {
            let mut answer = Answer { clock: voter.0.env.now(), ..Answer::default() };
            for index in Index::ALL {
                let replica = voter.replica(GroupId::Sequencer(index));
                if let Some((known, allowances)) = replica.and_then(|replica| replica.knowledge()) {
                    (answer.indexes[index], answer.allowances[index]) = (Some(known), allowances);
                }
            }
            std::future::ready(Ok(answer))
        });
    }

    /// The voters' wall clocks, or `None` unless a majority has been heard lately.
    pub fn clocks(&self) -> Option<crate::VoterClocks> {
        self.0.clocks.read(&self.voters(), &self.0.me, self.0.env.now())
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
        let change = |group| admin::change_voters(&self.0.rpc, group, &nodes, &target, deadline);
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

    async fn compare_clocks(self) {
        loop {
            let deadline = Instant::now() + clock::INTERVAL;
            let Parts { rpc, me, clocks, .. } = &*self.0;
            let ask = |voter: Address| async move {
                if let Ok(answer) = rpc.call(&voter, &Ask, deadline).await {
                    clocks.note(voter, answer.clock);
                }
            };
            join_all(self.voters().into_iter().filter(|voter| voter != me).map(ask)).await;
            tokio::time::sleep_until(deadline).await;
        }
    }
}
