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
//!
//! A keeper that is stopped in good order passes on the farewells that it keeps, and its own says which claims it had
//! heard. If it had heard no successor of the voter, its own keepers take its place. Those that are left must still make
//! a quorum with the voter. A keeper that has crashed is never excused, since it alone may have served a successor.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_wire::Address;
use tokio::time::Instant;

use super::{Bounds, Holding};
use crate::{
    admin,
    claims::{Claim, Claims, Known},
    raft::LogId,
    replica::Replica,
};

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

/// A farewell as its voter left it.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Left {
    farewell: Farewell,
    claim: Claim,
    /// The highest claims that the voter had heard by then.
    heard: Known,
}

/// The farewells that a voter keeps, by the address and incarnation that left each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Farewells(BTreeMap<(Address, u64), Left>);

impl Farewells {
    /// Takes in `more`, and drops those on which no voter's return can depend any longer.
    pub fn add(&mut self, more: Self, claims: &Claims) {
        let mut all = std::mem::take(&mut self.0);
        all.extend(more.0);
        let unused = all.iter().filter(|((voter, _), left)| claims.highest(voter) <= Some(left.claim));
        let mut needed = Vec::from_iter(unused.map(|(leaver, _)| leaver.clone()));
        while let Some(leaver) = needed.pop() {
            if let Some(left) = all.remove(&leaver) {
                needed.extend(left.farewell.keepers.clone());
                self.0.insert(leaver, left);
            }
        }
    }

    /// The farewell of the process before `claim`, with its present keepers, if the voter that holds `own` is one.
    pub fn honoured(
        &self,
        (me, own): (&Address, &Holding),
        (asker, claim): (&Address, Claim),
        claims: &Claims,
    ) -> Option<Farewell> {
        let mut of_asker = self.0.iter().filter(|((voter, _), _)| voter == asker).map(|(_, left)| left);
        let left = of_asker.find(|left| claims.is_next(asker, left.claim, claim))?;
        let keepers = self.present_keepers(asker, left)?;
        let is_honoured = keepers.get(me) == Some(&own.incarnation)
            && left.farewell.roster == own.newest_roster
            && own.rosters.last()?.is_quorum(|voter| voter == asker || keepers.contains_key(voter));
        is_honoured.then(|| Farewell { keepers, ..left.farewell.clone() })
    }

    /// `None` if two have one address, since one of those has crashed.
    fn present_keepers(&self, voter: &Address, left: &Left) -> Option<Keepers> {
        let has_passed_it_on = |keeper: &&Left| {
            keeper.heard.contains(&(voter.clone(), left.claim))
                && keeper.farewell.roster == left.farewell.roster
        };
        let (mut present, mut seen) = (Keepers::new(), BTreeSet::new());
        let mut keepers = Vec::from_iter(left.farewell.keepers.clone());
        while let Some(keeper) = keepers.pop() {
            // Voters that stop at the same moment name each other.
            if keeper.0 == *voter || !seen.insert(keeper.clone()) {
                continue;
            }
            if let Some(stopped) = self.0.get(&keeper).filter(has_passed_it_on) {
                keepers.extend(stopped.farewell.keepers.clone());
            } else if present.insert(keeper.0, keeper.1).is_some() {
                return None;
            }
        }
        Some(present)
    }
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
    let farewell = Farewell { bounds, roster: own.newest_roster, keepers: keepers.clone() };
    let (claim, claims) = (replica.claim(), replica.claims());
    // In one step, so that this voter honours no farewell towards a claim that its own leaves out.
    let farewells = replica.with_farewells(|kept| {
        let left = Left { farewell, claim, heard: claims.about(&roster.members) };
        kept.0.insert((replica.me.clone(), own.incarnation), left);
        kept.clone()
    });
    let deadline = Instant::now() + CALL_TIME;
    join_all(keepers.keys().map(|keeper| replica.send(keeper, farewells.clone(), deadline))).await;
}
