//! The shard node: follows the log into one partition's store, and serves it.
//!
//! [`recovery`] opens the store, or refills it from a peer. While it is open, [`follow`] feeds it commits,
//! [`upkeep`] saves and compacts it, [`training`] keeps the codebook fit, and [`serve`] answers gateways.
//! [`peers`] holds what a replica keeps for the others of its partition, and [`erasure`] rids its files of sealed content.
//! [`room`] says what a filling disk must refuse.

mod erasure;
mod follow;
mod health;
mod parking;
mod peers;
mod recovery;
mod replica;

mod rewriting;
mod room;
mod serve;
mod shard;
mod training;
mod upkeep;
mod usage;

use std::{convert::Infallible, sync::Arc};

use parking_lot::{Mutex, RwLock};
use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_map::{JoinError, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_store::StoreError;

pub use crate::shard::ShardConfig;
use crate::{shard::Shard, usage::Meter};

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
    membership.add_barrier(log.barrier());
    let replica = RwLock::new(Err("the shard is starting".into()));
    let meter = Meter::new(env.clone());
    let erasure = erasure::Duty::default();
    let health = health::Health::default();
    let parked = Mutex::default();
    let shard = Arc::new(Shard {
        env,
        rpc,
        address,
        membership,
        map,
        log,
        config,
        meter,
        erasure,
        health,
        parked,
        debts: recovery::Debts::default(),
        replica,
    });
    erasure::add_routes(&router, &shard);
    recovery::add_routes(&router, &shard);
    serve::add_routes(&router, &shard);
    Ok(recovery::run(&shard).await?)
}
