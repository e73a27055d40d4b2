//! What past barriers have shown, and from it, how stale a commit is.
//!
//! A commit's age is the largest of three measures, so that it takes more than one wrong clock to
//! understate it:
//!
//! - The wall clock less the commit's time. The wall clock is this machine's, or the median of it and the
//!   voters' if that is later.
//! - The time, by this machine's monotonic clock, since the start of the last barrier that showed the commit
//!   not to exist yet. It trusts no wall clock, and overstates by at most the gap between two barriers.
//! - For a commit older than those barriers: the age of the newest commit, plus the time between the two
//!   by the sequencers' monotonic clocks or by their commit times, with what the sequencer saw those times
//!   lose. Or, if that is more, the fastest clock that the latest barrier read, less the commit's time.
//!
//! A source time or `missing_since` is placed against commit times, again with the sequencer's [`Allowances`].

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tidemark_core::{Allowances, Commit, CommitStamp, Commits, Index, PerIndex, Timestamp};
use tokio::time::Instant;

/// More than a retention window of commits at their fastest.
const MAX_CEILINGS: usize = 4096;

/// This machine's clock may be this far ahead of the others before it counts as wrong.
const CLOCK_TOLERANCE_MS: u64 = 1000;

/// What one barrier showed.
pub struct Sighting<'a> {
    pub started: Instant,
    pub newest: PerIndex<CommitStamp>,
    pub allowances: &'a PerIndex<Arc<Allowances>>,
    /// No later commits existed at `started`.
    pub ceiling: Commits,
    /// The voters' wall clocks, read after `started`.
    pub clocks: &'a [Timestamp],
}

/// One reading of this machine's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub monotonic: Instant,
    pub wall: Timestamp,
}

/// The log no longer holds a commit that it once showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Diverged {
    pub index: Index,
    pub commit: Commit,
}

#[derive(Default)]
pub struct History {
    timelines: PerIndex<Timeline>,
    /// The median wall clock at the start of the latest barrier.
    median_clock: Option<Now>,
    /// How far the fastest of that barrier's clocks was ahead of the median.
    fastest_ahead_ms: u64,
}

#[derive(Default)]
struct Timeline {
    newest: CommitStamp,
    /// As of `newest`.
    allowances: Arc<Allowances>,
    newest_seen: Option<Instant>,
    /// Nothing after the commit existed at the instant. Both strictly ascend.
    ceilings: VecDeque<(Commit, Instant)>,
}

/// Rounded up, since an age is never understated.
fn millis(duration: Duration) -> u64 {
    duration.as_micros().div_ceil(1000) as u64
}

impl History {
    pub fn newest(&self) -> PerIndex<CommitStamp> {
        self.timelines.map(|timeline| timeline.newest)
    }

    pub fn observe(&mut self, sighting: &Sighting<'_>, now: Now) -> Result<(), Diverged> {
        for (index, timeline) in self.timelines.iter() {
            let (known, shown) = (timeline.newest, sighting.newest[index]);
            let known_before = timeline.newest_seen.is_some_and(|seen| seen < sighting.started);
            if (known_before && sighting.ceiling[index] < known.commit)
                || (shown.commit == known.commit && shown.hash != known.hash && known.commit > Commit::ZERO)
            {
                return Err(Diverged { index, commit: known.commit });
            }
        }
        for index in Index::ALL {
            let timeline = &mut self.timelines[index];
            if sighting.newest[index].commit > timeline.newest.commit {
                (timeline.newest, timeline.newest_seen) = (sighting.newest[index], Some(now.monotonic));
                timeline.allowances = sighting.allowances[index].clone();
            }
            timeline.note_ceiling(sighting.ceiling[index], sighting.started);
        }
        if self.median_clock.is_none_or(|clock| clock.monotonic <= sighting.started) {
            let own = Timestamp(now.wall.0 - (now.monotonic - sighting.started).as_millis() as i64);
            let mut clocks = [sighting.clocks, &[own]].concat();
            clocks.sort_unstable();
            let median = clocks[clocks.len() / 2];
            self.median_clock = Some(Now { monotonic: sighting.started, wall: median });
            self.fastest_ahead_ms = clocks[clocks.len() - 1].millis_since(median);
        }
        Ok(())
    }

    fn median_wall(&self, now: Now) -> Timestamp {
        self.median_clock
            .map_or(now.wall, |clock| clock.wall.plus_millis(millis(now.monotonic - clock.monotonic)))
    }

    /// The time of day, which one slow clock cannot set back.
    pub fn wall(&self, now: Now) -> Timestamp {
        now.wall.max(self.median_wall(now))
    }

