//! Makes fetched steps readable.
//!
//! Keyword steps are applied with several in hand, since one thread cannot follow a burst or a bulk load.
//!
//! Steps are decided and published in order, and built side by side. One build at a time runs on the index's own
//! lane, at its guaranteed share of the CPU. Others start only when the replica is well behind and searches are
//! not queueing. They run at a low priority, so they take just the cores that nothing else wants. If there
//! are none, they [stop for a while](super::catch_up).
//!
//! A build takes about ten times the size of its texts in memory. Their packed size, by which steps are fetched,
//! says little about that, so steps are cut and admitted here by their unpacked size.

use std::time::Duration;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tidemark_core::{
    Index,
    record::{Changes, Record},
};
use tidemark_env::Lane;
use tidemark_store::{Built, Decided, Store, StoreError, Tier};
use tidemark_vector::filing_backlog;
use tokio::{
    sync::{Mutex, Semaphore, mpsc},
    time::{Instant, sleep},
};

use super::catch_up::{CatchUp, Timed};
use crate::{
    replica::{Ended, Replica},
    shard::Shard,
    usage::Work,
};

pub(super) type Step = Vec<(Record, Changes)>;

const OWN_LANE: Lane = Lane::Apply(Index::Keyword);
/// On a busy machine a build at a low priority takes several times as long, and holds up all after it. So a step
/// that trails the log by less than this, as after a hiccup, waits for its turn.
const BEHIND_MS: u64 = 250;
/// The most text in a step of more than one commit. It is more than a fetch of ordinary prose holds.
const STEP_TEXT_BYTES: usize = 16 << 20;
/// The most text in all the steps that are in hand. A larger commit goes alone.
const TEXT_BYTES_IN_HAND: usize = 96 << 20;

fn text_bytes(changes: &Changes) -> usize {
    changes.puts.iter().map(|put| tidemark_keyword::text_bytes(&put.content)).sum()
}

fn batch_bytes(step: &Step) -> u64 {
    step.iter().map(|(record, _)| record.batch_bytes()).sum()
}

/// Cuts a step between its commits, and gives each part's size.
fn cut(step: Step) -> Vec<(Step, usize)> {
    let mut parts: Vec<(Step, usize)> = Vec::new();
    for commit in step {
        let bytes = text_bytes(&commit.1);
        match parts.last_mut() {
            Some((part, total)) if bytes == 0 || *total + bytes <= STEP_TEXT_BYTES => {
                part.push(commit);
                *total += bytes;
            }
            _ => parts.push((vec![commit], bytes)),
        }
    }
    parts
}

pub(super) struct Applier<'a> {
    pub shard: &'a Shard,
    pub replica: &'a Replica,
    pub index: Index,
}

