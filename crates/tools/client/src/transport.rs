//! Requests, and failover between gateways.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, StatusCode, Uri, header, header::HeaderValue};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tidemark_api::ErrorBody;
use tidemark_core::{Commit, Index, PerIndex};
use tokio::time::Instant;

use crate::{
    ClientOptions, Error,
    clock::CommitTimes,
    connections::{Connections, tls_config},
    copies::CopyBudget,
    liveness::Liveness,
    speed::{Speed, choose},
    stamps::Stamps,
};

/// Long enough for the largest batch on a slow link.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(70);
/// Bounds the probes in flight.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A change that is sent twice may be saved twice, so its gateway gets longer to speak.
const CHANGE_PATIENCE: Duration = Duration::from_millis(250);
/// A probe may have to wait behind the request's body, on a link as slow as this.
const SLOW_LINK_BYTES_PER_MS: usize = 5000;

/// A request with its body encoded, so that sending it again costs nothing.
#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    /// From the first slash, with any query string.
    pub path: String,
    pub body: Bytes,
    /// For each gateway tried.
    pub timeout: Duration,
    /// It may go to a second gateway after it may have reached the first.
    pub repeatable: bool,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self { method, path: path.into(), body: Bytes::new(), timeout: DEFAULT_TIMEOUT, repeatable: true }
    }

    pub fn post(path: impl Into<String>, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("request bodies have string keys").into();
        Self { body, ..Self::new(Method::POST, path) }
    }
}

pub(crate) struct Gateway {
    url: String,
    connections: Connections,
    liveness: Liveness,
    search_speed: Speed,
    /// Kept apart, since a writer may send no searches, and searches need no disk.
    pub write_speed: Speed,
}

impl Gateway {
    pub fn no_answer(&self, cause: String) -> Error {
        Error::NoAnswer { url: self.url.clone(), cause }
    }

    fn speed_for(&self, request: &Request) -> &Speed {
        if request.is_write() { &self.write_speed } else { &self.search_speed }
    }
}

struct Shared {
    gateways: Vec<Arc<Gateway>>,
    turn: AtomicU64,
    authorization: Option<HeaderValue>,
    commit_times: CommitTimes,
    stamps: PerIndex<Stamps>,
    copy_budget: CopyBudget,
    /// The last commit that an unanswered watermark may land in.
    in_doubt_through: Mutex<PerIndex<Commit>>,
}

/// Clones share their connections.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    timeout: Option<Duration>,
}

impl Client {
    /// A client for one gateway that needs no key.
    pub fn for_url(url: &str) -> Result<Self, Error> {
        Self::new(&ClientOptions::new([url]))
    }

    pub fn new(options: &ClientOptions) -> Result<Self, Error> {
        let tls = tls_config(options, options.urls.iter().any(|url| url.trim().starts_with("https:")))?;
        let gateways = options.urls.iter().map(|url| gateway(url, &tls, options.http1));
        let gateways: Vec<_> = gateways.map(|gateway| gateway.map(Arc::new)).collect::<Result<_, _>>()?;
        if gateways.is_empty() {
            return Err(Error::Options("name at least one gateway".into()));
        }
        let authorization = options.key.as_deref().map(bearer).transpose()?;
        let turn = AtomicU64::new(rand::random());
        Ok(Self {
            shared: Arc::new(Shared {
                gateways,
                turn,
                authorization,
                commit_times: CommitTimes::default(),
                stamps: PerIndex::default(),
                copy_budget: CopyBudget::default(),
                in_doubt_through: Mutex::default(),
            }),
            timeout: None,
        })
    }

