//! The seal barrier: a commit of each index that covers every write acknowledged before it began.
//!
//! It needs no leader and no clock. A write is acknowledged only once a quorum has *applied* it. The barrier
//! takes the answer that is furthest along, once a quorum of that answer's roster has answered. Suppose that
//! answer lacked an acknowledged write:
//!
//! - If the write was made under the same roster, the two quorums share a voter, which is further along.
//! - If under a later one, then a quorum of the very next roster had applied that roster, since both a write
//!   and a further change wait for this. Quorums of consecutive rosters share a voter too.
//!
//! Either way it was not the furthest. A restart doesn't break this, because a voter answers only once it has
//! applied all that was committed before it started.

mod round;
mod rule;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

pub(crate) use rule::Knowledge;
use tidemark_core::{CommitStamp, Commits, Index, PerIndex, Timestamp};
use tidemark_rpc::Rpc;
use tidemark_wire::Address;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use self::round::Asker;
use crate::BarrierError;

/// The least time between shared rounds, which caps what one client costs the voters.
const PACE: Duration = Duration::from_millis(5);
const IDLE_PACE: Duration = Duration::from_millis(100);

/// A round that takes this long starts over, so that a result is never much older than its delivery.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Passed {
    /// At or after every commit that was acknowledged before `started`. A later barrier may give a lower one.
    pub stamps: PerIndex<CommitStamp>,
    /// No commit above these existed at `started`, acknowledged or not.
    pub ceiling: Commits,
    /// A voter that has applied each stamp.
    pub sources: PerIndex<Address>,
    pub leaders: PerIndex<Option<Address>>,
    /// The wall clocks of the voters that answered, read after `started`.
    pub clocks: Vec<Timestamp>,
    pub started: Instant,
}

/// A client of the barrier. Its background task ends with its last clone.
#[derive(Clone)]
pub struct Barrier {
    shared: Arc<Shared>,
    _pacer: Arc<AbortOnDropHandle<()>>,
}

struct Shared {
    asker: Asker,
    wanted: Notify,
    rounds_started: AtomicU64,
    /// The number of the last round to end, from 1, and how it ended.
    last_round: watch::Sender<(u64, Result<Arc<Passed>, BarrierError>)>,
    latest: watch::Sender<Option<Arc<Passed>>>,
}

impl Barrier {
    /// `seeds` are log nodes. One that is a voter is enough to find the rest.
    pub fn start(rpc: Rpc, seeds: Vec<Address>) -> Self {
        let shared = Arc::new(Shared {
            asker: Asker::new(rpc, seeds),
            wanted: Notify::new(),
            rounds_started: AtomicU64::new(0),
            last_round: watch::Sender::new((0, Err(BarrierError { index: Index::Keyword }))),
            latest: watch::Sender::default(),
        });
        let pacer = AbortOnDropHandle::new(tokio::spawn(shared.clone().run_rounds()));
        Self { shared, _pacer: Arc::new(pacer) }
    }

    /// Replaces the nodes that are asked when the known voters don't answer.
    pub fn set_seeds(&self, seeds: Vec<Address>) {
        self.shared.asker.set_seeds(seeds);
    }

    /// Waits for a round that starts after this call, and shares it with the other callers.
    pub async fn pass(&self, deadline: Instant) -> Result<Arc<Passed>, BarrierError> {
        let too_early = self.shared.rounds_started.load(SeqCst);
        self.shared.wanted.notify_one();
        let mut rounds = self.shared.last_round.subscribe();
        let passed = rounds.wait_for(|(round, outcome)| *round > too_early && outcome.is_ok());
        if let Ok(Ok(round)) = timeout_at(deadline, passed).await {
            return round.1.clone();
        }
        Err(self.shared.last_round.borrow().1.clone().err().unwrap_or(BarrierError { index: Index::Keyword }))
    }

    /// Runs a round of its own, at once.
    pub async fn pass_now(&self, deadline: Instant) -> Result<Arc<Passed>, BarrierError> {
        self.shared.asker.round(deadline).await.map(Arc::new)
    }

    /// The last shared round's result. One runs every 100 ms even if nobody asks.
    pub fn latest(&self) -> watch::Receiver<Option<Arc<Passed>>> {
        self.shared.latest.subscribe()
    }
}

impl Shared {
    async fn run_rounds(self: Arc<Self>) {
        loop {
            let started = Instant::now();
            let round = self.rounds_started.fetch_add(1, SeqCst) + 1;
            let outcome = self.asker.round(started + ROUND_TIMEOUT).await.map(Arc::new);
            if let Ok(passed) = &outcome {
                self.latest.send_replace(Some(passed.clone()));
            }
            self.last_round.send_modify(|last| *last = (round, outcome));
            sleep_until(started + PACE).await;
            let _ = timeout_at(started + IDLE_PACE, self.wanted.notified()).await;
        }
    }
}
