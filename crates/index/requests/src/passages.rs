//! What the legal ranking asks about a search's best candidates. One that is not eligible comes back as `None`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, FieldRoles, View};

use crate::Facts;

/// Asks for the facts in filings' fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Describe {
    pub view: View,
    pub keys: Vec<DocKey>,
    pub roles: Arc<FieldRoles>,
}

/// Asks how much of a query the passages of filings have, and which candidates they cite there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPassages {
    pub view: View,
    /// Each filing, with its place in `candidates` if its citations are wanted.
    pub keys: Vec<(DocKey, Option<u16>)>,
    /// The query's rarest words, each with its share of their weight. There are [`Self::MOST_WORDS`] at most.
    /// A word that may have several forms has spaces between them: `damage damages`.
    pub words: Arc<Vec<(String, f32)>>,
    pub candidates: Arc<Vec<Facts>>,
}

impl ReadPassages {
    pub const MOST_WORDS: usize = 16;
}

/// A passage's *cover* is the sum of the shares of the words that it has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Passages {
    pub best_cover: f32,
    /// Each other candidate that it cites, with the best cover of a passage that ends in such a citation.
    pub cites: Vec<(u16, f32)>,
}
