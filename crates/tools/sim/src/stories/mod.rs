//! A load of short stories about seals, rules, decisions and corrections, and its check.
//!
//! Several [`teller`]s each draw one story after another, while [`readers`] look at all the filings in every way that a
//! client can. The [`oracle`] judges what they saw, and the [`ending`] checks what needs a cluster at rest.
//! A few [`scenes`] add the stories that the tellers would hardly ever draw.

mod admin;
mod ending;
mod history;
mod oracle;
mod readers;
mod scenes;
mod sights;
mod teller;

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use tidemark_api::Session;
use tidemark_check::Failure;
use tidemark_core::{Commits, Index};
use tidemark_wire::{Address, map::Role};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use self::{
    history::{History, Tick},
    readers::Receipt,
    sights::Sight,
};
use crate::{Cluster, callers::Callers, trace};

const TELLERS: usize = 6;
/// A run with an erasure costs several usual ones.
const ERASURES_ONE_IN: u64 = 10;
const LONGEST_LAG: Duration = Duration::from_millis(1500);

struct Stories {
    cluster: Arc<Cluster>,
    callers: Callers,
    /// Names a gateway that has begun a sweep, so that a crash can strike in it.
    cues: watch::Sender<Option<Address>>,
    clock: Cell<Tick>,
    session: Cell<Session>,
    history: RefCell<History>,
    sights: RefCell<Vec<Sight>>,
    holds: RefCell<Vec<Commits>>,
    receipts: RefCell<Vec<Receipt>>,
    failures: RefCell<Vec<String>>,
}

/// Runs for as long as `faults` does, and returns what went wrong and a digest of the answers.
pub(crate) async fn run(
    cluster: &Arc<Cluster>,
    seed: u64,
    cues: watch::Sender<Option<Address>>,
    faults: impl Future<Output = ()>,
) -> (Vec<String>, u64) {
    let stories = Stories {
        cluster: cluster.clone(),
        callers: Callers::new(cluster, seed),
        cues,
        clock: Cell::default(),
        session: Cell::default(),
        history: RefCell::default(),
        sights: RefCell::default(),
        holds: RefCell::default(),
        receipts: RefCell::default(),
        failures: RefCell::default(),
    };
    stories.draw_lag();
    let outcome = stories.play(seed, faults).await;
    let sights = stories.sights.take();
    let mut failures = sights::judge(&stories.history.borrow(), &sights);
    failures.extend(stories.failures.take());
    failures.extend(outcome.err().map(|failure| format!("service did not return: {failure}")));
    let answers = Vec::from_iter(sights.iter().map(|sight| &sight.hits));
    (failures, xxh3_64(format!("{answers:?}").as_bytes()))
}

impl Stories {
    async fn play(&self, seed: u64, faults: impl Future<Output = ()>) -> Result<(), Failure> {
        let faults = async {
            faults.await;
            self.callers.note_calm();
            Ok(())
        };
        let tellers = try_join_all((0..TELLERS).map(|_| self.tell_stories()));
        let erasure = async {
            if seed.is_multiple_of(ERASURES_ONE_IN) { Box::pin(self.erase()).await } else { Ok(()) }
        };
        tokio::select! {
            biased;
            outcome = async { futures::try_join!(faults, tellers, Box::pin(self.play_scenes()), erasure) } => drop(outcome?),
            _ = futures::future::join(self.keep_reading(), self.keep_reading()) => {}
        }
        Box::pin(self.check_the_end(seed)).await
    }

    /// Makes no shard, some shards or all of them apply one index late.
    fn draw_lag(&self) {
        let longest = LONGEST_LAG.min(self.cluster.shape.lag_bound / 2);
        let index = self.callers.pick(&[Index::Keyword, Index::Keyword, Index::Dense, Index::Token]);
        let thirds = self.callers.draw(0..4);
        for shard in self.cluster.with_role(Role::Shard) {
            if let Some(index) = index.filter(|_| self.callers.draw(0..3) < thirds) {
                let delay = Duration::from_millis(self.callers.draw(50..longest.as_millis() as u64));
                self.cluster.delay_applying(&shard, index, delay);
                trace::add("story replicas that lag".into(), 1);
            }
        }
    }

    async fn erase(&self) -> Result<(), Failure> {
        self.callers.pause(16_000).await;
        self.withhold_two_and_seal_one().await?;
        self.history.borrow_mut().erasure_begun = Some(self.tick());
        let erase = async |client: &crate::Client| client.call(|it| async move { it.erase().await }).await;
        self.callers.insist(erase).await.map(drop)
    }

    fn tick(&self) -> Tick {
        self.clock.set(self.clock.get() + 1);
        tracing::trace!(target: "history", "tick {}", self.clock.get());
        self.clock.get()
    }

    fn fail(&self, failure: String) {
        self.failures.borrow_mut().push(failure);
    }
}
