//! A gateway's copy of the cluster's receipt keys.

use std::sync::Arc;

use arc_swap::ArcSwap;
use tidemark_api::ApiError;
use tidemark_env::Env;
use tidemark_map::MapClient;
use tidemark_rpc::Rpc;
use tidemark_wire::receipts::ReceiptKey;
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout_at},
};

use super::contents::Backlog;
use crate::error::unavailable;

/// Opening one may take 16 MiB, twice over.
const MAX_OPEN_RECEIPTS: usize = 32;

/// The cluster's own key is first.
pub type Keys = Arc<Vec<ReceiptKey>>;

/// The cluster's own key never changes, so any copy will do to make a receipt.
pub struct Ring {
    /// Turns to open a receipt.
    pub openings: Semaphore,
    pub(super) backlog: Backlog,
    env: Env,
    rpc: Rpc,
    keeper: MapClient,
    /// Empty until it is first needed.
    keys: ArcSwap<Vec<ReceiptKey>>,
    /// When the last fetch that worked began. Its lock keeps a gateway to one fetch at a time.
    fetched: Mutex<Option<Instant>>,
}

impl Ring {
    pub fn new(env: Env, rpc: Rpc, keeper: MapClient) -> Self {
        let openings = Semaphore::new(MAX_OPEN_RECEIPTS);
        Self {
            openings,
            backlog: Backlog::new(),
            env,
            rpc,
            keeper,
            keys: ArcSwap::default(),
            fetched: Mutex::default(),
        }
    }

    pub async fn known(&self, deadline: Instant) -> Result<Keys, ApiError> {
        let keys = self.keys.load_full();
        if keys.is_empty() { self.current(deadline).await } else { Ok(keys) }
    }

    /// Every key that the cluster had when this was called.
    pub async fn current(&self, deadline: Instant) -> Result<Keys, ApiError> {
        let asked = Instant::now();
        let fetch = async {
            let mut fetched = self.fetched.lock().await;
            if fetched.is_none_or(|began| began <= asked) {
                let (began, log_nodes) = (Instant::now(), self.keeper.log_nodes());
                let keys = tidemark_map::receipt_keys(&self.env, &self.rpc, &log_nodes, Vec::new(), deadline);
                self.keys.store(Arc::new(keys.await.ok()?));
                *fetched = Some(began);
            }
            Some(self.keys.load_full())
        };
        timeout_at(deadline, fetch).await.ok().flatten().ok_or_else(|| {
            unavailable(
                "the log nodes did not give the keys for receipts in time; try again, and see /v1/status",
            )
        })
    }
}
