//! One index at one commit, in pages for a backup.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Commits, DirectiveKind, DocKey, Doubt, Index, PutVersion, Revision, Settled, Timestamp,
    record::{Delete, Put},
};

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

/// From level 8 on: asks what those puts don't tell of their rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportPasts {
    pub index: Index,
    /// Only that index's commit and the keyword index's are read.
    pub at: Commits,
    pub keys: Vec<DocKey>,
}

/// What earlier puts of its revision have made of a row. Most rows have had none, and so have no past.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Past {
    pub key: DocKey,
    pub version: PutVersion,
    /// When it was last corrected, or for vectors, when they or their text was. A wall then hides vectors that name no text.
    pub corrected: Option<Timestamp>,
    /// How far a text's stamp is above that of its first put. Receipts know a text that was sent again by that one.
    pub stamp_rise: u64,
}

/// A directive that comes with restored or handed-over puts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pasts(pub Vec<Past>);

impl Pasts {
    /// The directive for these puts, if any of them has a past.
    pub fn directive_for(&self, puts: &[Put]) -> Option<Bytes> {
        if self.0.is_empty() {
            return None;
        }
        let keys = BTreeSet::from_iter(puts.iter().map(|put| put.key));
        let own = Vec::from_iter(self.0.iter().copied().filter(|past| keys.contains(&past.key)));
        (!own.is_empty()).then(|| DirectiveKind::Pasts.encode(&Self(own)))
    }

    /// Nothing, if it is any other directive.
    pub fn decode(directive: &[u8]) -> Option<Self> {
        DirectiveKind::Pasts.decode(directive)
    }
}
