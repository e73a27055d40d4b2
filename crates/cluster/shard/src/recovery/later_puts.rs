//! Tells a vector that a writer has put again from one that a new codebook has only moved.
//!
//! A move gives a row a new commit, as a put does, so only the log knows the difference. A partition holds its basis and
//! the puts that the log has after that. So a lost put is the newest of its revision if it is later than all of those.

use std::{collections::BTreeMap, time::Duration};

use tidemark_core::{Commit, CommitStamp, DocKey, Index, Revision, SlotRange, record::Record};
use tidemark_log::LogClient;
use tidemark_wire::{Refusal, recovery::Recoveries};
use tokio::time::Instant;

const CALL_TIME: Duration = Duration::from_secs(10);

/// The dense puts that one partition has had since its basis, as far as the log has been read.
pub(super) struct LaterPuts {
    slots: SlotRange,
    recoveries: Recoveries,
    /// The commit of the last put of each. Any may have come at `unknown_through`.
    commits: BTreeMap<(DocKey, Revision), Commit>,
    unknown_through: Commit,
    read_through: CommitStamp,
}

impl LaterPuts {
    pub async fn new(log: &LogClient, partition: u16, slots: SlotRange) -> Result<Self, Refusal> {
        let deadline = Instant::now() + CALL_TIME;
        let basis = log.recoveries(Index::Keyword, partition, deadline).await?.basis;
        let recoveries = log.recoveries(Index::Dense, partition, deadline).await?;
        let basis =
            basis.filter(|it| it.resumed.dense == recoveries.resumed()).and_then(|it| it.stamps.dense);
        let unknown_through = basis.map_or(Commit::NEVER, |stamp| stamp.commit);
        let read_through = basis.unwrap_or_default();
        Ok(Self { slots, recoveries, commits: BTreeMap::new(), unknown_through, read_through })
    }

    /// Whether the put from the lost commit `born` is known to be the last of its revision, as of commit `at`.
    pub async fn is_last(
        &mut self,
        log: &LogClient,
        put: (DocKey, Revision),
        born: Commit,
        at: Commit,
    ) -> Result<bool, Refusal> {
        while born > self.unknown_through && self.read_through.commit < at {
            match self.read_on(log).await {
                Err(Refusal::Expired { .. }) => {
                    tracing::warn!(
                        "the log is trimmed, so lost corrections of moved vectors are not given back"
                    );
                    self.unknown_through = Commit::NEVER;
                }
                read => read?,
            }
        }
        Ok(born > self.unknown_through && self.commits.get(&put).is_none_or(|last| *last < born))
    }

    async fn read_on(&mut self, log: &LogClient) -> Result<(), Refusal> {
        let deadline = || Instant::now() + CALL_TIME;
        for record in log.records_following(Index::Dense, self.read_through, deadline()).await? {
            let mut record = Record::clone(&record);
            record.batches.retain(|batch| !self.recoveries.has_lost(batch.id));
            let changes = log.changes(Index::Dense, &[&record], self.slots, deadline()).await?;
            let puts = changes.iter().flat_map(|changes| &changes.puts);
            self.commits.extend(puts.map(|put| ((put.key, put.revision), record.stamp.commit)));
            self.read_through = record.stamp;
        }
        Ok(())
    }
}
