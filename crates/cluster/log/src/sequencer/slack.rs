//! How much of the log stays untrimmed beyond what is strictly needed.
//!
//! Replicas do not checkpoint in step, and a disk may come back a little old. The slack serves those from memory,
//! and from batches that are repaired. A replica that needs more gets it from the [archive](crate::archive).

use std::{collections::VecDeque, time::Duration};

use tidemark_core::Commit;
use tokio::time::Instant;

use super::state::Trim;

/// Longer than a restart.
const SLACK: Duration = Duration::from_secs(30);

/// Only a bulk load comes near it.
const MAX_SLACK_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub struct Slack {
    /// Each commit that enough replicas were seen to have within the last [`SLACK`], and when.
    passed: VecDeque<(Instant, Commit)>,
    unwanted: Commit,
}

impl Slack {
    /// `free_bytes` is what this index's batches could grow to on this node's disk. A quarter of it may be
    /// slack, so that the three indexes together leave half the disk for what must be kept.
    pub fn trim(&mut self, now: Instant, checkpointed: Commit, free_bytes: u64) -> Trim {
        if self.passed.back().map_or(self.unwanted, |(_, last)| *last) != checkpointed {
            self.passed.push_back((now, checkpointed));
        }
        while let Some((_, commit)) = self.passed.pop_front_if(|(seen, _)| now - *seen >= SLACK) {
            self.unwanted = commit;
        }
        let slack_bytes = MAX_SLACK_BYTES.min(free_bytes / 4);
        Trim { checkpointed, unwanted: self.unwanted.min(checkpointed), slack_bytes }
    }
}
