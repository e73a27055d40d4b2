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
//!   by the sequencers' monotonic clocks or by their commit times, which alone count an outage. Or, if that
//!   is more, the fastest clock that the latest barrier read, less the commit's time.

use std::{collections::VecDeque, time::Duration};

use tidemark_core::{Commit, CommitStamp, Commits, Index, PerIndex, Timestamp};
use tokio::time::Instant;

/// More than a retention window of commits at their fastest.
const MAX_CEILINGS: usize = 4096;

/// A commit time may be this far ahead of the wall clock before it counts as wrong.
const CLOCK_TOLERANCE_MS: u64 = 1000;

/// What one barrier showed.
pub struct Sighting<'a> {
    pub started: Instant,
    pub newest: PerIndex<CommitStamp>,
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

    /// The age of a commit, or `None` if its time is wrong and no commit has been seen to arrive yet.
    pub fn age_ms(&self, index: Index, stamp: &CommitStamp, now: Now) -> Option<u64> {
        let timeline = &self.timelines[index];
        let wall = self.wall(now);
        let since = |instant: Instant| millis(now.monotonic - instant);
        let by_monotonic = match timeline.absent_at(stamp.commit) {
            Some(absent) => since(absent),
            None => {
                let newest = timeline.newest;
                let newest_age = match timeline.absent_at(newest.commit) {
                    Some(absent) => since(absent),
                    None if newest.time.millis_since(wall) > CLOCK_TOLERANCE_MS => return None,
                    None => wall.millis_since(newest.time).max(since(timeline.newest_seen?)),
                };
                let gap = newest
                    .elapsed_ms
                    .saturating_sub(stamp.elapsed_ms)
                    .max(newest.time.millis_since(stamp.time));
                // Only wall clocks can have measured an outage, and the one right clock may be the fastest.
                let fastest = self.median_wall(now).plus_millis(self.fastest_ahead_ms);
                (newest_age + gap).max(fastest.millis_since(stamp.time))
            }
        };
        Some(by_monotonic.max(wall.millis_since(stamp.time)))
    }

    /// The commit's age, plus how far its writers trailed it.
    pub fn staleness_ms(
        &self,
        index: Index,
        stamp: &CommitStamp,
        missing_since: Option<Timestamp>,
        now: Now,
    ) -> Option<u64> {
        let trailing =
            stamp.source_time.or(missing_since).map_or(0, |complete| stamp.time.millis_since(complete));
        Some(self.age_ms(index, stamp, now)?.saturating_add(trailing))
    }
}

impl Timeline {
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
