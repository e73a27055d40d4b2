//! A voter takes the records from its own replica of the sequencer. Raft brings them there anyway, at a pace that
//! suits the link, and a second copy from another voter would hold up the heartbeats on their shared connection.

use std::{sync::Arc, time::Duration};

use tidemark_core::Commit;
use tidemark_wire::{Address, Refusal, log::Records, map::ClusterMap};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::sequencer::Sequencer;

/// How long a voter waits for Raft to bring the next record, before it asks the others. Its Raft may be stuck on a
/// full disk, which only trimming can free.
const PATIENCE: Duration = Duration::from_secs(8);

const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct OwnReplica {
    pub me: Address,
    pub sequencer: Sequencer,
}

impl OwnReplica {
    /// Waits for the records after `after`. Returns `None` if this node is no voter, or its Raft brings none.
    pub async fn records(
        &self,
        map: &watch::Receiver<Arc<ClusterMap>>,
        after: Commit,
    ) -> Option<Result<Records, Refusal>> {
        let is_voter = || map.borrow().member(&self.me).is_some_and(|me| me.voter);
        let wait = async {
            while is_voter() {
                match self.sequencer.records(after).await {
                    Err(Refusal::NotReady(_)) => sleep(RETRY_PAUSE).await,
                    reply => return Some(reply),
                }
            }
            None
        };
        timeout(PATIENCE, wait).await.ok().flatten()
    }
}
