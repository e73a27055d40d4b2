//! The names of documents and of their revisions.

use serde::{Deserialize, Serialize};
use tidemark_core::Revision;

/// One revision of one document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    pub document: u64,
    pub revision: Revision,
}

impl Version {
    /// The document as the bulk load has it.
    pub const fn loaded(document: u64) -> Self {
        Self { document, revision: Revision(1) }
    }

    /// What every near-duplicate varies. No index holds it.
    pub const ORIGINAL: Self = Self::loaded(u64::MAX);
}

pub fn document_id(document: u64) -> String {
    format!("d{document}")
}

pub fn document_number(id: &str) -> Option<u64> {
    id.strip_prefix('d')?.parse().ok()
}
