//! A network inside one process, which works under paused time and can be cut.
//!
//! A cut behaves as it does for TCP: nothing is reset and nobody is told. Bytes wait, and arrive in order
//! once the cut is healed.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf},
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{Listener, Network, Stream};

/// With [`PACKETS_IN_FLIGHT`], a few megabytes, as in a TCP connection's buffers.
const PACKET_BYTES: usize = 64 << 10;
const PACKETS_IN_FLIGHT: usize = 64;
/// The connections that share a thin link take turns, in pieces of this size.
const THIN_PIECE_BYTES: usize = 8 << 10;
const BACKLOG: usize = 4096;

/// A node is named by the address that it listens on. Clones are the same network.
#[derive(Clone, Default)]
pub struct MemoryNetwork {
    nodes: Arc<Mutex<BTreeMap<String, Node>>>,
    conditions: watch::Sender<Conditions>,
    thin_links: Arc<Mutex<BTreeMap<String, ThinLink>>>,
}

struct ThinLink {
    bits_per_second: u64,
    /// When all that has been given a turn will have passed: outwards, and inwards.
    free_at: [Instant; 2],
}

#[derive(Default)]
struct Node {
    listener: Option<mpsc::Sender<DuplexStream>>,
    killed: CancellationToken,
}

#[derive(Default)]
struct Conditions {
    /// Pairs of sender and receiver.
    cuts: BTreeSet<(String, String)>,
    isolated: BTreeSet<String>,
    /// Nodes that can call others, but can't be called.
    deaf: BTreeSet<String>,
    /// By caller and address.
    redirects: BTreeMap<(String, String), String>,
    delay: Duration,
    /// Added to what these nodes send.
    extra_delays: BTreeMap<String, Duration>,
}

/// Of a connection.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Client,
    Server,
}

impl Conditions {
    fn delay_from(&self, sender: &str) -> Duration {
        self.delay + self.extra_delays.get(sender).copied().unwrap_or_default()
    }
}

impl MemoryNetwork {
    /// The network as the node at `address` sees it. It stops working when that node is killed.
    pub fn node(&self, address: &str) -> Arc<dyn Network> {
        let killed = self.nodes.lock().entry(address.into()).or_default().killed.clone();
        Arc::new(Endpoint { network: self.clone(), address: address.into(), killed })
    }

    /// Closes a node's listener and connections, as when its process dies.
    pub fn kill(&self, address: &str) {
        if let Some(node) = self.nodes.lock().remove(address) {
            node.killed.cancel();
        }
    }

    /// Holds back what `from` sends to `to`. The other direction still works.
    pub fn cut(&self, from: &str, to: &str) {
        self.conditions.send_modify(|conditions| conditions.cuts.extend([(from.into(), to.into())]));
    }

    /// Holds back everything between this node and the others.
    pub fn isolate(&self, address: &str) {
        self.conditions.send_modify(|conditions| conditions.isolated.extend([address.into()]));
    }

    /// Holds back all that others send on their connections to this node. Its own calls are still answered.
    pub fn deafen(&self, address: &str) {
        self.conditions.send_modify(|conditions| conditions.deaf.extend([address.into()]));
    }

    /// New connections that `caller` makes to `address` go to the node at `target`.
    pub fn redirect(&self, caller: &str, address: &str, target: &str) {
        let route = ((caller.into(), address.into()), target.into());
        self.conditions.send_modify(|conditions| conditions.redirects.extend([route]));
    }

    /// Ends one cut.
    pub fn mend(&self, from: &str, to: &str) {
        self.conditions.send_modify(|conditions| conditions.cuts.retain(|cut| cut.0 != from || cut.1 != to));
    }

    /// Ends one node's isolation or deafness.
    pub fn reconnect(&self, address: &str) {
        self.conditions.send_modify(|conditions| {
            conditions.isolated.remove(address);
            conditions.deaf.remove(address);
        });
    }

    /// What this node sends takes this much longer.
    pub fn set_extra_delay(&self, address: &str, delay: Duration) {
        self.conditions.send_modify(|conditions| conditions.extra_delays.extend([(address.into(), delay)]));
    }

    /// Limits what this node sends, and what it receives, over all its connections together. `None` lifts the limit.
    pub fn set_bandwidth(&self, address: &str, bits_per_second: Option<u64>) {
        let mut links = self.thin_links.lock();
        links.remove(address);
        let link =
            |bits_per_second| (address.into(), ThinLink { bits_per_second, free_at: [Instant::now(); 2] });
        links.extend(bits_per_second.map(link));
    }

    /// Books a turn on the thin links of both ends, if there are any, and returns when the bytes will have passed.
    fn book(&self, from: &str, to: &str, bytes: usize) -> Option<Instant> {
        let mut links = self.thin_links.lock();
        let book = |(direction, node): (usize, &str)| {
            let ThinLink { bits_per_second, free_at } = links.get_mut(node).filter(|_| from != to)?;
            let needed = Duration::from_nanos(bytes as u64 * 8_000_000_000 / *bits_per_second);
            // Timers fire up to a millisecond late, which must not leave the link idle.
            free_at[direction] = free_at[direction].max(Instant::now() - Duration::from_millis(1)) + needed;
            Some(free_at[direction])
        };
        [from, to].into_iter().enumerate().filter_map(book).max()
    }

