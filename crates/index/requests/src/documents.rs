//! Requests that name their documents.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, Commits, DocKey, Doubt, Index, PerIndex, PutStamp, Revision, Settled, Since, View,
};
use tidemark_text::{Query, Snippet};
use tidemark_vector::Vectors;

use crate::{GapsWanted, Gather, OldestGaps};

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
    /// That of the keyword index's put.
    pub stamp: PutStamp,
    /// That of the put since which the index has had this very text and revision. It is lower if that was sent again.
    pub first_stamp: PutStamp,
    /// A JSON object.
    pub fields: String,
    pub snippet: Option<Snippet>,
    /// Under [`GatherHits::with_texts`], the text as it is stored, if it is short.
    pub packed_text: Option<Bytes>,
}

/// Gathers, and fetches the few candidates that are likeliest to be on the first page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatherHits {
    pub gather: Gather,
    pub hits: u8,
    /// Snippets are too dear to make on the off chance, so the gateway makes those that it shows.
    pub with_texts: bool,
}

/// Asks every partition for its oldest gaps, and the one that holds `key` for the document.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDocument {
    pub view: View,
    pub key: Option<DocKey>,
    pub gaps: GapsWanted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DocumentReply {
    pub stamps: PerIndex<CommitStamp>,
    pub gaps: OldestGaps,
    /// The document and its text, if it is eligible.
    pub document: Option<(Fetched, String)>,
}

/// Asks how far each document is sealed, and which revisions of it the indexes hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStandings {
    pub view: View,
    pub keys: Vec<DocKey>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The highest revision that any index has deleted, or 0.
    pub sealed: Revision,
    /// The same for each index by itself.
    pub deleted: PerIndex<Revision>,
    pub held: PerIndex<Option<Revision>>,
    /// The stamp of each put that is held, or 0.
    pub stamps: PerIndex<PutStamp>,
    /// The doubts that hide it in the view, oldest first, less those whose revisions are all deleted.
    pub doubts: Vec<Doubt>,
    /// The highest revision that they still hide after the releases that the view has yet to apply, or 0.
    pub stays_withheld: Revision,
    /// Its settlements through the view's keyword commit, unless it is deleted for ever.
    pub settled: Vec<Settled>,
    /// The commit in which each index got its row, or 0. No writer has put it since.
    pub born: Since<8, Commits>,
    /// The commit since which the dense index has had its vector, or 0. A row that moves to a new codebook is born again.
    pub dense_written: Since<8, Commit>,
}

impl Standing {
    /// The oldest doubt that hides this revision.
    pub fn doubt_over(&self, revision: Revision) -> Option<&Doubt> {
        self.doubts.iter().find(|doubt| revision <= doubt.through)
    }
}

/// Reads documents as one index has them at one commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub index: Index,
    pub at: Commit,
    /// The keyword commit through which releases count, so that a hold keeps what it withheld. A read of the keyword index ignores it.
    pub text_at: Commit,
    /// Content is returned only under a barrier's commits; without them, revisions alone.
    pub seals: Option<Commits>,
    pub keys: Vec<DocKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadReply {
    pub stamp: CommitStamp,
    pub documents: Vec<Held>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub revision: Option<Revision>,
    pub deleted_revision: Option<Revision>,
    /// Absent if the held put is sealed or withheld.
    pub content: Option<Content>,
    /// Only a doubt keeps the content back.
    pub is_withheld: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Keyword { text: String, fields: String },
    Vectors(Vectors),
}
