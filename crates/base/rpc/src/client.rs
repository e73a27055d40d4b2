//! The calling end of a connection.
//!
//! A server that has received anything, or is working on a call, says something at least every other tick.
//! So a client that is owed an answer and hears nothing knows within about a second that the peer or the path
//! is gone. It fails the connection's calls and drops the socket; the next call opens a new one, which is not
//! held up by the old one's retransmission timers once the path is back.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::poll_fn,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_wire::{Address, Link, Refusal};
use tokio::{
    io::AsyncRead,
    sync::mpsc,
    time::{Instant, timeout_at},
};

use crate::{
    CallError, LinkError, Node,
    frame::{self, Arrivals, FrameReader, Header, Kind, Message},
    handshake,
    outbox::Outbox,
    ticks, ticks_in,
};

/// Several seconds of the busiest link's calls. More could not be answered in time.
pub(crate) const MAX_CALLS_IN_FLIGHT: usize = 1 << 15;

/// An unused connection is closed after this long, so that a node holds sockets only for its current peers.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// After a failed attempt to connect, calls fail at once for this long instead of each trying again.
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

/// Data links get longer: they queue behind more, and failing one throws away more work.
fn silence_limit(link: Link) -> Duration {
    match link {
        Link::Control | Link::Search => Duration::from_millis(1200),
        Link::Batches(_) | Link::Bulk => Duration::from_secs(3),
    }
}

#[derive(Default)]
pub(crate) struct Connection {
    calls: Mutex<Calls>,
    outbox: Outbox,
    pub arrivals: Arrivals,
}

#[derive(Default)]
struct Calls {
    next: u64,
    waiting: BTreeMap<u64, mpsc::UnboundedSender<Result<Received, LinkError>>>,
    /// Once set, no call is added.
    ended: Option<LinkError>,
}

/// A reply, or a part of one.
pub(crate) struct Received {
    pub message: Message,
    pub is_last: bool,
}

/// A call that has been queued. Dropping it before the reply cancels it.
pub(crate) struct Pending {
    connection: Arc<Connection>,
    request: Header,
    deadline: Instant,
    reply: mpsc::UnboundedReceiver<Result<Received, LinkError>>,
}

/// Queues a request on the connection for this peer and link, which is opened if need be.
pub(crate) fn send(
    node: &Arc<Node>,
    to: &Address,
    link: Link,
    mut request: Header,
    frame: Vec<u8>,
    deadline: Instant,
) -> Result<Pending, CallError> {
    let (sender, reply) = mpsc::unbounded_channel();
    let register = |connection: &Arc<Connection>| {
        request.call = connection.register(sender)?;
        Ok::<_, CallError>(connection.clone())
    };
    // The call is registered under the table's lock, so an idle connection can't close in between.
    let key = (to.clone(), link);
    let table = node.connections.read();
    let (connection, is_new) = if let Some(connection) = table.get(&key) {
        let connection = register(connection)?;
        drop(table);
        (connection, false)
    } else {
        drop(table);
        let mut table = node.connections.write();
        let is_new = !table.contains_key(&key);
        (register(table.entry(key.clone()).or_default())?, is_new)
    };
    connection.outbox.push(request, frame);
    if is_new {
        node.env.spawn(Driver { node: node.clone(), key, connection: connection.clone() }.run());
    }
    Ok(Pending { connection, request, deadline, reply })
}

impl Connection {
    fn register(&self, sender: mpsc::UnboundedSender<Result<Received, LinkError>>) -> Result<u64, CallError> {
        let mut calls = self.calls.lock();
        if let Some(error) = &calls.ended {
            return Err(error.clone().into());
        }
        if calls.waiting.len() >= MAX_CALLS_IN_FLIGHT || self.outbox.is_full() {
            return Err(Refusal::Overloaded.into());
        }
        let call = calls.next;
        calls.next += 1;
        calls.waiting.insert(call, sender);
        Ok(call)
    }

    fn end(&self, error: &LinkError) {
        let mut calls = self.calls.lock();
        calls.ended.get_or_insert_with(|| error.clone());
        for sender in std::mem::take(&mut calls.waiting).into_values() {
            let _ = sender.send(Err(error.clone()));
        }
    }

    fn has_calls(&self) -> bool {
        !self.calls.lock().waiting.is_empty()
    }
}

impl Pending {
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Received, LinkError>> {
        self.reply.poll_recv(context).map(|received| received.unwrap_or(Err(LinkError::Closed)))
    }

