//! A partition may store a put under a higher stamp than the log has: see [`tidemark_core::Lift`]. So a stamp must be lifted
//! before it is compared with one that a shard has given.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_api::ApiError;
use tidemark_core::{DocKey, Index, Lifts, Partition, Partitioning, PutStamp, record::Put};
use tokio::time::Instant;

use super::SUBMIT_TIMEOUT;
use crate::{error::unavailable, services::Services};

/// The lifts that concern some stamps. Nearly always there is none.
pub struct PartitionLifts {
    partitioning: Partitioning,
    lifts: BTreeMap<Partition, Lifts>,
}

impl PartitionLifts {
    /// The stamp as the document's partition stores it. The log has stepped over a lifted stamp, so none is lifted twice.
    pub fn stamp(&self, key: DocKey, stamp: PutStamp) -> PutStamp {
        self.lifts.get(&self.partitioning.of_key(key)).map_or(stamp, |lifts| lifts.apply(stamp))
    }
}

impl Services {
    pub async fn lifts_for_puts(&self, index: Index, puts: &[Put]) -> Result<PartitionLifts, ApiError> {
        self.lifts_for(index, puts, |put| (put.key, put.stamp)).await
    }

    /// Call it after the documents have been looked up, since a partition's lifts are chosen only when it serves again. The
    /// log is asked only about a stamp from before the last step of an index that has been recovered by force.
    pub async fn lifts_for<T>(
        &self,
        index: Index,
        items: &[T],
        key_and_stamp: fn(&T) -> (DocKey, PutStamp),
    ) -> Result<PartitionLifts, ApiError> {
        let partitioning = self.map.borrow().serving();
        let mut lifts = BTreeMap::new();
        if items.is_empty()
            || self.views.barriers.seen().is_some_and(|seen| seen.terms.resumptions(index).is_empty())
        {
            return Ok(PartitionLifts { partitioning, lifts });
        }
        // The look-up's own barrier may be from before the lift's step.
        let numbering = &self.views.pass_within(SUBMIT_TIMEOUT).await?.terms.numbering;
        let stepped_to = PutStamp::at(numbering.outer(index, numbering.steps[index].last()));
        let mut partitions = BTreeSet::new();
        for (key, stamp) in items.iter().map(key_and_stamp) {
            if PutStamp::ZERO < stamp && stamp < stepped_to {
                partitions.insert(partitioning.of_key(key));
            }
        }
        let deadline = Instant::now() + SUBMIT_TIMEOUT;
        for partition in partitions {
            let recoveries = self.log.recoveries(Index::Keyword, partition, deadline).await;
            let recoveries = recoveries.map_err(|refusal| {
                unavailable(format!(
                    "the log could not list its forced recoveries ({refusal}); see /v1/status"
                ))
            })?;
            lifts.insert(partition, recoveries.lifts[index].clone());
        }
        Ok(PartitionLifts { partitioning, lifts })
    }
}
