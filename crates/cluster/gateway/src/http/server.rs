//! The socket, TLS, and the bounds on connections.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use arc_swap::ArcSwap;
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tidemark_rpc::tls::{TlsError, https_acceptor};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::{Access, router};
use crate::{
    Gateway,
    keys::{KeyFileError, Keys},
};

/// Room for every analyst on one gateway. Further connections wait in the kernel's queue.
const MAX_CONNECTIONS: u32 = 16_384;
const BACKLOG: u32 = 4096;
/// Also the most that a request's headers may take.
const BUFFER_BYTES: usize = 128 << 10;
/// Also how long a connection may be idle. It is above the usual clients' own limits, so that they close first.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that takes nothing of its answer for this long is cut off.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// Accepting fails while the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long requests in flight get to finish when the gateway stops.
const STOP_GRACE: Duration = Duration::from_secs(3);
const KEY_RELOAD: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Config {
    /// `HOST:PORT`
    pub address: String,
    /// The file of API keys. Without one, the address must be on loopback.
    pub keys: Option<PathBuf>,
    pub tls: Option<Tls>,
}

/// PEM files.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The server's certificate, and then any that lead to its root.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("cannot listen for HTTP on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("{0} can be reached from other machines, so the gateway needs API keys; give it a key file")]
    NeedsKeys(SocketAddr),
    #[error(transparent)]
    Keys(#[from] KeyFileError),
    #[error("cannot read {}: {source}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot serve HTTPS: {0}")]
    Tls(#[from] TlsError),
}

/// A bound socket. Binding comes first, so that a mistake in the settings is reported at once.
pub struct Server {
    listener: TcpListener,
    access: Access,
    key_file: Option<PathBuf>,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub async fn bind(config: Config) -> Result<Self, ServerError> {
        let cannot_listen = |source| ServerError::Listen { address: config.address.clone(), source };
        let addresses = tokio::net::lookup_host(&config.address).await.map_err(cannot_listen)?;
        let address = addresses.min().ok_or_else(|| cannot_listen(io::ErrorKind::AddrNotAvailable.into()))?;
        let access = match &config.keys {
            Some(path) => Access::keys(Keys::load(path)?),
            None if address.ip().is_loopback() => Access::Loopback,
            None => return Err(ServerError::NeedsKeys(address)),
        };
        let tls = config.tls.as_ref().map(acceptor).transpose()?;
        if tls.is_none() && !address.ip().is_loopback() {
            tracing::warn!(%address, "without TLS, keys and filings cross the network in the clear");
        }
        Ok(Self { listener: listen(address).map_err(cannot_listen)?, access, key_file: config.keys, tls })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.listener.local_addr().expect("the socket is bound")
    }

    /// Serves until `stop` completes, and then lets the requests in flight finish.
    pub async fn serve(self, gateway: Gateway, stop: impl Future<Output = ()>) {
        let (connections, stopping) =
            (Arc::new(Semaphore::new(MAX_CONNECTIONS as usize)), CancellationToken::new());
        let _stop_on_drop = stopping.drop_guard_ref();
        tokio::select! {
            () = self.accept(&gateway, &connections, &stopping) => {}
            () = self.reload_keys(&gateway) => {}
            () = stop => {}
        }
        drop(self);
        stopping.cancel();
        let _ = timeout(STOP_GRACE, connections.acquire_many(MAX_CONNECTIONS)).await;
    }

    async fn accept(&self, gateway: &Gateway, connections: &Arc<Semaphore>, stopping: &CancellationToken) {
        let router = router(gateway.clone(), self.access.clone());
        while let Ok(permit) = connections.clone().acquire_owned().await {
            match self.listener.accept().await {
                Ok((socket, _)) => {
                    let connection =
                        connect(socket, self.tls.clone(), router.clone(), stopping.child_token());
                    tokio::spawn(async move {
                        connection.await;
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn reload_keys(&self, gateway: &Gateway) {
        let (Some(path), Access::Keys(keys)) = (&self.key_file, &self.access) else {
            return std::future::pending().await;
        };
        let mut failing = false;
        loop {
            sleep(KEY_RELOAD).await;
            let (path, keys) = (path.clone(), keys.clone());
            let outcome =
                gateway.env().run(tidemark_env::Lane::Background, move || reload(&path, &keys)).await;
            if let (Err(error), false) = (&outcome, failing) {
                tracing::error!(%error, "the API keys stay as they were");
            }
            failing = outcome.is_err();
        }
    }
}

fn reload(path: &Path, keys: &ArcSwap<Keys>) -> Result<(), KeyFileError> {
    let loaded = Keys::load(path)?;
    if loaded != **keys.load() {
        tracing::info!(target: "audit", keys = loaded.iter().count(), "the API keys changed");
        keys.store(Arc::new(loaded));
    }
    Ok(())
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn acceptor(tls: &Tls) -> Result<TlsAcceptor, ServerError> {
    let read = |path: &PathBuf| {
        std::fs::read(path).map_err(|source| ServerError::Read { path: path.clone(), source })
    };
    Ok(https_acceptor(&read(&tls.certificate)?, &read(&tls.key)?)?)
}

async fn connect(socket: TcpStream, tls: Option<TlsAcceptor>, router: Router, stopping: CancellationToken) {
    let _ = socket.set_nodelay(true);
    let mut socket = TimeoutWriter::new(socket);
    socket.set_timeout(Some(WRITE_TIMEOUT));
    let socket = Box::pin(socket);
    match tls {
        None => converse(socket, router, stopping).await,
        Some(tls) => {
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await {
                Box::pin(converse(stream, router, stopping)).await;
            }
        }
    }
}

/// Hyper drops a handler's future when its client hangs up, which stops the work.
async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, stopping: CancellationToken) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    let mut connection = std::pin::pin!(connection);
    if stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = timeout(STOP_GRACE, connection).await;
    }
}
