//! One index at one commit, in pages for a backup.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, Doubt, Index, Revision, Settled, record::Delete};

/// Lists, by key, the documents that one index holds, has deleted or has doubted at a commit. Seals are not applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub index: Index,
    pub at: Commit,
    pub after: Option<DocKey>,
    pub limit: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stocked {
    pub key: DocKey,
    pub is_held: bool,
    pub deleted_revision: Option<Revision>,
    /// Only the keyword index has any. Those that are settled, or whose revisions it has deleted, are left out.
    pub doubts: Vec<Doubt>,
    /// Only the keyword index has any, and none for a filing that it has deleted for ever.
    pub settled: Vec<Settled>,
}

impl Stocked {
    pub fn delete(&self) -> Option<Delete> {
        self.deleted_revision.map(|revision| Delete { key: self.key, revision })
    }
}

/// Asks for the puts that would make these documents again, which the index must hold at the commit.
/// A large reply stops early.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportPuts {
    pub index: Index,
    pub at: Commit,
    pub keys: Vec<DocKey>,
}
