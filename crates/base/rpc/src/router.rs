//! Which handler answers which method.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use tidemark_wire::{Call, Refusal};
use tokio::time::Instant;

use crate::{Node, frame};

/// What a handler knows about its call, apart from the request.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// When the caller gives up. The handler is dropped then, or sooner if the caller cancels, so work that
    /// must not stop halfway belongs in a task of its own. A reply needs to be sent a little before this.
    pub deadline: Instant,
}

/// Takes a request's message, and gives the frame of its reply.
type Handler = Arc<dyn for<'a> Fn(&'a Node, Bytes, Context) -> BoxFuture<'a, Vec<u8>> + Send + Sync>;

/// Clones share their routes, and routes may be added while serving. Until a method has one, its calls are
/// refused as not ready.
#[derive(Clone, Default)]
pub struct Router(Arc<RwLock<BTreeMap<u16, Handler>>>);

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
        let erased: Handler = Arc::new(move |node, message, context| {
            node.counters.count::<C>(|method| {
                method.calls_served += 1;
                method.bytes_received += frame::size_with_header(&message);
            });
            let work = postcard::from_bytes(&message).map(|request| handler(request, context));
            Box::pin(async move {
                let reply = match work {
                    Ok(work) => work.await,
                    Err(error) => Err(Refusal::Invalid(format!(
                        "a request for method {} is malformed: {error}",
                        C::METHOD
                    ))),
                };
                let frame = frame::encode(&reply).unwrap_or_else(refusal_frame);
                node.counters.count::<C>(|method| method.bytes_sent += frame.len() as u64);
                frame
            })
        });
        self.0.write().insert(C::METHOD, erased);
        self
    }

    pub(crate) async fn answer(&self, node: &Node, method: u16, message: Bytes, context: Context) -> Vec<u8> {
        let handler = self.0.read().get(&method).cloned();
        match handler {
            Some(handler) => handler(node, message, context).await,
            None => refusal_frame(Refusal::NotReady(format!(
                "the node is starting, or has another role (method {method})"
            ))),
        }
    }
}

/// An `Err` is encoded the same whatever the type of the reply.
pub(crate) fn refusal_frame(refusal: Refusal) -> Vec<u8> {
    frame::encode(&Err::<(), _>(refusal)).expect("a refusal is small")
}
