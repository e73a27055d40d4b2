//! The answering end of a connection. Each call runs as a task of its own.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use tidemark_env::{Listener, Stream};
use tidemark_wire::Refusal;
use tokio::{
    io::AsyncRead,
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use crate::{
    Context, LinkError, Node, Router,
    client::{IDLE_TIMEOUT, MAX_CALLS_IN_FLIGHT},
    frame::{self, Arrivals, FrameReader, Header, Kind, Message},
    handshake,
    outbox::Outbox,
    router::{Caller, refusal_frame},
    ticks, ticks_in,
};

/// Every link of a few thousand peers. Further ones wait in the listener's backlog.
const MAX_CONNECTIONS: usize = 1 << 14;

/// Accepting fails when the process is out of file descriptors, and would spin without a pause.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) async fn accept(node: Arc<Node>, mut listener: Box<dyn Listener>, router: Router) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        match listener.accept().await {
            Ok(stream) => {
                let session = Session {
                    node: node.clone(),
                    router: router.clone(),
                    outbox: Arc::default(),
                    running: Mutex::default(),
                };
                node.env.spawn(async move {
                    let Err(error) = Arc::new(session).run(stream).await;
                    tracing::debug!(%error, "an incoming connection ended");
                    drop(place);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

struct Session {
    node: Arc<Node>,
    router: Router,
    outbox: Arc<Outbox>,
    running: Mutex<BTreeMap<u64, AbortHandle>>,
}

impl Session {
    async fn run(self: Arc<Self>, stream: Box<dyn Stream>) -> Result<Infallible, LinkError> {
        let (stream, certificate) = handshake::accept(&self.node, stream).await?;
        let _open = self.node.counters.count_connection(|traffic| &mut traffic.incoming_connections);
        let _cancel = CancelAll(&self);
        let (reader, writer) = tokio::io::split(stream);
        let arrivals = Arrivals::default();
        tokio::select! {
            biased;
            outcome = handshake::distrust(&self.node, certificate) => outcome,
            outcome = self.reassure(&arrivals) => outcome,
            outcome = self.outbox.write_to(writer, &self.node.counters) => outcome,
            outcome = self.read(FrameReader::new(reader, &arrivals)) => outcome,
        }
    }

    async fn read(
        self: &Arc<Self>,
        mut frames: FrameReader<'_, impl AsyncRead + Unpin>,
    ) -> Result<Infallible, LinkError> {
        loop {
            self.outbox.has_room().await;
            let (header, message) = frames.next().await?;
            match header.kind {
                // Any frame shows the client our cluster, and it will report the mismatch.
                _ if header.cluster.conflicts_with(self.node.cluster_tag()) => self.say_alive(),
                // The refusal shows the client our level, which it then speaks if it can.
                Kind::Request | Kind::Transfer => match self.node.hear_level(&header) {
                    Ok(()) => self.start(header, message),
                    Err(error) => self.refuse(header.call, Refusal::NotReady(error.to_string())),
                },
                Kind::Cancel => {
                    if let Some(handler) = self.running.lock().remove(&header.call) {
                        handler.abort();
                    }
                }
                Kind::Reply | Kind::Part | Kind::Alive => return Err(LinkError::Malformed),
            }
        }
    }

    fn start(self: &Arc<Self>, request: Header, message: Message) {
        let mut running = self.running.lock();
        if running.len() >= MAX_CALLS_IN_FLIGHT {
            return self.refuse(request.call, Refusal::Overloaded);
        }
        let (handler, registration) = AbortHandle::new_pair();
        running.insert(request.call, handler);
        drop(running);

        let session = self.clone();
        let context = Context { deadline: Instant::now() + request.remaining };
        let answer = async move {
            let caller = Caller { node: &session.node, outbox: &session.outbox, call: request.call };
            let work = session.router.answer(caller, request.method, message, context);
            match timeout_at(context.deadline, work).await {
                Ok(frame) => session.reply(request.call, frame),
                Err(_) if request.kind == Kind::Transfer => {
                    session.refuse(request.call, Refusal::DeadlinePassed)
                }
                // The caller has given up, and nothing need be sent.
                Err(_) => {}
            }
            session.running.lock().remove(&request.call);
        };
        tokio::spawn(Abortable::new(self.node.env.pausable(answer), registration));
    }

    fn reply(&self, call: u64, frame: Vec<u8>) {
        self.outbox.push(self.node.header(Kind::Reply, call), frame);
    }

    fn refuse(&self, call: u64, refusal: Refusal) {
        self.reply(call, refusal_frame(&self.node, refusal));
    }

    fn say_alive(&self) {
        self.outbox.push(self.node.header(Kind::Alive, 0), frame::empty());
    }

    /// Keeps a waiting client from taking us for dead, and ends the connection if the client has vanished.
    async fn reassure(&self, arrivals: &Arrivals) -> Result<Infallible, LinkError> {
        let mut ticks = ticks();
        let mut idle_ticks = 0;
        let mut owed = false;
        loop {
            ticks.tick().await;
            let active = arrivals.heard.swap(false, Relaxed) || !self.running.lock().is_empty();
            // What we said during the last tick may have come before what we heard, so a debt is carried over.
            if !self.outbox.spoke.swap(false, Relaxed) && (active || owed) {
                self.say_alive();
                owed = false;
            } else {
                owed = active;
            }
            idle_ticks = if active { 0 } else { idle_ticks + 1 };
            if idle_ticks >= ticks_in(2 * IDLE_TIMEOUT) {
                return Err(LinkError::Silent);
            }
        }
    }
}

/// Stops a connection's handlers when it ends.
struct CancelAll<'a>(&'a Session);

impl Drop for CancelAll<'_> {
    fn drop(&mut self) {
        self.0.running.lock().values().for_each(AbortHandle::abort);
    }
}
