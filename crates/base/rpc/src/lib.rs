//! Calls between nodes.
//!
//! A node has one [`Rpc`]. It opens a connection to a peer for each [`Link`] that it uses, and any number of
//! calls share that connection. A call is sent at most once: retrying, and choosing where, is up to the
//! caller. `docs/internals/rpc.md` describes the protocol.

mod client;
mod detour;
mod error;
mod frame;
mod handshake;
mod levels;
mod outbox;
mod router;
mod server;
pub mod tls;
mod traffic;
mod usage;

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    task::{self, Poll},
    time::Duration,
};

use parking_lot::RwLock;
use tidemark_env::{Env, Listener};
use tidemark_wire::{Address, Call, Link, Refusal};
use tokio::{
    sync::watch,
    time::{Instant, Interval, MissedTickBehavior},
};

use client::{Connection, Pending};
pub use detour::{Detoured, Detours};
pub use error::{CallError, LinkError, ListenError};
pub use frame::MAX_MESSAGE_BYTES;
use frame::{ClusterTag, Header, Kind, Message};
pub use router::{Context, PartSender, Router};
pub use tls::ClusterKey;
use traffic::Counters;
pub use traffic::{MethodTraffic, Traffic};
pub use usage::process_usage;

/// How often each end of a connection checks on the other. Silence is counted in ticks, not in time, so a
/// process that was itself paused does not blame its peers on waking.
const TICK: Duration = Duration::from_millis(200);

/// Clones share their connections.
#[derive(Clone)]
pub struct Rpc(Arc<Node>);

struct Node {
    env: Env,
    key: Option<watch::Sender<ClusterKey>>,
    cluster: OnceLock<u128>,
    connections: RwLock<HashMap<(Address, Link), Arc<Connection>>>,
    counters: Counters,
}

impl Rpc {
    /// Without a cluster key: links are in the clear, and the node may listen only on loopback.
    pub fn new(env: Env) -> Self {
        Self::with_key(env, None)
    }

    /// With a key, every link is encrypted, and only peers that hold the same key are accepted.
    pub fn with_key(env: Env, key: Option<ClusterKey>) -> Self {
        let (cluster, connections, counters) = Default::default();
        Self(Arc::new(Node { env, key: key.map(watch::Sender::new), cluster, connections, counters }))
    }

    /// Uses this key for new connections, and ends those of peers that it does not trust. Returns false if that
    /// changes nothing: the node has this key already, or was started without one.
    pub fn replace_key(&self, new: ClusterKey) -> bool {
        let replace = |key: &mut ClusterKey| std::mem::replace(key, new) != *key;
        self.0.key.as_ref().is_some_and(|key| key.send_if_modified(replace))
    }

    /// From now on, calls to and from the nodes of any other cluster fail. Returns false, and changes
    /// nothing, if the node is already in another cluster.
    pub fn set_cluster(&self, cluster: u128) -> bool {
        *self.0.cluster.get_or_init(|| cluster) == cluster
    }

    pub fn cluster(&self) -> Option<u128> {
        self.0.cluster.get().copied()
    }

    /// Sends a request and waits for its reply. Dropping the future cancels the peer's handler.
    pub async fn call<C: Call>(
        &self,
        to: &Address,
        request: &C,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        self.exchange(Kind::Request, to, request, deadline).await
    }

    /// As [`Self::call`], for a request or reply that may be too large to cross a thin link in time. The peer has
    /// the usual time for its work, and the caller waits on for as long as it hears from the peer.
    pub async fn transfer<C: Call>(
        &self,
        to: &Address,
        request: &C,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        self.exchange(Kind::Transfer, to, request, deadline).await
    }

    /// Sends a request whose reply may come in parts. The peer stops at the deadline, and nothing more then arrives.
    pub fn call_in_parts<C: Call>(
        &self,
        to: &Address,
        request: &C,
        deadline: Instant,
    ) -> Result<Parts<C::Reply>, CallError> {
        let pending = self.send(Kind::Request, to, request, deadline)?;
        Ok(Parts { node: self.0.clone(), pending, decode: decode::<C> })
    }

