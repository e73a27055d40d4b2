//! The real network.

use std::{io, net::SocketAddr};

use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::{Listener, Network, Stream};

/// Room for every node of a large cluster to connect at once. The kernel may allow less.
const BACKLOG: u32 = 4096;

pub struct TcpNetwork;

impl Network for TcpNetwork {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let explain = |error: io::Error| {
                io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
            };
            Ok(Box::new(bind(address).await.map_err(explain)?) as Box<dyn Listener>)
        })
    }

    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async move { Ok(lookup_host(address).await?.map(|found| found.to_string()).collect()) })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move { prepare(TcpStream::connect(address).await?) })
    }
}

struct Bound {
    listener: TcpListener,
    address: SocketAddr,
}

async fn bind(address: &str) -> io::Result<Bound> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A restarted node takes its port back while its old connections linger.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let listener = socket.listen(BACKLOG)?;
    Ok(Bound { address: listener.local_addr()?, listener })
}

impl Listener for Bound {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { prepare(self.listener.accept().await?.0) })
    }

    fn address(&self) -> String {
        self.address.to_string()
    }

    fn is_loopback(&self) -> bool {
        self.address.ip().to_canonical().is_loopback()
    }
}

/// Callers gather their own writes, so the kernel must not delay them further.
fn prepare(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}
