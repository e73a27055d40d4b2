//! What the keyword stage is asked.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_text::{Query, Statistics};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeywordStage {
    pub query: Arc<Query>,
    /// Cluster-wide, at the pinned commit.
    pub statistics: Arc<Statistics>,
}
