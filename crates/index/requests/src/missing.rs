//! The documents that one index lacks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{DirectiveKind, DocKey, Index, PerIndex, Since, Timestamp, View, Waiver};

/// Asks, as a part of another request, for the oldest documents that each index lacks and no waiver covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GapsWanted {
    pub waivers: PerIndex<Option<Waiver>>,
    /// The reply lists one more than this for each index, if there are that many.
    pub tolerated: u8,
    /// Only a refusal needs the ids.
    pub with_ids: bool,
    /// The indexes that also lack a document by a higher revision in another, unless their writers send watermarks.
    pub with_edits: Since<8, PerIndex<bool>>,
}

/// For each index, oldest first. Of documents with one time, any may be listed.
pub type OldestGaps = PerIndex<Vec<Gap>>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    /// When another index first got the document.
    pub since: Timestamp,
    pub id: Option<Box<str>>,
}

/// Lists the unsealed documents that another index holds and `index` lacks, by `since` and then key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Missing {
    pub view: View,
    pub index: Index,
    pub waiver: Option<Waiver>,
    pub after: Option<(Timestamp, DocKey)>,
    pub limit: u32,
    /// As in [`GapsWanted`].
    pub with_edits: Since<8, bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissingDocument {
    pub since: Timestamp,
    pub key: DocKey,
    pub id: String,
    pub is_waived: bool,
}

/// A directive of version 3, which every index gets before a waiver is granted. A store joins the times of a much-edited
/// document's revisions, and must then keep those up to `through` apart from the later ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaiverNotice {
    pub lacking: Index,
    pub through: Timestamp,
}

impl WaiverNotice {
    pub fn encode(self) -> Bytes {
        DirectiveKind::Waiver.encode(&self)
    }

    /// Nothing, if it is any other directive.
    pub fn decode(directive: &[u8]) -> Option<Self> {
        DirectiveKind::Waiver.decode(directive)
    }
}

/// Asks for the deletes that `index` has yet to get of the documents that it lacks. Another index has made each of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LackedDeletes {
    pub view: View,
    pub index: Index,
    pub limit: u32,
}
