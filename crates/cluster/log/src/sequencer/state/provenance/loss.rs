//! What an index can't vouch for after a forced recovery, until an admin says that it has been made up for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Allowances, Commit, CommitStamp, Since, Timestamp, WholeThrough,
    record::{BatchId, Record},
};
use tidemark_wire::recovery::Recovery;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// Only a leader's orders depend on it, since snapshots of older formats lack it.
    pub last_trimmed: Option<CommitStamp>,
    /// The last commit of a replica that has missed a recovery, while the index is interrupted for its sake.
    pub stranded_at: Option<Commit>,
    /// The batches that an admin has given up, while the index is interrupted for that.
    pub given_up: BTreeSet<BatchId>,
    /// Of each recovery, by the commit at which it resumed.
    pub past: BTreeMap<Commit, WholeThrough>,
    /// The time of the last recovery, and what all since the last opening have left.
    pub unopened: Option<(Timestamp, WholeThrough)>,
    /// Nothing reads it, but snapshots have it.
    pub rules_doubted_at: Option<Timestamp>,
    /// The writers that the index had at the recovery. Ticks from before 0.5.0 take out those that go back.
    pub to_rewind: BTreeSet<String>,
    /// The time from which the known writers must deliver again, until an admin accepts the loss.
    pub writes_through: Option<Timestamp>,
    /// The commits at which losses were accepted. Only a leader's orders depend on it.
    pub accepted: Since<8, BTreeSet<Commit>>,
}

impl Loss {
    /// Of every commit until the loss is accepted. The lost commits may have had a writer that was any way behind.
    pub const SOURCE_TIME: Timestamp = Timestamp(0);

    /// How far the known writers had come at a commit, by the cluster's clock.
    pub fn writes_whole_at(&self, stamp: &CommitStamp, allowances: &Allowances) -> Timestamp {
        let source_time = match stamp.source_time {
            Some(Self::SOURCE_TIME) => self.writes_through.unwrap_or(Self::SOURCE_TIME),
            Some(claimed) => claimed.minus_millis(allowances.lead_ms(stamp.commit)),
            None => stamp.time,
        };
        source_time.min(stamp.time)
    }

    /// The time from which writers must deliver again. A watermark that came with a lost batch, or after one, is void.
    pub fn writes_whole_through<'a>(
        &self,
        untrimmed: impl Iterator<Item = &'a Arc<Record>>,
        lost_batches: &BTreeSet<BatchId>,
        allowances: &Allowances,
    ) -> Option<Timestamp> {
        let (mut last_whole, mut rest) = (self.last_trimmed, untrimmed.peekable());
        while let Some(record) = rest.next_if(|it| !it.batches.iter().any(|it| lost_batches.contains(&it.id)))
        {
            last_whole = Some(record.stamp);
        }
        let stamps = last_whole.into_iter().chain(rest.map(|record| record.stamp));
        let whole_at =
            |stamp| self.accepted_loss_at(&stamp).unwrap_or_else(|| self.writes_whole_at(&stamp, allowances));
        stamps.map(whole_at).min()
    }

    /// What [`Self::SOURCE_TIME`] stood for in a commit between a recovery and the acceptance of its loss.
    fn accepted_loss_at(&self, stamp: &CommitStamp) -> Option<Timestamp> {
        let (resumed, whole) = self.past.range(..=stamp.commit).next_back()?;
        let accepted = self.accepted.0.range(resumed..).next()?;
        (stamp.source_time == Some(Self::SOURCE_TIME) && stamp.commit < *accepted)
            .then(|| whole.writes.min(stamp.time))
    }

    /// Returns whether there was a loss to accept.
    pub fn accept(&mut self, commit: Commit) -> bool {
        let had_loss = self.writes_through.take().is_some();
        self.accepted.0.extend(had_loss.then_some(commit));
        had_loss
    }

    /// Notes the last of `recoveries`, which resumes at `now`, and returns its first lost commit.
    pub fn note_recovery(
        &mut self,
        recoveries: &mut [Recovery],
        mut whole: WholeThrough,
        now: Timestamp,
        writers: BTreeSet<String>,
    ) -> Commit {
        let (last, earlier) = recoveries.split_last_mut().expect("the recovery has been added");
        // The stranded replica never had what was served since the recoveries that it missed.
        let stranded_at = self.stranded_at.take().unwrap_or(Commit::NEVER);
        for missed in earlier.iter().filter(|recovery| recovery.lost.end > stranded_at) {
            last.lost.start = last.lost.start.min(missed.lost.start);
            whole = self.past.get(&missed.lost.end).map_or(whole, |its| whole.earliest(*its));
        }
        self.given_up.clear();
        self.past.insert(last.lost.end, whole);
        self.unopened = Some((now, self.unopened.map_or(whole, |(_, its)| whole.earliest(its))));
        self.to_rewind = writers;
        self.writes_through = Some(whole.writes);
        last.lost.start
    }

    /// Before 0.5.0, a writer that had gone back behind the loss answered for it with its own watermark.
    pub fn replay_watermark(&mut self, writer: &str, watermark: Timestamp) {
        let has_gone_back = self.writes_through.is_some_and(|whole_through| watermark < whole_through);
        if has_gone_back {
            self.to_rewind.remove(writer);
            self.end_unless_awaited();
        }
    }

    fn end_unless_awaited(&mut self) {
        if self.to_rewind.is_empty() {
            self.writes_through = None;
        }
    }

    /// If it `may_accept`, as before 0.5.0, and the index had no writer at the recovery, this also accepts the loss.
    pub fn open(&mut self, through: Timestamp, may_accept: bool) {
        if self.unopened.take_if(|(recovered_at, _)| *recovered_at <= through).is_some() && may_accept {
            self.end_unless_awaited();
        }
    }

    /// Whether a recovery after `commit` has told the admin to go back as far as `whole`.
    pub fn was_named(&self, commit: Commit, whole: WholeThrough) -> bool {
        self.past.range(commit..).any(|(_, named)| named.seals <= whole.seals)
    }

    pub fn whole_through(&self) -> Option<WholeThrough> {
        self.unopened.map(|(_, whole)| whole)
    }
}
