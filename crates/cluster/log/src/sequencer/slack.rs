//! How much of the log to keep beyond what is strictly needed.
//!
//! A replica that restarts, or that has just copied a peer's checkpoint, needs the log from a little way back.
//! Without it, it must copy everything again.

use std::{collections::VecDeque, time::Duration};

use tidemark_core::Commit;
use tokio::time::Instant;

use super::state::Trim;

/// Longer than a restart, or than the last pass of a copy.
const SLACK: Duration = Duration::from_secs(30);

/// Five minutes of the token index at full rate, which is time enough to copy a large partition.
const MAX_SLACK_BYTES: u64 = 4 << 30;

#[derive(Default)]
pub struct Slack {
    /// Each commit that all live replicas were seen to have within the last [`SLACK`], and when.
    passed: VecDeque<(Instant, Commit)>,
    unwanted: Commit,
}

impl Slack {
    /// `free_bytes` is what this index's batches could grow to on this node's disk. A quarter of it may be
    /// slack, so that the three indexes together leave half the disk for what must be kept.
    pub fn trim(&mut self, now: Instant, checkpointed: Commit, everyone: Commit, free_bytes: u64) -> Trim {
        if self.passed.back().map_or(self.unwanted, |(_, last)| *last) != everyone {
            self.passed.push_back((now, everyone));
        }
        while let Some((_, commit)) = self.passed.pop_front_if(|(seen, _)| now - *seen >= SLACK) {
            self.unwanted = commit;
        }
        let slack_bytes = MAX_SLACK_BYTES.min(free_bytes / 4);
        Trim { checkpointed, unwanted: self.unwanted.min(everyone), slack_bytes }
    }
}
