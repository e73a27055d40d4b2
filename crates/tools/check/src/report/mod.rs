//! The outcome of a check.

mod availability;
mod print;
mod tally;

use std::{collections::BTreeMap, fmt, time::Duration};

pub use availability::Availability;
use serde::Serialize;
pub(crate) use tally::Tally;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved = 1,
    Intersection,
    OneCommit,
    Sessions,
    Staleness,
    Sealed,
    Full,
    Repeatable,
}

impl Promise {
    pub const ALL: [Self; 8] = [
        Self::Saved,
        Self::Intersection,
        Self::OneCommit,
        Self::Sessions,
        Self::Staleness,
        Self::Sealed,
        Self::Full,
        Self::Repeatable,
    ];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Saved => "Saved",
            Self::Intersection => "Intersection",
            Self::OneCommit => "One commit per stage",
            Self::Sessions => "Sessions",
            Self::Staleness => "Staleness limit",
            Self::Sealed => "Sealed at once",
            Self::Full => "Full",
            Self::Repeatable => "Repeatable",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// When the request was sent, from the start of the run.
    pub at_seconds: f64,
    pub gateway: Option<String>,
    pub evidence: String,
}

/// The requests of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Requests {
    pub sent: u64,
    pub answered: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// What every id of the run starts with.
    pub run: String,
    pub seed: u64,
    pub alone: bool,
    /// How many answers broke each promise.
    pub broken: BTreeMap<Promise, u64>,
    /// The first few for each promise.
    pub violations: Vec<Violation>,
    /// Why the run proves too little: the cluster refused too much, or did not come back.
    pub shortfalls: Vec<String>,
    pub requests: BTreeMap<&'static str, Requests>,
    /// Answers that were compared with the model.
    pub judged: u64,
    pub hits_judged: u64,
    /// Answers whose hits could not be compared, because the model could not know their commits.
    pub unjudged: u64,
    pub unknown_writes: u64,
    /// Those that turned out to be saved.
    pub unknown_writes_landed: u64,
    pub availability: Availability,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.broken.is_empty() && self.shortfalls.is_empty()
    }

    /// Counts it as a shortfall if searches, or one index's writes, stopped for longer than `limit`.
    pub fn require_gaps_within(&mut self, limit: Duration) {
        let writes = self.availability.write_gaps.iter().map(|(index, gap)| (format!("{index} writes"), gap));
        for (what, gap) in writes.chain([("searches".into(), &self.availability.search_gap)]) {
            if gap.seconds > limit.as_secs_f64() {
                self.shortfalls.push(format!("{what} stopped for {gap}"));
            }
        }
    }
}
