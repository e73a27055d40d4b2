//! The route that merges sessions.

use axum::extract::{Request, State};
use serde::{Deserialize, Serialize};
use tidemark_api::Session;
use utoipa::ToSchema;

use super::service::{Answer, Shared, done};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SessionList {
    /// Up to 1,000.
    sessions: Vec<Session>,
}

#[derive(Serialize, ToSchema)]
struct MergedSession {
    session: Session,
}

/// Checks each session, and returns one that asks for all that they do.
#[utoipa::path(
    post, path = "/v1/sessions/merge", request_body = SessionList,
    responses((status = 200, description = "No session names a lost commit", body = MergedSession))
)]
pub(super) async fn merge_sessions(State(service): Shared, request: Request) -> Answer {
    let (_key, body) = service.body_for_any_key(request).await?;
    let _room = service.room_to_wait(&body)?;
    let SessionList { sessions } = service.parse(body).await?;
    done(&MergedSession { session: service.gateway.merge_sessions(&sessions).await? })
}
