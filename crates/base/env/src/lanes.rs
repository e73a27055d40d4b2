//! The purposes by which blocking and CPU-heavy work is kept apart.
//!
//! Each lane has its own queue and threads, so no index waits for another and no search waits for a merge.
//! The kernel shares the cores among them by their nice values.

use std::{fmt, time::Duration};

use rustix::process::{getpid, getpriority_process, setpriority_process};
use tidemark_core::Index;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Searches and reads, which take turns: see [`crate::Env::schedule`].
    Search,
    /// Big requests that can't take turns, such as parsing a long body or copying a file.
    Heavy,
    /// Turning one index's writes into stored form: applying on a shard, or encoding on a gateway that has no searches.
    Apply(Index),
    /// Encoding one index's writes on a gateway that has searches. A burst then takes a quarter of the cores at most,
    /// and those only after searches and the log.
    Encode(Index),
    /// Further threads for a shard that is behind with its writes, on cores that searches leave idle.
    CatchUp,
    /// Merging one index's segments.
    Compact(Index),
    /// Training and scrubbing.
    Background,
    /// Applying a step that moves or settles dense rows. Its sender has paced it, so it has no cap.
    Move,
    /// Reading and syncing one index's files.
    Io(Index),
    /// Raft's log and the node's small state files. Bulk data never goes here.
    Raft,
}

impl Lane {
    pub(crate) const LOWEST_NICE: i32 = 10;

    pub fn all() -> impl Iterator<Item = Self> {
        let per_index = Index::ALL
            .map(|index| [Self::Apply(index), Self::Encode(index), Self::Compact(index), Self::Io(index)]);
        [Self::Search, Self::Heavy, Self::CatchUp, Self::Background, Self::Move, Self::Raft]
            .into_iter()
            .chain(per_index.into_iter().flatten())
    }

    pub(crate) fn threads(self, cores: usize) -> usize {
        match self {
            Self::Search => cores,
            Self::Heavy | Self::Apply(_) | Self::CatchUp => cores.div_ceil(2),
            Self::Encode(_) => cores.div_ceil(4),
            // New files are merged beside a large merge.
            Self::Compact(_) => cores.div_ceil(4).max(2),
            // The trainer, the settler and the scrubber must not wait for one another.
            Self::Background => cores.div_ceil(4).max(3),
            Self::Move => 1,
            // These mostly wait for the disk. Raft has four groups, and a thread to spare for each.
            Self::Io(_) | Self::Raft => 8,
        }
    }

    /// Each step gives a thread a fifth less CPU when cores are short. The network's threads stay at 0.
    pub(crate) fn nice(self) -> i32 {
        match self {
            Self::Raft | Self::Io(_) | Self::Apply(_) | Self::Move => 0,
            Self::Search | Self::Encode(_) => 5,
            Self::Heavy | Self::CatchUp | Self::Compact(_) => Self::LOWEST_NICE,
            Self::Background => 7,
        }
    }
}

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Search => f.write_str("search"),
            Self::Heavy => f.write_str("heavy"),
            Self::Apply(index) => write!(f, "apply-{index}"),
            Self::Encode(index) => write!(f, "encode-{index}"),
            Self::CatchUp => f.write_str("catch-up"),
            Self::Compact(index) => write!(f, "compact-{index}"),
            Self::Background => f.write_str("background"),
            Self::Move => f.write_str("move"),
            Self::Io(index) => write!(f, "io-{index}"),
            Self::Raft => f.write_str("raft"),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LaneLoad {
    /// The most jobs that can run at once.
    pub threads: usize,
    /// Jobs that wait for a core.
    pub queued: usize,
    /// About how long a new job would wait.
    pub wait: Duration,
    /// The same for a search of a caller that has sent none lately. Zero on other lanes.
    pub least_wait: Duration,
    /// What one more search would add to `wait`. Zero on other lanes.
    pub wait_per_job: Duration,
    /// Searches have lately queued for long enough to show that the cores are short. False on other lanes.
    pub is_crowded: bool,
    /// The time that all finished jobs took.
    pub busy: Duration,
}

/// Puts the calling thread so many steps below the priority of the process, whichever thread started it.
///
/// Only Linux gives each thread its own nice value; elsewhere this would slow the whole process.
pub fn lower_priority(steps: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) =
            getpriority_process(Some(getpid())).and_then(|nice| setpriority_process(None, nice + steps))
    {
        tracing::debug!(%error, "a lane runs at normal priority");
    }
}
