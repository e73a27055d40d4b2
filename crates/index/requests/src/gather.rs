//! The second round of a search: a partition's best eligible documents.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, Filter, PerIndex, View};
use tidemark_vector::Vectors;

use crate::{DenseStage, GapsWanted, KeywordStage, OldestGaps};

/// Asks a partition for its best eligible documents in each gathering stage, with their token scores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gather {
    pub view: View,
    pub keyword: Option<KeywordStage>,
    pub dense: Option<DenseStage>,
    pub tokens: Option<Arc<Vectors>>,
    pub filter: Arc<Filter>,
    pub same_revision: bool,
    /// How many the whole cluster wants from each stage.
    pub candidates: u32,
    /// How many this partition returns. It adds those that tie with the last, up to `candidates` in all. A smaller
    /// depth yields a prefix of what a larger one does.
    pub depth: u32,
    pub gaps: GapsWanted,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gathered {
    pub keyword: StageList,
    pub dense: StageList,
    pub gaps: OldestGaps,
}

/// Both lists are ordered by score, descending, then by key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageList {
    pub candidates: Vec<Candidate>,
    /// Unsealed documents that rank before the last candidate (any, if there are fewer than `depth`), but
    /// that some index lacks: the best `Gather::candidates` for each such index.
    pub left_out: Vec<LeftOut>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub key: DocKey,
    pub score: f32,
    /// Zero if the search has no token vectors.
    pub token_score: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    pub key: DocKey,
    pub score: f32,
    /// The indexes whose pinned view holds no unsealed revision of it, or under `same_revision` not the newest.
    pub lacking: PerIndex<bool>,
}
