//! Checks that a search's `since` names commits of this cluster's own history.
//!
//! What is new is decided by comparing commit numbers. After a restore or a loss of commits, a number from the other
//! history says nothing of what its holder has seen in this one. Such a search lists every match, so that its chain may
//! repeat filings but misses none.

use tidemark_api::{ApiError, SearchRequest, Session, Warning, WarningCode};
use tidemark_core::{Commit, Index, ReadTerms};

use crate::{error::lost_view, numbering::seen_by_cursor, ranking::check_timeout, view::Views};

/// Sets a `since` of another history back to the beginning, and returns the warning that says so.
pub async fn check(views: &Views, request: &mut SearchRequest) -> Result<Option<Warning>, ApiError> {
    let Some(Session(since)) = request.since else { return Ok(None) };
    let began = tokio::time::Instant::now();
    let timeout = check_timeout(request)?;
    let seen = Box::pin(views.pass_to_judge(since, timeout)).await?;
    request.timeout_ms = Some((timeout.saturating_sub(began.elapsed()).as_millis() as u64).max(1));

    let newest = seen.terms.numbering.outer_commits(seen.commits());
    if let Some((index, commit)) = since.iter().find(|&(index, &commit)| commit > newest[index]) {
        return Err(ApiError::invalid(format!(
            "`since` names {index} commit {commit}, but the newest is {}. It is mistyped, or from another cluster, or \
             that commit was lost. Send \"0.0.0\" to list every match and begin again",
            newest[index]
        )));
    }
    if since.iter().all(|(index, &commit)| is_own_commit(&seen.terms, index, commit)) {
        return Ok(None);
    }
    // The cursor of a list that began before the loss is bound to the old `since`.
    for (index, &commit) in seen_by_cursor(request).iter() {
        if seen.terms.is_lost(index, seen.terms.numbering.inner(index, commit)) {
            return Err(lost_view(index, commit));
        }
    }
    request.since = Some(Session::default());
    let message = "The cluster has been restored or recovered since the earlier search, and cannot tell what that one \
                   saw. So every match is listed, and not only the new ones.";
    Ok(Some(Warning { code: WarningCode::UnknownSince, field: None, message: message.into() }))
}

pub fn new_fields() -> Warning {
    let message = "Since the earlier search, an admin has changed which field this query searches. So every match is \
                   listed, and not only the new ones.";
    Warning { code: WarningCode::UnknownSince, field: None, message: message.into() }
}

/// Whether the warning says that every match counts as new.
pub fn voids_since(warning: &Warning) -> bool {
    warning.code == WarningCode::UnknownSince
}

/// Whether a number, as clients count, is 0 or that of a commit on the way to the newest.
pub fn is_own_commit(terms: &ReadTerms, index: Index, outer: Commit) -> bool {
    let inner = terms.numbering.inner(index, outer);
    terms.numbering.outer(index, inner) == outer && !terms.is_lost(index, inner)
}
