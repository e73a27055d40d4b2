//! Searches at commits from before an upgrade. Such a view keeps its filings, and is searched by today's rules.

use tidemark_api::{ApiError, Warning, WarningCode};
use tidemark_core::Commit;
use tokio::time::Instant;

use crate::{error::unavailable, services::Services};

/// The last keyword commit that an earlier release made, or 0. It never changes, so a gateway asks for it once.
pub(super) async fn last_earlier_commit(services: &Services, deadline: Instant) -> Result<Commit, ApiError> {
    let known = &services.views.last_earlier_commit;
    if let Some(last) = known.get() {
        return Ok(*last);
    }
    let last = Box::pin(services.log.last_earlier_commit(deadline)).await.map_err(|refusal| {
        unavailable(format!(
            "the log could not say which release made its commits ({refusal}); try again, and if it lasts, start the voters \
             that /v1/status shows as down"
        ))
    })?;
    Ok(*known.get_or_init(|| last))
}

/// The warning for a search that names such a commit. It depends on no seal, so it says nothing of any sealed filing.
pub(super) fn may_differ(last_earlier: Commit, named: Option<Commit>) -> Option<Warning> {
    let message = "These commits are from before an upgrade. They have the same filings, but are searched by today's rules, \
                   so this answer may differ from one that was given then. A receipt has that answer as it was given.";
    (Commit(1)..=last_earlier).contains(&named?).then(|| Warning {
        code: WarningCode::MayDiffer,
        field: None,
        message: message.into(),
    })
}
