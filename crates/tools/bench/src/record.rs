//! What one machine saw in a run.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidemark_api::{SearchResponse, Stages};
use tidemark_core::{Commit, PerIndex, TokenBits};
use tidemark_workload::{Block, QueryKind};

use crate::{
    drive::usage::CpuTime,
    latency::Latency,
    options::Part,
    plan::{Plan, SEARCH_GOAL_MS, Seconds},
    requests::Question,
};

pub const RECORD_VERSION: u32 = 3;
/// Enough to start looking for the cause.
const EXAMPLES_KEPT: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub version: u32,
    pub plan: Plan,
    /// The cluster's.
    pub token_bits: TokenBits,
    pub part: Part,
    pub batches: PerIndex<Vec<Batch>>,
    pub searches: Searches,
    /// One a second, in the first part alone.
    pub snapshots: Vec<Snapshot>,
    pub mass_seals: Vec<MassSeal>,
}

impl Record {
    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }

        let json = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let not_a_record = || format!("{} is not a record of `tidemark bench run`", path.display());
        let Versioned { version } = serde_json::from_slice(&json).with_context(not_a_record)?;
        ensure!(
            version == RECORD_VERSION,
            "{} is of version {version}, not {RECORD_VERSION}",
            path.display()
        );
        serde_json::from_slice(&json).with_context(not_a_record)
    }
}

/// All the records of one run.
pub struct Run {
    pub plan: Plan,
    pub token_bits: TokenBits,
    pub batches: PerIndex<Vec<Batch>>,
    /// Of each part, in order.
    pub searches: Vec<Searches>,
    pub snapshots: Vec<Snapshot>,
    pub mass_seals: Vec<MassSeal>,
}

impl Run {
    pub fn new(plan: Plan) -> Self {
        let (batches, searches, snapshots, mass_seals) = Default::default();
        Self { plan, batches, searches, snapshots, mass_seals, token_bits: TokenBits::default() }
    }

    /// The part that sent a batch, counted from 0. Writers are dealt out in turn, by [`Part::share`].
    pub fn part_of(&self, batch: &Batch) -> usize {
        (batch.first.0 % self.plan.traffic.writers) as usize % self.searches.len()
    }

    /// The searches of each measured second, over all the parts.
    pub fn seconds(&self) -> Vec<Tally> {
        let count = self.searches.iter().map(|part| part.seconds.len()).max().unwrap_or(0);
        let of_second = |second| self.searches.iter().filter_map(|part| part.seconds.get(second)).sum();
        (0..count).map(of_second).collect()
    }

    pub fn merge(mut records: Vec<Record>) -> Result<Self> {
        records.sort_by_key(|record| record.part.number);
        let plan = records.first().context("there are no records")?.plan.clone();
        let count = records[0].part.count;
        ensure!(records.len() == count as usize, "the run had {count} parts, not {}", records.len());
        let mut run = Self { token_bits: records[0].token_bits, ..Self::new(plan) };
        for (number, mut record) in (1..).zip(records) {
            ensure!(record.part == Part { number, count }, "part {number}/{count} is missing");
            ensure!(record.plan == run.plan, "part {number} had other options or another start than part 1");
            for index in tidemark_core::Index::ALL {
                run.batches[index].append(&mut record.batches[index]);
            }
            run.searches.push(record.searches);
            run.snapshots.extend(record.snapshots);
            run.mass_seals.extend(record.mass_seals);
        }
        Ok(run)
    }
}

/// One batch of a mass seal: the near-duplicates after the last batch's, through this one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MassSeal {
    pub through_document: u64,
    pub commit: Commit,
}