    /// Whether a reply is arriving from this peer just now. If so, a late call may only be waiting for
    /// this node's own link, and asking another peer as well would slow it further.
    pub fn is_receiving(&self, peer: &Address, link: Link) -> bool {
        let connections = self.0.connections.read();
        connections.get(&(peer.clone(), link)).is_some_and(|it| it.arrivals.is_receiving(2 * TICK))
    }

    async fn exchange<C: Call>(
        &self,
        kind: Kind,
        to: &Address,
        request: &C,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        let reply = self.send(kind, to, request, deadline)?.reply().await?;
        decode::<C>(&self.0, &reply)
    }

    fn send<C: Call>(
        &self,
        kind: Kind,
        to: &Address,
        request: &C,
        deadline: Instant,
    ) -> Result<Pending, CallError> {
        let remaining = deadline.saturating_duration_since(Instant::now());
        if remaining.is_zero() {
            return Err(CallError::Timeout);
        }
        let frame = frame::encode(self.0.env.spoken(), request)?;
        let sent_bytes = frame.len();
        let header = Header { method: C::METHOD, remaining, ..self.0.header(kind, 0) };
        let pending = client::send(&self.0, to, request.link(), header, frame, deadline)?;
        self.0.counters.count::<C>(|method| {
            method.calls_made += 1;
            method.bytes_sent += sent_bytes as u64;
        });
        Ok(pending)
    }

    /// Answers the calls that arrive at `listener`, in the background, until the environment is stopped.
    pub fn serve(&self, listener: Box<dyn Listener>, router: Router) -> Result<(), ListenError> {
        if self.0.key.is_none() && !listener.is_loopback() {
            return Err(ListenError::NeedsKey { address: listener.address() });
        }
        self.0.env.spawn(server::accept(self.0.clone(), listener, router));
        Ok(())
    }

    /// Binds `address` and serves it. Returns the address that was bound, with its real port.
    pub async fn listen(&self, address: &str, router: Router) -> Result<Address, ListenError> {
        let listener = self.0.env.network().listen(address).await?;
        let bound = listener.address().into();
        self.serve(listener, router)?;
        Ok(bound)
    }

    /// What this node has sent and received since it started.
    pub fn traffic(&self) -> Traffic {
        self.0.counters.snapshot()
    }
}

/// The parts of one reply. Dropping it cancels the peer's handler.
pub struct Parts<R> {
    node: Arc<Node>,
    pending: Pending,
    decode: fn(&Node, &Message) -> Result<R, CallError>,
}

impl<R> Parts<R> {
    /// After the last part, the connection is reported as closed.
    pub fn poll_next(&mut self, context: &mut task::Context<'_>) -> Poll<Result<R, CallError>> {
        self.pending.poll_next(context).map(|received| (self.decode)(&self.node, &received?.message))
    }
}

fn decode<C: Call>(node: &Node, message: &Message) -> Result<C::Reply, CallError> {
    node.counters.count::<C>(|method| method.bytes_received += message.size_with_header());
    let reply: Result<C::Reply, Refusal> = message.decode().map_err(|_| LinkError::Malformed)?;
    Ok(reply?)
}

impl Node {
    fn key(&self) -> Option<ClusterKey> {
        self.key.as_ref().map(|key| key.borrow().clone())
    }

    fn cluster_tag(&self) -> ClusterTag {
        ClusterTag::of(self.cluster.get().copied())
    }

    fn header(&self, kind: Kind, call: u64) -> Header {
        let (cluster, spoken) = (self.cluster_tag(), self.env.spoken());
        Header { kind, call, cluster, method: 0, remaining: Duration::ZERO, spoken }
    }
}

fn ticks() -> Interval {
    let mut ticks = tokio::time::interval_at(Instant::now() + TICK, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

const fn ticks_in(span: Duration) -> u32 {
    (span.as_millis() / TICK.as_millis()) as u32
}
