//! A gateway's life: it joins a cluster, serves, and drains. Each of its routes is a method in `routes`.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidemark_api::ApiError;
use tidemark_core::Index;
use tidemark_env::Env;
use tidemark_log::LastCommit;
use tidemark_map::MapClient;
use tidemark_rpc::Rpc;

use crate::{
    encoder::QueryEncoder, error::unavailable, metrics::Metrics, routes::readiness::Trials,
    services::Services,
};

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
    services: OnceLock<Services>,
    encoder: OnceLock<Arc<dyn QueryEncoder>>,
    is_draining: AtomicBool,
    trials: Trials,
}

impl Gateway {
    /// Starts following the cluster, until `env` stops. Calls are refused until the cluster exists.
    pub fn start(env: Env, rpc: Rpc, map: MapClient) -> Self {
        let (metrics, services, encoder, is_draining) = Default::default();
        let parts = Arc::new(Parts {
            env,
            map: map.clone(),
            metrics,
            services,
            encoder,
            is_draining,
            trials: Trials::default(),
        });
        let gateway = Self { parts: parts.clone(), last_commit: None };
        gateway.parts.env.spawn(async move {
            match Services::join(parts.env.clone(), rpc, map, parts.metrics.clone()).await {
                Ok(services) => {
                    let services = parts.services.get_or_init(|| services);
                    tokio::join!(services.watch_sweeps(), crate::audit::witness(&parts.env, &services.log));
                }
                Err(error) => tracing::error!(%error, "the gateway cannot join the cluster"),
            }
        });
        gateway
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
        self.parts.services.get().ok_or_else(|| {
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
