//! What the user chooses about a run.

use std::{fmt, path::PathBuf, str::FromStr};

use anyhow::{Result, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};
use tidemark_core::Index;
use tidemark_workload::{Corpus, CorpusShape, QueryShape};

/// All rates are for the whole cluster, however many machines share the work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct Traffic {
    /// Searches a second. Several rates, joined by commas, are offered one after another
    #[arg(long, value_name = "RATE", default_value = "6000", value_delimiter = ',')]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub searches: Vec<u32>,
    /// Writes a second into each index
    #[arg(long, value_name = "RATE", default_value_t = 30_000)]
    pub writes: u32,
    /// How long each rate is measured
    #[arg(long, default_value_t = 300, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Unmeasured seconds at the start. Their first half has writes alone
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = value_parser!(u32).range(2..))]
    #[arg(default_value_if("fresh_load", "true", "2"))]
    pub warm_up: u32,
    /// Writers in each of the three fleets
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u64).range(1..=1000))]
    pub writers: u64,
    /// The writers send no watermarks
    #[arg(long)]
    pub no_watermarks: bool,
    /// Searches a second that go on paging for 30 s
    #[arg(long, value_name = "RATE", default_value_t = 5)]
    pub pagers: u32,
    /// This index gets five times its writes for 15 s
    #[arg(long, value_name = "INDEX", conflicts_with = "skew")]
    pub burst: Option<Index>,
    /// This index's fleet falls 60 s behind, then catches up
    #[arg(long, value_name = "INDEX")]
    pub skew: Option<Index>,
    /// With --skew: 70% of the searches set a staleness limit, in place of 30%
    #[arg(long, requires = "skew")]
    pub doomed: bool,
    /// With --skew: the new documents of its first 50 s are near-duplicates, and a third of the searches aim at them
    #[arg(long, requires = "skew")]
    pub dump: bool,
    /// With --skew: most searches aim at the load's --near-duplicates, which are all sealed 10 s into it
    #[arg(long, requires = "skew", conflicts_with = "dump")]
    pub mass_seal: bool,
    /// New vectors move to a new region every 10 s, and a third of the searches aim at them
    #[arg(long, conflicts_with_all = ["dump", "mass_seal"])]
    pub drift: bool,
    /// Shell commands that kill a node and, 25 s later, start it again, with its disk or an empty one
    #[arg(long, num_args = 2, value_names = ["KILL", "START"])]
    pub loss: Vec<String>,
    /// Shell commands that kill a zone's nodes and, five minutes later, start them again
    #[arg(long, num_args = 2, value_names = ["KILL", "START"], conflicts_with = "loss")]
    pub zone: Vec<String>,
    /// Shell commands that slow a machine and, a minute later, stop doing so
    #[arg(long, num_args = 2, value_names = ["SLOW", "RESTORE"], conflicts_with_all = ["loss", "zone"])]
    #[serde(default)]
    pub slow_machine: Vec<String>,
    /// After the calm, --flood-key offers twice this many searches a second: the most that the cluster answers
    #[arg(long, value_name = "CAPACITY", value_parser = value_parser!(u32).range(1..=1_000_000))]
    #[arg(conflicts_with = "overload")]
    pub flood: Option<u32>,
    /// Start as the load ends, with a warm-up of 2 s, and judge every 10 s by itself
    #[arg(long)]
    pub fresh_load: bool,
    /// For a while, offer three times this many searches a second: the most that the cluster can hold
    #[arg(long, value_name = "CAPACITY", value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub overload: Option<u32>,
    /// How long the overload lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 900, requires = "overload")]
    pub overload_seconds: u32,
    /// Measured seconds before a hard case begins
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub calm: u32,
    /// Answers of each of five kinds to check against brute force. A run needs about 120 to count
    #[arg(long, default_value_t = 150)]
    pub checks: u32,
    #[command(flatten)]
    pub queries: QueryShape,
}

impl Traffic {
    /// Whether a node or a zone is lost, or a part of a machine.
    pub fn has_loss(&self) -> bool {
        [&self.loss, &self.zone, &self.slow_machine].iter().any(|commands| !commands.is_empty())
    }
}

/// Where this machine has the real text, if any.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Corpus")]
pub struct Source {
    /// Use the real-text workload, from the folder that benchmarks/opinions.py makes
    #[arg(long, value_name = "FOLDER", env = "TIDEMARK_OPINIONS")]
    opinions: Option<PathBuf>,
}

impl Source {
    pub fn open(&self, shape: CorpusShape) -> Result<Corpus> {
        Ok(Corpus::open(shape, self.opinions.as_deref())?)
    }

    /// The generator of a corpus that a cluster already holds.
    pub fn reopen(&self, loaded: CorpusShape) -> Result<Corpus> {
        let corpus = Corpus::open(loaded, loaded.opinions.and(self.opinions.as_deref()))?;
        ensure!(
            *corpus.shape() == loaded,
            "the corpus is real text; give --opinions the folder that it came from"
        );
        Ok(corpus)
    }
}

/// One machine's share of the work: the `number`th of `count`, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub number: u32,
    pub count: u32,
}

impl Part {
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    /// The first part also does what must be done only once.
    pub fn is_first(self) -> bool {
        self.number == 1
    }

    /// This part's share of the numbers below `end`.
    pub fn share(self, end: u64) -> impl Iterator<Item = u64> + Send {
        (u64::from(self.number) - 1..end).step_by(self.count as usize)
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.count)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(number, count)| {
                Some(Self { number: number.parse().ok()?, count: count.parse().ok()? })
            })
            .filter(|part| (1..=part.count).contains(&part.number))
            .ok_or("a part is I/N with I from 1 to N, such as 2/8")
    }
}
