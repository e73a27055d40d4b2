//! Calls that shards serve. Each names its commits, so any replica gives the same reply.
//!
//! A search makes three rounds: [`Prepare`] (beside the barrier), [`Gather`] and [`Fetch`].

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, Commits, DocKey, Filter, Index, PerIndex, Revision, SlotRange, Timestamp,
};
use tidemark_text::{Query, Snippet, Statistics};
use tidemark_vector::{Generation, Probes, Vectors};

use crate::{
    Call, Link,
    record::{Delete, Put},
};

/// A [`Call`] with the slots that the caller takes the shard to hold, and the history that it expects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addressed<C> {
    pub slots: SlotRange,
    /// A recent commit of each index with its hash. A shard with another hash there refuses.
    pub history: PerIndex<(Commit, u64)>,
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
    410 Bulk: List => Vec<Listed>;
    430 Bulk: Inventory => Vec<Stocked>;
    431 Bulk: ExportPuts => Vec<Put>;
}

// Sent bare.
calls! {
    420 Control: GetProgress => Progress;
    421 Bulk: GetCodebook => Option<Bytes>;
    422 Control: GetUsage => Usage;
    427 Control: GetCodebookVersion => u32;
}

/// The pinned commits, and the deletes that bind them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub at: Commits,
    /// A revision is sealed if any index deleted it at or before its commit here: no more and no fewer,
    /// so that a cursor can choose the same candidates again. Never behind `at`.
    pub seals: Commits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub at: Commits,
    pub query: Option<Arc<Query>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepared {
    pub stamps: PerIndex<CommitStamp>,
    /// This partition's share; the gateway adds the shares up.
    pub statistics: Option<Statistics>,
    /// The codebooks that the dense commit's rows are filed under.
    pub generations: Vec<Generation>,
}

/// Asks a partition for its best eligible documents in each gathering stage, with their token scores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gather {
    pub view: View,
    pub keyword: Option<KeywordStage>,
    pub dense: Option<DenseStage>,
    pub tokens: Option<Arc<Vectors>>,
    pub filter: Arc<Filter>,
    pub same_revision: bool,
    /// How many the whole cluster wants from each stage.
    pub candidates: u32,
    /// How many this partition returns. A smaller depth yields a prefix of what a larger one does.
    pub depth: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeywordStage {
    pub query: Arc<Query>,
    /// Cluster-wide, at the pinned commit.
    pub statistics: Arc<Statistics>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DenseStage {
    pub vector: Arc<Vectors>,
    /// Saves each partition from working out the same cells. It does so itself where they are absent.
    pub probes: Arc<[Probes]>,
    pub exact: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gathered {
    pub keyword: StageList,
    pub dense: StageList,
    pub missing_since: PerIndex<Option<Timestamp>>,
}

/// Both lists are ordered by score, descending, then by key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageList {
    pub candidates: Vec<Candidate>,
    /// Unsealed documents that rank before the last candidate (any, if there are fewer than `depth`), but
    /// that some index lacks: the best `Gather::candidates` for each such index.
    pub left_out: Vec<LeftOut>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub key: DocKey,
    pub score: f32,
    /// Zero if the search has no token vectors.
    pub token_score: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    pub key: DocKey,
    pub score: f32,
    /// The indexes whose pinned view holds no unsealed revision of it.
    pub lacking: PerIndex<bool>,
}

/// Asks for the hits of one page. A document that is not eligible in `view` comes back as `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub view: View,
    pub keys: Vec<DocKey>,
    pub snippets: Option<Arc<Query>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetched {
    pub id: String,
    pub revisions: PerIndex<Revision>,
    /// A JSON object.
    pub fields: String,
    pub snippet: Option<Snippet>,
}

/// Asks every partition for its `missing_since`, and the one that holds `key` for the document.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDocument {
    pub view: View,
    pub key: Option<DocKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DocumentReply {
    pub stamps: PerIndex<CommitStamp>,
    pub missing_since: PerIndex<Option<Timestamp>>,
    /// The document and its text, if it is eligible.
    pub document: Option<(Fetched, String)>,
}

/// Reads documents as one index has them at one commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub index: Index,
    pub at: Commit,
    /// Content is returned only under a barrier's commits; without them, revisions alone.
    pub seals: Option<Commits>,
    pub keys: Vec<DocKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadReply {
    pub stamp: CommitStamp,
    pub documents: Vec<Held>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub revision: Option<Revision>,
    pub deleted_revision: Option<Revision>,
    /// Absent if the held revision is sealed.
    pub content: Option<Content>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Keyword { text: String, fields: String },
    Vectors(Vectors),
}

/// Lists the unsealed documents that another index holds and `index` lacks, by `since` and then key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Missing {
    pub view: View,
    pub index: Index,
    pub after: Option<(Timestamp, DocKey)>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissingDocument {
    pub since: Timestamp,
    pub key: DocKey,
    pub id: String,
}

/// Lists the unsealed documents that the keyword index holds and `filter` matches, by key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub view: View,
    pub filter: Filter,
    pub after: Option<DocKey>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub key: DocKey,
    pub id: String,
    pub revision: Revision,
}

/// Lists, by key, the documents that one index holds or has deleted at a commit. Seals are not applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub index: Index,
    pub at: Commit,
    pub after: Option<DocKey>,
    pub limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stocked {
    pub key: DocKey,
    pub is_held: bool,
    pub deleted_revision: Option<Revision>,
}

impl Stocked {
    pub fn delete(&self) -> Option<Delete> {
        self.deleted_revision.map(|revision| Delete { key: self.key, revision })
    }
}

/// Asks for the puts that would make these documents again, which the index must hold at the commit.
/// A large reply stops early.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportPuts {
    pub index: Index,
    pub at: Commit,
    pub keys: Vec<DocKey>,
}

/// For each hold, the bytes of the dead rows that its commits can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldCosts {
    pub holds: Vec<Commits>,
}

/// Answers at once or, given `beyond`, as soon as any index is applied past it or the deadline nears.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProgress {
    pub beyond: Option<Commits>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub slots: Option<SlotRange>,
    /// The shard has all its data and has caught up since it started.
    pub ready: bool,
    pub applied: PerIndex<CommitStamp>,
    /// Every commit from here to `applied` is readable.
    pub oldest: Commits,
    pub documents: PerIndex<u64>,
    /// The dense codebooks in use at `applied`, newest last.
    pub generations: Vec<Generation>,
    pub room: Room,
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that only holds keep.
    pub held_bytes: u64,
}

/// What a disk still has space for. As it fills, new holds go first and then puts; deletes never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    DeletesOnly,
    Puts,
    #[default]
    Holds,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCodebook {
    pub generation: Generation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage;

/// The newest version of codebook that the shard can follow. One that lacks this call follows only the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCodebookVersion;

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
