//! `node --health`: what a service manager or a script asks of any node. It needs no key, and shows no filing.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{Json, Router, extract::State, http::StatusCode, routing::get};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use serde::Serialize;
use tidemark_env::Env;
use tidemark_gateway::Gateway;
use tidemark_map::MapClient;
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

/// Callers need no key, so they must not use up the node's file descriptors. Further ones wait in the backlog.
const MAX_CONNECTIONS: usize = 256;
/// Each has one request, which may wait 2 s for a gateway's trial search.
const CONNECTION_TIME: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Health {
    pub env: Env,
    pub membership: MapClient,
    /// Set on a gateway, which is ready only if it can answer searches.
    pub gateway: Arc<OnceLock<Gateway>>,
}

#[derive(Serialize)]
struct Answer {
    /// Null if the status is 200.
    waiting_for: Option<String>,
    version: &'static str,
    /// The cluster's, once the node has learnt it.
    level: Option<u8>,
}

impl Health {
    /// Serves in the background.
    pub async fn listen(&self, address: &str) -> Result<()> {
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        let routes = Router::new()
            .route("/readyz", get(async |State(node): State<Self>| node.answer(node.check_ready().await)))
            .route(
                "/safe-to-stop",
                get(async |State(node): State<Self>| node.answer(node.check_safe().await)),
            )
            .with_state(self.clone());
        self.env.spawn(serve(listener, routes));
        Ok(())
    }

    async fn check_ready(&self) -> Result<(), String> {
        self.membership.check_ready()?;
        match self.gateway.get() {
            Some(gateway) => gateway.ready().await.map_err(|error| error.message),
            None => Ok(()),
        }
    }

    async fn check_safe(&self) -> Result<(), String> {
        self.check_ready().await?;
        self.membership.check_safe_to_stop()
    }

    fn answer(&self, outcome: Result<(), String>) -> (StatusCode, Json<Answer>) {
        let status = if outcome.is_ok() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        let spoken = self.env.spoken();
        let level = spoken.is_known.then(|| spoken.level.number());
        (status, Json(Answer { waiting_for: outcome.err(), version: self.env.program().version(), level }))
    }
}

async fn serve(listener: TcpListener, routes: Router) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let service = TowerToHyperService::new(routes.clone());
        let connection = hyper::server::conn::http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            let _ = timeout(CONNECTION_TIME, connection).await;
            drop(place);
        });
    }
}
