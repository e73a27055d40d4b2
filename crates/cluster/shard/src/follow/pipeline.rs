//! Applies keyword steps with several in hand, since one thread cannot follow a burst or a bulk load.
//!
//! Steps are decided and published in order, and built side by side. One build at a time runs on the index's own
//! lane, at its guaranteed share of the CPU. Others start only when the replica is well behind and no search is
//! waiting for a thread. They run at a low priority, so they take just the cores that nothing else wants.

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tidemark_core::Index;
use tidemark_env::Lane;
use tidemark_store::{Built, Decided, Store, StoreError};
use tokio::sync::{Mutex, mpsc};

use super::{Follower, Step};
use crate::usage::Work;

const OWN_LANE: Lane = Lane::Apply(Index::Keyword);
/// On a busy machine a build at a low priority takes several times as long, and holds up all after it. So a step
/// that trails the log by less than this, as after a hiccup, waits for its turn.
const BEHIND_MS: u64 = 250;

impl Follower<'_> {
    /// Returns only if the store is damaged.
    pub(super) async fn apply_keyword(&self, steps: BoxStream<'_, Step>) -> Result<(), StoreError> {
        let (turn, (finished, mut to_publish)) = (Mutex::new(()), mpsc::channel(1));
        let build = async {
            let decided = steps.then(|step| self.run(OWN_LANE, |store| store.decide_keyword(step))).boxed();
            let in_hand = 1 + self.shard.env.load(Lane::CatchUp).threads;
            let mut built = decided.map_ok(|step| self.build(step, &turn)).try_buffered(in_hand).boxed();
            while let Some(step) = built.try_next().await? {
                let _ = finished.send(step).await;
            }
            Ok(())
        };
        let publish = async {
            while let Some(step) = to_publish.recv().await {
                self.run(OWN_LANE, |store| store.publish_keyword(step)).await?;
                self.note_applied();
            }
            Ok(())
        };
        futures::future::try_join(build, publish).await.map(drop)
    }

    /// Whoever has the `turn` builds on the index's own lane.
    async fn build(&self, step: Decided, turn: &Mutex<()>) -> Result<Built, StoreError> {
        let sealed = self.replica.store.sealed_stamp(self.index);
        let is_behind = sealed.elapsed_ms > step.first_stamp().elapsed_ms + BEHIND_MS;
        let turn = match turn.try_lock() {
            Ok(turn) => Some(turn),
            Err(_) if is_behind && self.shard.env.load(Lane::Search).queued == 0 => None,
            Err(_) => Some(turn.lock().await),
        };
        let lane = if turn.is_some() { OWN_LANE } else { Lane::CatchUp };
        self.run(lane, |store| store.build_keyword(step)).await
    }

    pub(super) async fn run<T: Send + 'static>(
        &self,
        lane: Lane,
        job: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = self.replica.store.clone();
        self.shard.meter.run(lane, Work::Apply(self.index), move || job(&store)).await
    }
}
