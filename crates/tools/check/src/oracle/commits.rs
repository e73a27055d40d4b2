//! What the driver's own clock proves about one index's commits.
//!
//! A commit is at least as old as the first answer that named it or a later one, and no older than the
//! sending of a batch that landed in it. Neither bound uses a node's clock.

use std::{collections::BTreeMap, time::Duration};

use tidemark_core::{Commit, Timestamp};

use super::model::keep_from;
use crate::history::Moment;

#[derive(Default)]
pub struct CommitLog {
    times: BTreeMap<Commit, Timestamp>,
    /// A moment by which each commit, and so every earlier one, existed.
    existed: BTreeMap<Commit, Moment>,
    /// A moment at which each commit, and so every later one, did not exist yet.
    unborn: BTreeMap<Commit, Moment>,
}

impl CommitLog {
    /// Notes a commit that an answer named. Fails if its time contradicts an earlier answer.
    pub fn saw(&mut self, commit: Commit, time: Timestamp, received: Moment) -> Result<(), String> {
        if self.existed_by(commit).is_none_or(|known| received < known) {
            self.existed.insert(commit, received);
        }
        let before = self.times.range(..=commit).next_back().filter(|(_, earlier)| **earlier > time);
        let after = self.times.range(commit..).next().filter(|(_, later)| **later < time);
        if let Some((other, other_time)) = before.or(after) {
            return Err(format!("commit {commit} has the time {time}, but commit {other} had {other_time}"));
        }
        self.times.insert(commit, time);
        Ok(())
    }

    pub fn saved(&mut self, commit: Commit, sent: Moment) {
        self.unborn.entry(commit).and_modify(|known| *known = sent.max(*known)).or_insert(sent);
    }

    pub fn existed_by(&self, commit: Commit) -> Option<Moment> {
        self.existed.range(commit..).next().map(|(_, moment)| *moment)
    }

    pub fn least_age(&self, commit: Commit, now: Moment) -> Duration {
        self.existed_by(commit).map_or(Duration::ZERO, |existed| now.since(existed))
    }

    /// The longest that the next commit can have existed.
    pub fn replaced_for_at_most(&self, commit: Commit, now: Moment) -> Option<Duration> {
        self.unborn.range(..=commit.next()).next_back().map(|(_, unborn)| now.since(*unborn))
    }

    /// A commit that is at least `count` commits before the newest, or 0. Numbers jump by far more than that after a
    /// restart of the log, so such a jump counts for nothing.
    pub fn before_newest(&self, count: u64) -> Commit {
        let mut passed = 0;
        let mut pairs = self.existed.keys().rev().zip(self.existed.keys().rev().skip(1));
        let found = pairs.find(|(later, earlier)| {
            passed += Some(later.0 - earlier.0).filter(|&gap| gap <= count).unwrap_or(0);
            passed >= count
        });
        found.map_or(Commit::ZERO, |(_, &earlier)| earlier)
    }

    pub fn forget(&mut self, horizon: Commit) {
        keep_from(&mut self.times, horizon);
        keep_from(&mut self.existed, horizon);
        keep_from(&mut self.unborn, horizon);
    }
}
