//! The documents that a filter matches.

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, Filter, Revision, View};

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