/// An acknowledged write of `blocks` blocks of one writer, from `first` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub first: Block,
    pub blocks: u64,
    pub sent: Seconds,
    pub acknowledged: Seconds,
    pub commit: Commit,
    pub commit_time: Seconds,
    /// Earlier than `commit` if the deletes went ahead of a throttle.
    pub deletes_commit: Commit,
    /// After an attempt of unknown outcome, the batch may be in any commit after this one.
    pub unsure_after: Option<Commit>,
    pub throttled: u32,
    /// When a search first answered at this commit. Only some batches are probed.
    pub searchable: Option<Seconds>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Searches {
    pub windows: Vec<Window>,
    /// For each measured second, by when the searches were due.
    #[serde(default)]
    pub seconds: Vec<Tally>,
    pub kinds: BTreeMap<QueryKind, Latency>,
    /// The pages of slow readers, who come on top of the rate.
    pub pages: Latency,
    /// How late the generator sent its searches. It is part of their latency.
    pub lateness: Latency,
    pub misses: Findings,
    #[serde(default)]
    pub flood: Flood,
    pub violations: Findings,
    pub short_lists: u64,
    /// Answers in which some stage reported documents left out.
    pub with_left_out: u64,
    /// The most commits, of all three indexes, that were being paged at once.
    pub peak_paged_commits: usize,
    pub samples: Vec<Sample>,
    pub observations: Vec<Observation>,
}

/// The searches of the key that floods, which count in no other figure.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Flood {
    pub sent: u64,
    pub answered: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    pub searches: u64,
    /// Missed, or answered no sooner than the goal.
    pub slow: u64,
    pub missed: u64,
}

impl Tally {
    /// Whether p99 was over the goal.
    pub fn misses_goal(self) -> bool {
        100 * self.slow > self.searches
    }
}

impl<'a> std::iter::Sum<&'a Tally> for Tally {
    fn sum<I: Iterator<Item = &'a Tally>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |all, tally| Self {
            searches: all.searches + tally.searches,
            slow: all.slow + tally.slow,
            missed: all.missed + tally.missed,
        })
    }
}

impl Searches {
    /// Counts a search that was due so long after the warm-up. A miss has no latency.
    pub fn tally(&mut self, due: Seconds, latency: Option<Seconds>) {
        self.seconds.resize(self.seconds.len().max(due as usize + 1), Tally::default());
        let second = &mut self.seconds[due as usize];
        second.searches += 1;
        second.missed += u64::from(latency.is_none());
        second.slow += u64::from(latency.is_none_or(|latency| latency * 1000.0 >= SEARCH_GOAL_MS));
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Window {
    pub latency: Latency,
    /// Refusals that the staleness limit required, which are not misses.
    pub too_stale: u64,
    pub max_staleness_ms: u64,
}

/// A search and all its pages, kept to be checked against brute force.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    pub question: Question,
    pub pages: Vec<SearchResponse>,
}

/// The staleness that an answer or a refusal reported, kept to be checked against the true lag.
#[derive(Clone, Serialize, Deserialize)]
pub struct Observation {
    pub sent: Seconds,
    pub received: Seconds,
    pub stages: Stages,
    pub refused: bool,
    /// A later page, whose commits are old by the reader's choice.
    pub paged: bool,
}

/// The cluster's status at one moment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub time: Seconds,
    pub lag_ms: PerIndex<u64>,
    pub documents: u64,
    /// The bytes are those of one copy of the data: the shards' total, over the number of replicas.
    pub disk_bytes: u64,
    pub resident_bytes: u64,
    pub anonymous_bytes: u64,
    /// Since the first snapshot.
    pub cpu: CpuTime,
}

/// Counts of what went wrong, by kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings(pub BTreeMap<String, Finding>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Findings {
    pub fn add(&mut self, kind: &str, example: String) {
        self.add_many(kind, 1, &[example]);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(kind, finding)| self.add_many(kind, finding.count, &finding.examples));
    }

    fn add_many(&mut self, kind: &str, count: u64, examples: &[String]) {
        let finding = self.0.entry(kind.into()).or_default();
        finding.count += count;
        for example in examples {
            if finding.examples.len() < EXAMPLES_KEPT && !finding.examples.contains(example) {
                finding.examples.push(example.clone());
            }
        }
    }

    pub fn total(&self) -> u64 {
        self.0.values().map(|finding| finding.count).sum()
    }
}