    /// The same client, waiting no longer than `timeout` for any one gateway.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), timeout: Some(timeout) }
    }

    pub(crate) fn commit_times(&self) -> &CommitTimes {
        &self.shared.commit_times
    }

    pub(crate) fn stamps(&self, index: Index) -> &Stamps {
        &self.shared.stamps[index]
    }

    pub(crate) fn copy_budget(&self) -> &CopyBudget {
        &self.shared.copy_budget
    }

    pub(crate) fn in_doubt_through(&self) -> &Mutex<PerIndex<Commit>> {
        &self.shared.in_doubt_through
    }

    /// Sends a request and parses the JSON of its answer.
    pub async fn call<T: DeserializeOwned>(&self, request: &Request) -> Result<T, Error> {
        self.call_counting(request, &mut 0).await
    }

    /// As [`Client::call`], and adds the attempts of unknown outcome to `unknown`.
    pub(crate) async fn call_counting<T: DeserializeOwned>(
        &self,
        request: &Request,
        unknown: &mut u32,
    ) -> Result<T, Error> {
        parse(self.fail_over(request, unknown).await?)
    }

    /// Sends a request and returns the body of a successful answer.
    pub async fn send(&self, request: &Request) -> Result<Bytes, Error> {
        Ok(self.fail_over(request, &mut 0).await?.1)
    }

    async fn fail_over(&self, request: &Request, unknown: &mut u32) -> Result<(&Gateway, Bytes), Error> {
        self.fail_over_with(request, unknown, |gateway| self.attempt(gateway, request)).await
    }

    /// Tries each gateway in turn. One that falls silent is left for the next, and waited for in full only once
    /// the others have failed. An attempt of unknown outcome is never hidden behind a later
    /// refusal, which the caller would take to mean "not saved".
    pub(crate) async fn fail_over_with<'a, F: Future<Output = Result<Bytes, Error>>>(
        &'a self,
        request: &Request,
        unknown: &mut u32,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> Result<(&'a Gateway, Bytes), Error> {
        let mut failure: Option<Error> = None;
        let (mut line, mut live) = self.line(request);
        while let Some(gateway) = line.pop_front() {
            live = live.saturating_sub(1);
            let error = tokio::select! {
                biased;
                outcome = attempt(gateway) => match outcome {
                    Ok(body) => return Ok((gateway, body)),
                    Err(error) => error,
                },
                error = self.silence(gateway, request), if request.repeatable && live > 0 => {
                    line.push_back(gateway);
                    error
                }
            };
            if matches!(error, Error::Unreachable { .. } | Error::NoAnswer { .. }) {
                gateway.liveness.avoid();
            }
            *unknown += u32::from(error.outcome_unknown());
            let go_on = error.is_local() && (request.repeatable || !error.outcome_unknown());
            let says_less = |earlier: &Error| {
                matches!(error, Error::Unreachable { .. })
                    || request.changes_state() && earlier.outcome_unknown() && !error.outcome_unknown()
            };
            failure = Some(failure.filter(says_less).unwrap_or(error));
            if !go_on {
                break;
            }
        }
        Err(failure.expect("there is at least one gateway"))
    }

    /// Every gateway: those that answered lately first, taking turns at the front by their speed. Also how many those are.
    fn line(&self, request: &Request) -> (VecDeque<&Arc<Gateway>>, usize) {
        let (mut line, avoided): (Vec<_>, Vec<_>) = (self.shared.gateways.iter()).partition(|gateway| {
            self.shared.gateways.len() == 1 || !gateway.liveness.is_avoided(|| self.probe(gateway))
        });
        let turn = self.shared.turn.fetch_add(1, Ordering::Relaxed);
        let first = choose(line.iter().map(|gateway| gateway.speed_for(request)), turn);
        line.rotate_left(first);
        let live = line.len();
        (line.into_iter().chain(avoided).collect(), live)
    }

    pub(crate) fn quickest_writer_but(&self, slow: &Gateway) -> Option<&Gateway> {
        let others = self.shared.gateways.iter().filter(|it| !std::ptr::eq(&***it, slow));
        let live = others.filter(|it| !it.liveness.is_avoided(|| self.probe(it)));
        live.min_by_key(|it| (it.write_speed.is_shunned(), it.write_speed.typical())).map(Arc::as_ref)
    }

    async fn silence(&self, gateway: &Arc<Gateway>, request: &Request) -> Error {
        let least =
            request.sending_time() + if request.changes_state() { CHANGE_PATIENCE } else { Duration::ZERO };
        gateway.liveness.silence(least, || self.probe(gateway)).await;
        gateway.no_answer("it fell silent".into())
    }

    /// Any answer will do, and [`Self::exchange`] notes it.
    fn probe(&self, gateway: &Arc<Gateway>) {
        let (client, gateway) = (self.clone(), gateway.clone());
        let request = Request { timeout: PROBE_TIMEOUT, ..Request::new(Method::GET, "/readyz") };
        tokio::spawn(async move { client.attempt(&gateway, &request).await });
    }

    pub(crate) async fn attempt(&self, gateway: &Gateway, request: &Request) -> Result<Bytes, Error> {
        let timeout = self.timeout.map_or(request.timeout, |timeout| timeout.min(request.timeout));
        tokio::time::timeout(timeout, self.exchange(gateway, request))
            .await
            .unwrap_or_else(|_| Err(gateway.no_answer(format!("waited {timeout:?}"))))
    }

    async fn exchange(&self, gateway: &Gateway, request: &Request) -> Result<Bytes, Error> {
        let url = || gateway.url.clone();
        let mut head = hyper::Request::builder()
            .method(&request.method)
            .uri([gateway.url.as_str(), &request.path].concat())
            .header(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(authorization) = &self.shared.authorization {
            head = head.header(header::AUTHORIZATION, authorization);
        }
        let message = (head.body(Full::new(request.body.clone())))
            .map_err(|error| Error::Options(format!("cannot form the request: {error}")))?;
        let asked = Instant::now();
        let response =
            gateway.connections.request(message).await.map_err(|error| match error.is_connect() {
                true => Error::Unreachable { url: url(), cause: root_cause(&error) },
                false => Error::NoAnswer { url: url(), cause: root_cause(&error) },
            })?;
        gateway.liveness.note_answer(asked);
        let (head, body) = response.into_parts();
        let body =
            body.collect().await.map_err(|error| Error::NoAnswer { url: url(), cause: root_cause(&error) });
        let body = body?.to_bytes();
        if head.status.is_success() {
            if request.is_search() || request.is_write() {
                gateway.speed_for(request).note(asked.elapsed());
            }
            return Ok(body);
        }
        if request.is_search() && head.status == StatusCode::TOO_MANY_REQUESTS {
            gateway.search_speed.note_shed();
        }
        let status = head.status.as_u16();
        let seconds =
            head.headers.get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        Err(match serde_json::from_slice::<ErrorBody>(&body) {
            Ok(ErrorBody { error }) => {
                Error::Refused { status, error, retry_after: seconds.map(Duration::from_secs) }
            }
            Err(_) => {
                let cause = format!("{:?}", String::from_utf8_lossy(&body[..body.len().min(200)]));
                Error::Unexpected { url: url(), status, cause }
            }
        })
    }
}

