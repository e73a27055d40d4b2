//! What a run sent and received. Requests are kept in short form, and answers whole.

mod file;

use std::{fmt, time::Duration};

pub use file::{FileError, Reader, Writer};
use serde::{Deserialize, Serialize};
use tidemark_api::{
    DocumentResponse, Hit, MissingDocument, ReadResponse, SearchResponse, Session, WriteResponse,
};
use tidemark_core::{Commit, Commits, Index, Timestamp};

use crate::Failure;
pub use crate::{
    corpus::{Change, Corpus, Doc},
    query::Query,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub corpus: Corpus,
    /// Whether the cluster holds nobody else's documents or writers.
    pub alone: bool,
    pub retention: Duration,
    pub gateways: Vec<String>,
}

/// Nanoseconds since the run began, by the driver's monotonic clock. No two are equal, so they order events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} s", self.since(Self(0)).as_secs_f64())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// A batch is about to be sent. Each attempt is a batch of its own, named by this moment.
    Sending(Moment, Batch),
    Wrote {
        batch: Moment,
        index: Index,
        session: Session,
        call: Call<WriteResponse>,
    },
    /// A batch of unknown outcome landed in a commit from `earliest` to `latest`. They differ only if the
    /// commits between them expired before they could be read.
    Landed {
        batch: Moment,
        index: Index,
        earliest: Commit,
        latest: Commit,
    },
    /// Of the batches whose outcome was unknown at `asked`, no others had landed by this commit.
    Swept {
        index: Index,
        asked: Moment,
        through: Commit,
    },
    Search(Box<Search>),
    Read(Read),
    Document(Box<Document>),
    /// The run's own ids on the first page of `/missing`.
    Missing(Index, Call<Vec<MissingDocument>>),
    Erasure(ErasurePoll),
    /// The load ends here, and the audit begins.
    Stopped(Moment),
    /// The audit and the clean-up are over, with what they could not do.
    Finished(Vec<String>),
}

/// What a gateway said of the latest erasure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErasurePoll {
    pub sent: Moment,
    pub received: Moment,
    /// Zero if there has been none.
    pub number: u64,
    pub is_deleting: bool,
    /// The commits of the run's own holds that it has ended.
    pub ended_holds: Vec<Commits>,
}

/// One request and its outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call<T> {
    pub gateway: usize,
    pub sent: Moment,
    pub received: Moment,
    pub outcome: Result<T, Failure>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub index: Index,
    pub changes: Vec<Change>,
    /// The writer's number, and its watermark.
    pub watermark: Option<(usize, Timestamp)>,
    /// It also has an invalid op, so none of it may be saved.
    pub spoiled: bool,
    /// Without one, its puts replace none of their own revisions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<Commit>,
    /// The index's newest commit that had been acknowledged when the batch was sent.
    #[serde(default)]
    pub sent_after: Commit,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub query: Query,
    pub session: Session,
    pub max_staleness_ms: Option<u64>,
    pub kind: SearchKind,
    pub call: Call<SearchResponse>,
    /// On a shared cluster: the two gauges' keyword scores at the answer's commits.
    pub gauges: Option<[f32; 2]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SearchKind {
    Newest,
    At(Commits),
    /// An earlier search again, at its commits.
    Repeat {
        original: Earlier,
        held: bool,
    },
    /// A later page. The moments are the first page's, and the hits those of all pages so far.
    Page(Earlier),
}

impl SearchKind {
    /// The commits that the answer must have.
    pub fn at(&self) -> Option<Commits> {
        match self {
            Self::Newest => None,
            Self::At(at) => Some(*at),
            Self::Repeat { original: earlier, .. } | Self::Page(earlier) => Some(earlier.at),
        }
    }
}

/// An earlier answer that a later one must agree with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    pub sent: Moment,
    pub received: Moment,
    pub at: Commits,
    pub deletes_through: Commits,
    pub hits: Vec<Hit>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub index: Index,
    pub docs: Vec<Doc>,
    pub at: Option<Commit>,
    pub session: Session,
    pub max_staleness_ms: Option<u64>,
    pub call: Call<ReadResponse>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub doc: Doc,
    pub session: Session,
    pub call: Call<DocumentResponse>,
}
