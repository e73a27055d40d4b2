//! Records that have been trimmed, from whichever log node has archived them.

use std::{sync::Arc, time::Duration};

use tidemark_core::{Commit, CommitStamp, Index, record::Record};
use tidemark_wire::{Refusal, log::GetArchived, map::NodeState};
use tokio::time::{Instant, sleep};

use super::{LogClient, peers::RETRY_PAUSE, records::are_sound};

/// For a node to begin its reply, which it may have to read from a busy disk.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(2);

impl LogClient {
    /// As [`Self::records`], for a replica whose last commit is `last`. It also gets archived records, so
    /// `Expired` means that no log node has them.
    pub async fn records_following(
        &self,
        index: Index,
        last: CommitStamp,
        deadline: Instant,
    ) -> Result<Vec<Arc<Record>>, Refusal> {
        match self.records(index, last.commit, deadline).await {
            Err(expired @ Refusal::Expired { .. }) => {
                self.archived(index, last.commit, last.hash, deadline).await?.ok_or(expired)
            }
            Ok(reply) if reply.records[0].previous_hash != last.hash => {
                self.vouched_records(index, last.commit, deadline).await
            }
            reply => Ok(reply?.records),
        }
    }

    /// The archived records after the commit with this hash. Nothing, if every log node that is up lacks them, or
    /// if some do and the others stay silent until the deadline.
    pub(super) async fn archived(
        &self,
        index: Index,
        after: Commit,
        hash: u64,
        deadline: Instant,
    ) -> Result<Option<Vec<Arc<Record>>>, Refusal> {
        let suspects = &self.indexes[index].slow_for_batches;
        loop {
            let (map, mut failure, mut is_lacking) = (self.map(), None, false);
            for node in suspects.order(&map, &self.salt) {
                let is_down = map.member(&node).is_some_and(|member| member.state == NodeState::Down);
                if is_down && is_lacking {
                    continue;
                }
                let request = GetArchived { index, after };
                match self.transfer(&node, &request, Instant::now() + ARCHIVE_PATIENCE).await {
                    Ok(records) if are_sound(&records, after) && records[0].previous_hash == hash => {
                        return Ok(Some(records));
                    }
                    Ok(_) => is_lacking = true,
                    Err(refusal) => {
                        suspects.add(&node);
                        failure = Some(refusal);
                    }
                }
            }
            match failure {
                Some(_) if Instant::now() + RETRY_PAUSE < deadline => sleep(RETRY_PAUSE).await,
                Some(refusal) if !is_lacking => return Err(refusal),
                _ => return Ok(None),
            }
        }
    }
}
