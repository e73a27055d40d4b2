//! How a replica rids its files of the commands from before a commit, for an erasure.
//!
//! A member takes a snapshot and purges its log, so it loses nothing. A former member's log will never reach the commit,
//! so it gives that up, and is then like any spare.

use std::{collections::BTreeSet, io};

use openraft::LogIdOptionExt;
use tidemark_core::Commit;
use tidemark_wire::Address;
use tokio::time::Instant;

use super::{Replica, Running};
use crate::{admin, raft::LEASE, recovery::Holding};

impl Replica {
    /// See [`crate::Group::has_nothing_before`].
    pub fn has_nothing_before(&self, commit: Commit) -> bool {
        let (lineage, state) = (self.lineage(), self.state.lock());
        state.forgotten.is_some_and(|(of, before)| of == (state.incarnation, lineage) && before >= commit)
    }

    /// See [`crate::Group::forget_before`].
    pub async fn forget_before(&self, commit: Commit, voters: &BTreeSet<Address>) -> io::Result<bool> {
        if self.has_nothing_before(commit) {
            return Ok(true);
        }
        let (own, log) = (self.holding(), &self.storage.log);
        if !log.with_files(move |files| files.has_nothing_before(commit)).await && !self.purge(commit).await?
        {
            if !voters.contains(&self.me) && self.is_retired(&own, voters).await {
                self.give_up(&own, "the node is no longer a voter, and an erasure covers its log");
            }
            return Ok(false);
        }
        log.with_files(move |files| files.forget_aside(commit)).await?;
        self.state.lock().forgotten = Some(((own.incarnation, own.lineage), commit));
        Ok(self.has_nothing_before(commit))
    }

    /// Has Raft drop the entries from before `commit`, and says whether their files are gone.
    async fn purge(&self, commit: Commit) -> io::Result<bool> {
        let (applied, log) = (self.storage.machine.applied().clone(), &self.storage.log);
        let Some(Running { raft, .. }) = self.running().filter(|_| applied.stamp.commit >= commit) else {
            return Ok(false);
        };
        // Raft may apply an entry before it is in a file.
        log.flush().await?;
        let count = applied.log_id.next_index();
        let Some(through) = log.with_files(move |files| files.forget_before(commit, count)).await? else {
            return Ok(true);
        };
        if self.storage.machine.snapshot_count() > through {
            let _ = raft.trigger().purge_log(through).await;
        } else if count > through {
            let _ = raft.trigger().snapshot().await;
        }
        Ok(false)
    }

    /// Whether a leader among `voters` has all that this replica knows to be committed, and no use for it.
    async fn is_retired(&self, own: &Holding, voters: &BTreeSet<Address>) -> bool {
        let answers = admin::ask_all(self.rpc(), self.group, voters, Instant::now() + LEASE, |_| false).await;
        let does_without = |held: &Holding| {
            held.leading
                && (held.lineage, &held.committed) >= (own.lineage, &own.committed)
                && held.rosters.iter().all(|roster| !roster.members.contains(&self.me))
        };
        // A log that has grown meanwhile is that of a new learner.
        answers.values().any(does_without) && self.holding().last == own.last
    }
}
