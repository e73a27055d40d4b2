//! Keeps a copy of the dense codebooks, so that a cell is chosen once here and not on every replica.
//!
//! Cells and probes are only hints. Without a codebook, the shards work them out themselves.

use std::{sync::Arc, time::Duration};

use tidemark_vector::{Codebook, Generation};
use tidemark_wire::shard::GetCodebook;
use tokio::time::{Instant, sleep};

use super::{Replica, Shards};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

impl Shards {
    /// Those of the codebooks in use that have been fetched.
    pub fn codebooks(&self) -> Arc<Vec<Arc<Codebook>>> {
        self.codebooks.load_full()
    }

    pub(super) async fn follow_codebooks(self: Arc<Self>) {
        loop {
            sleep(CHECK_EVERY).await;
            let replicas = self.replicas();
            let now = Instant::now();
            let mut sound = replicas.iter().flatten().filter(|replica| replica.offer(now).is_some());
            let Some((replica, progress)) =
                sound.find_map(|replica| Some((replica, replica.standing(now).progress?)))
            else {
                continue;
            };
            let held = self.codebooks();
            let mut codebooks = Vec::new();
            for &generation in progress.generations.iter().filter(|&&generation| generation != Generation(0))
            {
                codebooks.extend(match held.iter().find(|codebook| codebook.generation() == generation) {
                    Some(codebook) => Some(codebook.clone()),
                    None => self.fetch_codebook(replica, generation).await,
                });
            }
            self.codebooks.store(Arc::new(codebooks));
        }
    }

    async fn fetch_codebook(&self, replica: &Replica, generation: Generation) -> Option<Arc<Codebook>> {
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let bytes = self.rpc.call(&replica.address, &GetCodebook { generation }, deadline).await.ok()??;
        Codebook::open(bytes).ok().map(Arc::new)
    }
}
