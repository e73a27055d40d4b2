//! The route that lists the keyword index's changes.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    routing::post,
};
use tidemark_api as api;

use super::service::{Answer, Service, Shared, to_json};
use crate::caller::Caller;

pub fn routes() -> Router<Arc<Service>> {
    Router::new().route("/v1/indexes/keyword/changes", post(changes))
}

/// Lists the filings whose texts or fields have changed since a commit, whatever the other indexes hold.
#[utoipa::path(
    post, path = "/v1/indexes/keyword/changes", request_body = api::ChangesRequest,
    responses((status = 200, description = "One page", body = api::ChangesResponse))
)]
async fn changes(State(service): Shared, request: Request) -> Answer {
    let (key, changes, _room) = service.query(request).await?;
    service.answer(to_json(&service.gateway.changes(&Caller::of(key), changes).await?))
}
