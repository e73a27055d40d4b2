//! The documents that await an admin's word.

use serde::{Deserialize, Serialize};
use tidemark_core::{Digest, DocKey, Doubt, PutVersion, View};

/// Lists, by key, the documents of which the view holds a row that a doubt withholds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDoubts {
    pub view: View,
    /// If given, these are listed instead if they have a doubt that reaches above their deletes, with or without a row.
    pub keys: Option<Vec<DocKey>>,
    /// If given, those are listed instead that have such a doubt from a rule with this filter's hash.
    pub rule: Option<u64>,
    pub after: Option<DocKey>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InDoubt {
    pub key: DocKey,
    /// If a row or a doubt has it.
    pub id: Option<String>,
    /// Oldest first.
    pub doubts: Vec<Doubt>,
    /// The keyword put that is held, unless it is sealed.
    pub text: Option<(PutVersion, Digest)>,
}
