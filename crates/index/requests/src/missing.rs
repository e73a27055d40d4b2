//! The documents that one index lacks.

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, Index, PerIndex, Timestamp, View, Waiver};

/// Asks, as a part of another request, for the oldest documents that each index lacks and no waiver covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GapsWanted {
    pub waivers: PerIndex<Option<Waiver>>,
    /// The reply lists one more than this for each index, if there are that many.
    pub tolerated: u8,
    /// Only a refusal needs the ids.
    pub with_ids: bool,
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissingDocument {
    pub since: Timestamp,
    pub key: DocKey,
    pub id: String,
    pub is_waived: bool,
}
