//! The documents that await an admin's word.

use serde::{Deserialize, Serialize};
use tidemark_core::{Digest, DocKey, Doubt, PutVersion, View};

/// Lists, by key, the documents with a doubt that binds the view and reaches above their deletes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDoubts {
    pub view: View,
    /// If given, no other document is listed.
    pub keys: Option<Vec<DocKey>>,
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
    /// A keyword put must pass this version to change anything.
    pub to_beat: PutVersion,
}
