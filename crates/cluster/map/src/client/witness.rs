//! Shards and gateways remember who the voters were, since a voter with an old disk may not.

use std::{collections::BTreeSet, time::Duration};

use tidemark_consensus::{Barrier, SeenRosters};
use tidemark_env::{Env, Lane, state_file};
use tokio::time::{Instant, sleep};

use super::Shared;

const PATH: &str = "voters";
const VERSION: u32 = 1;

/// A sole voter that starts listens for more than twice as long.
const PAUSE: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(250);

pub(super) async fn load(env: &Env) -> SeenRosters {
    let disk = env.disk();
    let loaded = env.run(Lane::Raft, move || state_file::load(&*disk, PATH, VERSION)).await;
    loaded
        .inspect_err(|error| tracing::warn!(%error, "the list of voters will be taken from them again"))
        .unwrap_or_default()
        .unwrap_or_default()
}

/// Calls nobody while the map has a leader, and the voters that the node has seen.
pub(super) async fn run(shared: &Shared) {
    let barrier = Barrier::start(shared.rpc.clone(), Vec::new());
    let mut saved = shared.seen_rosters.clone();
    barrier.recall(&saved);
    let mut is_settled = false;
    loop {
        let voters = shared.log_nodes();
        is_settled &= shared.leader_version.borrow().is_some()
            && saved.are_all(&BTreeSet::from_iter(voters.iter().cloned()));
        let check = async {
            // Until it has joined, the node also tries seeds, which may lead logs of their own.
            if !shared.has_joined() {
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
        let seen = barrier.seen_rosters();
        if seen != saved {
            let disk = shared.env.disk();
            let save = move || state_file::save(&*disk, PATH, VERSION, &seen).map(|()| seen);
            match shared.env.run(Lane::Raft, save).await {
                Ok(seen) => saved = seen,
                Err(error) => tracing::debug!(%error, "the list of voters could not be saved"),
            }
        }
    }
}
