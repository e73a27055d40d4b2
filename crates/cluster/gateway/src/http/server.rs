//! The listening socket, and the settings that it needs.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use arc_swap::ArcSwap;
use futures::future::OptionFuture;
use rustix::process::{Resource, getrlimit};
use tidemark_env::reload_forever;
use tidemark_rpc::tls::{TlsError, https_acceptor};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    access::Access,
    connection::{self, Handshakes, STOP_GRACE},
    jwks::{Jwks, Tokens},
    routes::router,
    unsent::Unsent,
};
use crate::{
    gateway::Gateway,
    keys::{KeyFileError, Keys},
};

/// Room for every analyst on one gateway. Further connections wait in the kernel's queue.
const MAX_CONNECTIONS: u32 = 16_384;
const BACKLOG: u32 = 4096;
/// Accepting fails while the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Config {
    /// `HOST:PORT`
    pub address: String,
    /// The file of API keys. With neither it nor `tokens`, the address must be on loopback.
    pub keys: Option<PathBuf>,
    pub tokens: Option<Tokens>,
    pub tls: Option<Tls>,
    /// Whether it may serve beyond loopback without TLS.
    pub plain_http: bool,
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
    #[error(
        "{0} can be reached from other machines, so keys and filings would cross the network in the clear; give \
         --tls-cert and --tls-key, or --plain-http if a proxy ends TLS or the network is private"
    )]
    NeedsTls(SocketAddr),
    #[error(transparent)]
    Keys(#[from] KeyFileError),
    #[error("cannot use --jwks: {0}")]
    Jwks(String),
    #[error("cannot read {}: {source}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot serve HTTPS: {0}")]
    Tls(#[from] TlsError),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// A bound socket. Binding comes first, so that a mistake in the settings is reported at once.
pub struct Server {
    listener: TcpListener,
    access: Access,
    key_file: Option<PathBuf>,
    tls: Option<Handshakes>,
}

impl Server {
    pub async fn bind(config: Config) -> Result<Self, ServerError> {
        let cannot_listen = |source| ServerError::Listen { address: config.address.clone(), source };
        let addresses = tokio::net::lookup_host(&config.address).await.map_err(cannot_listen)?;
        let address = addresses.min().ok_or_else(|| cannot_listen(io::ErrorKind::AddrNotAvailable.into()))?;
        let tokens = OptionFuture::from(config.tokens.map(Jwks::open)).await;
        let tokens = tokens.transpose().map_err(ServerError::Jwks)?;
        let access = match (config.keys.as_deref().map(Keys::load).transpose()?, tokens) {
            (None, None) if address.ip().is_loopback() => Access::Loopback,
            (None, None) => return Err(ServerError::NeedsKeys(address)),
            (keys, tokens) => Access::Keys(Arc::new(ArcSwap::from_pointee(keys.unwrap_or_default())), tokens),
        };
        let tls = config.tls.as_ref().map(handshakes).transpose()?;
        if tls.is_none() && !address.ip().is_loopback() {
            if !config.plain_http {
                return Err(ServerError::NeedsTls(address));
            }
            tracing::warn!(%address, "without TLS, keys and filings cross the network in the clear");
        }
        Ok(Self { listener: listen(address).map_err(cannot_listen)?, access, key_file: config.keys, tls })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.listener.local_addr().expect("the socket is bound")
    }

    /// Serves until `stop` completes, and for `drain` longer while `/readyz` fails, so that a load balancer can turn
    /// away. Then it lets the requests in flight finish.
    pub async fn serve(self, gateway: Gateway, stop: impl Future<Output = ()>, drain: Duration) {
        let stop = async {
            stop.await;
            gateway.drain();
            sleep(drain).await;
        };
        let (connections, stopping) =
            (Arc::new(Semaphore::new(MAX_CONNECTIONS as usize)), CancellationToken::new());
        let _stop_on_drop = stopping.drop_guard_ref();
        tokio::select! {
            () = self.accept(&gateway, &connections, &stopping) => {}
            () = self.reload_keys(&gateway) => {}
            () = self.follow_issuer() => {}
            () = stop => {}
        }
        drop(self);
        stopping.cancel();
        let _ = timeout(STOP_GRACE, connections.acquire_many(MAX_CONNECTIONS)).await;
    }

    async fn accept(&self, gateway: &Gateway, connections: &Arc<Semaphore>, stopping: &CancellationToken) {
        let (router, unsent) = (router(gateway.clone(), self.access.clone()), Unsent::default());
        while let Ok(permit) = connections.clone().acquire_owned().await {
            while MAX_CONNECTIONS as usize - connections.available_permits() > files_for_clients() {
                sleep(ACCEPT_PAUSE).await;
            }
            let handshake = OptionFuture::from(self.tls.as_ref().map(Handshakes::turn)).await;
            match self.listener.accept().await {
                Ok((socket, _)) => {
                    let connection = connection::serve(
                        socket,
                        handshake,
                        router.clone(),
                        unsent.clone(),
                        stopping.child_token(),
                    );
                    gateway.env().spawn(async move {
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

    async fn follow_issuer(&self) {
        match &self.access {
            Access::Keys(_, Some(tokens)) => tokens.follow().await,
            _ => std::future::pending().await,
        }
    }

    async fn reload_keys(&self, gateway: &Gateway) {
        let (Some(path), Access::Keys(keys, _)) = (&self.key_file, &self.access) else {
            return std::future::pending().await;
        };
        let (path, keys) = (path.clone(), keys.clone());
        reload_forever(gateway.env(), "the API keys", move || reload(&path, &keys)).await
    }
}

/// Clients leave a quarter of the process's files, or else idle ones could keep it from reaching a node that restarts.
fn files_for_clients() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| (files - files / 4) as usize)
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

fn handshakes(tls: &Tls) -> Result<Handshakes, ServerError> {
    let read = |path: &PathBuf| {
        std::fs::read(path).map_err(|source| ServerError::Read { path: path.clone(), source })
    };
    Handshakes::start(&https_acceptor(&read(&tls.certificate)?, &read(&tls.key)?)?)
        .map_err(ServerError::Thread)
}
