//! The real network.

use std::{io, net::SocketAddr};

use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::{Listener, Network, Stream};
use crate::Runtimes;

/// Room for every node of a large cluster to connect at once. The kernel may allow less.
const BACKLOG: u32 = 4096;

#[derive(Clone, Default)]
pub struct TcpNetwork {
    pub(crate) runtimes: Option<Runtimes>,
}

impl Network for TcpNetwork {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let explain = |error: io::Error| {
                io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
            };
            Ok(Box::new(self.bind(address).await.map_err(explain)?) as Box<dyn Listener>)
        })
    }

    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move { Ok(lookup_host(address).await?.map(|found| found.to_string()).collect()) })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { self.prepare(TcpStream::connect(address).await?) })
    }
}

struct Bound {
    network: TcpNetwork,
    listener: TcpListener,
    address: SocketAddr,
}

impl TcpNetwork {
    async fn bind(&self, address: &str) -> io::Result<Bound> {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A restarted node takes its port back while its old connections linger.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(BACKLOG)?;
        Ok(Bound { network: self.clone(), address: listener.local_addr()?, listener })
    }

    fn prepare(&self, mut stream: TcpStream) -> io::Result<Box<dyn Stream>> {
        // Callers gather their own writes, so the kernel must not delay them further.
        stream.set_nodelay(true)?;
        if let Some(runtimes) = &self.runtimes {
            let _narrow = runtimes.narrow().enter();
            stream = TcpStream::from_std(stream.into_std()?)?;
        }
        Ok(Box::new(stream))
    }
}

impl Listener for Bound {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { self.network.prepare(self.listener.accept().await?.0) })
    }

    fn address(&self) -> String {
        self.address.to_string()
    }

    fn is_loopback(&self) -> bool {
        self.address.ip().to_canonical().is_loopback()
    }
}
