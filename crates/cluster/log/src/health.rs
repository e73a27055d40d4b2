//! Whether a log node's disk takes writes. Raft's show that only on a voter.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_core::Index;
use tidemark_env::{Env, Lane, disk};
use tokio::time::sleep;

const STEP: Duration = Duration::from_secs(1);
/// Counted in steps, so that a pause of the whole process is not held against the disk.
const FAILING_AFTER_STEPS: u32 = 12;
const PROBE_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Health {
    steps_since_write: Arc<AtomicU32>,
}

impl Health {
    pub fn start(env: &Env) -> Self {
        let health = Self::default();
        env.spawn(health.clone().count_steps());
        env.spawn(health.clone().probe(env.clone()));
        health
    }

    pub fn is_failing(&self) -> bool {
        self.steps_since_write.load(Relaxed) >= FAILING_AFTER_STEPS
    }

    async fn count_steps(self) {
        loop {
            sleep(STEP).await;
            if self.steps_since_write.fetch_add(1, Relaxed) + 1 == FAILING_AFTER_STEPS {
                tracing::warn!("the disk hangs or refuses writes");
            }
        }
    }

    async fn probe(self, env: Env) {
        loop {
            sleep(PROBE_EVERY).await;
            let disk = env.disk();
            let written = env.run(Lane::Io(Index::Token), move || disk::probe(&*disk)).await;
            // A full disk works: files can be removed from it, and Raft has its reserve.
            if written.err().is_none_or(|error| disk::is_full(&error)) {
                self.steps_since_write.store(0, Relaxed);
            }
        }
    }
}
