//! Granting and lifting an index's waiver. Its sequencer keeps it, and every barrier reports it.

use std::time::Duration;

use futures::future::try_join_all;
use tidemark_api::{ApiError, WaiverRequest, WaiverResponse};
use tidemark_core::{Commits, Index, Timestamp, Waiver, limits::MAX_BATCH_OPS};
use tidemark_log::{LogClient, LogError, Submission};
use tidemark_wire::{
    log::Rejection,
    shard::{LackedDeletes, WaiverNotice},
};
use tokio::time::{Instant, sleep};

use crate::{
    audit::Audit,
    error::{check_at_most, from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    view::{Views, Wanted},
};

/// The reason goes on one line of the audit log.
const MAX_REASON_BYTES: usize = 1000;

/// Every healthy index commits several times in this time.
const COMMIT_PATIENCE: Duration = Duration::from_secs(3);
const LOOK_PAUSE: Duration = Duration::from_millis(25);

impl Gateway {
    pub async fn waive(&self, index: Index, request: WaiverRequest) -> Result<WaiverResponse, ApiError> {
        let audit = Audit::begin(
            "waive missing documents",
            format!("{index}: {:.1000}", format!("{:?}", request.reason)),
        );
        let (log, views) = (&self.log_for_change()?, &self.services()?.views);
        let waive = async {
            if request.reason.trim().is_empty() {
                return Err(ApiError::invalid("a waiver needs a `reason`, for the audit log"));
            }
            check_at_most("`reason`", request.reason.len(), MAX_REASON_BYTES, "bytes")?;
            let mut waiver = waiver_through(views, request.through).await?;
            announce(log, WaiverNotice { lacking: index, through: waiver.through }).await?;
            waiver.granted_at = copy_deletes(log, views, index, waiver.granted_at).await?;
            set_waiver(log, index, Some(waiver)).await?;
            Ok(WaiverResponse { waived_through: waiver.through })
        };
        audit.around(waive, |saved| format!("through {}", saved.waived_through)).await
    }

    pub async fn lift_waiver(&self, index: Index) -> Result<(), ApiError> {
        let audit = Audit::begin("lift waiver", index.to_string());
        audit.around(set_waiver(&self.log_for_change()?, index, None), |()| "done".into()).await
    }
}

async fn set_waiver(log: &LogClient, index: Index, waiver: Option<Waiver>) -> Result<(), ApiError> {
    log.waive(index, waiver, Instant::now() + SUBMIT_TIMEOUT).await.map(drop).map_err(from_log)
}

async fn announce(log: &LogClient, notice: WaiverNotice) -> Result<(), ApiError> {
    let deadline = Instant::now() + SUBMIT_TIMEOUT;
    let submit = |index| async move {
        loop {
            let mut submission = Submission { directives: vec![notice.encode()], ..Submission::default() };
            if index == Index::Keyword {
                // The sequencer can't see that this batch has no puts to screen.
                submission.screened =
                    Some(log.seal_orders(deadline).await.map_err(LogError::NotSaved)?.version());
            }
            match log.submit(index, submission, deadline).await {
                Err(LogError::Rejected(Rejection::RulesChanged)) => {}
                outcome => return outcome,
            }
        }
    };
    try_join_all(Index::ALL.map(submit)).await.map(drop).map_err(from_log)
}

/// Gives the index the other indexes' deletes of the documents that it lacks, and returns commits that include them.
///
/// A later seal ends a document's waiver if it takes a revision from this index, since that may be what made the document
/// missing. After these deletes, the index has no sealed revision left for a seal to take.
async fn copy_deletes(
    log: &LogClient,
    views: &Views,
    index: Index,
    mut session: Commits,
) -> Result<Commits, ApiError> {
    loop {
        let wanted = Wanted { session, ..Wanted::within(SUBMIT_TIMEOUT) };
        let found = views.pinned(&wanted, |pin| async move {
            let call = LackedDeletes { view: pin.view().await?, index, limit: MAX_BATCH_OPS as u32 };
            pin.ask_all(&call).await
        });
        let found = found.await?.concat();
        if found.is_empty() {
            return Ok(session);
        }
        for deletes in found.chunks(MAX_BATCH_OPS) {
            let submission = Submission { deletes: deletes.to_vec(), ..Submission::default() };
            let saved = log.submit(index, submission, Instant::now() + SUBMIT_TIMEOUT).await;
            session[index] = saved.map_err(from_log)?.commit;
        }
    }
}

/// Waits until every index has committed after `through`, so that no later put can fall under the waiver.
async fn waiver_through(views: &Views, through: Option<Timestamp>) -> Result<Waiver, ApiError> {
    let deadline = Instant::now() + COMMIT_PATIENCE;
    let mut seen = views.pass_within(COMMIT_PATIENCE).await?;
    let latest = seen.newest.values().map(|stamp| stamp.time).max().unwrap_or_default();
    let waiver = Waiver { through: through.unwrap_or(latest), granted_at: seen.commits() };
    if waiver.through > latest.plus_millis(COMMIT_PATIENCE.as_millis() as u64 / 2) {
        return Err(ApiError::invalid(format!(
            "`through` is {}, but the newest commit is from {latest}; only what is already missing can be waived",
            waiver.through
        )));
    }
    while let Some((behind, _)) = { seen.newest }.iter().find(|(_, stamp)| stamp.time <= waiver.through) {
        if Instant::now() > deadline {
            return Err(unavailable(format!(
                "the {behind} index has no commit from after {}; check its leader and the log nodes' clocks, or \
                     give an earlier `through`",
                waiver.through
            )));
        }
        sleep(LOOK_PAUSE).await;
        seen = views.pass_within(COMMIT_PATIENCE).await?;
    }
    Ok(waiver)
}
