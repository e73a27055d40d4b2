//! What can be varied. The defaults are the standard workload.

use serde::{Deserialize, Serialize};

const CORPUS: CorpusShape = CorpusShape {
    seed: 1,
    documents: 20_000_000,
    dense_dims: 64,
    token_dims: 32,
    median_words: 80,
    max_tokens: 32,
    near_duplicates: 0,
    drift_events: None,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(next_help_heading = "Corpus"))]
pub struct CorpusShape {
    /// The same seed gives the same documents, changes and searches
    #[cfg_attr(feature = "clap", arg(long, default_value_t = CORPUS.seed))]
    pub seed: u64,
    /// Documents loaded before the changes start
    #[cfg_attr(feature = "clap", arg(long, default_value_t = CORPUS.documents))]
    #[cfg_attr(feature = "clap", arg(value_parser = clap::value_parser!(u64).range(1000..=500_000_000)))]
    pub documents: u64,
    /// A benchmark takes this from the cluster.
    #[cfg_attr(feature = "clap", arg(skip = CORPUS.dense_dims))]
    pub dense_dims: usize,
    /// A benchmark takes this from the cluster.
    #[cfg_attr(feature = "clap", arg(skip = CORPUS.token_dims))]
    pub token_dims: usize,
    /// The median length of a text; lengths run from an eighth of it to 12.5 times it
    #[cfg_attr(feature = "clap", arg(long, default_value_t = CORPUS.median_words))]
    #[cfg_attr(feature = "clap", arg(value_parser = clap::value_parser!(u32).range(16..=50_000)))]
    pub median_words: u32,
    /// The most token vectors of a document, which has one for every six words
    #[cfg_attr(feature = "clap", arg(long, default_value_t = CORPUS.max_tokens))]
    #[cfg_attr(feature = "clap", arg(value_parser = clap::value_parser!(u32).range(4..=4096)))]
    pub max_tokens: u32,
    /// This many documents are slight variations of one
    #[cfg_attr(feature = "clap", arg(long, default_value_t = CORPUS.near_duplicates))]
    pub near_duplicates: u64,
    /// New vectors come from new regions, which move again after every this many changes
    #[cfg_attr(feature = "clap", arg(long))]
    pub drift_events: Option<std::num::NonZeroU64>,
}

impl Default for CorpusShape {
    fn default() -> Self {
        CORPUS
    }
}

const QUERIES: QueryShape = QueryShape {
    query_words: None,
    query_tokens: 8,
    selectivity: None,
    phrases: 0.0,
    proximity: 0.0,
    snippets: 0.0,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(next_help_heading = "Searches"))]
pub struct QueryShape {
    /// Words in every query [default: 90% have 2-8, and 10% have 9-24]
    #[cfg_attr(feature = "clap", arg(long, value_parser = clap::value_parser!(u32).range(2..=1024)))]
    pub query_words: Option<u32>,
    /// Token vectors in every query
    #[cfg_attr(feature = "clap", arg(long, default_value_t = QUERIES.query_tokens))]
    #[cfg_attr(feature = "clap", arg(value_parser = clap::value_parser!(u32).range(1..=256)))]
    pub query_tokens: u32,
    /// Every query has a filter that passes this share of the documents [default: 15% filter on a court, 5%
    /// on some years]
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", value_parser = share))]
    pub selectivity: Option<f64>,
    /// The share of queries that are a quoted phrase
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share))]
    pub phrases: f64,
    /// The share of queries that ask for two words near each other
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share))]
    pub proximity: f64,
    /// The share of queries that ask for snippets
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share))]
    pub snippets: f64,
}

impl Default for QueryShape {
    fn default() -> Self {
        QUERIES
    }
}

#[cfg(feature = "clap")]
fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("a share is a number from 0 to 1")
}
