//! Erasing sealed content: the keyword sequencer's record of it, and the calls that carry it out.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, Since, SlotRange, Timestamp};
pub use tidemark_requests::{FindSealed, Removal, Removals, SealedFound};

use crate::{Call, Link, log::Hold};

/// Longer than an erasure takes to finish after its last call to [`Clean`].
pub const FINISH_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Erasures {
    /// The one that is running, or else the last that ran. An erasure covers all that earlier ones did.
    pub latest: Option<Erasure>,
    /// The goal of the last one that finished. A node must reach it before it serves.
    pub required: Option<Goal>,
    /// It begins when `latest` finishes. Each further command takes its place.
    pub queued: Since<8, Option<Erasure>>,
    /// The last one that finished, while `latest` is running. A command may still be waiting for its result.
    pub previous: Since<8, Option<Erasure>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    /// 1, 2, 3…
    pub number: u64,
    pub began: Timestamp,
    /// The keyword index's `elapsed_ms` at that time.
    pub began_ms: u64,
    /// It erases the revisions that these commits' deletes cover.
    pub seals: Commits,
    /// True if an operator asked for it. One that the cluster began by itself leaves what holds keep.
    pub ends_holds: bool,
    pub ended_holds: Vec<Hold>,
    pub phase: Phase,
}

/// An erasure goes through these in order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Each index is being given the deletes that only the others had.
    Deleting,
    /// No index holds a sealed revision at `cut`, and the commits before it are expiring.
    Expiring {
        cut: Commits,
    },
    Cleaning(Goal),
    Finished(Goal, Timestamp),
}

impl Phase {
    pub fn goal(self) -> Option<Goal> {
        match self {
            Self::Deleting | Self::Expiring { .. } => None,
            Self::Cleaning(goal) | Self::Finished(goal, _) => Some(goal),
        }
    }
}

/// What every node must rid its files of: the batches up to `cut`, and the sealed rows that they made.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Goal {
    /// At these commits no index holds a sealed revision. Each erasure's cut is later than the last one's.
    pub cut: Commits,
    /// By these commits, those before `cut` have expired and the holds that had to end have ended.
    pub settled: Commits,
    /// The seals of the last erasure that ended holds. What they cover goes even if a hold still sees it.
    pub forced: Commits,
}

/// A change to [`Erasures`]. One that names another erasure than the latest is ignored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Without `ends_holds`, it is ignored while an erasure is running. With it, it takes the place of an automatic one,
    /// and is queued behind another command's. Before level 8 it takes the place of either.
    Begin { seals: Commits, ends_holds: bool },
    /// Notes holds that are about to be ended.
    ListHolds { number: u64, holds: Vec<Hold> },
    /// Ignored unless `phase` is the next one.
    Enter { number: u64, phase: Phase },
}

/// Asks the keyword index's leader. The reply reflects every step that has been acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetErasures;

impl Call for GetErasures {
    const METHOD: u16 = 360;
    type Reply = Erasures;
}

/// Asks any voter for [`Erasures::required`], as far as it knows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetRequiredErasure;

impl Call for GetRequiredErasure {
    const METHOD: u16 = 362;
    type Reply = Option<Goal>;
}

/// Asks a log node or a shard how far it is from a goal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clean {
    pub goal: Goal,
    /// A shard that is serving rewrites its files only in the few seconds after a call that sets this. A log
    /// node then empties its archive even if a replica still reads it.
    pub has_turn: bool,
}

impl Call for Clean {
    const METHOD: u16 = 361;
    type Reply = Cleanness;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cleanness {
    Clean,
    /// The shard has files to look through, and needs a turn for that.
    Rewriting,
    /// What it waits for.
    Waiting(String),
    /// The node's disk fails, and others serve in its place. Like one that is down, it will clean itself first.
    Away,
    /// No node says this. It stands for one that is up, and did not answer for this cause.
    Silent(String),
    /// The shard is clean but for an earlier version's codebook, whose centroids may copy a sealed vector. It goes with
    /// the holds at these dense commits, and the erasure finishes meanwhile.
    HasOldCodebook(Vec<Range<Commit>>),
}

/// Asks a ready replica of these slots, once it has applied `applied`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub slots: SlotRange,
    pub applied: Commits,
    pub request: FindSealed,
}

impl Call for Survey {
    const METHOD: u16 = 460;
    type Reply = SealedFound;

    fn link(&self) -> Link {
        Link::Bulk
    }
}

/// Asks a shard whether it has these slots, up to date and on a disk that works, even if an erasure keeps it from serving.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HasCopy {
    pub slots: SlotRange,
}

impl Call for HasCopy {
    const METHOD: u16 = 461;
    type Reply = bool;
}
