//! Keeps a request from acting after the time in its [`ACT_BY`] header.
//!
//! A proxy or a frozen gateway may hold a request until long after its sender has got through by another way. The
//! sender waits for that time to pass before it goes on, so the copy can't undo or cover what comes next.

use std::time::Duration;

use axum::{
    extract::{Request, State},
    http::HeaderMap,
    middleware::Next,
};
use tidemark_api::{self as api, ACT_BY, ApiError};
use tidemark_core::Timestamp;
use tokio::time::{Instant, sleep_until};

use super::{
    body::refuse,
    service::{Answer, Service, Shared, done},
};
use crate::error::unavailable;

/// Reads the clock that the `Tidemark-Act-By` header goes by.
#[utoipa::path(get, path = "/v1/clock", responses((status = 200, description = "The time", body = api::Clock)))]
pub async fn clock(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[])?;
    done(&service.gateway.clock().await?)
}

pub async fn enforce(State(service): Shared, request: Request, next: Next) -> Answer {
    let deadline = match deadline(&service, request.headers()).await {
        Ok(Some(deadline)) => deadline,
        Ok(None) => return Ok(next.run(request).await),
        Err(error) => return Err(refuse(request, error).await.into()),
    };
    // The handler is dropped, since it may wait for its body or for the log long after it was let in.
    tokio::select! {
        biased;
        () = sleep_until(deadline) => Err(unavailable(
            "the call did not end by its `Tidemark-Act-By` time. It may have been saved; send it again"
        ).into()),
        response = next.run(request) => Ok(response),
    }
}

/// The header's time on this gateway's monotonic clock, erring early. It is an error if that has passed.
async fn deadline(service: &Service, headers: &HeaderMap) -> Result<Option<Instant>, ApiError> {
    let Some(header) = headers.get(ACT_BY) else { return Ok(None) };
    service.check_key(headers)?;
    let act_by: Timestamp = (header.to_str().ok().and_then(|text| text.parse().ok()))
        .ok_or_else(|| ApiError::invalid("`Tidemark-Act-By` must be a time such as GET /v1/clock gives"))?;
    let asked = Instant::now();
    let now = service.gateway.clock().await?.now;
    let deadline = asked + Duration::from_millis(act_by.millis_since(now));
    if deadline <= Instant::now() {
        return Err(unavailable(format!(
            "the call came too late for its `Tidemark-Act-By` time, {act_by}, and did nothing; send it again"
        )));
    }
    Ok(Some(deadline))
}
