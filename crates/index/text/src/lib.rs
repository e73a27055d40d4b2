//! Words, the query language and snippets.

use serde::{Deserialize, Serialize};

/// A parsed keyword query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub words: Vec<String>,
}

/// What BM25 needs to know of a corpus for one query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub documents: u64,
    pub total_length: u64,
    /// For each of the query's terms, the number of documents that hold it.
    pub frequencies: Vec<u64>,
}

/// A passage with the query's matches, as code-point ranges.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snippet {
    pub text: String,
    pub highlights: Vec<[u32; 2]>,
}
