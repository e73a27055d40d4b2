//! The routes for the roles of fields.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    routing::get,
};
use tidemark_api as api;
use tidemark_core::Index;
use tracing::Instrument;

use super::service::{Answer, Service, Shared, caller, done};
use crate::keys::Role;

pub fn routes() -> Router<Arc<Service>> {
    Router::new().route("/v1/fields", get(field_roles).post(change_field_roles))
}

/// Names the searchable fields, and those that have a case's title, citations and date.
#[utoipa::path(
    get, path = "/v1/fields", responses((status = 200, description = "The roles", body = api::FieldRoles))
)]
async fn field_roles(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[Role::Search, Role::Admin])?;
    done(&service.gateway.field_roles().await?)
}

/// Gives roles to other fields, from the next keyword commit on. Earlier commits keep the roles that they had.
#[utoipa::path(
    post, path = "/v1/fields", request_body = api::FieldRolesRequest,
    responses((status = 200, description = "The roles after the change", body = api::FieldRoles))
)]
async fn change_field_roles(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Admin).await?;
    let roles: api::FieldRolesRequest = service.parse(body).await?;
    let landing = api::Landing { session: roles.session, land_within: roles.land_within };
    let change = service
        .gateway
        .within(Index::Keyword, landing, async |gateway| gateway.change_field_roles(roles).await);
    done(&change.instrument(caller(&key)).await?)
}