    /// Passes over any parts before the last.
    pub async fn reply(&mut self) -> Result<Message, CallError> {
        let sent = Instant::now();
        loop {
            while let Ok(received) =
                timeout_at(self.deadline, poll_fn(|context| self.poll_next(context))).await
            {
                if let Received { message, is_last: true } = received? {
                    return Ok(message);
                }
            }
            // A server always answers a transfer, so while it is heard, the request or the reply is on its way.
            let heard = *self.connection.arrivals.last.lock();
            let later = heard
                .filter(|heard| self.request.kind == Kind::Transfer && *heard > sent)
                .map(|heard| heard + silence_limit(Link::Bulk));
            self.deadline = later.filter(|later| *later > Instant::now()).ok_or(CallError::Timeout)?;
        }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let unanswered = self.connection.calls.lock().waiting.remove(&self.request.call).is_some();
        // The server knows the deadline, and needs no reminder of it.
        if unanswered && Instant::now() < self.deadline {
            self.connection.outbox.push(Header { kind: Kind::Cancel, ..self.request }, frame::empty());
        }
    }
}

/// The task behind one connection. However it ends, the connection leaves the table and its calls fail.
struct Driver {
    node: Arc<Node>,
    key: (Address, Link),
    connection: Arc<Connection>,
}

impl Driver {
    async fn run(self) {
        let (peer, link) = &self.key;
        let (stream, certificate) = match handshake::connect(&self.node, peer).await {
            Ok(greeted) => greeted,
            Err(error) => {
                tracing::debug!(%peer, ?link, %error, "cannot connect");
                self.connection.end(&error);
                return tokio::time::sleep(RECONNECT_PAUSE).await;
            }
        };
        let _open = self.node.counters.count_connection(|traffic| &mut traffic.outgoing_connections);
        let (reader, writer) = tokio::io::split(stream);
        let Err(error) = tokio::select! {
            biased;
            outcome = handshake::distrust(&self.node, certificate) => outcome,
            outcome = self.watch() => outcome,
            outcome = self.connection.outbox.write_to(writer, &self.node.counters) => outcome,
            outcome = self.read(FrameReader::new(reader, &self.connection.arrivals)) => outcome,
        };
        tracing::debug!(%peer, ?link, %error, "a connection ended");
        self.leave_table(|| true);
        self.connection.end(&error);
    }

    async fn read(
        &self,
        mut frames: FrameReader<'_, impl AsyncRead + Unpin>,
    ) -> Result<Infallible, LinkError> {
        loop {
            let (header, message) = frames.next().await?;
            if header.cluster.conflicts_with(self.node.cluster_tag()) {
                return Err(LinkError::OtherCluster);
            }
            self.node.hear_level(&header)?;
            match header.kind {
                Kind::Reply | Kind::Part => {
                    let (is_last, mut calls) = (header.kind == Kind::Reply, self.connection.calls.lock());
                    let sender = if is_last {
                        calls.waiting.remove(&header.call)
                    } else {
                        calls.waiting.get(&header.call).cloned()
                    };
                    drop(calls);
                    if let Some(sender) = sender {
                        let _ = sender.send(Ok(Received { message, is_last }));
                    }
                }
                Kind::Alive => {}
                Kind::Request | Kind::Transfer | Kind::Cancel => return Err(LinkError::Malformed),
            }
        }
    }

    /// Ends the connection once the peer is silent or nobody uses it.
    async fn watch(&self) -> Result<Infallible, LinkError> {
        let (mut ticks, heard) = (ticks(), &self.connection.arrivals.heard);
        let (mut silent_ticks, mut idle_ticks) = (0, 0);
        loop {
            ticks.tick().await;
            let active = self.connection.outbox.spoke.swap(false, Relaxed) || self.connection.has_calls();
            idle_ticks = if active { 0 } else { idle_ticks + 1 };
            // A debt outlasts the calls that made it, which may have had short deadlines.
            let owed = active || silent_ticks > 0;
            silent_ticks = if heard.swap(false, Relaxed) || !owed { 0 } else { silent_ticks + 1 };
            if silent_ticks >= ticks_in(silence_limit(self.key.1)) {
                return Err(LinkError::Silent);
            }
            if idle_ticks >= ticks_in(IDLE_TIMEOUT) && self.leave_table(|| !self.connection.has_calls()) {
                return Err(LinkError::Closed);
            }
        }
    }

    fn leave_table(&self, condition: impl FnOnce() -> bool) -> bool {
        let mut table = self.node.connections.write();
        let is_listed = table.get(&self.key).is_some_and(|listed| Arc::ptr_eq(listed, &self.connection));
        is_listed && condition() && table.remove(&self.key).is_some()
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.leave_table(|| true);
        self.connection.end(&LinkError::Closed);
    }
}
