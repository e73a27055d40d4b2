//! The ring of receipt keys. A cluster gets its own key when a gateway or a backup first asks for the ring.

use serde::{Deserialize, Serialize};
use tidemark_env::Env;
use tidemark_rpc::Rpc;
use tidemark_wire::{
    Address,
    receipts::{CompleteRing, ReceiptKey},
};
use tokio::time::Instant;

use crate::{AdminError, admin::ask_leader};

/// No key ever leaves it, since a receipt never expires.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ring(pub Vec<ReceiptKey>);

impl Ring {
    pub fn complete(&mut self, CompleteRing { candidate, inherited }: CompleteRing) {
        if self.0.is_empty() {
            self.0.push(candidate);
        }
        for key in inherited {
            match self.0.iter_mut().find(|known| known.secret == key.secret) {
                Some(known) => known.losses.merge(key.losses),
                None => self.0.push(key),
            }
        }
    }
}

/// Adds `inherited` to the cluster's receipt keys, and returns them all, its own first.
pub async fn receipt_keys(
    env: &Env,
    rpc: &Rpc,
    log_nodes: &[Address],
    inherited: Vec<ReceiptKey>,
    deadline: Instant,
) -> Result<Vec<ReceiptKey>, AdminError> {
    let candidate = ReceiptKey::new(env.random_bytes());
    ask_leader(rpc, log_nodes, &CompleteRing { candidate, inherited }, deadline).await
}
