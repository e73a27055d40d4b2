//! The records that are still kept, and the trimming of the rest.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp, Index, record::Record};
use tidemark_wire::log::Rejection;

/// A follower is a backup, and a cluster has few.
const MAX_FOLLOWERS: usize = 16;

/// The trimmed commits whose records a follower can keep: five minutes under load, half an hour when idle.
/// One that is further behind stays listed, so that it is noticed, but must get its deletes from the shards.
const MAX_FOLLOWER_COMMITS: u64 = 15_000;

/// Records, batches, deletes and held commits in one reply: about a megabyte, which holds up Raft's link only briefly.
const MAX_REPLY_ITEMS: usize = 20_000;

/// As many of the first records as fit a reply: at least one, if there are any.
pub fn one_reply<'a>(records: impl Iterator<Item = &'a Arc<Record>>) -> Vec<Arc<Record>> {
    let mut items = 0;
    let has_room = |record: &&Arc<Record>| {
        let before = items;
        items += 1 + record.batches.len() + record.seal_weight() + record.held.listed();
        before < MAX_REPLY_ITEMS
    };
    records.take_while(has_room).cloned().collect()
}

/// What may be trimmed, and how much of that is kept anyway for replicas that are a little behind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Trim {
    /// Enough replicas of every partition have this commit on their disks.
    pub checkpointed: Commit,
    /// They have had this one for a while. Those after it are the slack.
    pub unwanted: Commit,
    /// The slack gives way while the backlog is larger than this.
    pub slack_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The records after `dropped`, up to the newest. A forced recovery leaves a gap in their numbers.
    pub(super) records: VecDeque<Arc<Record>>,
    /// At most `trimmed`, and at most what each follower within [`MAX_FOLLOWER_COMMITS`] has copied.
    pub(super) dropped: Commit,
    /// The batches up to this commit may be deleted.
    pub(super) trimmed: Commit,
    /// The size of the batches after `trimmed`.
    pub(super) backlog_bytes: u64,
    pub(super) followers: BTreeMap<String, Commit>,
}

impl History {
    /// Returns the last commit that it trims.
    pub fn append(&mut self, record: Record, trim: Trim) -> Option<CommitStamp> {
        let mut last_trimmed = None;
        while let Some(next) = self.records.get(self.count_through(self.trimmed))
            && next.stamp.commit <= trim.checkpointed
            && (next.stamp.commit <= trim.unwanted || self.backlog_bytes > trim.slack_bytes)
        {
            self.backlog_bytes -= next.batch_bytes();
            (self.trimmed, last_trimmed) = (next.stamp.commit, Some(next.stamp));
        }
        let least = Commit(self.trimmed.0.saturating_sub(MAX_FOLLOWER_COMMITS)).max(self.dropped);
        let copied = self.followers.values().copied().fold(self.trimmed, Commit::min).max(least);
        self.records.drain(..self.count_through(copied));
        self.dropped = copied;

        self.backlog_bytes += record.batch_bytes();
        self.records.push_back(Arc::new(record));
        last_trimmed
    }

    fn count_through(&self, commit: Commit) -> usize {
        self.records.partition_point(|record| record.stamp.commit <= commit)
    }

    /// The next records after `after`, or else the oldest commit that still has one.
    pub fn after(&self, after: Commit) -> Result<Vec<Arc<Record>>, Commit> {
        if after < self.dropped {
            return Err(self.dropped.next());
        }
        Ok(one_reply(self.records.range(self.count_through(after)..)))
    }

    pub fn follow(&mut self, index: Index, name: &str, copied: Option<Commit>) -> Result<(), Rejection> {
        let Some(copied) = copied else {
            return self.followers.remove(name).map(drop).ok_or(Rejection::NotFound);
        };
        let newest = self.records.back().map_or(self.dropped, |record| record.stamp.commit);
        if copied > newest {
            return Err(Rejection::CommitAhead { index, wanted: copied, newest });
        }
        if copied < self.dropped {
            return Err(Rejection::CommitExpired {
                index,
                wanted: copied.next(),
                oldest: self.dropped.next(),
            });
        }
        if self.followers.len() >= MAX_FOLLOWERS && !self.followers.contains_key(name) {
            return Err(Rejection::TooManyFollowers { limit: MAX_FOLLOWERS as u32 });
        }
        self.followers.insert(name.into(), copied);
        Ok(())
    }

    pub fn followers(&self) -> Vec<(String, Commit)> {
        self.followers.clone().into_iter().collect()
    }

    /// The records that wait to be trimmed, oldest first.
    pub fn untrimmed(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.records.range(self.count_through(self.trimmed)..)
    }

    pub fn trimmed(&self) -> Commit {
        self.trimmed
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_follower_stays_listed_but_keeps_a_bounded_number_of_records() {
        let mut history = History::default();
        history.follow(Index::Dense, "dead", Some(Commit::ZERO)).unwrap();
        for previous in (0..2 * MAX_FOLLOWER_COMMITS).map(Commit) {
            let mut record = Record::default();
            record.stamp.commit = previous.next();
            history.append(record, Trim { checkpointed: previous, unwanted: previous, slack_bytes: 0 });
            assert_eq!(history.records.len() as u64, previous.0.min(MAX_FOLLOWER_COMMITS) + 1);
        }
        assert_eq!(history.followers(), [("dead".into(), Commit::ZERO)]);
    }
}
