//! Which handler answers which method.

use std::{any::type_name, collections::BTreeMap, marker::PhantomData, sync::Arc};

use futures::future::BoxFuture;
use parking_lot::RwLock;
use tidemark_wire::{Call, Refusal};
use tokio::time::Instant;

use crate::{
    Node,
    frame::{self, Kind, Message},
    outbox::Outbox,
};

/// What a handler knows about its call, apart from the request.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// When the caller gives up. The handler is dropped then, or sooner if the caller cancels, so work that
    /// must not stop halfway belongs in a task of its own. A reply needs to be sent a little before this.
    pub deadline: Instant,
}

/// The way back to whoever made a call.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub node: &'a Arc<Node>,
    pub outbox: &'a Arc<Outbox>,
    pub call: u64,
}

/// Lets a handler send parts of its reply before it returns the last.
pub struct PartSender<C> {
    node: Arc<Node>,
    outbox: Arc<Outbox>,
    call: u64,
    kind: PhantomData<C>,
}

impl<C: Call> PartSender<C> {
    pub fn send(&self, part: C::Reply) {
        self.outbox.push(self.node.header(Kind::Part, self.call), reply_frame::<C>(&self.node, Ok(part)));
    }
}

fn reply_frame<C: Call>(node: &Node, reply: Result<C::Reply, Refusal>) -> Vec<u8> {
    let frame = frame::encode(node.env.spoken(), &reply).unwrap_or_else(|it| refusal_frame(node, it));
    node.counters.count::<C>(|method| method.bytes_sent += frame.len() as u64);
    frame
}

/// Takes a request's message, and gives the frame of its reply.
type Handler = Arc<dyn for<'a> Fn(Caller<'a>, Message, Context) -> BoxFuture<'a, Vec<u8>> + Send + Sync>;

/// Clones share their routes, and routes may be added while serving. Until a method has one, its calls are
/// refused as not ready.
#[derive(Clone, Default)]
pub struct Router(Arc<RwLock<BTreeMap<u16, (&'static str, Handler)>>>);

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Answers calls of type `C` with `handler`, in place of any earlier one.
    pub fn route<C, F>(&self, handler: impl Fn(C, Context) -> F + Send + Sync + 'static) -> &Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        self.route_in_parts(move |request, context, _| handler(request, context))
    }

    /// The same for a handler that has some of its answer before the rest.
    pub fn route_in_parts<C, F>(
        &self,
        handler: impl Fn(C, Context, PartSender<C>) -> F + Send + Sync + 'static,
    ) -> &Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        let erased: Handler = Arc::new(move |Caller { node, outbox, call }, message, context| {
            node.counters.count::<C>(|method| {
                method.calls_served += 1;
                method.bytes_received += message.size_with_header();
            });
            let parts = PartSender { node: node.clone(), outbox: outbox.clone(), call, kind: PhantomData };
            let work = message.decode().map(|request| handler(request, context, parts));
            Box::pin(async move {
                let reply = match work {
                    Ok(work) => work.await,
                    Err(error) => Err(Refusal::Invalid(format!(
                        "a request for method {} is malformed: {error}",
                        C::METHOD
                    ))),
                };
                reply_frame::<C>(node, reply)
            })
        });
        if let Some((other, _)) = self.0.write().insert(C::METHOD, (type_name::<C>(), erased)) {
            assert_eq!(other, type_name::<C>(), "two kinds of call have the number {}", C::METHOD);
        }
        self
    }

    pub(crate) async fn answer(
        &self,
        caller: Caller<'_>,
        method: u16,
        message: Message,
        context: Context,
    ) -> Vec<u8> {
        let handler = self.0.read().get(&method).map(|(_, handler)| handler.clone());
        match handler {
            Some(handler) => handler(caller, message, context).await,
            None => refusal_frame(
                caller.node,
                Refusal::NotReady(format!("the node is starting, or has another role (method {method})")),
            ),
        }
    }
}

/// An `Err` is encoded the same whatever the type of the reply.
pub(crate) fn refusal_frame(node: &Node, refusal: Refusal) -> Vec<u8> {
    frame::encode(node.env.spoken(), &Err::<(), _>(refusal)).expect("a refusal is small")
}
