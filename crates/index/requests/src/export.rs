//! One index at one commit, in pages for a backup.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, Doubt, Index, PutVersion, Revision, Settled, Veil, record::Delete};

use crate::Removal;

/// Lists, by key, the documents that one index holds, has deleted, has veiled, has doubted or has erased at a commit. Seals are not applied.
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
    /// Only the keyword index has any. Those whose revision it has deleted are left out.
    pub veils: Vec<Veil>,
    /// One of them covers the put that is held.
    pub is_veiled: bool,
    /// The highest row that was removed under a veil, unless a delete or the held put has passed it.
    pub removed: Option<PutVersion>,
    /// Only the keyword index has any. Those that are settled, or whose revisions it has deleted, are left out.
    pub doubts: Vec<Doubt>,
    /// Those that are settled, without the filing's id.
    pub ended_doubts: Vec<Doubt>,
    /// Only the keyword index has any, and none for a filing that it has deleted for ever.
    pub settled: Vec<Settled>,
}

impl Stocked {
    pub fn delete(&self) -> Option<Delete> {
        self.deleted_revision.map(|revision| Delete { key: self.key, revision })
    }

    pub fn removal(&self) -> Option<Removal> {
        self.removed.map(|version| Removal { key: self.key, version })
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
