//! Holds the floor back while a partition is behind.
//!
//! A search reads every partition at the slowest one's commit, and each shard drops what is below the log's floor.
//! So the retention counts from when the slowest partition replaced a commit, not from when the log did. The leader
//! turns that into a longer retention for each tick. A partition that is stuck keeps its last commit readable, while
//! the earlier ones expire and free its disk.

use std::collections::VecDeque;

use tidemark_core::limits::MAX_HOLDBACK_MS;
use tidemark_wire::map::Served;

/// Samples for each retention period, which bounds them however long that is.
const SAMPLES: u64 = 256;

/// Gateways go on using a replica that trails the best by part of the best's own lag, and by 3 s when crowded.
const TRAILING_MS: u64 = 4000;

/// Lasts for one leader's unbroken run of ticks. All times are on the clock of `elapsed_ms`.
#[derive(Default)]
pub struct Holdback {
    /// Moments, each with the commit that searches were pinned at. Only the first is older than the retention.
    pinned: VecDeque<(u64, u64)>,
}

impl Holdback {
    /// The retention for a tick at `now_ms`.
    pub fn retention_ms(&mut self, now_ms: u64, served: Served, retention_ms: u64) -> u64 {
        let longest_ms = retention_ms.saturating_add(MAX_HOLDBACK_MS);
        let best_lag_ms = now_ms.saturating_sub(served.by_best_ms);
        let pinned_ms = served.by_all_ms.max(served.by_best_ms.saturating_sub(best_lag_ms + TRAILING_MS));
        // The map has a new leader, or a partition's shards are starting.
        if pinned_ms == 0 {
            return longest_ms;
        }
        if self
            .pinned
            .back()
            .is_none_or(|&(last_ms, _)| now_ms.saturating_sub(last_ms) > retention_ms / SAMPLES)
        {
            self.pinned.push_back((now_ms, pinned_ms));
        }
        while self.pinned.get(1).is_some_and(|&(then_ms, _)| now_ms.saturating_sub(then_ms) >= retention_ms) {
            self.pinned.pop_front();
        }
        let (then_ms, pinned_then_ms) = self.pinned[0];
        // A partition may have been far behind just before this leader's first sample.
        if now_ms.saturating_sub(then_ms) < retention_ms {
            return longest_ms;
        }
        now_ms.saturating_sub(pinned_then_ms.min(pinned_ms)).clamp(retention_ms, longest_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second from which commits are kept after 1000 + `seconds`, given the best and the worst replica at each second.
    fn kept_from(seconds: u64, replicas: impl Fn(u64) -> (u64, u64)) -> u64 {
        let mut holdback = Holdback::default();
        let kept = (1000..=1000 + seconds).map(|now| {
            let (best, worst) = replicas(now);
            let served = Served { by_best_ms: 1000 * best, by_all_ms: 1000 * worst };
            now - holdback.retention_ms(1000 * now, served, 60_000) / 1000
        });
        kept.fold(0, |_, kept| kept)
    }

    #[test]
    fn the_retention_counts_from_when_the_slowest_partition_moved_on() {
        assert_eq!(kept_from(60, |now| (now, now)), 1000);
        assert_eq!(kept_from(60, |now| (now - 62, now - 62)), 938);
        assert_eq!(kept_from(100, |now| (now - 62, now - 62)), 978);
        let catches_up = |now| if now < 1200 { (1000, 1000) } else { (now, now) };
        assert_eq!([259, 260].map(|seconds| kept_from(seconds, catches_up)), [1000, 1200]);
    }

    #[test]
    fn a_new_leader_expires_nothing_that_searches_may_have_been_given_just_before() {
        assert_eq!(kept_from(59, |now| (now, now)), 1059 - 660);
    }

    #[test]
    fn a_stuck_partition_keeps_its_last_commit_up_to_the_limit_and_one_stuck_replica_does_not() {
        assert_eq!([60, 660, 700].map(|seconds| kept_from(seconds, |_| (1000, 999))), [999, 1000, 1040]);
        assert_eq!(kept_from(300, |now| (now, 1000)), 1236);
    }
}
