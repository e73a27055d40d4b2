//! What a voter leaves with the others when it is stopped in good order, so that it can return while some are away.
//!
//! Once its Raft has stopped, the voter knows its last ballot and entry exactly. It gives these to the other voters that
//! are ready, its *keepers*, provided that they make a quorum together with it. They keep the farewell in memory alone.
//! The next process at that address takes the farewell for its bounds, if every keeper still honours it.
//!
//! The bounds are wrong only if another process has taken part in between. That one needed bounds too. It got them from
//! a roll call or this farewell, which asks every keeper, or by admission, whose quorum lacks the voter and so includes a
//! keeper. Either way a keeper has heard [its claim](crate::claims), and a keeper honours a farewell only towards the very
//! next claim. Under a later roster a quorum might include no keeper, but the first later roster reaches one, so that
//! ends the farewell too.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_wire::Address;
use tokio::time::Instant;

use super::Bounds;
use crate::{admin, raft::LogId, replica::Replica};

/// A voter that is silent for this long is not made a keeper. Both calls fit into the time that a node has to stop.
const CALL_TIME: Duration = Duration::from_millis(500);

/// Each keeper, with its incarnation. One that has restarted since may have forgotten a later process, and refuses.
pub(crate) type Keepers = BTreeMap<Address, u64>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Farewell {
    pub bounds: Bounds,
    /// The entry that made the roster of which the voter and its keepers are a quorum.
    pub roster: Option<LogId>,
    pub keepers: Keepers,
}

/// Finds the other voters that are ready.
pub(crate) async fn find_keepers(replica: &Replica) -> Keepers {
    let mut others = replica.roster().voters();
    others.remove(&replica.me);
    let answers =
        admin::ask_all(replica.rpc(), replica.group, &others, Instant::now() + CALL_TIME, |_| false).await;
    let ready = answers.into_iter().filter(|(_, held)| held.ready && held.lineage == replica.lineage());
    ready.map(|(voter, held)| (voter, held.incarnation)).collect()
}

/// The replica's Raft must have stopped for good. `floor` is that of the replica's own recovery.
pub(crate) async fn bid(replica: &Replica, floor: LogId, keepers: Keepers) {
    let own = replica.holding();
    let (Some(lineage), [roster]) = (own.lineage, &own.rosters[..]) else { return };
    let are_enough = roster.is_quorum(|voter| *voter == replica.me || keepers.contains_key(voter));
    if !are_enough || own.committed_roster != own.newest_roster {
        return;
    }
    let floor = own.last.into_iter().fold(floor, LogId::max);
    let bounds = Bounds { lineage, ballot: own.ballot, floor, committed: None };
    let farewell = Farewell { bounds, roster: own.newest_roster, keepers };
    let deadline = Instant::now() + CALL_TIME;
    join_all(farewell.keepers.keys().map(|keeper| replica.send(keeper, farewell.clone(), deadline))).await;
}
