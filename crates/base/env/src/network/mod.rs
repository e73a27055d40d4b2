//! Byte streams between nodes.

mod memory;
mod tcp;

use std::io;

use futures::future::BoxFuture;
pub use memory::MemoryNetwork;
pub use tcp::TcpNetwork;
use tokio::io::{AsyncRead, AsyncWrite};

/// Addresses are `HOST:PORT`.
pub trait Network: Send + Sync {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;

    /// The addresses that a name stands for, each of which needs no further look-up.
    fn resolve<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(std::future::ready(Ok(vec![address.to_owned()])))
    }

    /// Has no time limit of its own.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>>;
}

pub trait Listener: Send + Sync {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>>;

    /// The address that was bound, with its real port if 0 was asked for.
    fn address(&self) -> String;

    /// Whether only this machine can connect.
    fn is_loopback(&self) -> bool;
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}
