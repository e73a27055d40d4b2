//! What keeps sealed content in a partition.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Commits, DirectiveKind, DocKey, PerIndex, PutVersion, View, record::Delete, stored::or_default,
};

/// Looks for the rows that these commits' deletes have sealed, and that an index or a hold still keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FindSealed {
    pub seals: Commits,
    pub holds: Vec<Commits>,
    /// The most deletes that are wanted for each index.
    pub limit: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SealedFound {
    /// What each index must delete to stop holding revisions that another has sealed.
    pub deletes: PerIndex<Vec<Delete>>,
    /// For each hold, whether its scores rest on a sealed row.
    pub keeping: Vec<bool>,
    /// The dense commits that use a codebook whose centroids may copy a sealed row.
    pub old_codebooks: Vec<Range<Commit>>,
}

/// Counts the filings of which an erasure leaves a withheld row: one that outlives its cut, or that a hold keeps. A row that
/// was sealed after the cut still counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountWithheld {
    pub view: View,
    pub cut: Commits,
    pub most_ids: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WithheldCount {
    pub filings: u64,
    /// Those of some of them.
    pub ids: Vec<String>,
}

/// Takes one put out of an index, if the index still holds it. Unlike a delete, it seals nothing. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    pub key: DocKey,
    pub version: PutVersion,
}

/// A directive of version 5, by which the erasures of 0.4.0 and 0.5.0 ended veiled rows in any index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removals {
    pub rows: Vec<Removal>,
    /// Their restores named rows that the old cluster had held, and that they did not bring. Each acts as if it were put and then removed.
    #[serde(deserialize_with = "or_default")]
    pub are_restored: bool,
}

impl Removals {
    pub fn encode(&self) -> Bytes {
        DirectiveKind::Removals.encode(self)
    }

    /// Nothing, if it is any other directive.
    pub fn decode(directive: &[u8]) -> Option<Self> {
        DirectiveKind::Removals.decode(directive)
    }
}

impl SealedFound {
    /// Whether the newest commits use such a codebook. The trainer will replace it.
    pub fn has_old_codebook(&self) -> bool {
        self.old_codebooks.last().is_some_and(|commits| commits.end == Commit::NEVER)
    }
}
