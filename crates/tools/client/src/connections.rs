//! The connections to one gateway.
//!
//! HTTP/1.1 takes a connection for each request in flight, so a slow gateway is sent new connections just when it
//! can least afford their handshakes. Over TLS, requests therefore share a few HTTP/2 connections, and in any case
//! only a few connections are being opened at once. Large bodies have connections of their own.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Request, Response, Uri,
    body::{Body, Incoming},
};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::{sync::Semaphore, time::timeout};
use tower_service::Service;

use crate::{ClientOptions, Error};

/// One task serves each, so one alone would cap a client at one core. More would share fewer packets.
const HTTP2_CONNECTIONS: usize = 2;
/// One TCP connection carries only its window for each round trip, and a busy machine's round trips are long. So
/// large bodies spread over up to this many more, which also keeps searches from waiting behind them.
const UPLOAD_CONNECTIONS: usize = 8;
const UPLOAD_BYTES: u64 = 64 << 10;
const MAX_OPENING: usize = 8;
const TCP_TIMEOUT: Duration = Duration::from_secs(2);
/// For the wait for a turn, TCP and TLS together.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than a gateway's own limit, so that a request seldom meets a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A silent HTTP/2 connection is pinged after this long, and replaced after as long again.
const PING_INTERVAL: Duration = Duration::from_secs(4);

tokio::task_local! {
    /// Set while a request is waiting. Once another connection has served it, the pool goes on opening its
    /// connection in a task of its own.
    static WANTED: ();
}

type Pool = legacy::Client<Opener, Full<Bytes>>;

pub(crate) struct Connections {
    /// A pool keeps any number of HTTP/1.1 connections, but only one of HTTP/2.
    pools: Vec<Pool>,
    /// Each request holds a reference, so their counts tell which is least busy. HTTP/1.1 needs none.
    uploads: Vec<Arc<Pool>>,
    turn: AtomicUsize,
}

impl Connections {
    pub fn new(tls: rustls::ClientConfig, http2: bool) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(TCP_TIMEOUT));
        tcp.enforce_http(false);
        let schemes = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let connector = match http2 {
            true => schemes.enable_http2().wrap_connector(tcp),
            false => schemes.enable_http1().wrap_connector(tcp),
        };
        let opener = Opener { connector, turns: Arc::new(Semaphore::new(MAX_OPENING)) };
        let mut builder = legacy::Client::builder(TokioExecutor::new());
        builder.timer(TokioTimer::new()).pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIMEOUT);
        builder
            .http2_only(http2)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_INTERVAL);
        let pools = |count| (0..count).map(|_| builder.build(opener.clone()));
        let (shared, uploads) = if http2 { (HTTP2_CONNECTIONS, UPLOAD_CONNECTIONS) } else { (1, 0) };
        let uploads = pools(uploads).map(Arc::new).collect();
        Self { pools: pools(shared).collect(), uploads, turn: AtomicUsize::new(0) }
    }

    pub async fn request(&self, request: Request<Full<Bytes>>) -> Result<Response<Incoming>, legacy::Error> {
        let is_upload = request.body().size_hint().lower() >= UPLOAD_BYTES;
        let uploads = if is_upload { &self.uploads[..] } else { &[] };
        let upload = uploads.iter().min_by_key(|pool| Arc::strong_count(pool)).cloned();
        let shared = || &self.pools[self.turn.fetch_add(1, Ordering::Relaxed) % self.pools.len()];
        let pool = upload.as_deref().unwrap_or_else(shared);
        WANTED.scope((), pool.request(request)).await
    }
}

type Connector = HttpsConnector<HttpConnector>;

/// Opens connections a few at a time, and skips those that are no longer wanted when their turn comes.
#[derive(Clone)]
struct Opener {
    connector: Connector,
    turns: Arc<Semaphore>,
}

impl Service<Uri> for Opener {
    type Response = <Connector as Service<Uri>>::Response;
    type Error = <Connector as Service<Uri>>::Error;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Self::Error>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.connector.poll_ready(context)
    }

    fn call(&mut self, gateway: Uri) -> Self::Future {
        let Self { mut connector, turns } = self.clone();
        let open = async move {
            let _turn = turns.acquire().await?;
            WANTED.try_with(|()| ())?;
            connector.call(gateway).await
        };
        Box::pin(async { timeout(OPEN_TIMEOUT, open).await? })
    }
}

pub(crate) fn tls_config(options: &ClientOptions, needed: bool) -> Result<rustls::ClientConfig, Error> {
    let builder =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions");
    let mut roots = rustls::RootCertStore::empty();
    let builder = match &options.ca {
        Some(path) => {
            let certificates =
                CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            let problem = |cause| Error::Options(format!("cannot read certificates from {path:?}: {cause}"));
            roots.add_parsable_certificates(certificates.map_err(|error| problem(error.to_string()))?);
            if roots.is_empty() {
                return Err(problem("it holds none in PEM form".into()));
            }
            builder.with_root_certificates(roots)
        }
        None if needed => builder.with_native_roots().map_err(|error| {
            Error::Options(format!("cannot load the system's certificates ({error}); name some with --ca"))
        })?,
        None => builder.with_root_certificates(roots),
    };
    Ok(builder.with_no_client_auth())
}
