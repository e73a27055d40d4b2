//! A gateway's hold on a cluster that exists. Each route adds its methods in its own module.

use std::{sync::Arc, time::Duration};

use tidemark_consensus::Barrier;
use tidemark_core::PerIndex;
use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_map::{JoinError, MapClient};
use tidemark_rpc::Rpc;
use tidemark_wire::map::{ClusterMap, Report, Settings};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};

use crate::{
    metrics::Metrics,
    read::ContentRoom,
    receipts::{MAX_OPEN_RECEIPTS, Ring},
    search::{Admission, MAX_HEAVY_SEARCHES},
    shards::Shards,
    view::{MAX_OPEN_REQUESTS, Waves},
    write::Queues,
};

/// How often a gateway looks whether it can let go of replicas that the map has taken from it.
const STAND_IN_CHECK: Duration = Duration::from_millis(500);

pub struct Cluster {
    pub id: u128,
    pub settings: Settings,
    pub env: Env,
    pub rpc: Rpc,
    pub keeper: MapClient,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub log: LogClient,
    pub shards: Arc<Shards>,
    pub waves: Arc<Waves>,
    pub writes: PerIndex<Queues>,
    pub admission: Admission,
    pub heavy_searches: Semaphore,
    pub open_requests: Semaphore,
    pub content: ContentRoom,
    pub ring: Ring,
    pub open_receipts: Semaphore,
    pub metrics: Arc<Metrics>,
}

impl Cluster {
    /// Waits for the cluster to exist, and starts the tasks that follow it.
    pub async fn join(
        env: Env,
        rpc: Rpc,
        keeper: MapClient,
        metrics: Arc<Metrics>,
    ) -> Result<Arc<Self>, JoinError> {
        let map = keeper.map().await?;
        let first = map.borrow().clone();
        let log = LogClient::new(env.clone(), rpc.clone(), map.clone());
        let barrier = Barrier::start(rpc.clone(), keeper.log_nodes());
        let shards = Shards::start(env.clone(), rpc.clone(), first.settings.partitions, metrics.clone());
        shards.follow(&first, &keeper.identity().address);
        let cluster = Arc::new(Self {
            id: first.cluster,
            settings: first.settings.clone(),
            waves: Waves::start(env.clone(), shards.clone(), barrier.clone()),
            writes: PerIndex::from_fn(|index| Queues::start(&env, &log, &metrics, index)),
            admission: Admission::new(Instant::now()),
            heavy_searches: Semaphore::new(MAX_HEAVY_SEARCHES),
            open_requests: Semaphore::new(MAX_OPEN_REQUESTS),
            ring: Ring::default(),
            open_receipts: Semaphore::new(MAX_OPEN_RECEIPTS),
            content: ContentRoom::new(first.settings.partitions),
            env,
            rpc,
            keeper,
            map,
            log,
            shards,
            metrics,
        });
        cluster.keeper.set_report(Report { ready: true, ..Report::default() });
        cluster.env.spawn(cluster.clone().follow_map(barrier));
        Ok(cluster)
    }

    async fn follow_map(self: Arc<Self>, barrier: Barrier) {
        let mut map = self.map.clone();
        loop {
            let current = map.borrow_and_update().clone();
            barrier.set_seeds(self.keeper.log_nodes());
            let has_stand_ins = self.shards.follow(&current, &self.keeper.identity().address);
            tokio::select! {
                biased;
                changed = map.changed() => if changed.is_err() {
                    return;
                },
                () = sleep(STAND_IN_CHECK), if has_stand_ins => {}
            }
        }
    }
}
