//! Shards break the tie when a voter returns while one of its [farewell](super::farewell)'s keepers is silent.
//!
//! Keepers that make a quorum with the voter have heard of any process that was admitted at its address, called the roll, or
//! had the farewell from every keeper. They may only have missed one that had it from other keepers, just as this one wants to.
//! So a farewell names a few shards as its *arbiters*, each of which grants it to one process alone, and that way needs most
//! of them. They remember it in memory, and one that has restarted grants nothing.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_rpc::Router;
use tidemark_wire::{Address, Call, map::WhichStart};
use tokio::time::Instant;

use super::farewell::{CALL_TIME, Farewell};
use crate::{GroupId, claims::Claim, replica::Replica};

/// One of them may share a machine with the silent keeper.
const MOST_ARBITERS: usize = 3;

/// Each with the number that it drew at its start.
pub(crate) type Arbiters = BTreeSet<(Address, u64)>;

#[derive(Serialize, Deserialize)]
struct Grant {
    arbiters_start: u64,
    group: GroupId,
    voter: Address,
    leaver: Claim,
    successor: Claim,
}

impl Call for Grant {
    const METHOD: u16 = 138;
    type Reply = bool;
}

/// Makes this process an arbiter. `start` is its answer to [`WhichStart`].
pub fn arbitrate(router: &Router, start: u64) {
    let granted = Mutex::new(BTreeMap::new());
    router.route(move |Grant { arbiters_start, group, voter, leaver, successor }, _| {
        let mut granted = granted.lock();
        let latest = granted.entry((group, voter)).or_insert((leaver, successor));
        if latest.0 < leaver {
            *latest = (leaver, successor);
        }
        std::future::ready(Ok(arbiters_start == start && *latest == (leaver, successor)))
    });
}

/// An odd number of the candidates that answer, if any does.
pub(crate) async fn find(replica: &Replica) -> Arbiters {
    let deadline = Instant::now() + CALL_TIME;
    let ask = async |node: Address| {
        let start = replica.rpc().call(&node, &WhichStart, deadline).await.ok()?;
        Some((node, start))
    };
    let candidates = replica.possible_arbiters().into_iter().take(MOST_ARBITERS);
    let mut found = Vec::from_iter(join_all(candidates.map(ask)).await.into_iter().flatten());
    if found.len() % 2 == 0 {
        found.pop();
    }
    found.into_iter().collect()
}

/// Whether most of the farewell's arbiters grant it to this process.
pub(super) async fn grants(replica: &Replica, farewell: &Farewell) -> bool {
    let (deadline, successor) = (Instant::now() + CALL_TIME, replica.claim());
    let ask = async |(node, arbiters_start): (Address, u64)| {
        let (group, voter, leaver) = (replica.group, replica.me.clone(), farewell.claim);
        let request = Grant { arbiters_start, group, voter, leaver, successor };
        replica.rpc().call(&node, &request, deadline).await.unwrap_or(false)
    };
    let answers = join_all(farewell.arbiters.iter().cloned().map(ask)).await;
    2 * answers.iter().filter(|&&is_granted| is_granted).count() > answers.len()
}
