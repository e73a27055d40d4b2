//! What a gateway has once it has joined a cluster. Each route takes the parts that it uses.

use std::{sync::Arc, time::Duration};

use tidemark_consensus::{Barrier, FollowedEra};
use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_map::{JoinError, MapClient};
use tidemark_rpc::Rpc;
use tidemark_wire::map::{ClusterMap, Report, Settings};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};

use crate::{fanout::Shards, ingest::Ingest, metrics::Metrics, seals::receipts::Ring, view::Views};

/// How often a gateway looks whether it can let go of replicas that the map has taken from it.
const STAND_IN_CHECK: Duration = Duration::from_millis(500);
/// Each listing of holds has the log's leaders copy them all, while their commits wait.
const MAX_HOLD_LISTINGS: usize = 2;
const KEY_FETCH_TIME: Duration = Duration::from_secs(1);

pub struct Services {
    pub cluster: u128,
    pub settings: Settings,
    pub rpc: Rpc,
    pub keeper: MapClient,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub log: LogClient,
    pub shards: Arc<Shards>,
    pub views: Arc<Views>,
    pub ingest: Ingest,
    pub ring: Arc<Ring>,
    pub hold_listings: Semaphore,
}

impl Services {
    /// Waits for the cluster to exist, and starts the tasks that follow it.
    pub async fn join(
        env: Env,
        rpc: Rpc,
        keeper: MapClient,
        metrics: Arc<Metrics>,
    ) -> Result<Self, JoinError> {
        let map = keeper.map().await?;
        let first = map.borrow().clone();
        let (cluster, settings) = (first.cluster, first.settings.clone());
        let log = LogClient::new(env.clone(), rpc.clone(), map.clone());
        let barrier = log.barrier();
        let era = keeper.followed_era().get();
        keeper.add_barrier(barrier.clone());
        // These services stay in their era when the node leaves it.
        barrier.follow(FollowedEra::new(era));
        let shards = Shards::start(env.clone(), rpc.clone(), era, first.serving(), metrics.clone());
        shards.follow(&first, &keeper.identity().address);
        let views = Views::start(env.clone(), shards.clone(), log.clone(), metrics.clone());
        let ingest = Ingest::start(env.clone(), log.clone(), views.clone(), &metrics, map.clone());
        let ring = Arc::new(Ring::new(env.clone(), rpc.clone(), keeper.clone()));
        env.spawn(fetch_keys(ring.clone()));
        keeper.set_report(Report { ready: true, ..Report::default() });
        env.spawn(barrier.clone().hail_voters());
        env.spawn(report_loss(views.clone(), log.clone()));
        env.spawn(shards.clone().even_refusals(map.clone(), keeper.identity().address.clone()));
        env.spawn(follow_map(map.clone(), keeper.clone(), shards.clone(), barrier));
        let hold_listings = Semaphore::new(MAX_HOLD_LISTINGS);
        Ok(Self { cluster, settings, rpc, keeper, map, log, shards, views, ingest, ring, hold_listings })
    }
}

/// Every search needs the cluster's key, and should not have to wait for a leader to give it.
async fn fetch_keys(ring: Arc<Ring>) {
    while ring.known(Instant::now() + KEY_FETCH_TIME).await.is_err() {
        sleep(KEY_FETCH_TIME).await;
    }
}

/// Other gateways may have seen less, and would go on without the lost seals.
async fn report_loss(views: Arc<Views>, log: LogClient) {
    let (index, seen) = views.barriers.until_loss().await;
    log.report_loss(index, seen).await;
}

async fn follow_map(
    mut map: watch::Receiver<Arc<ClusterMap>>,
    keeper: MapClient,
    shards: Arc<Shards>,
    barrier: Barrier,
) {
    loop {
        let current = map.borrow_and_update().clone();
        barrier.set_seeds(keeper.log_nodes());
        let has_stand_ins = shards.follow(&current, &keeper.identity().address);
        tokio::select! {
            biased;
            changed = map.changed() => if changed.is_err() {
                return;
            },
            () = sleep(STAND_IN_CHECK), if has_stand_ins => {}
        }
    }
}
