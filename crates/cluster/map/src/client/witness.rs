//! Shards and gateways remember who the voters were, since a voter with an old disk may not.
//!
//! A recovery that was forced in ignorance of an earlier one can look just like such a disk. The node then *doubts* that
//! log, whose leader turns it away as a [stranger](crate::keeper::strangers). Once adopted, it forgets the later voters.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tidemark_consensus::{Barrier, FollowedEra, SeenRosters};
use tidemark_core::Commits;
use tidemark_env::{Env, Lane};
use tidemark_rpc::Rpc;
use tidemark_wire::Address;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep},
};

use super::{Shared, notes};

/// A sole voter that starts listens for more than twice as long.
const PAUSE: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(250);
/// While barriers fail, only one round in so many has one. The answers that come too late would fill a thin link.
const ROUNDS_PER_RETRY: u32 = 4;
/// Longer than an election, so that a change of voters raises no doubt.
const DOUBT_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Witness {
    barrier: Barrier,
    /// The node's other barriers.
    others: Mutex<Vec<Barrier>>,
    /// See [`tidemark_wire::map::Allegiance::doubted`].
    pub doubted: watch::Sender<Vec<Address>>,
}

impl Witness {
    pub fn new(rpc: &Rpc, saved: &SeenRosters, era: FollowedEra) -> Self {
        let barrier = Barrier::start(rpc.clone(), Vec::new());
        barrier.recall(saved);
        barrier.follow(era);
        Self { barrier, others: Mutex::default(), doubted: watch::Sender::default() }
    }

    pub fn add_barrier(&self, barrier: Barrier) {
        let mut others = self.others.lock();
        barrier.recall(&self.barrier.seen_rosters());
        others.push(barrier);
    }

    pub fn commits(&self) -> Commits {
        self.others.lock().iter().map(Barrier::commits).fold(self.barrier.commits(), Commits::merge)
    }

    pub fn era(&self) -> u64 {
        self.barrier.seen_rosters().era()
    }

    pub fn forget(&self) {
        tracing::warn!("this node has been adopted by a forced log, and forgets the voters that it had");
        self.others.lock().iter().chain([&self.barrier]).for_each(Barrier::forget);
        self.doubted.send_replace(Vec::new());
    }

    /// Whether the voters have a working forced log, which only this node's memory keeps it from following.
    async fn doubts(&self, rpc: &Rpc, voters: Vec<Address>) -> bool {
        let newcomer = Barrier::start(rpc.clone(), voters);
        newcomer.pass_now(Instant::now() + DOUBT_PATIENCE).await.is_ok_and(|passed| passed.terms.era > 0)
            && self.barrier.seen_rosters().is_any_later_than(&newcomer.seen_rosters())
            && self.barrier.pass_now(Instant::now() + DOUBT_PATIENCE).await.is_err()
    }
}

/// The rosters that the node has seen, and the era that it follows.
pub(super) async fn load(env: &Env) -> (SeenRosters, FollowedEra) {
    let disk = env.disk();
    let read =
        move || (notes::read::<SeenRosters>(&*disk, notes::VOTERS), notes::read::<u64>(&*disk, notes::ERA));
    let (seen, era) = env.run(Lane::Raft, read).await;
    let era = FollowedEra::new(era.max(seen.era()));
    (seen, era)
}

/// Calls nobody while the map has a leader, and the voters that the node has seen.
pub(super) async fn run(shared: &Shared) {
    let has_failed = Notify::new();
    tokio::join!(remember_voters(shared, &has_failed), weigh_doubts(shared, &has_failed));
}

async fn weigh_doubts(shared: &Shared, has_failed: &Notify) {
    loop {
        if shared.witness.doubted.borrow().is_empty() {
            has_failed.notified().await;
        }
        let voters = shared.log_nodes();
        let doubts = shared.witness.doubts(&shared.rpc, voters.clone()).await;
        shared.witness.doubted.send_replace(if doubts { voters } else { Vec::new() });
    }
}

async fn remember_voters(shared: &Shared, has_failed: &Notify) {
    let barrier = &shared.witness.barrier;
    let mut saved = barrier.seen_rosters();
    let (mut is_settled, mut failures) = (false, 0);
    loop {
        let voters = shared.log_nodes();
        is_settled &= shared.leader_version.borrow().is_some()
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
        if !is_settled && shared.has_joined() && seen.era() > 0 {
            has_failed.notify_one();
        }
        if seen != saved && notes::save(&shared.env, notes::VOTERS, seen.clone()).await {
            saved = seen;
        }
    }
}
