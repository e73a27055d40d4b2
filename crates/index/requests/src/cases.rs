//! What the legal ranking asks of a partition, beyond the stages' candidates.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, FieldRoles, Filter, PerIndex, View};
use tidemark_text::Query;

/// Asks for the eligible filings that pass the filter, and that are the cases which a query cites.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookUp {
    pub view: View,
    pub filter: Arc<Filter>,
    pub same_revision: bool,
    pub roles: Arc<FieldRoles>,
    /// One of a case's own citations must match this.
    pub citations: Arc<Query>,
    /// The case must also match this, with its title and its own citations taken for the start of its text.
    pub required: Option<Arc<Query>>,
    /// It bounds each list of the reply.
    pub most: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LookedUp {
    /// The longest first, and then by key.
    pub cited: Vec<Case>,
    /// Unsealed filings that would be listed, each with the indexes that lack it.
    pub left_out: Vec<(DocKey, PerIndex<bool>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Case {
    pub key: DocKey,
    /// The length of its text.
    pub words: u32,
    /// The first values of its field for citations.
    pub citations: Vec<String>,
}
