//! Requests about the vectors of a partition's veiled filings.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, VectorMark, View};

/// Asks for the marks that follow from the puts through `view`, and that the keyword index has yet to save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDueMarks {
    pub view: View,
    /// A reply that has this many marks, or one more, may have left some out.
    pub limit: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DueMarks {
    pub marks: Vec<VectorMark>,
    /// The reply counts on the veils and marks through this keyword commit, which may be past the view's seals.
    pub noted: Commit,
}

/// Asks for the ids of veiled filings that have no public text, and still have vectors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSpared {
    pub view: View,
    /// Veils from after this keyword commit don't count. Later vectors do, since a shard may have given them back.
    pub through: Commit,
    pub limit: u32,
}
