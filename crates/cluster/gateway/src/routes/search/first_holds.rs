//! A hold that version 0.1.0 placed keeps that version's snippets: its Cite links repeat a search under the hold.

use std::sync::Arc;

use tidemark_api::ApiError;
use tidemark_wire::log::Owner;

use crate::{error::unavailable, ranking::Plan, services::Services};

/// Only such holds have no owner. There are never more of them, so a gateway asks for them once.
pub(super) async fn keep_their_snippets(services: &Services, plan: &mut Plan) -> Result<(), ApiError> {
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
