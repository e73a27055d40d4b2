//! The routes for batches that no log node has.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    routing::{get, post},
};
use tidemark_api as api;
use tracing::Instrument;

use super::service::{Answer, Service, Shared, caller, done, to_json};
use crate::keys::Role;

pub fn routes() -> Router<Arc<Service>> {
    Router::new()
        .route("/v1/lost-batches", get(lost_batches))
        .route("/v1/lost-batches/give-up", post(give_up_batches))
}

/// Lists the batches of puts that the log still needs, and that no running log node has.
#[utoipa::path(
    get, path = "/v1/lost-batches", responses((status = 200, description = "The batches", body = api::LostBatches))
)]
async fn lost_batches(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    service.answer(to_json(&service.gateway.lost_batches().await?))
}

/// Has the indexes go on without these lost batches, and closes the cluster. Their puts are gone, unless a shard has them.
#[utoipa::path(
    post, path = "/v1/lost-batches/give-up", request_body = api::GiveUpRequest,
    responses((status = 200, description = "What was given up", body = api::GiveUpResponse))
)]
async fn give_up_batches(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Admin).await?;
    done(&service.gateway.give_up_batches(service.parse(body).await?).instrument(caller(&key)).await?)
}
