//! Saves submissions, and says when an index takes no puts.

use std::sync::Arc;

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{CommitStamp, Index, PerIndex};
use tidemark_env::{Env, Lane};
use tidemark_log::{LogClient, Screen, Submission};
use tokio::time::Instant;

use super::queue::{Queues, Unsaved};
use crate::{
    audit::{Audit, DeleteList},
    error::{disks_full, unavailable},
    metrics::Metrics,
    view::Views,
};

pub struct Ingest {
    pub(super) env: Env,
    pub(super) log: LogClient,
    pub(super) views: Arc<Views>,
    queues: PerIndex<Queues>,
    lag_bound_ms: u64,
}

impl Ingest {
    pub fn start(
        env: Env,
        log: LogClient,
        views: Arc<Views>,
        metrics: &Arc<Metrics>,
        lag_bound_ms: u64,
    ) -> Self {
        let queues = PerIndex::from_fn(|index| Queues::start(&env, &log, metrics, index));
        Self { env, log, views, queues, lag_bound_ms }
    }

    pub fn queued_bytes(&self) -> PerIndex<usize> {
        self.queues.map(Queues::queued_bytes)
    }

    /// A bulk load may use the gateway's cores freely, but a burst beside searches may not.
    pub fn lane_for_puts(&self, index: Index) -> Lane {
        if self.views.is_in_use() { Lane::Encode(index) } else { Lane::Apply(index) }
    }

    /// Saves a submission, and writes its deletes to the audit log.
    pub async fn save(
        &self,
        index: Index,
        submission: Submission,
        deletes: DeleteList,
    ) -> Result<CommitStamp, Unsaved> {
        self.audited(index, &deletes, self.queues[index].submit(submission)).await
    }

    pub(super) async fn audited(
        &self,
        index: Index,
        deletes: &DeleteList,
        save: impl Future<Output = Result<CommitStamp, Unsaved>>,
    ) -> Result<CommitStamp, Unsaved> {
        let audit = Audit::of_deletes(index, deletes);
        let outcome = save.await;
        audit.end(match &outcome {
            Ok(stamp) => format!("commit {}", self.views.numbering().outer(stamp.commit)),
            Err(Unsaved::RulesChanged) => "not saved, as the seal rules changed".into(),
            Err(Unsaved::Other(error)) => error.code.to_string(),
        });
        outcome
    }

    /// Why the index takes no puts at present, if it doesn't.
    pub fn throttle(&self, index: Index) -> Option<ApiError> {
        let wave = self.views.waves.latest();
        if !wave.survey.has_room_for_puts() {
            return Some(disks_full());
        }
        let lag = wave.survey.lags_ms(index, self.views.barriers.seen()?.newest[index]).flatten().max()?;
        let bound = self.lag_bound_ms;
        (lag > bound).then(|| {
            let message = format!(
                "the {index} index is readable {lag} ms behind what it has saved, over its bound of {bound} ms. \
                 Nothing was saved. Send the batch again shortly, and its deletes alone at once"
            );
            ApiError::new(ErrorCode::IndexLagging, message)
        })
    }

    /// The rules, with every change that has been acknowledged.
    pub async fn seal_rules(&self, deadline: Instant) -> Result<Arc<Screen>, ApiError> {
        self.log.seal_rules(deadline).await.map_err(|refusal| {
            unavailable(format!(
                "the log could not give the seal rules ({refusal}); try again, and see /v1/status"
            ))
        })
    }
}
