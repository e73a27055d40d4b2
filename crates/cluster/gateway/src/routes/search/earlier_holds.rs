//! A search under an earlier release's hold gives the answer that was cited, though this release would give a better one.

use std::sync::Arc;

use tidemark_api::{ApiError, SearchRequest, Warning, WarningCode};
use tidemark_core::Commit;
use tidemark_text::Release;
use tidemark_wire::log::{LastCommits, Owner};
use tokio::time::Instant;

use crate::{
    error::unavailable,
    ranking::{Plan, check_timeout},
    services::Services,
};

/// The last keyword commits that earlier releases made. They never change, so a gateway asks for them once.
pub(super) async fn last_commits(services: &Services, deadline: Instant) -> Result<&LastCommits, ApiError> {
    let known = &services.views.last_earlier_commit;
    if let Some(last) = known.get() {
        return Ok(last);
    }
    let last = Box::pin(services.log.last_earlier_commit(deadline)).await.map_err(|refusal| {
        unavailable(format!(
            "the log could not say which release made its commits ({refusal}); try again, and if it lasts, start the voters \
             that /v1/status shows as down"
        ))
    })?;
    Ok(known.get_or_init(|| last))
}

/// A new search waits for a commit of this release. At an earlier one, `at` would not repeat its answer.
pub(super) fn check_upgraded(
    last: &LastCommits,
    named: Option<Commit>,
    pinned: Commit,
) -> Result<(), ApiError> {
    if named.is_none() && (Commit(1)..=last.fourth).contains(&pinned) {
        return Err(unavailable(
            "the shards have yet to apply a commit made since the upgrade; see /v1/status",
        ));
    }
    Ok(())
}

/// It depends on no seal, so it says nothing of any sealed filing.
pub(super) fn vectors_may_differ(last: &LastCommits, plan: &Plan) -> Option<Warning> {
    let may_differ = plan.tokens.is_some() || (plan.vector.is_some() && !plan.exact);
    let message = "These commits are from before version 0.4.0, and a search by vectors may not repeat the answer that it \
                   had then. Blank token vectors rank in another way now, and a split or many seals can change the dense \
                   candidates. A receipt has the answer as it was given.";
    (may_differ && plan.wanted.at.keyword? <= last.third).then(|| Warning {
        code: WarningCode::MayDiffer,
        field: None,
        message: message.into(),
    })
}

/// The log can't tell the commits of 0.3.0 from earlier ones, and that version began to read some texts in another way.
/// Each of those has a number, a sign, a letter beyond ASCII or the initial `V.`
pub(super) fn text_may_differ(release: Option<Release>, request: &SearchRequest) -> Option<Warning> {
    let text = request.text.as_deref().filter(|_| release == Some(Release::Third))?;
    let is_reread = |it: char| !it.is_ascii() || it.is_ascii_digit() || "&+-[]".contains(it);
    let message = "These commits are from before version 0.4.0. If they are also from before 0.3.0, this query may not repeat \
                   the answer that it had then, since 0.3.0 changed how citations, sections and signs are read. A receipt has \
                   the answer as it was given.";
    (text.contains(is_reread) || text.contains("V.")).then(|| Warning {
        code: WarningCode::MayDiffer,
        field: None,
        message: message.into(),
    })
}

/// The earlier release whose reading of the text applies, if `at` names a commit from before the upgrade.
pub(super) async fn release_that_reads(
    services: &Services,
    request: &SearchRequest,
    deadline: Instant,
) -> Result<Option<Release>, ApiError> {
    let (Some(_), Some(at)) = (&request.text, request.at) else { return Ok(None) };
    Ok(match last_commits(services, deadline).await? {
        last if at.keyword <= last.third => Some(Release::Third),
        last if at.keyword <= last.fourth => Some(Release::Fourth),
        _ => None,
    })
}

/// The earlier release whose reading decides what a model is given. Version 0.4.0 used its own for older commits too.
pub(super) async fn release_that_encodes(
    services: &Services,
    request: &SearchRequest,
) -> Result<Option<Release>, ApiError> {
    let Some(at) = request.at.filter(|_| services.settings.models.is_some()) else { return Ok(None) };
    let inner = SearchRequest { at: Some(services.views.numbering().inner_commits(at)), ..request.clone() };
    let release =
        Box::pin(release_that_reads(services, &inner, Instant::now() + check_timeout(request)?)).await?;
    Ok(release.map(|_| Release::Fourth))
}

/// A hold that version 0.1.0 placed keeps that version's snippets, since its Cite links repeat a search under the hold.
///
/// Only such holds have no owner. There are never more of them, so a gateway asks for them once.
pub(super) async fn keep_first_snippets(services: &Services, plan: &mut Plan) -> Result<(), ApiError> {
    let (Some(query), Some(at)) = (&mut plan.snippets, plan.wanted.at.keyword) else { return Ok(()) };
    let (log, known) = (&services.log, &services.views.first_holds);
    if known.get().is_none() {
        let holds = log.holds(Some(Owner::Unknown), plan.wanted.deadline).await.map_err(|refusal| {
            unavailable(format!(
                "the log could not list the holds ({refusal}); try again, and see /v1/status"
            ))
        })?;
        known.get_or_init(|| holds.iter().map(|hold| hold.at.keyword).collect());
    }
    if known.get().is_some_and(|commits| commits.contains(&at)) {
        *query = Arc::new(query.with_first_snippets());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_search_that_names_it_is_answered_at_an_earlier_releases_commit() {
        let last = LastCommits { third: Commit(3), fourth: Commit(7) };
        let passes = |named, pinned| check_upgraded(&last, named, Commit(pinned)).is_ok();
        assert_eq!([passes(None, 7), passes(Some(Commit(7)), 7), passes(None, 8)], [false, true, true]);
    }
}
