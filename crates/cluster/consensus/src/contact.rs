//! Which voters the gateways can reach, so that a leader which they cannot gives way to one that they can.
//!
//! Raft sees nothing wrong with such a leader, since its peers hear it. Barriers don't show it either: they stop at
//! the first answers, so a voter that is merely the slowest goes unheard. Each gateway therefore hails every voter, and
//! says whether its last hail was answered. That covers a cut in either direction.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidemark_wire::Address;
use tokio::time::Instant;

/// How often a gateway hails each voter, and how long it waits for the answer.
pub(crate) const HAIL_INTERVAL: Duration = Duration::from_millis(500);

/// Long enough that one lost hail changes nothing.
const MEMORY: Duration = Duration::from_millis(1600);

/// When each voter, this one included, was last known to be in touch with a gateway.
#[derive(Default)]
pub(crate) struct Contact(Mutex<BTreeMap<Address, Instant>>);

impl Contact {
    pub fn note(&self, voter: &Address, ago: Duration) {
        let mut voters = self.0.lock();
        voters.retain(|_, at| at.elapsed() < MEMORY);
        voters.extend(Instant::now().checked_sub(ago).map(|at| (voter.clone(), at)));
    }

    /// `None` if the voter is out of touch.
    pub fn ago(&self, voter: &Address) -> Option<Duration> {
        self.0.lock().get(voter).map(Instant::elapsed).filter(|&ago| ago < MEMORY)
    }

    pub fn is_in_touch(&self, voter: &Address) -> bool {
        self.ago(voter).is_some()
    }
}
