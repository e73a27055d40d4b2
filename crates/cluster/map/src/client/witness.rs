//! Shards and gateways remember who the voters were, since a voter with an old disk may not.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tidemark_consensus::{Barrier, FollowedEra, SeenRosters};
use tidemark_core::Commits;
use tidemark_rpc::Rpc;
use tokio::time::{Instant, sleep};

use super::{Shared, notes};

/// A sole voter that starts listens for more than twice as long.
const PAUSE: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(250);
/// While barriers fail, only one round in so many has one. The answers that come too late would fill a thin link.
const ROUNDS_PER_RETRY: u32 = 4;

pub(super) struct Witness {
    barrier: Barrier,
    /// The node's other barriers.
    others: Mutex<Vec<Barrier>>,
}

impl Witness {
    pub fn new(rpc: &Rpc, saved: &SeenRosters, era: FollowedEra) -> Self {
        let barrier = Barrier::start(rpc.clone(), Vec::new());
        // They are saved apart from the era, and may be of the one before.
        if era.get().is_none_or(|era| saved.are_of_era(era)) {
            barrier.recall(saved);
        }
        barrier.follow(era);
        Self { barrier, others: Mutex::default() }
    }

    pub fn add_barrier(&self, barrier: Barrier) {
        let mut others = self.others.lock();
        barrier.recall(&self.barrier.seen_rosters());
        others.push(barrier);
    }

    pub fn commits(&self) -> Commits {
        self.others.lock().iter().map(Barrier::commits).fold(self.barrier.commits(), Commits::merge)
    }

    pub fn seen_rosters(&self) -> SeenRosters {
        self.barrier.seen_rosters()
    }

    /// For a node that changes its era.
    pub fn forget(&self) {
        self.others.lock().iter().chain([&self.barrier]).for_each(Barrier::forget);
    }
}

/// Calls nobody while the map has a leader, and the voters that the node has seen.
pub(super) async fn run(shared: &Shared) {
    let barrier = &shared.witness.barrier;
    let mut saved = barrier.seen_rosters();
    let (mut is_settled, mut failures) = (false, 0);
    loop {
        let voters = shared.log_nodes();
        is_settled &= shared.leader_version.borrow().is_some()
            && saved == barrier.seen_rosters()
            && saved.are_all(&BTreeSet::from_iter(voters.iter().cloned()));
        let check = async {
            // Until it has joined, the node also tries seeds, which may lead logs of their own.
            if !shared.has_joined() || failures != 0 {
                return false;
            }
            barrier.set_seeds(voters);
            barrier.pass_now(Instant::now() + PATIENCE).await.is_ok()
        };
        if is_settled {
            sleep(PAUSE).await;
            continue;
        }
        (is_settled, ..) = tokio::join!(check, barrier.remind(Instant::now() + PATIENCE), sleep(PAUSE));
        failures = if is_settled || !shared.has_joined() { 0 } else { (failures + 1) % ROUNDS_PER_RETRY };
        let seen = barrier.seen_rosters();
        if seen != saved && notes::save(&shared.env, notes::VOTERS, seen.clone()).await {
            saved = seen;
        }
    }
}
