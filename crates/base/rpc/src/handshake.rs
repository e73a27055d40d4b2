//! What both ends say before the first frame.
//!
//! Each sends a greeting in the clear: `TDMK`, the protocol version and a byte of flags. Its layout never
//! changes, so any two versions can tell that they differ. Levels are no part of it: each frame has its own.
//! TLS follows if the nodes have a key. The flags
//! only make for a clear message: a node with a key never goes on without TLS, whatever the peer claims.

use std::{convert::Infallible, io, time::Duration};

use tidemark_env::{Network, Stream};
use tidemark_wire::PROTOCOL_VERSION;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{
    LinkError, Node,
    tls::{Certificate, Greeted},
};

const MAGIC: [u8; 4] = *b"TDMK";
const HAS_KEY: u8 = 1;

/// A resolver usually gives a silent name server 5 s before it asks the next.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);

/// TCP would repeat a lost SYN ever more slowly. Starting afresh finds a healed network within this time.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Two round trips and a signature, at a peer that a thousand others may be greeting too.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn connect(node: &Node, address: &str) -> Result<Greeted, LinkError> {
    let mut stream = open(&*node.env.network(), address).await?;
    within(HANDSHAKE_TIMEOUT, async {
        greet(node, &mut stream).await?;
        match node.key() {
            Some(key) => Ok(key.connect(stream).await?),
            None => Ok((stream, None)),
        }
    })
    .await
}

/// Tries each of the name's addresses in turn.
async fn open(network: &dyn Network, address: &str) -> Result<Box<dyn Stream>, LinkError> {
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable).into();
    for found in within(LOOKUP_TIMEOUT, async { Ok(network.resolve(address).await?) }).await? {
        match within(CONNECT_TIMEOUT, async { Ok(network.connect(&found).await?) }).await {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

pub(crate) async fn accept(node: &Node, mut stream: Box<dyn Stream>) -> Result<Greeted, LinkError> {
    within(HANDSHAKE_TIMEOUT, async {
        greet(node, &mut stream).await?;
        match node.key() {
            Some(key) => Ok(key.accept(stream).await?),
            None => Ok((stream, None)),
        }
    })
    .await
}

/// Completes once this node's key file has dropped the key that the peer presented.
pub(crate) async fn distrust(node: &Node, peer: Option<Certificate>) -> Result<Infallible, LinkError> {
    let (Some(key), Some(peer)) = (&node.key, peer) else { return std::future::pending().await };
    let _ = key.subscribe().wait_for(|key| !key.trusts(&peer)).await;
    Err(LinkError::Io("the peer's cluster key has been retired".into()))
}

async fn within<T>(
    limit: Duration,
    step: impl Future<Output = Result<T, LinkError>>,
) -> Result<T, LinkError> {
    timeout(limit, step).await.unwrap_or(Err(LinkError::Silent))
}

async fn greet(node: &Node, stream: &mut Box<dyn Stream>) -> Result<(), LinkError> {
    let flags = if node.key.is_some() { HAS_KEY } else { 0 };
    stream.write_all(&[&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &[flags]].concat()).await?;

    let mut greeting = [0; 9];
    stream.read_exact(&mut greeting).await?;
    let [magic @ .., a, b, c, d, flags] = greeting;
    let version = u32::from_le_bytes([a, b, c, d]);
    match (node.key.is_some(), flags & HAS_KEY != 0) {
        _ if magic != MAGIC => Err(LinkError::NotTidemark),
        _ if version != PROTOCOL_VERSION => Err(LinkError::Version(version)),
        (false, true) => Err(LinkError::KeyMissingHere),
        (true, false) => Err(LinkError::KeyMissingThere),
        _ => Ok(()),
    }
}
