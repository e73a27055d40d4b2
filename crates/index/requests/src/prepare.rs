//! The first round of a search: what a partition knows of the pinned commits and the query's words.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{CommitStamp, Commits, PerIndex};
use tidemark_text::{Query, Statistics};
use tidemark_vector::Generation;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub at: Commits,
    pub query: Option<Arc<Query>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepared {
    pub stamps: PerIndex<CommitStamp>,
    /// This partition's share; the gateway adds the shares up.
    pub statistics: Option<Statistics>,
    /// The codebooks that the dense commit's rows are filed under.
    pub generations: Vec<Generation>,
}
