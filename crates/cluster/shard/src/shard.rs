//! What all the parts of a shard share.

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, RwLock};
use tidemark_core::{Index, Partition, PerIndex, SlotRange};
use tidemark_env::{Disk, Env, Lane};
use tidemark_log::LogClient;
use tidemark_map::MapClient;

use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Address, Call, Refusal,
    map::{Claim, ClusterMap, NodeState, Report},
    parking::Ticket,
};
use tokio::{sync::watch, time::Instant};

use crate::{erasure::Duty, health::Health, recovery::Debts, replica::Replica, usage::Meter};

#[derive(Clone, Debug, Default)]
pub struct ShardConfig {
    /// Holds each commit back this long before applying it, to rehearse lag. Its deletes still seal at once.
    pub apply_delay: PerIndex<Duration>,
    /// The most memory that the process can have, if that is known.
    pub memory_bytes: Option<u64>,
}

/// What outlives any one opening of the store.
pub(crate) struct Shard {
    pub env: Env,
    pub rpc: Rpc,
    pub address: Address,
    pub membership: MapClient,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub log: LogClient,
    pub config: ShardConfig,
    pub meter: Meter,
    pub erasure: Duty,
    pub health: Health,
    pub debts: Debts,
    /// The file that the shard is parking or fetching back, which its hosts must keep.
    pub parked: Mutex<Option<Ticket>>,
    /// The open store, or why there is none.
    pub replica: RwLock<Result<Arc<Replica>, String>>,
}

impl Shard {
    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    /// Sets what the shard tells the map of its store.
    pub fn report(&self, report: Report) {
        self.membership.update_report(|current| {
            let Report { claim, disk, log_is_whole, words, .. } = std::mem::take(current);
            *current = Report { claim, disk, log_is_whole, words, ..report };
        });
    }

    pub fn claim(&self, claim: Claim) {
        self.membership.update_report(|report| report.claim = claim);
    }

    pub fn open_replica(&self) -> Result<Arc<Replica>, Refusal> {
        self.replica.read().clone().map_err(Refusal::NotReady)
    }

    /// The replica, once it has caught up with what the log held when it opened.
    pub fn ready_replica(&self) -> Result<Arc<Replica>, Refusal> {
        let replica = self.open_replica()?;
        if replica.is_ready() {
            Ok(replica)
        } else {
            Err(Refusal::NotReady("the shard is catching up".into()))
        }
    }

    /// The ready replica, if it holds the slots that the caller's map says it does.
    pub fn holding(&self, slots: SlotRange) -> Result<Arc<Replica>, Refusal> {
        let replica = self.ready_replica()?;
        if replica.slots == slots {
            Ok(replica)
        } else {
            Err(Refusal::NotReady("the shard holds another partition".into()))
        }
    }

    /// The ready replicas of a partition, this one included, in the same order on every node.
    pub fn ready_replicas(&self, partition: Partition) -> Vec<Address> {
        let map = self.map();
        let ready = map.holders(partition).filter(|member| member.state == NodeState::Ready);
        ready.map(|member| member.address.clone()).collect()
    }

    /// The other shards that a replica of this partition can copy: its ready peers, or else its parent's.
    pub fn lenders(&self, partition: Partition) -> Vec<Address> {
        let others = |partition| {
            Vec::from_iter(self.ready_replicas(partition).into_iter().filter(|it| *it != self.address))
        };
        let peers = others(partition);
        match self.map().partitionings().parent(partition) {
            Some(parent) if peers.is_empty() => others(parent),
            _ => peers,
        }
    }

    pub fn partition(&self) -> Option<Partition> {
        self.map().member(&self.address)?.partition
    }

    pub async fn on_disk<T: Send + 'static>(&self, job: impl FnOnce(&dyn Disk) -> T + Send + 'static) -> T {
        let disk = self.env.disk();
        self.env.run(Lane::Io(Index::Keyword), move || job(&*disk)).await
    }

    /// Has `handle` answer one kind of call. It is given the call's deadline.
    pub fn route<C, F>(
        self: &Arc<Self>,
        router: &Router,
        handle: impl Fn(Arc<Self>, C, Instant) -> F + Send + Sync + 'static,
    ) where
        C: Call,
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        let shard = self.clone();
        router.route(move |request: C, context| handle(shard.clone(), request, context.deadline));
    }
}
