//! Calls that shards serve. Each names its commits, so any replica gives the same reply.
//!
//! A search makes three rounds: [`Prepare`] (beside the barrier), [`Gather`] and [`Fetch`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, PerIndex, SlotRange, record::Put};
pub use tidemark_requests::*;
use tidemark_vector::Generation;

use crate::{Call, Link};

/// A [`Call`] with the slots that the caller takes the shard to hold, and the history that it expects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addressed<C> {
    pub slots: SlotRange,
    /// A recent commit of each index with its hash. A shard with another hash there refuses.
    pub history: PerIndex<(Commit, u64)>,
    /// A keyword commit that the shard must have applied, besides those that the call names.
    pub fence: Commit,
    pub call: C,
}

/// Every reply says how far the shard is, which keeps the gateway's watermarks fresh.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer<R> {
    pub applied: Commits,
    pub reply: R,
}

impl<C: Call> Call for Addressed<C> {
    const METHOD: u16 = C::METHOD;
    type Reply = Answer<C::Reply>;

    fn link(&self) -> Link {
        self.call.link()
    }
}

macro_rules! calls {
    ($($method:literal $link:ident: $call:ty => $reply:ty;)*) => {$(
        impl Call for $call {
            const METHOD: u16 = $method;
            type Reply = $reply;

            fn link(&self) -> Link {
                Link::$link
            }
        }
    )*};
}

// Sent inside `Addressed`.
calls! {
    400 Search: Prepare => Prepared;
    401 Search: Gather => Gathered;
    402 Search: Fetch => Vec<Option<Fetched>>;
    403 Bulk: Read => ReadReply;
    404 Bulk: Missing => Vec<MissingDocument>;
    405 Bulk: HoldCosts => Vec<u64>;
    406 Bulk: GetDocument => DocumentReply;
    409 Search: GetStandings => Vec<Standing>;
    410 Bulk: List => Vec<Listed>;
    430 Bulk: Inventory => Vec<Stocked>;
    431 Bulk: ExportPuts => Vec<Put>;
}

// Sent bare.
calls! {
    420 Control: GetProgress => Progress;
    421 Bulk: GetCodebook => Option<Bytes>;
    422 Control: GetUsage => Usage;
}

/// Answers at once or, given `beyond`, as soon as any index is applied past it or the deadline nears.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProgress {
    pub beyond: Option<Commits>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCodebook {
    pub generation: Generation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage;

/// A shard's running totals since it started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Microseconds spent on each kind of work: `prepare`, `keyword`, `dense`, `token`, `fetch`, and
    /// `apply_…` and `compact_…` for each index.
    pub work_micros: Vec<(String, u64)>,
    /// The whole process.
    pub cpu_micros: u64,
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that cannot be paged out to files.
    pub anonymous_bytes: u64,
}
