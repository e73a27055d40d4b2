//! Following an index's records.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tidemark_consensus::Passed;
use tidemark_core::{Commit, Index, record::Record};
use tidemark_wire::{
    Address, Call, Refusal,
    log::{GetRecords, Records},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{LogClient, peers::RETRY_PAUSE};
use crate::placement;

/// Nearly two commits' time under load. Searches wait for records, so after this another voter is polled
/// too. The wait doubles each time, so that an idle index is polled on two voters, not all.
const RECORD_PATIENCE: Duration = Duration::from_millis(70);

/// After this, unless a reply is on its way, the voters that refused are tried again.
const ROUND: Duration = Duration::from_millis(500);

impl LogClient {
    /// Waits for the records after `after`, and returns at least one. They are in order and sound, but the
    /// caller must check that the first follows from its own history.
    ///
    /// `Expired` means that their batches have been trimmed.
    pub async fn records(&self, index: Index, after: Commit, deadline: Instant) -> Result<Records, Refusal> {
        let reply = self.kept_records(index, after, deadline).await?;
        if after < reply.trimmed {
            return Err(Refusal::Expired { index, wanted: after.next(), oldest: reply.trimmed.next() });
        }
        Ok(reply)
    }

    /// Like [`Self::records`], but also returns those that only a follower keeps, whose batches are gone.
    pub async fn kept_records(
        &self,
        index: Index,
        after: Commit,
        deadline: Instant,
    ) -> Result<Records, Refusal> {
        loop {
            match self
                .poll_voters(&self.records_after(index, after), deadline.min(Instant::now() + ROUND))
                .await
            {
                done @ (Ok(_) | Err(Refusal::Expired { .. })) => return done,
                Err(refusal) if Instant::now() + RETRY_PAUSE >= deadline => return Err(refusal),
                Err(_) => sleep_until(Instant::now() + RETRY_PAUSE).await,
            }
        }
    }

    /// From a voter that a barrier has settled on. Any other may have an old disk, and a log of its own.
    pub(super) async fn vouched_records(
        &self,
        index: Index,
        after: Commit,
        deadline: Instant,
    ) -> Result<Vec<Arc<Record>>, Refusal> {
        let passed = self.pass_barrier(deadline).await?;
        Ok(self.poll(&passed.sources[index], &self.records_after(index, after), deadline).await?.records)
    }

    fn records_after(&self, index: Index, after: Commit) -> GetRecords {
        GetRecords { index, after, era: self.barrier.followed_era().unwrap_or(u64::MAX) }
    }

    pub async fn pass_barrier(&self, deadline: Instant) -> Result<Arc<Passed>, Refusal> {
        self.barrier.set_seeds(placement::voters(&self.map()));
        self.barrier.pass_now(deadline).await.map_err(|error| Refusal::NotReady(error.to_string()))
    }

    async fn poll_voters(&self, request: &GetRecords, deadline: Instant) -> Result<Records, Refusal> {
        let suspects = &self.indexes[request.index].slow_for_records;
        // Any other node may have a log of its own, whose records could follow from the caller's.
        let nodes = suspects.voters(&self.map(), &self.salt);
        let (mut polls, mut patience) = (FuturesUnordered::new(), RECORD_PATIENCE);
        let mut cause = Refusal::NotReady("the cluster has no log node".into());
        for place in 0.. {
            if let Some(node) = nodes.get(place) {
                polls.push(async move { (place, self.poll(node, request, deadline).await) });
            }
            // A voter whose reply is arriving is not late.
            let is_arriving =
                || nodes.iter().take(place + 1).any(|node| self.rpc.is_receiving(node, request.link()));
            let overdue = async {
                sleep(patience).await;
                while is_arriving() {
                    sleep(patience).await;
                }
            };
            let (answered, reply) = tokio::select! {
                biased;
                finished = polls.next() => match finished {
                    Some(finished) => finished,
                    None => break,
                },
                () = overdue, if place + 1 < nodes.len() => {
                    patience *= 2;
                    continue;
                }
            };
            match reply {
                Ok(records) => {
                    // This voter had the record already, so the ones asked before it are slow.
                    if !records.waited {
                        nodes[..answered].iter().for_each(|node| suspects.add(node));
                    }
                    return Ok(records);
                }
                Err(expired @ Refusal::Expired { .. }) => return Err(expired),
                Err(Refusal::DeadlinePassed) => cause = Refusal::DeadlinePassed,
                Err(refusal) => {
                    suspects.add(&nodes[answered]);
                    cause = refusal;
                }
            }
        }
        Err(cause)
    }

    async fn poll(
        &self,
        node: &Address,
        request: &GetRecords,
        deadline: Instant,
    ) -> Result<Records, Refusal> {
        let reply = self.transfer(node, request, deadline).await?;
        if are_sound(&reply.records, request.after) {
            Ok(reply)
        } else {
            Err(Refusal::NotReady(format!("log node {node} sent damaged records")))
        }
    }
}

/// Whether there are any, and they are undamaged and follow one another from the first commit after `after`.
pub(super) fn are_sound(records: &[Arc<Record>], after: Commit) -> bool {
    let is_linked = |pair: &[Arc<Record>]| {
        pair[1].may_follow(pair[0].stamp.commit) && pair[1].previous_hash == pair[0].stamp.hash
    };
    records.first().is_some_and(|first| first.may_follow(after))
        && records.iter().all(|record| record.stamp.hash == record.digest())
        && records.windows(2).all(is_linked)
}
