//! Bounds the answers that wait for HTTP/2 clients to take them.
//!
//! Such a client can leave a thousand answers unread on each connection, and needs no key for that. Refusing further requests would
//! let it shut everybody out. So past the bound, the connection whose answer has waited longest is closed.

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::outflow::PIECE_BYTES;

/// Room for 16,000 pages of 8 kB, or 2,000 large answers on their way.
pub const MOST_BYTES: usize = 256 << 20;
/// What the smallest answer takes with its head and its stream.
const LEAST_BYTES: usize = 8 << 10;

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

/// Counts until it is dropped, or its connection is told to close.
struct Charge(Unsent, u64);

impl Drop for Charge {
    fn drop(&mut self) {
        let ledger = &mut *self.0.0.lock();
        ledger.bytes -= ledger.waiting.remove(&self.1).map_or(0, |(bytes, _)| bytes);
    }
}

impl Unsent {
    /// The same body, counted until the connection has taken it.
    pub fn count(&self, body: Body, closing: &CancellationToken) -> Counted {
        Counted { charge: self.charge(&body, closing), body, closing: closing.clone() }
    }

    fn charge(&self, body: &Body, closing: &CancellationToken) -> Option<Charge> {
        if body.is_end_stream() {
            return None;
        }
        // An answer's buffer may be half empty. One in pieces has the next ready, and a budget of its own for the rest.
        let length = body.size_hint().exact().map_or(usize::MAX, |length| length as usize);
        let bytes = LEAST_BYTES.max(2 * length.min(PIECE_BYTES));
        let ledger = &mut *self.0.lock();
        ledger.count += 1;
        ledger.bytes += bytes;
        ledger.waiting.insert(ledger.count, (bytes, closing.clone()));
        while ledger.bytes > MOST_BYTES
            && let Some((_, (bytes, closing))) = ledger.waiting.pop_first()
        {
            ledger.bytes -= bytes;
            closing.cancel();
        }
        Some(Charge(self.clone(), ledger.count))
    }
}

/// Each piece takes the charge with it, and the rest gets a new one. So a client that reads a long answer is never the oldest.
pub struct Counted {
    body: Body,
    charge: Option<Charge>,
    closing: CancellationToken,
}

struct Piece {
    bytes: Bytes,
    _charge: Option<Charge>,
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
        let Self { body, charge, closing } = &mut *self;
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        let counted = |bytes| {
            let rest = charge.as_ref().and_then(|Charge(unsent, _)| unsent.charge(body, closing));
            Bytes::from_owner(Piece { bytes, _charge: std::mem::replace(charge, rest) })
        };
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(counted))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
