//! What all handlers share: keys, bounds on bodies, and the shape of answers and refusals.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Json,
    body::Body,
    extract::{ConnectInfo, MatchedPath, Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tidemark_api::{ApiError, ErrorBody, ErrorCode, parse_request};
use tidemark_core::{PerIndex, limits::MAX_BATCH_BYTES};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

use tracing::Span;

use super::{
    access::{Access, authorize},
    body::{Budget, refuse},
    outflow,
    slow_searches::{Allowance, SlowSearches},
    unread,
    unsent::Refusable,
};
use crate::{
    audit,
    error::overloaded,
    gateway::Gateway,
    heavy::off_thread,
    keys::{Key, Role},
    view::READ_TIMEOUT,
};

/// Each may gather up to 128 MiB before it can be counted against a budget.
const MAX_BULK_READS: usize = 16;

/// Two for every connection. HTTP/2 would otherwise allow a thousand.
const MAX_REQUESTS: usize = 32_768;

/// Anyone can cause a refusal, and must not fill the log's disk with them.
const REFUSALS_LOGGED_A_SECOND: u32 = 100;

/// The largest search has 256 token vectors, of perhaps 1,024 numbers each.
const MAX_QUERY_BYTES: usize = 8 << 20;
/// A search keeps about as much as its body had until it is answered.
const MAX_WAITING_QUERY_BYTES: usize = 512 << 20;
/// A larger body is parsed off the threads that serve other requests.
const INLINE_BYTES: usize = 64 << 10;

pub type Shared = State<Arc<Service>>;
pub type Answer = Result<Response, Refused>;

pub struct Service {
    pub gateway: Gateway,
    access: Access,
    /// One for each index, so that a flood of writes to one holds up no other.
    write_bodies: PerIndex<Budget>,
    other_bodies: Budget,
    answers: Budget,
    waiting_query_bytes: Semaphore,
    pub bulk_reads: Semaphore,
    requests: Semaphore,
    pub slow_searches: SlowSearches,
    logged_refusals: Mutex<Allowance>,
}

pub fn json_text(body: Bytes) -> Response {
    let kind = (header::CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    ([kind, (header::CONTENT_LENGTH, body.len().into())], outflow::body(body)).into_response()
}

pub fn to_json(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(4 << 10);
    serde_json::to_writer(&mut bytes, value).expect("an answer is plain data");
    bytes
}

/// For a call that has taken effect, which must not turn into a refusal.
pub fn done(value: &impl Serialize) -> Answer {
    Ok(json_text(to_json(value).into()))
}

/// Names the caller in the audit log.
pub fn caller(key: &Key) -> Span {
    match key.is_token() {
        true => tracing::info_span!(target: "audit", "caller", token = %key.in_logs().1),
        false => tracing::info_span!(target: "audit", "caller", key = %key.name),
    }
}

impl Service {
    pub fn new(gateway: Gateway, access: Access) -> Self {
        Self {
            slow_searches: SlowSearches::new(gateway.counters().clone()),
            logged_refusals: Mutex::new(Allowance::new(REFUSALS_LOGGED_A_SECOND)),
            gateway,
            access,
            write_bodies: PerIndex::default(),
            other_bodies: Budget::default(),
            answers: Budget::default(),
            waiting_query_bytes: Semaphore::new(MAX_WAITING_QUERY_BYTES),
            bulk_reads: Semaphore::new(MAX_BULK_READS),
            requests: Semaphore::new(MAX_REQUESTS),
        }
    }

    pub fn allow(&self, request: &Request, roles: &[Role]) -> Result<Arc<Key>, ApiError> {
        let key = self.check_key(request, roles)?;
        self.gateway.counters().count_request_of(key.in_metrics());
        if roles == [Role::Admin] && request.method() == Method::GET {
            caller(&key).in_scope(|| audit::admin_read(request.uri().path()));
        }
        Ok(key)
    }

    fn check_key(&self, request: &Request, roles: &[Role]) -> Result<Arc<Key>, ApiError> {
        let now = self.gateway.env().now();
        let key =
            self.access.identify(request.headers(), now).inspect_err(|it| self.log_refusal(request, it))?;
        authorize(&key, roles, now)
            .inspect_err(|it| caller(&key).in_scope(|| self.log_refusal(request, it)))?;
        Ok(key)
    }

    pub fn takes_keys(&self) -> bool {
        matches!(self.access, Access::Keys(..))
    }

    /// It names the route and not the path, which may have a filing's id.
    fn log_refusal(&self, request: &Request, error: &ApiError) {
        let Some(skipped) = self.logged_refusals.lock().take(Instant::now()) else { return };
        let route = request.extensions().get::<MatchedPath>().map_or("unknown", MatchedPath::as_str);
        let peer = request.extensions().get::<ConnectInfo<SocketAddr>>();
        let peer = peer.map_or("an unknown address".into(), |ConnectInfo(peer)| peer.ip().to_string());
        audit::refusal(&format!("{} {route} from {peer}", request.method()), error, skipped);
    }

    /// Checks the key before it keeps any of the body. A body can take hours, so the key is checked again after it.
    pub async fn body(&self, request: Request, role: Role) -> Result<(Arc<Key>, Bytes), ApiError> {
        self.body_for(request, &[role]).await
    }

    pub async fn body_for_any_key(&self, request: Request) -> Result<(Arc<Key>, Bytes), ApiError> {
        self.body_for(request, &[]).await
    }

    async fn body_for(&self, mut request: Request, roles: &[Role]) -> Result<(Arc<Key>, Bytes), ApiError> {
        let (budget, limit) = match *roles {
            [Role::Write(index)] => (&self.write_bodies[index], MAX_BATCH_BYTES),
            _ => (&self.other_bodies, MAX_QUERY_BYTES),
        };
        if let Err(error) = self.allow(&request, roles) {
            return Err(refuse(request, error).await);
        }
        let body = budget.read(&mut request, limit).await?;
        Ok((self.check_key(&request, roles)?, body))
    }

    /// The permit is to be kept until the query is answered.
    pub async fn query<T: DeserializeOwned + Send + 'static>(
        &self,
        request: Request,
    ) -> Result<(Arc<Key>, T, SemaphorePermit<'_>), ApiError> {
        let (key, body) = self.body(request, Role::Search).await?;
        let room = self.room_to_wait(&body)?;
        Ok((key, self.parse(body).await?, room))
    }

    pub fn room_to_wait(&self, body: &[u8]) -> Result<SemaphorePermit<'_>, ApiError> {
        let room = self.waiting_query_bytes.try_acquire_many(body.len() as u32);
        room.map_err(|_| overloaded("too many large searches are waiting"))
    }

    pub async fn parse<T: DeserializeOwned + Send + 'static>(&self, body: Bytes) -> Result<T, ApiError> {
        match body.len() {
            ..=INLINE_BYTES => parse_request(&body),
            _ => self.off_thread(move || parse_request(&body)).await?,
        }
    }

    /// For work that no `timeout_ms` covers.
    pub async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        off_thread(self.gateway.env(), Instant::now() + READ_TIMEOUT, work).await
    }

    pub fn answer(&self, json: Vec<u8>) -> Answer {
        let mut answer = json_text(self.answers.hold(json)?);
        answer.extensions_mut().insert(Refusable);
        Ok(answer)
    }
}

/// An [`ApiError`] as a response.
pub struct Refused(pub ApiError);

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
pub async fn around(State(service): State<Arc<Service>>, request: Request, next: Next) -> Response {
    let started = Instant::now();
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("unknown", MatchedPath::as_str);
    let admitted = (service.access.check_source(request.headers(), request.uri()))
        .and_then(|()| service.requests.try_acquire().map_err(|_| overloaded("too many requests are open")));
    let mut response = match admitted {
        Ok(_permit) => match unread::check(route, request, &service.other_bodies).await {
            Ok(request) => next.run(request).await,
            Err(error) => Refused(error).into_response(),
        },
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
