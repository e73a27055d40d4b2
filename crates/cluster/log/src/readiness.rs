//! When a log node may say that it has its batches.
//!
//! An operator replaces the next disk on that word, so it can't rest on the node's own idea of the newest
//! commit, which an old disk or a voter that is behind would set too low. The node passes the barrier, as a
//! search does, and has its batches once it holds those of every commit that the barrier covered.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_consensus::{Barrier, Passed};
use tidemark_core::{Commits, Index};
use tidemark_env::Env;
use tidemark_map::MapClient;
use tokio::time::{Instant, sleep};

const BARRIER_INTERVAL: Duration = Duration::from_secs(1);

/// How far a node that has caught up may trail. A healthy one fetches a skipped copy within two seconds.
const GRACE: Duration = Duration::from_secs(10);

pub struct Readiness {
    /// The barriers whose commits the node has not been seen to hold, oldest first. None is older than [`GRACE`].
    awaited: Arc<Mutex<VecDeque<Arc<Passed>>>>,
    /// The node has held all that it should of what was acknowledged before this. It is after the node's start.
    whole_as_of: Option<Instant>,
}

impl Readiness {
    pub fn start(env: &Env, barrier: Barrier, map: MapClient) -> Self {
        let awaited = Arc::<Mutex<VecDeque<Arc<Passed>>>>::default();
        let passes = awaited.clone();
        env.spawn(async move {
            loop {
                barrier.set_seeds(map.log_nodes());
                if let Ok(passed) = barrier.pass_now(Instant::now() + GRACE / 2).await {
                    passes.lock().retain(|earlier| earlier.started.elapsed() < GRACE);
                    passes.lock().push_back(passed);
                    sleep(BARRIER_INTERVAL).await;
                }
            }
        });
        Self { awaited, whole_as_of: None }
    }

    /// Whether a node that holds its batches through these commits has all that was acknowledged before its
    /// start, and all but the last [`GRACE`] since.
    pub fn has_batches(&mut self, held: Commits) -> bool {
        let is_held = |passed: &mut Arc<Passed>| {
            Index::ALL.into_iter().all(|index| passed.stamps[index].commit <= held[index])
        };
        while let Some(passed) = self.awaited.lock().pop_front_if(is_held) {
            self.whole_as_of = Some(passed.started);
        }
        self.whole_as_of.is_some_and(|instant| instant.elapsed() < GRACE)
    }
}
