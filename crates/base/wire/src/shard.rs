//! Calls that shards serve. Each names its commits, so any replica gives the same reply.
//!
//! A search makes three rounds: [`Prepare`] (beside the barrier), [`Gather`] and [`Fetch`]. [`GatherHits`] mostly saves
//! the last.

use std::{marker::PhantomData, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidemark_core::{
    Commit, Commits, DocKey, Filter, Level, PerIndex, SlotRange, Stake, View,
    record::{Delete, Put},
};
pub use tidemark_requests::*;
use tidemark_vector::Generation;

use crate::{Call, Link, Refusal};

/// A shard that owes answers sends a slice at least this often, even an empty one. So its caller can tell slow
/// work from a lost machine.
pub const SLICE_EVERY: Duration = Duration::from_millis(25);

/// A call that a shard serves. All calls of one type use the same link.
pub trait ShardCall: Call {
    const LINK: Link;
}

/// A call with the history that the caller expects of the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guarded<C> {
    /// A recent commit of each index with its hash. A shard with another hash there refuses.
    pub history: PerIndex<(Commit, u64)>,
    /// A keyword commit that the shard must have applied, besides those that the call names.
    pub fence: Commit,
    /// The level whose rules the answer must follow, unless no rule for words or ranks bears on it.
    pub rules: Option<Level>,
    /// Whose time on the cores it counts as.
    pub stake: Stake,
    /// Every level that a cluster can run at has it, so no shard that knows no walls can join one that has them.
    pub scope: Scope,
    pub call: C,
}

/// A batch of calls, with the slots that the caller takes the shard to hold. Its reply comes in slices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addressed<C> {
    pub slots: SlotRange,
    /// Each is a [`Guarded<C>`], which its maker could [`encode`] once for all partitions.
    pub calls: Vec<Bytes>,
    /// The longest that an answer waits for the batch's others.
    pub patience: Duration,
    /// Of the log whose barriers the caller passes. A shard that follows another refuses.
    pub era: Option<u64>,
    kind: PhantomData<C>,
}

impl<C> Addressed<C> {
    pub fn new(slots: SlotRange, calls: Vec<Bytes>) -> Self {
        Self { slots, calls, patience: SLICE_EVERY, era: None, kind: PhantomData }
    }

    pub fn in_era(self, era: Option<u64>) -> Self {
        Self { era, ..self }
    }

    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }
}

impl<C: ShardCall> Call for Addressed<C> {
    const METHOD: u16 = C::METHOD;
    type Reply = Slice;

    fn link(&self) -> Link {
        C::LINK
    }
}

/// Some of a batch's answers. Each call is answered once, and the last slice is never empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slice {
    pub load: Load,
    /// Some call of the batch is still waiting for commits.
    pub is_behind: bool,
    /// While searches queue: how long a new one would wait, for each caller of the batch.
    pub waits: Vec<(Stake, Duration)>,
    /// A call's place in the batch, and its encoded reply.
    pub answers: Vec<(u16, Result<Bytes, Refusal>)>,
}

/// What a shard says of itself in every reply. Gateways route, hedge and shed on this alone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub applied: Commits,
    /// A level whose words its store has.
    pub level: Level,
    /// How long a new search would wait for a thread, behind all the others.
    pub queue_wait: Duration,
    /// The same for one that goes ahead of them, as far as a caller's first does.
    pub least_wait: Duration,
    /// What each further search adds to the queue.
    pub wait_per_search: Duration,
    /// How long the shard has had the request. The rest of the caller's wait was spent on the way.
    pub held: Duration,
}

/// One call or reply of a batch, behind its level: the cluster's may rise before the batch leaves.
///
/// It is measured first, since a buffer that grew to a large reply would take thrice its size.
pub fn encode(level: Level, message: &impl Serialize) -> Bytes {
    level.apply(|| {
        let length =
            postcard::serialize_with_flavor(&(level, message), postcard::ser_flavors::Size::default());
        let buffer = Vec::with_capacity(length.expect("messages can be encoded"));
        postcard::to_extend(&(level, message), buffer).expect("the message was just measured").into()
    })
}

pub fn decode<T: DeserializeOwned>(message: &[u8]) -> Option<T> {
    let (level, message) = postcard::take_from_bytes::<Level>(message).ok()?;
    (Level::OLDEST..=Level::LAST)
        .contains(&level)
        .then(|| level.apply(|| postcard::from_bytes(message).ok()))?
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

        impl ShardCall for $call {
            const LINK: Link = Link::$link;
        }
    )*};
}

/// Asks whether the keyword index holds an unsealed document that passes a filter, even one that another index lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnyPasses {
    pub view: View,
    pub filter: Arc<Filter>,
}

/// Asks the same of each of a filter's entries alone, and of each value of those that are lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EachPasses {
    pub view: View,
    pub entries: Filter,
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
    411 Search: GatherHits => (Gathered, Vec<(DocKey, Fetched)>);
    412 Bulk: Count => Counted;
    413 Search: GetGaps => DocumentReply;
    414 Search: LookUp => LookedUp;
    415 Search: Describe => Vec<Option<Facts>>;
    416 Search: ReadPassages => Vec<Option<Passages>>;
    419 Bulk: LackedDeletes => Vec<Delete>;
    427 Bulk: ListDoubts => Vec<InDoubt>;
    428 Bulk: CountWithheld => WithheldCount;
    430 Bulk: Inventory => Vec<Stocked>;
    431 Bulk: ExportPuts => Vec<Put>;
    432 Search: AnyPasses => bool;
    433 Bulk: ListGroups => ListedGroups;
    437 Bulk: ListRows => ListedRows;
    438 Search: EachPasses => Vec<bool>;
    439 Search: Rerank => Vec<Option<f32>>;
    449 Bulk: ListChanges => Vec<Changed>;
    467 Bulk: SampleFields => Vec<String>;
    489 Bulk: ExportPasts => Pasts;
}

// Sent bare.
calls! {
    420 Control: GetProgress => Progress;
    421 Bulk: GetCodebook => Option<Bytes>;
    422 Control: GetUsage => Usage;
    423 Control: WatchProgress => (Progress, Load);
}

/// A [`GetDocument`] that names no document. Its reply is small, so it can share a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGaps(pub GetDocument);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProgress;

/// Answers at once or, given `beyond`, as soon as any index is applied past it or the deadline nears.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchProgress {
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
