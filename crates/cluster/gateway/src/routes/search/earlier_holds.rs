//! A search under an earlier release's hold gives the answer that was cited, though this release would give a better one.

use std::sync::Arc;

use tidemark_api::{ApiError, Ranking, SearchRequest};
use tidemark_text::{EarlierQuery, Query, Release};
use tidemark_wire::log::Owner;
use tokio::time::Instant;

use super::INLINE_TEXT_BYTES;
use crate::{
    error::unavailable,
    ranking::{Plan, check_timeout, text_syntax},
    services::Services,
};

/// The earlier release whose reading of the text applies, if `at` names a commit from before the upgrade.
pub(super) async fn release_that_reads(
    services: &Services,
    request: &SearchRequest,
    deadline: Instant,
) -> Result<Option<Release>, ApiError> {
    let (Some(text), Some(at)) = (&request.text, request.at) else { return Ok(None) };
    let known = &services.views.last_earlier_commit;
    if known.get().is_none() {
        // Most texts have one reading, and need not wait for a log that may be electing a leader.
        let syntax = text_syntax(request.syntax);
        let has_two_readings = || {
            request.plurals
                || request.passages.is_some()
                || request.ranking == Some(Ranking::Legal)
                || text.contains([':', '(', '#'])
                || Query::parse_as(text, syntax, Some(Release::Fourth)) != Query::parse(text, syntax)
                || EarlierQuery::parse(text, syntax, Release::Third).is_ok_and(|it| it.is_outdated)
        };
        if text.len() <= INLINE_TEXT_BYTES && !has_two_readings() {
            return Ok(None);
        }
        let last = Box::pin(services.log.last_earlier_commit(deadline)).await.map_err(|refusal| {
            unavailable(format!(
                "the log could not say which release made `at` ({refusal}); try again, and see /v1/status"
            ))
        })?;
        known.get_or_init(|| last);
    }
    Ok(match known.get() {
        Some(last) if at.keyword <= last.third => Some(Release::Third),
        Some(last) if at.keyword <= last.fourth => Some(Release::Fourth),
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
