//! The route that tells callers who they are.

use axum::extract::{Request, State};
use serde::Serialize;
use tidemark_core::Timestamp;
use utoipa::ToSchema;

use super::service::{Answer, Shared, done};

#[derive(Serialize, ToSchema)]
struct Me {
    /// A key's name, or a token's `sub`.
    name: String,
    by: Proof,
    roles: Vec<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    expires: Option<Timestamp>,
    /// Whether the caller has a filter. The filter itself would name what it hides.
    walled: bool,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Proof {
    Key,
    Token,
    /// The gateway takes neither.
    Loopback,
}

/// Describes the caller.
#[utoipa::path(get, path = "/v1/me", responses((status = 200, description = "The caller", body = Me)))]
pub(super) async fn me(State(service): Shared, request: Request) -> Answer {
    let key = service.allow(&request, &[])?;
    done(&Me {
        name: key.name.clone(),
        by: match key.is_token() {
            true => Proof::Token,
            false if service.takes_keys() => Proof::Key,
            false => Proof::Loopback,
        },
        roles: key.roles.iter().map(ToString::to_string).collect(),
        expires: key.expires,
        walled: key.filter().is_some(),
    })
}
