//! Keeps a partition's stamps in order when it goes on from files whose stamps are above the log's numbers.
//!
//! A forced recovery can't know how high a lost history's numbers went while the shards that followed it are down. Say one
//! returns with a draft stamped 900, though the index resumed at 500 and has saved a correction stamped 510:
//!
//! 1. The index takes a step of 1,000, so that every later stamp beats the draft.
//! 2. That partition reads the stamps from between the resumption and the step as 1,000 higher. The correction's is 1,510.
//!
//! No file changes, and neither history's puts change their order among themselves. Other partitions may have applied 510
//! already, so each has its own lifts.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Commit, PutStamp};

/// Part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lift {
    /// The numbers that the index really used before the step, as clients see them. Those that it stepped over are left
    /// alone, since a lost history's stamp can come again in a handover.
    pub(crate) commits: Vec<Range<Commit>>,
    pub(crate) step: u64,
}

/// One partition's lifts in one index, oldest first. Nearly always there is none. Part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifts(Vec<Lift>);

impl Lifts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, lift: Lift) {
        self.0.push(lift);
    }

    /// The stamp that the partition stores for one in the log.
    pub fn apply(&self, stamp: PutStamp) -> PutStamp {
        let has_it = |lift: &&Lift| lift.commits.iter().any(|commits| commits.contains(&stamp.commit()));
        let step = self.0.iter().rfind(has_it).map_or(0, |lift| lift.step);
        PutStamp(stamp.0 + PutStamp::at(Commit(step)).0)
    }
}

impl<'a> FromIterator<&'a Self> for Lifts {
    /// Joins those of a partition's ancestors and its own, which come oldest first.
    fn from_iter<I: IntoIterator<Item = &'a Self>>(parts: I) -> Self {
        Self(parts.into_iter().flat_map(|part| &part.0).cloned().collect())
    }
}
