//! Keyword rows with their digests, by which two clusters compare what they show.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Digest, DocKey, HashedFilter, PutVersion, View};

/// Lists, by key, the keyword rows that no delete or veil covers. Doubts make no difference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRows {
    pub view: View,
    /// A replaced row is listed if a kept or held commit from this one on can show it.
    pub from: Commit,
    pub of: RowsOf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RowsOf {
    /// In ascending order.
    Keys(Vec<DocKey>),
    /// Those of the next `limit` documents that have such a row which one of the filters matches.
    Matches { filters: Vec<Arc<HashedFilter>>, after: Option<DocKey>, limit: u32 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListedRows {
    pub filings: Vec<FilingRows>,
    /// The last key that was looked at, if later ones may be left.
    pub last: Option<DocKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilingRows {
    pub key: DocKey,
    pub id: String,
    /// Oldest first. There is at least one.
    pub rows: Vec<ReadableRow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadableRow {
    pub version: PutVersion,
    /// A JSON object.
    pub fields: String,
    pub digest: Digest,
    /// The other contents that its revision had before it, if they are known.
    pub drafts: Option<BTreeSet<Digest>>,
    /// No later put has replaced it.
    pub is_held: bool,
}
