//! The first round of a search: what a partition knows of the pinned commits and the query's words.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{CommitStamp, Commits, PerIndex};
use tidemark_text::{Query, Statistics};
use tidemark_vector::Generation;

use crate::{GapsWanted, OldestGaps};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub at: Commits,
    pub query: Option<Arc<Query>>,
    /// For a search with a staleness limit, which can then be refused before it gathers.
    pub gaps: Option<GapsWanted>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepared {
    pub stamps: PerIndex<CommitStamp>,
    /// This partition's share; the gateway adds the shares up.
    pub statistics: Option<Statistics>,
    /// The codebooks that the dense commit's rows are filed under.
    pub generations: Vec<Generation>,
    /// A fingerprint of their contents.
    pub codebooks: u64,
    /// Its token vectors are long or on the disk, so it had better [rerank](crate::Rerank) only the cluster's candidates.
    pub are_tokens_dear: bool,
    /// Under the deletes up to the pinned commits only.
    pub gaps: OldestGaps,
}
