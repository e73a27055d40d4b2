//! Looking up the cases that a query cites or names.

use std::{cmp::Ordering, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, DocKey, FieldRoles, Filter, PerIndex, View};
use tidemark_text::{CaseName, Likeness, Query};

/// Asks for the eligible filings that pass the filter, and that may be the case which a query means.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookUp {
    pub view: View,
    pub filter: Arc<Filter>,
    pub same_revision: bool,
    pub roles: Arc<FieldRoles>,
    /// One of a case's own citations must match this.
    pub citations: Option<Arc<Query>>,
    /// Or else its title must match this. With neither, its title must be like `name`.
    pub titles: Option<Arc<Query>>,
    pub name: Option<Arc<CaseName>>,
    /// The case must also match this, with its title and its own citations taken for the start of its text.
    pub required: Option<Arc<Query>>,
    /// It bounds each list of the reply.
    pub most: u32,
    /// Only filings that a writer has put after these commits are wanted.
    pub since: Option<Commits>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LookedUp {
    /// The first by [`Case::likeliest_first`].
    pub cases: Vec<Case>,
    /// Unsealed filings that would be listed, each with the indexes that lack it.
    pub left_out: Vec<(Case, PerIndex<bool>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Case {
    pub key: DocKey,
    /// The length of its text.
    pub words: u32,
    /// Of its title to the name, or all zero.
    pub likeness: Likeness,
    pub year: Option<i16>,
    /// The first values of its field for citations.
    pub citations: Vec<String>,
    /// The same for its titles.
    pub titles: Vec<String>,
}

impl Case {
    /// The least share of a name's weight that a title must have.
    pub const LEAST_LIKENESS: f32 = 0.4;

    /// Between namesakes, the longer text is the opinion, and the shorter one an order.
    pub fn likeliest_first(&self, other: &Self) -> Ordering {
        let by = |share: fn(&Likeness) -> f32| share(&other.likeness).total_cmp(&share(&self.likeness));
        by(|likeness| likeness.anywhere)
            .then(by(|likeness| likeness.on_same_side))
            .then(other.likeness.sameness.cmp(&self.likeness.sameness))
            .then(other.words.cmp(&self.words))
            .then(self.key.cmp(&other.key))
    }
}