impl Applier<'_> {
    pub async fn apply(&self, fetched: mpsc::Receiver<Step>) -> Ended {
        let index = self.index;
        let mut steps =
            stream::unfold(fetched, |mut fetched| async move { Some((fetched.recv().await?, fetched)) })
                .boxed();
        if index == Index::Keyword {
            return self.apply_keyword(steps).await.expect_err("the steps end together").into();
        }
        loop {
            let mut rest = steps.next().await.expect("the steps end together");
            while !rest.is_empty() {
                // A directive may take seconds, so the commits before each are made readable first.
                let length =
                    1 + rest[1..].iter().take_while(|(_, changes)| changes.directives.is_empty()).count();
                let step = Vec::from_iter(rest.drain(..length));
                self.until_there_is_room().await;
                let bytes = batch_bytes(&step);
                self.run(self.lane_for(&step).await, move |store| store.apply(index, &step)).await;
                self.note_applied(bytes);
            }
        }
    }

    /// A step that moves or settles dense rows is upkeep, so a backlog of that frees it from the cap on applying.
    async fn lane_for(&self, step: &Step) -> Lane {
        let usual = Lane::Apply(self.index);
        if self.index != Index::Dense || step.iter().all(|(_, changes)| changes.directives.is_empty()) {
            return usual;
        }
        let dims = self.shard.map().settings.dense_dims.into();
        let backlog = self.run(Lane::Io(self.index), move |store| filing_backlog(store, dims)).await;
        if backlog > 1.0 { Lane::Move } else { usual }
    }

    async fn until_there_is_room(&self) {
        let Self { replica, index, .. } = *self;
        while replica.store.unsaved_bytes(index) > replica.state().max_unsaved_bytes[index] {
            sleep(Duration::from_millis(20)).await;
        }
    }

    fn note_applied(&self, batch_bytes: u64) {
        let Self { replica, index, .. } = *self;
        replica.update(|state| {
            state.applied[index] = replica.store.applied()[index];
            // A replica that rejoins applies steps which it has not counted. It is opened anew before it follows.
            state.waiting_bytes[index] = state.waiting_bytes[index].saturating_sub(batch_bytes);
        });
    }

    /// Beside applying, not between its steps: a replica that stalls for a merge falls out of the rotation.
    pub async fn merge(&self) -> Ended {
        let Self { shard, replica, index, .. } = *self;
        loop {
            let (store, applied) = (replica.store.clone(), replica.state().applied[index]);
            let merge = move || store.maintain(index, Tier::Memory);
            match shard.meter.run(Lane::Apply(index), Work::Compact(index), merge).await {
                Ok(true) => {}
                Ok(false) => replica.until(|state| state.applied[index] > applied).await,
                Err(error) => return Ended::Store(error),
            }
        }
    }

    /// Returns only if the store is damaged.
    async fn apply_keyword(&self, steps: BoxStream<'_, Step>) -> Result<(), StoreError> {
        let room = Semaphore::new(TEXT_BYTES_IN_HAND);
        let (turn, (finished, mut to_publish)) = (Mutex::new(()), mpsc::channel(1));
        let catch_up = parking_lot::Mutex::default();
        let build = async {
            let (room, turn, catch_up) = (&room, &turn, &catch_up);
            let decide = move |(step, bytes): (Step, usize)| async move {
                let place = room
                    .acquire_many(bytes.clamp(1, TEXT_BYTES_IN_HAND) as u32)
                    .await
                    .expect("it is never closed");
                self.until_there_is_room().await;
                let place = (place, batch_bytes(&step));
                Ok((self.run(OWN_LANE, |store| store.decide_keyword(step)).await?, bytes, place))
            };
            let decided = steps.flat_map(|step| stream::iter(cut(step))).then(decide).boxed();
            let build = move |(step, bytes, place)| async move {
                Ok::<_, StoreError>((self.build(step, bytes, turn, catch_up).await?, place))
            };
            let mut built = decided.map_ok(build).try_buffered(self.steps_in_hand()).boxed();
            while let Some(step) = built.try_next().await? {
                let _ = finished.send(step).await;
            }
            Ok(())
        };
        let publish = async {
            while let Some((step, (_place, bytes))) = to_publish.recv().await {
                self.run(OWN_LANE, |store| store.publish_keyword(step)).await?;
                self.note_applied(bytes);
            }
            Ok(())
        };
        futures::future::try_join(build, publish).await.map(drop)
    }

    fn steps_in_hand(&self) -> usize {
        1 + self.shard.env.load(Lane::CatchUp).threads
    }

    /// Whoever has the `turn` builds on the index's own lane.
    async fn build(
        &self,
        step: Decided,
        text_bytes: usize,
        turn: &Mutex<()>,
        catch_up: &parking_lot::Mutex<CatchUp>,
    ) -> Result<Built, StoreError> {
        let sealed = self.replica.store.sealed_stamp(self.index);
        let is_behind = sealed.elapsed_ms > step.first_stamp().elapsed_ms + BEHIND_MS;
        let has_cores =
            || !self.shard.env.load(Lane::Search).is_crowded && catch_up.lock().pays(Instant::now());
        let turn = match turn.try_lock() {
            Ok(turn) => Some(turn),
            Err(_) if is_behind && has_cores() => None,
            Err(_) => Some(turn.lock().await),
        };
        let lane = if turn.is_some() { OWN_LANE } else { Lane::CatchUp };
        let start = Instant::now();
        let built = self.run(lane, |store| store.build_keyword(step)).await;
        let timed = Timed { took: start.elapsed(), text_bytes };
        match turn {
            Some(_) => catch_up.lock().note_own(timed),
            None => catch_up.lock().note_further(timed, self.steps_in_hand(), Instant::now()),
        }
        built
    }

    async fn run<T: Send + 'static>(&self, lane: Lane, job: impl FnOnce(&Store) -> T + Send + 'static) -> T {
        let store = self.replica.store.clone();
        self.shard.meter.run(lane, Work::Apply(self.index), move || job(&store)).await
    }
}
