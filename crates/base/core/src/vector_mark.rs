//! Vector marks, by which 0.5.0 told a veiled draft's vectors from its correction's.
//!
//! Its logs and files have them, and a record's hash covers them. Nothing reads them, since the veil now withholds all those vectors.

use serde::{Deserialize, Serialize};

use crate::{Commits, DocKey};

/// Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorMark {
    pub key: DocKey,
    pub kind: MarkKind,
    pub at: Commits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarkKind {
    Veiled,
    Corrected,
    Replaced,
    Imported,
}
