//! The route that checks a brief.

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
    Router::new().route("/v1/check", post(check))
}

/// Tests a draft's case citations, with their names, quotations and pages, all at one set of commits.
#[utoipa::path(
    post, path = "/v1/check", request_body = api::CheckRequest,
    responses((status = 200, description = "The findings", body = api::CheckResponse))
)]
async fn check(State(service): Shared, request: Request) -> Answer {
    let (key, draft, _room) = service.query(request).await?;
    service.answer(to_json(&service.gateway.check(&Caller::of(key), draft).await?))
}
