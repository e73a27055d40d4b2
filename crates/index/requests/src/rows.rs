//! Keyword rows with their digests, for the rules that are known only by hashes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Digest, DocKey, HashedFilter, PutVersion, View};

/// Lists the unsealed keyword rows of those of the next `limit` documents that have one which a filter matches. Doubts make
/// no difference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRows {
    pub view: View,
    /// A replaced row is listed if a kept or held commit from this one on can show it.
    pub from: Commit,
    pub filters: Vec<Arc<HashedFilter>>,
    pub after: Option<DocKey>,
    pub limit: u32,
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
}
