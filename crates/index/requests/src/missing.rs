//! The documents that one index lacks.

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, Index, Timestamp, View};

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
