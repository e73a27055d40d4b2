//! The routes for erasing sealed content.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    routing::{get, post},
};
use tidemark_api as api;
use tidemark_core::Index;
use tracing::Instrument;

use super::service::{Answer, Service, Shared, caller, done, to_json};
use crate::keys::Role;

pub fn routes() -> Router<Arc<Service>> {
    Router::new()
        .route("/v1/erasures", post(erase))
        .route("/v1/erasures/latest", get(erasure))
        .route("/v1/erasures/holds", get(holds_to_erase))
}

/// Begins to erase all that is sealed from every node's files, and ends the holds that keep any of it.
#[utoipa::path(
    post, path = "/v1/erasures", request_body = Option<api::Landing>,
    responses((status = 200, description = "It has begun", body = api::Erasure))
)]
async fn erase(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Admin).await?;
    let landing = if body.is_empty() { api::Landing::default() } else { service.parse(body).await? };
    let erase = service.gateway.within(Index::Keyword, landing, async |gateway| gateway.erase().await);
    done(&erase.instrument(caller(&key)).await?)
}

/// Reports on the latest erasure, and on each node.
#[utoipa::path(
    get, path = "/v1/erasures/latest", responses((status = 200, description = "The erasure", body = api::Erasure))
)]
async fn erasure(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    service.answer(to_json(&service.gateway.erasure().await?))
}

/// Lists the holds that an erasure would end if it began now.
#[utoipa::path(
    get, path = "/v1/erasures/holds", responses((status = 200, description = "The holds", body = api::HoldsToErase))
)]
async fn holds_to_erase(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    service.answer(to_json(&service.gateway.holds_to_erase().await?))
}