    /// Ends every cut, isolation, redirection, extra delay and limit on bandwidth.
    pub fn heal(&self) {
        self.thin_links.lock().clear();
        self.conditions.send_modify(|conditions| {
            *conditions = Conditions { delay: conditions.delay, ..Conditions::default() }
        });
    }

    /// The time that bytes take, one way. It starts at zero.
    pub fn set_delay(&self, delay: Duration) {
        self.conditions.send_modify(|conditions| conditions.delay = delay);
    }

    async fn passable(&self, from: &str, to: &str, towards: End) {
        let open = |conditions: &Conditions| {
            let isolated = from != to && [from, to].iter().any(|node| conditions.isolated.contains(*node));
            let unheard = towards == End::Server && conditions.deaf.contains(to);
            !isolated && !unheard && !conditions.cuts.iter().any(|cut| cut.0 == from && cut.1 == to)
        };
        let mut conditions = self.conditions.subscribe();
        while !open(&conditions.borrow_and_update()) {
            let _ = conditions.changed().await;
        }
    }

    /// Carries one direction of a connection until the sender closes it or the receiver goes away.
    async fn carry(
        &self,
        from: &str,
        to: &str,
        towards: End,
        mut source: ReadHalf<DuplexStream>,
        mut sink: WriteHalf<DuplexStream>,
    ) {
        let (packets, mut in_flight) = mpsc::channel::<(Instant, Bytes)>(PACKETS_IN_FLIGHT);
        let send = async move {
            let mut buffer = BytesMut::with_capacity(4096);
            while source.read_buf(&mut buffer).await.is_ok_and(|read| read > 0) {
                let arrival = Instant::now() + self.conditions.borrow().delay_from(from);
                if packets.send((arrival, Bytes::copy_from_slice(&buffer))).await.is_err() {
                    break;
                }
                let wanted = (buffer.len() * 2).min(PACKET_BYTES);
                buffer.clear();
                buffer.reserve(wanted);
            }
        };
        let deliver = async move {
            while let Some((arrival, mut packet)) = in_flight.recv().await {
                if arrival > Instant::now() {
                    sleep_until(arrival).await;
                }
                self.passable(from, to, towards).await;
                while !packet.is_empty() {
                    let mut length = packet.len();
                    if let Some(passed) = self.book(from, to, length.min(THIN_PIECE_BYTES)) {
                        length = length.min(THIN_PIECE_BYTES);
                        sleep_until(passed).await;
                    }
                    if sink.write_all(&packet.split_to(length)).await.is_err() {
                        return;
                    }
                }
            }
            self.passable(from, to, towards).await;
            let _ = sink.shutdown().await;
        };
        futures::join!(send, deliver);
    }
}

struct Endpoint {
    network: MemoryNetwork,
    address: String,
    killed: CancellationToken,
}

impl Endpoint {
    fn check_alive(&self) -> io::Result<()> {
        if self.killed.is_cancelled() { Err(ErrorKind::NetworkDown.into()) } else { Ok(()) }
    }
}

impl Network for Endpoint {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            self.check_alive()?;
            let mut nodes = self.network.nodes.lock();
            let node = nodes.entry(address.into()).or_default();
            if node.listener.as_ref().is_some_and(|listener| !listener.is_closed()) {
                return Err(ErrorKind::AddrInUse.into());
            }
            let (listener, arrivals) = mpsc::channel(BACKLOG);
            node.listener = Some(listener);
            Ok(Box::new(MemoryListener { address: address.into(), arrivals }) as Box<dyn Listener>)
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let (network, from, to) = (self.network.clone(), self.address.clone(), address.to_owned());
            let target = network.conditions.borrow().redirects.get(&(from.clone(), to.clone())).cloned();
            let to = target.unwrap_or(to);
            network.passable(&from, &to, End::Server).await;
            network.passable(&to, &from, End::Client).await;
            self.check_alive()?;

            let (client, client_wire) = tokio::io::duplex(PACKET_BYTES);
            let (server, server_wire) = tokio::io::duplex(PACKET_BYTES);
            let accept =
                |node: &Node| node.listener.as_ref()?.try_send(server).ok().map(|()| node.killed.clone());
            let server_killed =
                network.nodes.lock().get(&to).and_then(accept).ok_or(ErrorKind::ConnectionRefused)?;
            let client_killed = self.killed.clone();
            tokio::spawn(async move {
                let (from_client, to_client) = tokio::io::split(client_wire);
                let (from_server, to_server) = tokio::io::split(server_wire);
                let up = network.carry(&from, &to, End::Server, from_client, to_server);
                let down = network.carry(&to, &from, End::Client, from_server, to_client);
                tokio::select! {
                    biased;
                    () = client_killed.cancelled() => {}
                    () = server_killed.cancelled() => {}
                    _ = futures::future::join(up, down) => {}
                }
            });
            Ok(Box::new(client) as Box<dyn Stream>)
        })
    }
}

struct MemoryListener {
    address: String,
    arrivals: mpsc::Receiver<DuplexStream>,
}

impl Listener for MemoryListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async {
            let stream = self.arrivals.recv().await.ok_or(ErrorKind::NetworkDown)?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn address(&self) -> String {
        self.address.clone()
    }

    fn is_loopback(&self) -> bool {
        true
    }
}
