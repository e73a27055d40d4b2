//! Bounds the answers that wait for HTTP/2 clients to take them.
//!
//! Such a client can leave a thousand answers unread on each connection, and needs no key for that. Near the bound, a connection
//! that has many waiting gets 429 for further reads, so a client that only asks faster than it reads keeps what it has been sent.
//! Refusing all would let one client shut everybody out. So past the bound, the connection whose answer has waited longest is closed.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::{
    body::{Body, HttpBody},
    http::header::{CACHE_CONTROL, CONTENT_LENGTH, X_CONTENT_TYPE_OPTIONS},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{outflow::PIECE_BYTES, service::Refused};
use crate::error::overloaded;

/// Room for 16,000 pages of 8 kB, or 1,300 of the largest answers on their way.
pub const MOST_BYTES: usize = 256 << 20;
/// Past this, a connection is held to [`OWN_BYTES`]. The rest is for those that keep up, and for the refusals.
const SHARED_BYTES: usize = MOST_BYTES / 4 * 3;
const OWN_BYTES: usize = 2 << 20;
/// What the smallest answer takes with its head and its stream.
const LEAST_BYTES: usize = 8 << 10;

/// Marks the answer to a call that has changed nothing, so a refusal may take its place. That to a `GET` needs no mark.
#[derive(Clone, Copy)]
pub struct Refusable;

/// One gateway's.
#[derive(Clone, Default)]
pub struct Unsent(Arc<Mutex<Ledger>>);

#[derive(Default)]
struct Ledger {
    /// Oldest first, each with its size and what closes its connection.
    waiting: BTreeMap<u64, (usize, CancellationToken)>,
    bytes: usize,
    count: u64,
}

impl Ledger {
    fn push(&mut self, entry: (usize, CancellationToken)) -> u64 {
        self.count += 1;
        self.waiting.insert(self.count, entry);
        self.count
    }
}

/// One connection's.
pub struct Account {
    unsent: Unsent,
    closing: CancellationToken,
    bytes: AtomicUsize,
}

impl Account {
    pub fn new(unsent: Unsent, closing: CancellationToken) -> Arc<Self> {
        Arc::new(Self { unsent, closing, bytes: AtomicUsize::new(0) })
    }

    /// The same answer or its refusal, counted until the connection has taken it.
    pub fn count(self: Arc<Self>, mut answer: Response, is_get: bool) -> Response<Counted> {
        let mut bytes = weight(&answer);
        if bytes > LEAST_BYTES
            && self.bytes.load(Relaxed) + bytes > OWN_BYTES
            && (is_get || answer.extensions().get::<Refusable>().is_some())
            && self.unsent.0.lock().bytes + bytes > SHARED_BYTES
        {
            (answer, bytes) = (refusal_of(&answer), LEAST_BYTES);
        }
        answer.map(|body| Counted { charge: (!body.is_end_stream()).then(|| self.charge(bytes)), body })
    }

    fn charge(self: Arc<Self>, bytes: usize) -> Arc<Charge> {
        self.bytes.fetch_add(bytes, Relaxed);
        let mut ledger = self.unsent.0.lock();
        ledger.bytes += bytes;
        let place = ledger.push((bytes, self.closing.clone())).into();
        while ledger.bytes > MOST_BYTES
            && let Some((_, (bytes, closing))) = ledger.waiting.pop_first()
        {
            ledger.bytes -= bytes;
            closing.cancel();
        }
        drop(ledger);
        Arc::new(Charge { account: self, bytes, place })
    }
}

/// The most that an answer holds outside the budget for large ones.
fn weight(answer: &Response) -> usize {
    let stated = || answer.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
    match answer.body().size_hint().exact().or_else(stated).map_or(usize::MAX, |length| length as usize) {
        // Its buffer may be half empty.
        length @ ..=PIECE_BYTES => LEAST_BYTES.max(2 * length),
        // One piece is being sent, one waits for its turn, and one is ready.
        length => length.min(3 * PIECE_BYTES),
    }
}

fn refusal_of(answer: &Response) -> Response {
    let mut refusal =
        Refused(overloaded("this connection has too many answers left to read")).into_response();
    let kept = |name| answer.headers().get(&name).map(|value| (name, value.clone()));
    refusal.headers_mut().extend([CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS].into_iter().filter_map(kept));
    refusal
}

/// Counts until it is dropped, or its connection is told to close.
struct Charge {
    account: Arc<Account>,
    bytes: usize,
    /// In the ledger, under whose lock it changes.
    place: AtomicU64,
}

impl Charge {
    fn renew(&self) {
        let ledger = &mut *self.account.unsent.0.lock();
        if let Some(entry) = ledger.waiting.remove(&self.place.load(Relaxed)) {
            self.place.store(ledger.push(entry), Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.bytes.fetch_sub(self.bytes, Relaxed);
        let ledger = &mut *self.account.unsent.0.lock();
        ledger.bytes -= ledger.waiting.remove(self.place.get_mut()).map_or(0, |(bytes, _)| bytes);
    }
}

/// Its pieces share its charge, and each renews that. So a client that reads a long answer is never the oldest.
pub struct Counted {
    body: Body,
    charge: Option<Arc<Charge>>,
}

struct Piece {
    bytes: Bytes,
    _charge: Option<Arc<Charge>>,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl HttpBody for Counted {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, charge } = &mut *self;
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        if let Some(charge) = charge.as_ref().filter(|_| !body.is_end_stream()) {
            charge.renew();
        }
        let counted = |bytes| Bytes::from_owner(Piece { bytes, _charge: charge.clone() });
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(counted))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
