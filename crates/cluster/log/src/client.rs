//! How gateways and shards use the log nodes. Retries, failover and finding the leader all happen in here.

mod archived;
mod erasure;
mod fetch;
mod holds;
mod leader;
mod peers;
mod recheck;
mod records;
mod recovery;
mod roles;
mod seal_orders;
mod storing;
mod submit;
mod window;

use std::sync::Arc;

use futures::future;
use parking_lot::Mutex;
use tidemark_consensus::Barrier;
use tidemark_core::{Index, PerIndex};
use tidemark_env::{Env, Lane};
use tidemark_rpc::{CallError, Detours, Rpc};
use tidemark_seals::Orders;
use tidemark_wire::{
    Address, Call, Refusal,
    log::{CopiesStatus, GetCopies, Rejection},
    map::{ClusterMap, NodeState},
};
use tokio::{sync::watch, time::Instant};

pub use self::leader::LastCommit;
pub use self::submit::Submission;
use self::{leader::Leader, peers::Suspects, window::Window};
use crate::placement::{self, COPIES};

/// Encoding or checking this much takes about as long as handing it to another thread and back.
const INLINE_BYTES: usize = 256 << 10;

/// The batches of one index that a client stores at once: full rate even if a sync takes half a second.
const STORING_BYTES: usize = 12 << 20;

/// The orders for one index that a client sends at once: thousands a second at the usual pace of commits.
const ORDERS_AT_ONCE: usize = 256;

/// Why something was not acknowledged. See [`LogError::maybe_saved`] for whether it took effect.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LogError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the log nodes' disks are nearly full; deletes are still accepted")]
    DiskFull,
    #[error("the batch takes {bytes} bytes when encoded, which is too many; split it")]
    TooLarge { bytes: usize },
    #[error("the log did not save it: {0}")]
    NotSaved(Refusal),
    #[error("the log may or may not have saved it: {0}")]
    Unknown(Refusal),
    /// The leader keeps no record of turning an order away. So if a copy is still on its way, it may land.
    #[error("other puts of the same revisions may have landed")]
    TurnedAway { found: Vec<tidemark_wire::log::Findings>, in_doubt: bool },
}

impl LogError {
    pub fn maybe_saved(&self) -> bool {
        matches!(self, Self::Unknown(_) | Self::TurnedAway { in_doubt: true, .. })
    }
}

/// Clones share what they have learnt about the log nodes.
#[derive(Clone)]
pub struct LogClient {
    env: Env,
    rpc: Rpc,
    map: watch::Receiver<Arc<ClusterMap>>,
    barrier: Barrier,
    detours: Detours,
    /// Gives this client its own favourite nodes, so that many clients spread evenly.
    salt: [u8; 8],
    indexes: Arc<PerIndex<Knowledge>>,
    seal_orders: Arc<Mutex<Orders>>,
    /// See [`Self::landing_by`].
    last_commit: Option<(Index, LastCommit)>,
}

#[derive(Default)]
struct Knowledge {
    leader: Leader,
    slow_for_records: Suspects,
    slow_for_batches: Suspects,
    storing: Window<STORING_BYTES>,
    ordering: Window<ORDERS_AT_ONCE>,
}

impl LogClient {
    pub fn new(env: Env, rpc: Rpc, map: watch::Receiver<Arc<ClusterMap>>) -> Self {
        let barrier = Barrier::start(rpc.clone(), placement::voters(&map.borrow()));
        Self {
            barrier,
            detours: Detours::new(rpc.clone()),
            salt: env.random().to_le_bytes(),
            env,
            rpc,
            map,
            indexes: Arc::default(),
            seal_orders: Arc::default(),
            last_commit: None,
        }
    }

    /// The same client, whose orders to that index land by that commit or never.
    pub fn landing_by(&self, last_commit: Option<(Index, LastCommit)>) -> Self {
        Self { last_commit, ..self.clone() }
    }

    /// What tells this client which log is the cluster's. Whoever passes it often spares the client its own passes.
    pub fn barrier(&self) -> Barrier {
        self.barrier.clone()
    }

    /// The state of an index's batches, over the log nodes that answer by the deadline.
    pub async fn copies(&self, index: Index, deadline: Instant) -> CopiesStatus {
        let (map, request) = (self.map(), GetCopies { index });
        let nodes: Vec<_> = placement::log_nodes(&map).collect();
        let living = nodes.iter().filter(|node| node.state != NodeState::Down);
        let replies = future::join_all(living.map(|node| self.call(&node.address, &request, deadline))).await;
        let mut total = CopiesStatus::default();
        for status in replies.iter().flatten() {
            total.disk_bytes += status.disk_bytes;
            total.untrimmed = total.untrimmed.max(status.untrimmed);
            total.unfound = total.unfound.max(status.unfound);
            total.under_replicated += status.under_replicated;
        }
        let staying = nodes.iter().filter(|node| !node.draining).count();
        if replies.iter().flatten().count() < staying.min(COPIES) {
            total.under_replicated = total.untrimmed;
        }
        total.under_replicated = total.under_replicated.min(total.untrimmed);
        total
    }

    /// Whether the node says that it has no batch of any index, and so cannot hold a last copy.
    pub async fn is_empty(&self, node: &Address, deadline: Instant) -> bool {
        let ask = |index| async move { self.call(node, &GetCopies { index }, deadline).await };
        let replies = future::try_join_all(Index::ALL.map(ask)).await;
        replies.is_ok_and(|replies| replies.iter().all(|status| status.disk_bytes == 0))
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    async fn call<C: Call>(&self, to: &Address, request: &C, deadline: Instant) -> Result<C::Reply, Refusal> {
        self.rpc.call(to, request, deadline).await.map_err(|error| refusal(to, error))
    }

    /// See [`Rpc::transfer`].
    async fn transfer<C: Call>(
        &self,
        to: &Address,
        request: &C,
        deadline: Instant,
    ) -> Result<C::Reply, Refusal> {
        self.rpc.transfer(to, request, deadline).await.map_err(|error| refusal(to, error))
    }

    /// Runs a job over `bytes` of data, away from the network's threads if that is a lot.
    async fn compute<T: Send + 'static>(
        &self,
        index: Index,
        bytes: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= INLINE_BYTES {
            self.env.level().apply(job)
        } else {
            self.env.run(Lane::Io(index), job).await
        }
    }
}

fn refusal(node: &Address, error: CallError) -> Refusal {
    match error {
        CallError::Refused(refusal) => refusal,
        CallError::Timeout => Refusal::DeadlinePassed,
        unreachable => Refusal::InDoubt(format!("log node {node}: {unreachable}")),
    }
}
