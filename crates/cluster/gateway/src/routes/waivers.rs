//! Granting and lifting an index's waiver. Its sequencer keeps it, and every barrier reports it.

use std::time::Duration;

use tidemark_api::{ApiError, WaiverRequest, WaiverResponse};
use tidemark_core::{Index, Timestamp, Waiver};
use tidemark_log::LogClient;
use tokio::time::{Instant, sleep};

use crate::{
    audit::Audit,
    error::{check_at_most, from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    view::Views,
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
            let waiver = waiver_through(views, request.through).await?;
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