impl Request {
    fn is_search(&self) -> bool {
        self.path.ends_with("/search")
    }

    fn is_write(&self) -> bool {
        self.path.ends_with("/write")
    }

    pub(crate) fn sending_time(&self) -> Duration {
        Duration::from_millis((self.body.len() / SLOW_LINK_BYTES_PER_MS) as u64)
    }

    fn changes_state(&self) -> bool {
        self.method != Method::GET && !self.is_search() && !self.path.ends_with("/read")
    }
}

pub(crate) fn parse<T: DeserializeOwned>((gateway, body): (&Gateway, Bytes)) -> Result<T, Error> {
    serde_json::from_slice(&body).map_err(|error| Error::Unexpected {
        url: gateway.url.clone(),
        status: 200,
        cause: error.to_string(),
    })
}

fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

fn gateway(url: &str, tls: &rustls::ClientConfig, http1: bool) -> Result<Gateway, Error> {
    let url = url.trim().trim_end_matches('/');
    match url.parse::<Uri>() {
        Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) => {
            let connections = Connections::new(tls.clone(), url.starts_with("https:") && !http1);
            Ok(Gateway {
                url: url.into(),
                connections,
                liveness: Liveness::default(),
                search_speed: Speed::default(),
                write_speed: Speed::default(),
            })
        }
        _ => Err(Error::Options(format!("{url:?} is not a gateway's URL, such as http://127.0.0.1:7400"))),
    }
}

fn bearer(key: &str) -> Result<HeaderValue, Error> {
    let mut value = HeaderValue::try_from(format!("Bearer {}", key.trim()))
        .map_err(|_| Error::Options("the API key has a character that no key has".into()))?;
    value.set_sensitive(true);
    Ok(value)
}
