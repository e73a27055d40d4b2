//! The retention floor.
//!
//! Commit c is replaced when c + 1 *commits*, but a stamp's `elapsed_ms` is taken when its tick is *proposed*,
//! which may be much earlier. A leader proposes only after its last tick has committed, and a new leader
//! starts counting only after its first has. So the stamp of c + 2 is never earlier than the replacement of c,
//! and the retention is counted from there.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp};

/// The floor moves in this many steps per retention period, which bounds the state however long that is.
const STEPS: u64 = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    floor: Commit,
    /// Future floors, each with an `elapsed_ms` by which every commit below it had been replaced.
    steps: VecDeque<(Commit, u64)>,
}

impl Retention {
    pub fn floor(&self) -> Commit {
        self.floor
    }

    /// Notes the commit after `previous`, and returns its floor.
    pub fn advance(&mut self, previous: Commit, stamp: &CommitStamp, retention_ms: u64) -> Commit {
        let now_ms = stamp.elapsed_ms;
        if self.steps.back().is_none_or(|&(_, last_ms)| now_ms - last_ms > retention_ms / STEPS) {
            self.steps.push_back((previous, now_ms));
        }
        while let Some((floor, _)) =
            self.steps.pop_front_if(|(_, since_ms)| now_ms - *since_ms > retention_ms)
        {
            self.floor = floor;
        }
        self.floor
    }
}
