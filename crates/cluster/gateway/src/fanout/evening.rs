//! Keeps the gateways refusing the same share of a caller's searches.
//!
//! The shards' queue tells each gateway whether to refuse more or less, but not what the others refuse. Any split of the
//! refusals holds the queue at its length. And a gateway that has refused for a while wants a shorter queue, at which the others
//! refuse nothing, so left alone it would come to refuse for all. So while a gateway refuses, it averages its shares with each
//! other gateway's in turn. Nothing waits for that, and one that does not answer is only left out. See journal/even-refusals.md.

use std::{sync::Arc, time::Duration};

use tidemark_core::Level;
use tidemark_wire::{
    Address,
    map::{ClusterMap, NodeState, Role},
    shedding::{EvenRefusals, Refusals},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::Shards;

/// A few waves, in which shares drift apart by little. An answer that takes longer is out of date.
const INTERVAL: Duration = Duration::from_millis(50);

impl Shards {
    pub async fn even_refusals(self: Arc<Self>, map: watch::Receiver<Arc<ClusterMap>>, me: Address) {
        for turn in 0_usize.. {
            sleep(INTERVAL).await;
            let own = self.shedding.refusals();
            if own.is_empty() || self.env.level() < Level::L8 {
                continue;
            }
            let map = map.borrow().clone();
            let others =
                map.with_role(Role::Gateway).filter(|it| it.state != NodeState::Down && it.address != me);
            let others = Vec::from_iter(others);
            let Some(place) = turn.checked_rem(others.len()) else { continue };
            let deadline = Instant::now() + INTERVAL;
            if let Ok(theirs) = self.rpc.call(&others[place].address, &EvenRefusals(own), deadline).await {
                self.shedding.even_with(&theirs);
            }
        }
    }

    /// Answers another gateway's call.
    pub fn even_refusals_with(&self, EvenRefusals(theirs): &EvenRefusals) -> Vec<Refusals> {
        self.shedding.even_with(theirs)
    }
}
