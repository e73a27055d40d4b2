//! What the clients of one load share: the gateways, their random choices, and how long they go on trying.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_check::Failure;
use tokio::time::{Instant, sleep};

use crate::{Client, Cluster, run::RECOVERY_PATIENCE};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Callers {
    clients: Vec<Client>,
    random: RefCell<StdRng>,
    /// When the faults ended.
    calm_since: Cell<Option<Instant>>,
}

impl Callers {
    pub fn new(cluster: &Arc<Cluster>, seed: u64) -> Self {
        Self {
            clients: cluster.clients(),
            random: RefCell::new(StdRng::seed_from_u64(!seed)),
            calm_since: Cell::default(),
        }
    }

    /// From now on, calls have a limited time in which to succeed.
    pub fn note_calm(&self) {
        self.calm_since.set(Some(Instant::now()));
    }

    pub fn draw(&self, range: Range<u64>) -> u64 {
        self.random.borrow_mut().random_range(range)
    }

    pub fn one_in(&self, count: u64) -> bool {
        self.draw(0..count) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.random.borrow_mut()).cloned()
    }

    /// Waits a random time, and says whether the faults go on.
    pub async fn pause(&self, longest_ms: u64) -> bool {
        sleep(Duration::from_millis(self.draw(0..longest_ms))).await;
        self.calm_since.get().is_none()
    }

    pub fn any_client(&self) -> &Client {
        self.clients.choose(&mut self.random.borrow_mut()).expect("a cluster has a gateway")
    }

    /// Repeats a call on any gateway until it succeeds.
    pub async fn insist<T>(&self, call: impl AsyncFn(&Client) -> Result<T, Failure>) -> Result<T, Failure> {
        loop {
            let outcome = call(self.any_client()).await;
            if outcome.is_ok() || self.calm_since.get().is_some_and(|calm| calm.elapsed() > RECOVERY_PATIENCE)
            {
                return outcome;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
