//! When a voter may answer for the [fence](crate::fence).
//!
//! A voter's own word that it follows an era is not enough. Its disk may be from before a recovery, and a recovery may be
//! forced on a former voter, which tells none of the present ones. So a shard must first *vouch* for it: once after each
//! start, and once after each change of voters. The shard saves those voters, and a recovery must then reach one of them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use openraft::LogIdOptionExt;
use tidemark_wire::{
    Address,
    fence::{Voters, VouchFor},
};
use tokio::time::{Instant, sleep, timeout};

use super::Replica;

const PAUSE: Duration = Duration::from_millis(250);
/// A question is put afresh after this long, since the voters may have changed again.
const PATIENCE: Duration = Duration::from_secs(3);
/// The shard that vouched may be lost or emptied. So the leader tells every shard at once, and again this often.
const TELLING_PAUSE: Duration = Duration::from_secs(30);

impl Replica {
    pub(super) fn answers_for_fence(&self) -> bool {
        self.voters_in_era().is_some_and(|voters| {
            // A shard hears of a sole voter before it becomes one, and no majority can be replaced without it.
            voters.nodes.len() == 1
                || self.is_vouched(&voters)
                || self.host.followed.lock().was_forced_on(&voters.nodes)
        })
    }

    /// Returns once a shard has saved that the group is about to have only this voter.
    pub(super) async fn announce_sole_voter(&self, nodes: BTreeSet<Address>) {
        if let Some(now) = self.voters_in_era().filter(|_| !self.host.fence.is_open()) {
            let next = Voters { entry: now.entry + 1, nodes, ..now };
            self.host.fence.ask_shards(next.era, &VouchFor(next)).await;
        }
    }

    fn is_vouched(&self, voters: &Voters) -> bool {
        self.state.lock().vouched_by_shard == Some((voters.era, voters.entry))
    }

    fn voters_in_era(&self) -> Option<Voters> {
        let era = self.current_era()?;
        let applied = self.storage.machine.applied();
        let entry = applied.membership.log_id().next_index();
        Some(Voters { era, group: self.group.to_string(), entry, nodes: applied.roster.voters() })
    }

    pub(super) async fn seek_vouching(self: Arc<Self>) {
        let (fence, mut next_telling) = (&self.host.fence, Instant::now());
        loop {
            let is_due = self.status.borrow().ready && !fence.is_open();
            match self.voters_in_era().filter(|voters| is_due && !self.is_vouched(voters)) {
                Some(voters) => {
                    let (era, entry) = (voters.era, voters.entry);
                    if timeout(PATIENCE, fence.ask_shards(era, &VouchFor(voters))).await.is_ok() {
                        self.state.lock().vouched_by_shard = Some((era, entry));
                        next_telling = Instant::now();
                    }
                }
                None if is_due
                    && self.status.borrow().leading.is_some()
                    && Instant::now() >= next_telling =>
                {
                    next_telling = Instant::now() + TELLING_PAUSE;
                    if let Some(voters) = self.voters_in_era() {
                        fence.tell_shards(&VouchFor(voters)).await;
                    }
                }
                None => sleep(PAUSE).await,
            }
        }
    }
}
