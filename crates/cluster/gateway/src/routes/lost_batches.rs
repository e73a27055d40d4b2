//! Listing the batches that no log node has, and giving them up so that their index can go on.
//!
//! Deletes are in the commit records and not in batches, so none is lost. A seal by filter may have been judged on a lost
//! put, though. So the index resumes as after a forced recovery, which closes the cluster until an admin opens it.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tidemark_api::{ApiError, GiveUpRequest, GiveUpResponse, LostBatch, LostBatches};
use tidemark_core::{Index, record::BatchId};
use tokio::time::Instant;

use crate::{
    audit::Audit,
    error::{from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    services::Services,
};

impl Gateway {
    pub async fn lost_batches(&self) -> Result<LostBatches, ApiError> {
        let lost = find_lost(self.services()?).await?;
        Ok(LostBatches { batches: lost.into_iter().map(|(_, batch)| batch).collect() })
    }

    pub async fn give_up_batches(&self, request: GiveUpRequest) -> Result<GiveUpResponse, ApiError> {
        let services @ Services { log, .. } = self.services()?;
        let named = BTreeSet::from_iter(request.ids);
        let mut lost = find_lost(services).await?;
        lost.retain(|(_, batch)| named.contains(&batch.id));
        let by_index = Vec::from_iter(lost.chunk_by(|(_, one), (_, other)| one.index == other.index));
        for of_index in by_index {
            give_up(services, of_index).await?;
        }
        // No barrier passes until every index has resumed.
        let passed = log.pass_barrier(Instant::now() + SUBMIT_TIMEOUT).await;
        let passed = passed
            .map_err(|refusal| unavailable(format!("the log has not resumed yet ({refusal}); try again")))?;
        Ok(GiveUpResponse {
            batches: lost.into_iter().map(|(_, batch)| batch).collect(),
            deliver_from: passed.whole_by_clock(self.env().now()).map(|whole| whole.writes),
        })
    }
}

/// The batches must be of one index.
async fn give_up(Services { log, .. }: &Services, batches: &[(BatchId, LostBatch)]) -> Result<(), ApiError> {
    let audits =
        Vec::from_iter(batches.iter().map(|(_, LostBatch { id, index, commit, commit_time, bytes, .. })| {
            Audit::begin(
                "give up a batch",
                format!("{id} of {bytes} bytes, in {index} commit {commit} of {commit_time}"),
            )
        }));
    let audits = try_join_all(audits.into_iter().map(Audit::recorded)).await?;
    let ids = batches.iter().map(|(id, _)| *id).collect();
    let saved =
        log.give_up_batches(batches[0].1.index, ids, Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log);
    let outcome = saved.as_ref().map_or_else(|error| error.code.to_string(), |()| "done".into());
    audits.into_iter().for_each(|audit| audit.end(outcome.clone()));
    saved
}

async fn find_lost(Services { log, views, .. }: &Services) -> Result<Vec<(BatchId, LostBatch)>, ApiError> {
    let numbering = views.known_numbering().await?;
    let found =
        try_join_all(Index::ALL.map(|index| log.find_lost_batches(index))).await.map_err(|refusal| {
            unavailable(format!(
                "a log node that is up has not said which batches it has ({refusal}); try again"
            ))
        })?;
    let mut lost = Vec::new();
    for (index, batches) in Index::ALL.into_iter().zip(found) {
        lost.extend(batches.into_iter().map(|(stamp, batch)| {
            let described = LostBatch {
                id: format!("{:032x}", u128::from_be_bytes(batch.id.0)),
                index,
                commit: numbering.outer(index, stamp.commit),
                commit_time: stamp.time,
                bytes: batch.bytes,
                holders: batch.holders.iter().map(ToString::to_string).collect(),
            };
            (batch.id, described)
        }));
    }
    Ok(lost)
}
