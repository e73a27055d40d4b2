//! A gateway's life: it joins a cluster, serves, and drains. Each of its routes is a method in `routes`.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_api::ApiError;
use tidemark_core::Index;
use tidemark_env::Env;
use tidemark_log::LastCommit;
use tidemark_map::MapClient;
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::shedding::EvenRefusals;
use tokio::time::sleep;

use crate::{
    encoder::QueryEncoder, error::unavailable, metrics::Metrics, routes::readiness::Trials,
    services::Services,
};

/// How long the services of an earlier era go on, so that the requests which use them end with a reason.
const LAST_REQUESTS_TIME: Duration = Duration::from_secs(120);

/// Answers the API. Clones are cheap and share everything. Dropping a call's future stops its work.
#[derive(Clone)]
pub struct Gateway {
    parts: Arc<Parts>,
    /// Bounds the change that one call makes. See [`Gateway::within`].
    last_commit: Option<(Index, LastCommit)>,
}

struct Parts {
    env: Env,
    map: MapClient,
    metrics: Arc<Metrics>,
    services: Succession,
    encoder: OnceLock<Arc<dyn QueryEncoder>>,
    is_draining: AtomicBool,
    trials: Trials,
}

/// The services of each era that the gateway has followed. Requests borrow them, so none is dropped.
#[derive(Default)]
struct Succession(OnceLock<Box<(Services, Succession)>>);

impl Succession {
    fn latest(&self) -> Option<&Services> {
        let all = std::iter::successors(self.0.get(), |last| last.1.0.get());
        all.last().map(|last| &last.0)
    }
}

impl Parts {
    /// Starts afresh in each era. All that a gateway has seen goes by commit numbers, which a recovery may use again.
    async fn follow_each_era(self: Arc<Self>, rpc: Rpc) {
        let mut place = &self.services;
        loop {
            let env = self.env.part();
            let joined = match Services::join(
                env.clone(),
                rpc.clone(),
                self.map.clone(),
                self.metrics.clone(),
            )
            .await
            {
                Ok(services) => services,
                Err(error) => return tracing::error!(%error, "the gateway cannot join the cluster"),
            };
            let (services, next) = &**place.0.get_or_init(|| Box::new((joined, Succession::default())));
            let serve = async {
                tokio::join!(services.watch_sweeps(), crate::audit::witness(&env, &services.log));
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.map.until_era_is_not(services.log.barrier().followed_era()) => {}
                () = serve => {}
            }
            self.env.spawn(async move {
                sleep(LAST_REQUESTS_TIME).await;
                env.stop();
            });
            place = next;
        }
    }
}

impl Gateway {
    /// Starts following the cluster, until `env` stops. Calls are refused until the cluster exists.
    pub fn start(env: Env, rpc: Rpc, router: &Router, map: MapClient) -> Self {
        let (metrics, services, encoder, is_draining) = Default::default();
        let parts =
            Arc::new(Parts { env, map, metrics, services, encoder, is_draining, trials: Trials::default() });
        parts.env.spawn(parts.clone().follow_each_era(rpc));
        let answering = Arc::downgrade(&parts);
        router.route(move |call: EvenRefusals, _| {
            let own = answering
                .upgrade()
                .and_then(|it| Some(it.services.latest()?.shards.even_refusals_with(&call)));
            std::future::ready(Ok(own.unwrap_or_default()))
        });
        Self { parts, last_commit: None }
    }

    /// Supplies the cluster's models. If it records any, the gateway is not ready until then.
    pub fn set_encoder(&self, encoder: Arc<dyn QueryEncoder>) {
        self.parts.encoder.get_or_init(|| encoder);
    }

    /// From here on the gateway says that it is not ready, though it still answers.
    pub(crate) fn drain(&self) {
        self.parts.is_draining.store(true, Relaxed);
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.parts.is_draining.load(Relaxed)
    }

    pub(crate) fn services(&self) -> Result<&Services, ApiError> {
        if let Some(reason) = self.parts.map.turned_away() {
            return Err(unavailable(format!("this gateway may not yet follow the log at {reason}")));
        }
        self.parts.services.latest().ok_or_else(|| {
            unavailable(format!("this gateway has not joined a cluster yet; {}", self.parts.map.remedy()))
        })
    }

    pub(crate) fn landing_by(&self, last_commit: Option<(Index, LastCommit)>) -> Self {
        Self { parts: self.parts.clone(), last_commit }
    }

    pub(crate) fn last_commit(&self) -> Option<(Index, LastCommit)> {
        self.last_commit
    }

    pub(crate) fn trials(&self) -> &Trials {
        &self.parts.trials
    }

    pub(crate) fn env(&self) -> &Env {
        &self.parts.env
    }

    pub(crate) fn encoder(&self) -> Option<&Arc<dyn QueryEncoder>> {
        self.parts.encoder.get()
    }

    pub(crate) fn counters(&self) -> &Arc<Metrics> {
        &self.parts.metrics
    }
}
