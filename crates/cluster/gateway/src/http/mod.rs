//! The API over HTTP. Nothing here decides an answer; that is [`Gateway`]'s work.

mod access;
mod body;
mod connection;
mod console;
mod routes;
mod seals;
mod server;

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Body,
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use tidemark_api::{ApiError, ErrorBody, ErrorCode};
use tidemark_core::PerIndex;
use tokio::{sync::Semaphore, time::Instant};

pub use access::Access;
use body::Budget;
pub use server::{Config, Server, ServerError, Tls};

use crate::{
    Gateway,
    error::{not_found, overloaded},
};

/// Each may gather up to 128 MiB before it can be counted against a budget.
const MAX_BULK_READS: usize = 16;

/// Two for every connection. HTTP/2 would otherwise allow a thousand.
const MAX_REQUESTS: usize = 32_768;

/// What the handlers share.
struct Service {
    gateway: Gateway,
    access: Access,
    /// One for each index, so that a flood of writes to one holds up no other.
    write_bodies: PerIndex<Budget>,
    other_bodies: Budget,
    answers: Budget,
    bulk_reads: Semaphore,
    requests: Semaphore,
}

/// All the routes, for [`Server`] or for a test to call without a socket.
pub fn router(gateway: Gateway, access: Access) -> Router {
    let service = Arc::new(Service {
        gateway,
        access,
        write_bodies: PerIndex::default(),
        other_bodies: Budget::default(),
        answers: Budget::default(),
        bulk_reads: Semaphore::new(MAX_BULK_READS),
        requests: Semaphore::new(MAX_REQUESTS),
    });
    let unknown = async || Refused(not_found("there is no such route; /openapi.json lists them"));
    routes::all()
        .fallback(unknown)
        .layer(middleware::from_fn_with_state(service.clone(), around))
        .with_state(service)
}

/// An [`ApiError`] as a response.
struct Refused(ApiError);

impl From<ApiError> for Refused {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(code.http_status()).expect("every code has a valid status");
        let mut response = (status, Json(ErrorBody { error: self.0 })).into_response();
        response.extensions_mut().insert(code);
        let advice = match status {
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, "Bearer")),
            StatusCode::TOO_MANY_REQUESTS => Some((header::RETRY_AFTER, "1")),
            _ => None,
        };
        response.headers_mut().extend(advice.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}

/// What every request goes through.
async fn around(State(service): State<Arc<Service>>, request: Request, next: Next) -> Response {
    let started = Instant::now();
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("unknown", MatchedPath::as_str);
    let admitted = (service.access.check_source(request.headers(), request.uri()))
        .and_then(|()| service.requests.try_acquire().map_err(|_| overloaded("too many requests are open")));
    let mut response = match admitted {
        Ok(_permit) => next.run(request).await,
        Err(error) => Refused(error).into_response(),
    };
    if response.status().is_client_error() && response.extensions().get::<ErrorCode>().is_none() {
        response = in_api_shape(response).await;
    }
    // A cached answer could show a filing that has been sealed since.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    service.gateway.counters().note_request(route, response.extensions().get().copied(), started.elapsed());
    response
}

/// Rewrites one of axum's own refusals, such as for a wrong method or a bad query string.
async fn in_api_shape(response: Response) -> Response {
    let (parts, body): (_, Body) = response.into_parts();
    let text = axum::body::to_bytes(body, 1024).await.unwrap_or_default();
    let message = match parts.status {
        StatusCode::METHOD_NOT_ALLOWED => {
            "this route does not take that method; see the `Allow` header".into()
        }
        _ if text.is_empty() => "the address is malformed".into(),
        _ => String::from_utf8_lossy(&text),
    };
    let mut response = Refused(ApiError::invalid(message)).into_response();
    *response.status_mut() = parts.status;
    response
        .headers_mut()
        .extend(parts.headers.get(header::ALLOW).map(|allow| (header::ALLOW, allow.clone())));
    response
}
