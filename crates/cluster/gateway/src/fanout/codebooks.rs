//! Keeps a copy of the dense codebooks, so that a cell is chosen once here and not on every replica.
//!
//! Cells and probes are only hints. Without a codebook, the shards work them out themselves.

use std::{sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use tidemark_rpc::Rpc;
use tidemark_vector::{Codebook, Generation};
use tidemark_wire::shard::GetCodebook;
use tokio::time::{Instant, sleep};

use super::replica::{Replica, Replicas};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Keeps `held` at those of the codebooks in use that can be fetched.
pub async fn follow(rpc: Rpc, replicas: Arc<ArcSwap<Replicas>>, held: Arc<ArcSwap<Vec<Arc<Codebook>>>>) {
    loop {
        sleep(CHECK_EVERY).await;
        let (replicas, before) = (replicas.load_full(), held.load_full());
        let mut sound = replicas.iter().flatten().filter(|replica| replica.standing().is_sound());
        let Some((replica, progress)) =
            sound.find_map(|replica| Some((replica, replica.standing().progress?)))
        else {
            continue;
        };
        let mut codebooks = Vec::new();
        for &generation in progress.generations.iter().filter(|&&generation| generation != Generation(0)) {
            codebooks.extend(match before.iter().find(|codebook| codebook.generation() == generation) {
                Some(codebook) => Some(codebook.clone()),
                None => fetch(&rpc, replica, generation).await,
            });
        }
        held.store(Arc::new(codebooks));
    }
}

async fn fetch(rpc: &Rpc, replica: &Replica, generation: Generation) -> Option<Arc<Codebook>> {
    let deadline = Instant::now() + FETCH_TIMEOUT;
    let bytes = rpc.call(&replica.address, &GetCodebook { generation }, deadline).await.ok()??;
    Codebook::open(bytes).ok().map(Arc::new)
}
