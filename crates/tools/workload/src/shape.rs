//! What can be varied. The defaults are the standard workload.

use std::fmt;

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::{
    Block, EVENTS_PER_BLOCK, Version,
    random::{Random, Stream},
};

const LENGTH_SIGMA: f64 = 0.6;
const WORDS_PER_TOKEN: usize = 6;
const MIN_TOKENS: usize = 4;

const CORPUS: CorpusShape = CorpusShape {
    seed: 1,
    documents: 20_000_000,
    dense_dims: 64,
    token_dims: 32,
    median_words: 80,
    max_tokens: 32,
    near_duplicates: 0,
    drift_events: None,
    drift_from: 0,
    dump: None,
    opinions: None,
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
    /// The first block of changes whose vectors drift.
    #[cfg_attr(feature = "clap", arg(skip))]
    #[serde(default)]
    pub drift_from: u64,
    /// The first block whose new document is a near-duplicate, and the first after it whose is not.
    #[cfg_attr(feature = "clap", arg(skip))]
    pub dump: Option<(u64, u64)>,
    /// The length of the real text that documents are cut from, which tells one folder from another.
    #[cfg_attr(feature = "clap", arg(skip))]
    pub opinions: Option<u64>,
}

impl CorpusShape {
    /// The load's near-duplicates are spread evenly through it.
    pub fn is_near_duplicate(&self, document: u64) -> bool {
        let Self { documents, near_duplicates, dump, .. } = *self;
        match document.checked_sub(documents) {
            None => document * near_duplicates.min(documents) % documents < near_duplicates,
            Some(block) => dump.is_some_and(|(first, end)| (first..end).contains(&block)),
        }
    }

    /// Which of the successive regions a drifting vector comes from, counted from 1.
    pub(crate) fn era(&self, version: Version) -> Option<u64> {
        let blocks = Block::of(version.revision)?.0.checked_sub(self.drift_from)?;
        Some(1 + blocks * EVENTS_PER_BLOCK / self.drift_events?)
    }

    /// The number of words in a text.
    pub(crate) fn draw_length(&self, random: &mut Random) -> usize {
        let stretch = (LENGTH_SIGMA * random.sample::<f64, _>(StandardNormal)).exp().clamp(0.125, 12.5);
        (f64::from(self.median_words) * stretch) as usize
    }

    /// The number of token vectors for a text of so many words.
    pub(crate) fn token_count(&self, words: usize) -> usize {
        (words / WORDS_PER_TOKEN).clamp(MIN_TOKENS, self.max_tokens as usize)
    }

    pub(crate) fn random(&self, stream: Stream, version: Version) -> Random {
        stream.open(self.seed, version.document, version.revision.0)
    }
}

impl Default for CorpusShape {
    fn default() -> Self {
        CORPUS
    }
}

/// The ways in which lawyers write searches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "snake_case")]
pub enum QueryKind {
    /// Plain words
    Words,
    /// A pasted paragraph
    Paragraph,
    /// Terms and connectors
    Connectors,
    /// Short quoted phrases
    Phrases,
    /// A citation alone
    Citation,
    /// A quoted passage
    Passage,
}

impl fmt::Display for QueryKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

const QUERIES: QueryShape = QueryShape {
    only: None,
    query_words: None,
    query_tokens: 8,
    selectivity: None,
    phrases: 0.0,
    proximity: 0.0,
    snippets: None,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::Args), command(next_help_heading = "Searches"))]
pub struct QueryShape {
    /// Every search of the real-text workload is of this kind
    #[cfg_attr(feature = "clap", arg(long, value_name = "KIND"))]
    pub only: Option<QueryKind>,
    /// Words in every query of plain words [default: 2-24, as the workload has it]
    #[cfg_attr(feature = "clap", arg(long, value_parser = clap::value_parser!(u32).range(2..=1024)))]
    pub query_words: Option<u32>,
    /// Token vectors in every query
    #[cfg_attr(feature = "clap", arg(long, default_value_t = QUERIES.query_tokens))]
    #[cfg_attr(feature = "clap", arg(value_parser = clap::value_parser!(u32).range(1..=256)))]
    pub query_tokens: u32,
    /// Every query has a filter that passes this share of the documents [default: the workload's mix]
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", value_parser = share))]
    pub selectivity: Option<f64>,
    /// The share of the stand-in's queries that are a quoted phrase
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share))]
    pub phrases: f64,
    /// The share of the stand-in's queries that ask for two words near each other
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share))]
    pub proximity: f64,
    /// The share of queries that ask for snippets [default: none of the stand-in's, half of real text's]
    #[cfg_attr(feature = "clap", arg(long, value_name = "SHARE", value_parser = share))]
    pub snippets: Option<f64>,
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