    /// How far this machine's clock is ahead of the others', if that is far enough to matter.
    pub fn own_clock_ahead_ms(&self, now: Now) -> Option<u64> {
        Some(now.wall.millis_since(self.median_wall(now))).filter(|&ahead| ahead > CLOCK_TOLERANCE_MS)
    }

    /// The age of a commit, or `None` until one has been seen to arrive: the newest may be from before an outage.
    pub fn age_ms(&self, index: Index, stamp: &CommitStamp, now: Now) -> Option<u64> {
        let timeline = &self.timelines[index];
        let wall = self.wall(now);
        let since = |instant: Instant| millis(now.monotonic - instant);
        let by_monotonic = match timeline.absent_at(stamp.commit) {
            Some(absent) => since(absent),
            None => {
                let newest = timeline.newest;
                let newest_age = since(timeline.absent_at(newest.commit)?);
                let gap = newest
                    .elapsed_ms
                    .saturating_sub(stamp.elapsed_ms)
                    .max(timeline.between(stamp.time, newest.time));
                // Only wall clocks can have measured an outage, and the one right clock may be the fastest.
                let fastest = self.median_wall(now).plus_millis(self.fastest_ahead_ms);
                (newest_age + gap).max(fastest.millis_since(stamp.time))
            }
        };
        Some(by_monotonic.max(wall.millis_since(stamp.time)))
    }

    /// The commit's age, plus how far its writers trailed it. Also `None` until a barrier has told a new writer's lead.
    pub fn staleness_ms(
        &self,
        index: Index,
        stamp: &CommitStamp,
        missing_since: Option<Timestamp>,
        now: Now,
    ) -> Option<u64> {
        let timeline = &self.timelines[index];
        let adds_writer = |claimed| timeline.newest.source_time.is_none_or(|shown| claimed < shown);
        if stamp.commit > timeline.newest.commit && stamp.source_time.is_some_and(adds_writer) {
            return None;
        }
        let complete = timeline.vouched_source_time(stamp).or(missing_since);
        let trailing = complete.map_or(0, |complete| timeline.between(complete, stamp.time));
        let mut staleness = self.age_ms(index, stamp, now)?.saturating_add(trailing);
        if stamp.source_time.is_none()
            && let Some(since) = missing_since
        {
            // It is the time of another index's commit, which another leader's clock may have stamped.
            let has_reached = |other: &(Index, &Timeline)| other.0 != index && other.1.newest.time >= since;
            for (other, timeline) in self.timelines.iter().filter(has_reached) {
                let age = self.age_ms(other, &timeline.newest, now)?;
                staleness = staleness.max(age.saturating_add(timeline.between(since, timeline.newest.time)));
            }
        }
        Some(staleness)
    }

    /// How much of the commit's staleness allows for wrong clocks.
    pub fn allowance_ms(&self, index: Index, stamp: &CommitStamp, missing_since: Option<Timestamp>) -> u64 {
        let timeline = &self.timelines[index];
        let complete = timeline.vouched_source_time(stamp).or(missing_since).unwrap_or(stamp.time);
        let lead = stamp.source_time.map_or(0, |claimed| claimed.millis_since(complete));
        timeline.allowances.lost_since_ms(complete).saturating_add(lead)
    }
}

impl Timeline {
    /// The most time that can have passed from one commit time to another.
    fn between(&self, from: Timestamp, to: Timestamp) -> u64 {
        let lost = if from <= to { self.allowances.lost_since_ms(from) } else { 0 };
        to.millis_since(from).saturating_add(lost)
    }

    /// The commit's source time, less what its writers' clocks may lead by. A commit that is newer than the
    /// latest barrier counts as no more complete than the one which that barrier showed.
    fn vouched_source_time(&self, stamp: &CommitStamp) -> Option<Timestamp> {
        let claimed = match self.newest.source_time.filter(|_| stamp.commit > self.newest.commit) {
            Some(shown) => stamp.source_time?.min(shown),
            None => stamp.source_time?,
        };
        Some(claimed.minus_millis(self.allowances.lead_ms(stamp.commit.min(self.newest.commit))))
    }

    fn note_ceiling(&mut self, ceiling: Commit, at: Instant) {
        if self.ceilings.back().is_some_and(|&(_, latest)| latest > at) {
            return;
        }
        while self.ceilings.pop_back_if(|(earlier, _)| *earlier >= ceiling).is_some() {}
        if self.ceilings.len() == MAX_CEILINGS {
            self.ceilings.pop_front();
        }
        self.ceilings.push_back((ceiling, at));
    }

    /// The last moment at which the commit is known not to have existed.
    fn absent_at(&self, commit: Commit) -> Option<Instant> {
        let below = self.ceilings.partition_point(|&(ceiling, _)| ceiling < commit);
        below.checked_sub(1).map(|last| self.ceilings[last].1)
    }
}

#[cfg(test)]
mod tests;
