//! The shard node: follows the log into one partition's store, and serves it.
//!
//! [`recovery`] opens the store, or refills it from a peer. While it is open, [`follow`] feeds it commits,
//! [`upkeep`] saves and compacts it, [`training`] keeps the codebook fit, and [`serve`] answers gateways.

mod follow;
mod recovery;
mod replica;
mod serve;
mod training;
mod upkeep;
mod usage;

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::RwLock;
use tidemark_core::PerIndex;
use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_map::{JoinError, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_store::StoreError;
use tidemark_wire::{
    Address, Refusal,
    map::{Claim, ClusterMap, NodeState, Report},
};
use tokio::sync::watch;

use crate::{replica::Replica, usage::Meter};

#[derive(Clone, Debug, Default)]
pub struct ShardConfig {
    /// Holds each commit back this long before applying it, to rehearse lag. Its deletes still seal at once.
    pub apply_delay: PerIndex<Duration>,
}

/// Why a shard cannot go on. Each needs an operator.
#[derive(Debug, thiserror::Error)]
pub enum ShardError {
    #[error(transparent)]
    Join(#[from] JoinError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Runs a shard on `router`, for as long as it can.
pub async fn run(
    env: Env,
    rpc: Rpc,
    router: Router,
    membership: MapClient,
    config: ShardConfig,
) -> Result<Infallible, ShardError> {
    let map = membership.map().await?;
    let address = membership.identity().address.clone();
    let log = LogClient::new(env.clone(), rpc.clone(), map.clone());
    let replica = RwLock::new(Err("the shard is starting".into()));
    let meter = Meter::new(env.clone());
    let scheduler = serve::Scheduler::new(env.clone());
    let shard =
        Arc::new(Shard { env, rpc, address, membership, map, log, config, meter, scheduler, replica });
    serve::add_routes(&router, &shard);
    Ok(recovery::run(&shard).await?)
}

/// What outlives any one opening of the store.
struct Shard {
    env: Env,
    rpc: Rpc,
    address: Address,
    membership: MapClient,
    map: watch::Receiver<Arc<ClusterMap>>,
    log: LogClient,
    config: ShardConfig,
    meter: Meter,
    scheduler: serve::Scheduler,
    /// The open store, or why there is none.
    replica: RwLock<Result<Arc<Replica>, String>>,
}

impl Shard {
    fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    /// Sets what the shard tells the map, apart from its claim.
    fn report(&self, report: Report) {
        self.membership.update_report(|current| *current = Report { claim: current.claim, ..report });
    }

    fn claim(&self, claim: Claim) {
        self.membership.update_report(|report| report.claim = claim);
    }

    fn open_replica(&self) -> Result<Arc<Replica>, Refusal> {
        self.replica.read().clone().map_err(Refusal::NotReady)
    }

    /// The replica, once it has caught up with what the log held when it opened.
    fn ready_replica(&self) -> Result<Arc<Replica>, Refusal> {
        let replica = self.open_replica()?;
        if replica.is_ready() {
            Ok(replica)
        } else {
            Err(Refusal::NotReady("the shard is catching up".into()))
        }
    }

    /// The ready replicas of a partition, this one included, in the same order on every node.
    fn ready_replicas(&self, partition: u16) -> Vec<Address> {
        let map = self.map();
        let ready = map.replicas(partition).filter(|member| member.state == NodeState::Ready);
        ready.map(|member| member.address.clone()).collect()
    }

    fn partition(&self) -> Option<u16> {
        self.map().member(&self.address)?.partition
    }
}
