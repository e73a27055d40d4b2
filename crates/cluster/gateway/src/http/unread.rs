//! Refuses options that a call would not read. Dropping one such as `dry_run` in silence can do lasting harm.

use axum::{body::Body, extract::Request, http::Method};
use tidemark_api::{ApiError, parse_request};

use super::body::{Budget, refuse};

/// Their handlers refuse the names that they don't know.
const GETS_WITH_OPTIONS: &[&str] = &[
    "/v1/documents/{*id}",
    "/v1/doubts",
    "/v1/indexes/{index}/missing",
    "/v1/indexes/{index}/stamp",
    "/v1/seals",
];
const DELETES_WITH_OPTIONS: &[&str] =
    &["/v1/indexes/{index}/waiver", "/v1/indexes/{index}/writers/{*name}", "/v1/seal-rules/{id}"];
const POSTS_WITHOUT_BODY: &[&str] = &["/v1/nodes/{address}/drain", "/v1/seal-orders/sweep"];
/// Room enough to name the option that is refused.
const MAX_UNREAD_BYTES: usize = 4 << 10;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct NoOptions {}

/// Passes on a request for `route`, unless it has options in a place where that route reads none.
pub async fn check(route: &str, request: Request, budget: &Budget) -> Result<Request, ApiError> {
    // Probes and browsers add options of their own to the other addresses.
    if !route.starts_with("/v1/") {
        return Ok(request);
    }
    let is_post = request.method() == Method::POST;
    let reads_body = is_post && !POSTS_WITHOUT_BODY.contains(&route);
    let reads_address =
        !is_post && (GETS_WITH_OPTIONS.contains(&route) || DELETES_WITH_OPTIONS.contains(&route));

    let options = request.uri().query().unwrap_or_default();
    if let Some(name) = options.split(['&', '=']).find(|name| !name.is_empty() && !reads_address) {
        let remedy = if reads_body { "put them in the JSON body" } else { "it has none" };
        let message = format!("the address has `{name}`, but this call reads no options there; {remedy}");
        return Err(refuse(request, ApiError::invalid(message)).await);
    }
    if reads_body {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    let body = budget.read(&mut Request::from_parts(head.clone(), body), MAX_UNREAD_BYTES).await?;
    if !body.is_empty() {
        let NoOptions {} = parse_request(&body)?;
    }
    Ok(Request::from_parts(head, Body::empty()))
}
