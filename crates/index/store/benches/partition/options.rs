//! What the benchmark can be told.

use std::{error::Error, path::PathBuf};

use tidemark_core::{DocKey, SlotRange, TokenBits};
use tidemark_workload::{CorpusShape, QueryShape, document_id};

#[derive(Clone, clap::Parser)]
#[command(mut_arg("documents", |documents| documents.default_value("2500000")))]
pub struct Options {
    pub folder: Option<PathBuf>,
    /// The store is the first of this many partitions. Every document is given a key in it
    #[arg(long, default_value_t = 2)]
    pub partitions: u8,
    /// Load all the partitions, each with its share of the documents, and search them together at rest
    #[arg(long, conflicts_with_all = ["seconds", "turnover", "aged"])]
    pub cluster: bool,
    #[arg(skip)]
    pub partition: u8,
    /// With --cluster: the number of the first search
    #[arg(long, default_value_t = 0)]
    pub first_search: u64,
    /// Load documents with no text and one token vector, which is enough for --dense-only
    #[arg(long)]
    pub bare: bool,
    /// How long to search under writes, which are in proportion to the documents. With 0, the store stays as it is
    #[arg(long, default_value_t = 0)]
    pub seconds: u64,
    /// Under writes, run this many times as fast: so many times the writes a second, with retention and checkpoints to match
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100))]
    pub haste: u64,
    /// How many searches to make at rest
    #[arg(long, default_value_t = 2000)]
    pub searches: u64,
    /// How many other searches to make before those, untimed
    #[arg(long, default_value_t = 0)]
    pub warm_up: u64,
    /// Make only the searches whose words bind: connectors, phrases, citations and passages
    #[arg(long)]
    pub binding_only: bool,
    /// At rest, take each search's text from a line of this file in turn: a kind's name, a tab and the text.
    /// Vectors and filters stay the workload's
    #[arg(long, value_name = "FILE")]
    pub texts: Option<PathBuf>,
    /// Threads that search under writes
    #[arg(long, default_value_t = 1)]
    pub searchers: u64,
    /// Make no searches, but replace every document with a new one this many times, and print the memory in use
    #[arg(long, default_value_t = 0)]
    pub turnover: u64,
    /// Before loading, delete this many other documents from each index. Give it again whenever the folder is reopened
    #[arg(long, default_value_t = 0)]
    pub aged: u64,
    /// Threads that open the files
    #[arg(long, default_value_t = 8)]
    pub opening_threads: usize,
    /// Candidates that the whole cluster wants from each stage
    #[arg(long, default_value_t = 100)]
    pub candidates: u32,
    /// Searches a second under writes, from all threads together. Otherwise they go as fast as they can
    #[arg(long)]
    pub rate: Option<f64>,
    /// Under writes, leave out the searches of this many first seconds
    #[arg(long, default_value_t = 0)]
    pub settle: u64,
    /// Under writes, page-ins a second that have nothing to do with the store
    #[arg(long)]
    pub strays: Option<f64>,
    /// A percentage of the files to drop from memory first. Set a --rate, and read the searches' wall time
    #[arg(long, default_value_t = 0)]
    pub evicted: u64,
    /// Run the trainer first, as on a folder that an earlier version loaded
    #[arg(long)]
    pub train: bool,
    /// Time the dense stage alone, at rest and by kind of filter. The searches' words bind nothing
    #[arg(long)]
    pub dense_only: bool,
    /// Time each search at rest behind several walls, and with none
    #[arg(long)]
    pub walls: bool,
    /// Aim searches at the --near-duplicates, seal those, and add this many more, which the token index gets last. It uses up the folder
    #[arg(long)]
    pub dump: Option<u64>,
    /// With --dense-only, --walls or --cluster: how many of the searches to check against an exact one. With --dump: to digest
    #[arg(long, default_value_t = 0)]
    pub recall: u64,
    /// With --dense-only: every search also names this many courts, whatever their sizes
    #[arg(long, default_value_t = 0)]
    pub courts: usize,
    /// Use the real-text workload, from the folder that benchmarks/opinions.py makes
    #[arg(long, value_name = "FOLDER")]
    pub opinions: Option<PathBuf>,
    #[arg(long, default_value_t = 64)]
    pub dense_dims: usize,
    #[arg(long, default_value_t = 32)]
    pub token_dims: usize,
    #[arg(long, default_value = "8", value_parser = token_bits)]
    pub token_bits: TokenBits,
    #[command(flatten)]
    pub corpus: CorpusShape,
    #[command(flatten)]
    pub queries: QueryShape,
}

fn token_bits(text: &str) -> Result<TokenBits, Box<dyn Error + Send + Sync>> {
    Ok(text.parse::<u8>()?.try_into()?)
}

impl Options {
    pub fn slots(&self) -> SlotRange {
        SlotRange::of_partition(self.partition.into(), self.partitions.into())
    }

    pub fn key(&self, document: u64) -> DocKey {
        let mut key = DocKey::of(&document_id(document));
        if !self.cluster {
            key.0[0] = ((u16::from(key.0[0]) * (256 / u16::from(self.partitions))) >> 8) as u8;
        }
        key
    }

    /// What a gateway asks of one partition: its share, and a margin for chance.
    pub fn depth(&self) -> u32 {
        let share = f64::from(self.candidates) / f64::from(self.partitions);
        let deviation = (share * (1.0 - f64::from(self.partitions).recip())).sqrt();
        ((share + 3.5 * deviation + 2.0).ceil() as u32).min(self.candidates)
    }
}
