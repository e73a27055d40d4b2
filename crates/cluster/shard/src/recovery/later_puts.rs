//! Tells a row that a writer has put again from one that a new codebook has moved, or another replica has given back.
//!
//! All three give the row a new commit, so only the log knows the difference. A partition holds its basis and the puts
//! that the log has after that. So a lost put is the newest of its revision if it is later than all of those.
//!
//! Puts that were given back count from the one lost commit that their batch names. Their replica had applied that
//! commit, so its content was the newest until then.

use std::{collections::BTreeMap, time::Duration};

use tidemark_core::{
    Commit, CommitStamp, DocKey, Index, Revision, SlotRange,
    record::{BatchRef, GivenBack, Record},
};
use tidemark_log::LogClient;
use tidemark_wire::{Refusal, recovery::Recoveries};
use tokio::time::Instant;

const CALL_TIME: Duration = Duration::from_secs(10);

/// The puts that one index of a partition has had since its basis, as far as the log has been read.
pub(super) struct LaterPuts {
    index: Index,
    slots: SlotRange,
    recoveries: Recoveries,
    /// The commit of the last put of each. Any may have come at `unknown_through`.
    commits: BTreeMap<(DocKey, Revision), Commit>,
    unknown_through: Commit,
    read_through: CommitStamp,
}

impl LaterPuts {
    pub async fn new(
        log: &LogClient,
        index: Index,
        partition: u16,
        slots: SlotRange,
    ) -> Result<Self, Refusal> {
        let deadline = Instant::now() + CALL_TIME;
        let basis = log.recoveries(Index::Keyword, partition, deadline).await?.basis;
        let recoveries = log.recoveries(index, partition, deadline).await?;
        let basis =
            basis.filter(|it| it.resumed[index] == recoveries.resumed()).and_then(|it| it.stamps[index]);
        let unknown_through = basis.map_or(Commit::NEVER, |stamp| stamp.commit);
        let read_through = basis.unwrap_or_default();
        Ok(Self { index, slots, recoveries, commits: BTreeMap::new(), unknown_through, read_through })
    }

    /// Whether the put from the lost commit `born` is known to be the last of its revision, as of commit `at`.
    pub async fn is_last(
        &mut self,
        log: &LogClient,
        put: (DocKey, Revision),
        born: Commit,
        at: Commit,
    ) -> Result<bool, Refusal> {
        while self.may_be_last(put, born) && self.read_through.commit < at {
            match self.read_on(log).await {
                Err(Refusal::Expired { .. }) => {
                    tracing::warn!(
                        index = %self.index,
                        "the log is trimmed, so rows that have been put or moved since the recovery stay as they are"
                    );
                    self.unknown_through = Commit::NEVER;
                }
                read => read?,
            }
        }
        Ok(self.may_be_last(put, born))
    }

    fn may_be_last(&self, put: (DocKey, Revision), born: Commit) -> bool {
        born > self.unknown_through && self.commits.get(&put).is_none_or(|last| *last < born)
    }

    async fn read_on(&mut self, log: &LogClient) -> Result<(), Refusal> {
        let deadline = || Instant::now() + CALL_TIME;
        for record in log.records_following(self.index, self.read_through, deadline()).await? {
            let Record { stamp, previous_hash, .. } = *record;
            let batches = record.batches.iter().filter(|batch| !self.recoveries.has_lost(batch.id));
            let alone = |batch: &BatchRef| Record {
                stamp,
                previous_hash,
                batches: vec![batch.clone()],
                ..Record::default()
            };
            let one_batch_each = Vec::from_iter(batches.map(alone));
            for batch in log.changes(self.index, &one_batch_each, self.slots, deadline()).await? {
                let given_back = batch.directives.iter().find_map(|it| GivenBack::decode(it));
                let commit = given_back.map_or(stamp.commit, |GivenBack(lost)| lost);
                for put in &batch.puts {
                    let last = self.commits.entry((put.key, put.revision)).or_default();
                    *last = commit.max(*last);
                }
            }
            self.read_through = record.stamp;
        }
        Ok(())
    }
}
