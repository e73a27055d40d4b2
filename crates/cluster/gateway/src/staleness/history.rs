//! What past barriers have shown, and from it, how stale a commit is.
//!
//! A commit's age is the largest of three measures, so that it takes more than one wrong clock to
//! understate it:
//!
//! - The wall clock less the commit's time. The wall clock is this machine's, or the median of it and the
//!   voters' if that is later.
//! - The time, by this machine's monotonic clock, since the start of the last barrier that showed the commit
//!   not to exist yet. It trusts no wall clock, and overstates by at most the gap between two barriers. Only the leader
//!   knows of a tick that is on its way, so a barrier that it did not answer shows one commit less to be absent.
//! - For a commit older than those barriers: the age of the newest commit, plus the time between the two
//!   by the sequencers' monotonic clocks or by their commit times, with what the sequencer saw those times
//!   lose. Or, if that is more, the fastest clock that the latest barrier read, less the commit's time.
//!
//! Where a long gap between barriers leaves the second measure loose, as after a pause, the third may replace it.
//!
//! A tick that a cut holds up is stamped long before any barrier can show it. So a commit that follows a stall is also
//! placed from an earlier one, by the time between their stamps.
//!
//! A source time or `missing_since` is placed against commit times, again with the sequencer's [`Allowances`].

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tidemark_core::{Allowances, Commit, CommitStamp, Commits, Index, PerIndex, Timestamp, Waiver};
use tokio::time::Instant;

/// More than a retention window of commits at their fastest.
const MAX_CEILINGS: usize = 4096;

/// This machine's clock may be this far ahead of the others before it counts as wrong.
const CLOCK_TOLERANCE_MS: u64 = 1000;

/// A commit that is placed in time to within this needs no other measure.
const TIGHT: Duration = Duration::from_millis(250);

/// If the newest commit is placed no better than this, answers wait for the next one.
const LOOSE: Duration = Duration::from_millis(700);

/// What one barrier showed.
pub struct Sighting<'a> {
    pub started: Instant,
    pub newest: PerIndex<CommitStamp>,
    pub allowances: &'a PerIndex<Arc<Allowances>>,
    /// No later commits existed at `started`.
    pub ceiling: Commits,
    /// Whether the ceiling also covers a tick that only the leader had.
    pub heard_leader: PerIndex<bool>,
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
    /// How far the median of the voters' clocks alone was behind it.
    voters_behind_ms: u64,
}

#[derive(Default)]
struct Timeline {
    newest: CommitStamp,
    /// As of `newest`.
    allowances: Arc<Allowances>,
    /// When each commit was first seen. Both ascend, and the last is `newest`.
    arrivals: VecDeque<(Commit, Instant)>,
    ceilings: Ceilings,
    /// From the barriers that the leader answered.
    leader_ceilings: Ceilings,
    /// Commits whose arrival was timed to within [`TIGHT`], each with the earliest that it was stamped. They ascend.
    anchors: VecDeque<(CommitStamp, Instant)>,
}

/// Nothing after the commit existed at the instant. Both strictly ascend.
#[derive(Default)]
struct Ceilings(VecDeque<(Commit, Instant)>);

/// Rounded up, since an age is never understated.
fn millis(duration: Duration) -> u64 {
    duration.as_micros().div_ceil(1000) as u64
}

/// How many of some ascending commits are before this one. Each search asks dozens of times, mostly about one of the last few.
fn count_before(all: &VecDeque<(Commit, Instant)>, commit: Commit) -> usize {
    const RECENT: usize = 12;
    match all.iter().rev().take(RECENT).position(|&(own, _)| own < commit) {
        Some(later) => all.len() - later,
        None => all.partition_point(|&(own, _)| own < commit),
    }
}

impl History {
    pub fn newest(&self) -> PerIndex<CommitStamp> {
        self.timelines.map(|timeline| timeline.newest)
    }

    /// The newest commit that a barrier had shown by then, or 0.
    pub fn seen_by(&self, index: Index, then: Instant) -> Commit {
        let seen = self.timelines[index].arrivals.iter().rfind(|&&(_, seen)| seen <= then);
        seen.map_or(Commit::ZERO, |&(commit, _)| commit)
    }

    /// The latest that each of some ascending commits can have been made. One that no barrier showed at once is placed from
    /// the others: from an earlier one by commit times, with what those may have lost, or from a later one by elapsed time.
    pub fn made_by(&self, index: Index, stamps: &[CommitStamp], now: Now) -> Vec<Instant> {
        let timeline = &self.timelines[index];
        let shown = |stamp: &CommitStamp| timeline.present_at(stamp.commit).unwrap_or(now.monotonic);
        let mut made_by = Vec::from_iter(stamps.iter().map(shown));
        let mut anchor = 0;
        // The allowances cover no later commit than a barrier has shown.
        for (place, stamp) in stamps.iter().enumerate().take_while(|it| it.1.commit <= timeline.newest.commit)
        {
            let gap = Duration::from_millis(timeline.between(stamps[anchor].time, stamp.time));
            match made_by[anchor].checked_add(gap).filter(|&placed| placed < made_by[place]) {
                Some(placed) => made_by[place] = placed,
                None => anchor = place,
            }
        }
        for place in (1..stamps.len()).rev() {
            let gap =
                Duration::from_millis(stamps[place].elapsed_ms.saturating_sub(stamps[place - 1].elapsed_ms));
            made_by[place - 1] =
                made_by[place - 1].min(made_by[place].checked_sub(gap).unwrap_or(made_by[place]));
        }
        // A tick that a cut holds up is stamped long before it is saved.
        let saved_by = |(stamp, by): (&CommitStamp, Instant)| {
            timeline.absent_at(stamp.commit).map_or(by, |absent| absent.max(by))
        };
        stamps.iter().zip(made_by).map(saved_by).collect()
    }

    pub fn waivers(&self) -> PerIndex<Option<Waiver>> {
        self.timelines.map(|timeline| timeline.allowances.waiver)
    }

    pub fn observe(&mut self, sighting: &Sighting<'_>, now: Now) -> Result<(), Diverged> {
        for (index, timeline) in self.timelines.iter() {
            let (known, shown) = (timeline.newest, sighting.newest[index]);
            let known_before = timeline.arrivals.back().is_some_and(|&(_, seen)| seen < sighting.started);
            if (known_before && sighting.ceiling[index] < known.commit)
                || (shown.commit == known.commit && shown.hash != known.hash && known.commit > Commit::ZERO)
            {
                return Err(Diverged { index, commit: known.commit });
            }
        }
        for index in Index::ALL {
            let timeline = &mut self.timelines[index];
            if sighting.newest[index].commit > timeline.newest.commit {
                timeline.newest = sighting.newest[index];
                if timeline.arrivals.len() == MAX_CEILINGS {
                    timeline.arrivals.pop_front();
                }
                timeline.arrivals.push_back((timeline.newest.commit, now.monotonic));
                timeline.allowances = sighting.allowances[index].clone();
                timeline.note_anchor(now.monotonic);
            }
            timeline.ceilings.note(sighting.ceiling[index], sighting.started);
            if sighting.heard_leader[index] {
                timeline.leader_ceilings.note(sighting.ceiling[index], sighting.started);
            }
        }
        if self.median_clock.is_none_or(|clock| clock.monotonic <= sighting.started) {
            let own = Timestamp(now.wall.0 - (now.monotonic - sighting.started).as_millis() as i64);
            let mut clocks = sighting.clocks.to_vec();
            clocks.sort_unstable();
            let of_voters = clocks.get(clocks.len() / 2).copied().unwrap_or(own);
            clocks.push(own);
            clocks.sort_unstable();
            let median = clocks[clocks.len() / 2];
            self.median_clock = Some(Now { monotonic: sighting.started, wall: median });
            self.voters_behind_ms = median.millis_since(of_voters);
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
        let of_voters = self.median_wall(now).minus_millis(self.voters_behind_ms);
        Some(now.wall.millis_since(of_voters)).filter(|&ahead| ahead > CLOCK_TOLERANCE_MS)
    }

    /// The age of a commit, or `None` until one has been seen to arrive: the newest may be from before an outage.
    pub fn age_ms(&self, index: Index, stamp: &CommitStamp, now: Now) -> Option<u64> {
        let timeline = &self.timelines[index];
        let since = |instant: Instant| millis(now.monotonic - instant);
        let (absent, present) = (timeline.absent_at(stamp.commit), timeline.present_at(stamp.commit));
        let stamped = timeline.stamped_after(stamp);
        let by_monotonic = match absent.zip(stamped) {
            Some((absent, stamped)) if present.is_none_or(|present| present - absent <= TIGHT) => {
                since(stamped)
            }
            _ => {
                let newest = timeline.newest;
                let newest_age = since(timeline.stamped_after(&newest)?);
                let gap = newest
                    .elapsed_ms
                    .saturating_sub(stamp.elapsed_ms)
                    .max(timeline.between(stamp.time, newest.time));
                // Only wall clocks can have measured an outage, and the one right clock may be the fastest.
                let fastest = self.median_wall(now).plus_millis(self.fastest_ahead_ms);
                let age = (newest_age + gap).max(fastest.millis_since(stamp.time));
                age.max(present.map_or(0, since)).min(stamped.map_or(u64::MAX, since))
            }
        };
        let by_monotonic = by_monotonic.max(timeline.stamped_in_stall(stamp).map_or(0, since));
        Some(by_monotonic.max(self.wall(now).millis_since(stamp.time)))
    }

    /// Whether an index's newest commit was made well into a stretch in which this gateway had no barriers. Ages
    /// would then be overstated by that much, until it sees the next commit arrive.
    pub fn is_settling(&self, now: Now) -> bool {
        self.timelines.values().any(|timeline| {
            let Some(&(newest, seen)) = timeline.arrivals.back() else { return false };
            let since = |instant: Instant| millis(now.monotonic - instant);
            let least_age = since(seen).max(self.wall(now).millis_since(timeline.newest.time));
            timeline.absent_at(newest).is_some_and(|absent| since(absent) > least_age + millis(LOOSE))
        })
    }

    /// How far the voters' clocks are ahead of an index that is still committing, if that is far enough to matter.
    pub fn jump_ms(&self, index: Index, now: Now) -> Option<u64> {
        let timeline = &self.timelines[index];
        let made = millis(now.monotonic - timeline.absent_at(timeline.newest.commit)?);
        let ahead = self.median_wall(now).millis_since(timeline.newest.time.plus_millis(made));
        Some(ahead).filter(|&ahead| ahead > CLOCK_TOLERANCE_MS)
    }

    /// The commit's age, plus how far its writers or a missing document trailed it.
    /// Also `None` until a barrier has told a new writer's lead.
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
        let complete = timeline.complete_through(stamp, missing_since);
        let trailing = complete.map_or(0, |complete| timeline.between(complete, stamp.time));
        let mut staleness = self.age_ms(index, stamp, now)?.saturating_add(trailing);
        let newest = timeline.newest;
        // The allowances don't yet say what commit times lost after the newest commit that a barrier showed.
        if let Some(complete) = complete.filter(|&it| stamp.commit > newest.commit && it <= newest.time) {
            let age = self.age_ms(index, &newest, now)?;
            staleness = staleness.max(age.saturating_add(timeline.between(complete, newest.time)));
        }
        if let Some(since) = missing_since {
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
        let complete = timeline.complete_through(stamp, missing_since).unwrap_or(stamp.time);
        let claimed = stamp.source_time.into_iter().chain(missing_since).min();
        let lead = claimed.map_or(0, |claimed| claimed.millis_since(complete));
        timeline.allowances.lost_since_ms(complete).saturating_add(lead)
    }
}

impl Timeline {
    /// The most time that can have passed from one commit time to another.
    fn between(&self, from: Timestamp, to: Timestamp) -> u64 {
        let lost = if from <= to { self.allowances.lost_since_ms(from) } else { 0 };
        to.millis_since(from).saturating_add(lost)
    }

    fn complete_through(&self, stamp: &CommitStamp, missing_since: Option<Timestamp>) -> Option<Timestamp> {
        self.vouched_source_time(stamp).into_iter().chain(missing_since).min()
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

    fn note_anchor(&mut self, arrived: Instant) {
        let is_tight = self.absent_at(self.newest.commit).is_some_and(|absent| arrived - absent <= TIGHT);
        let Some(stamped) = self.stamped_after(&self.newest).filter(|_| is_tight) else { return };
        if self.anchors.len() == MAX_CEILINGS {
            self.anchors.pop_front();
        }
        self.anchors.push_back((self.newest, stamped));
    }

    /// The earliest that a commit was stamped: after the leader last lacked it, and after the one before had committed.
    fn stamped_after(&self, stamp: &CommitStamp) -> Option<Instant> {
        let absent = self.absent_at(stamp.commit)?;
        let previous_absent = self.absent_at(Commit(stamp.commit.0 - 1));
        let unstamped = previous_absent.max(self.leader_ceilings.absent_at(stamp.commit));
        Some(self.stamped_in_stall(stamp).or(unstamped)?.min(absent))
    }

    /// When a commit was stamped, if it was so slow to follow the one before that this says little.
    fn stamped_in_stall(&self, stamp: &CommitStamp) -> Option<Instant> {
        let absent = self.absent_at(stamp.commit)?;
        let earliest =
            self.absent_at(Commit(stamp.commit.0 - 1)).filter(|&earliest| absent - earliest > TIGHT)?;
        let earlier = self.anchors.partition_point(|(anchor, _)| anchor.commit < stamp.commit).checked_sub(1);
        let (anchor, stamped) = self.anchors[earlier?];
        // Elapsed time leaves out elections, and commit times stand still while clocks are set back.
        let gap_ms =
            stamp.elapsed_ms.saturating_sub(anchor.elapsed_ms).max(stamp.time.millis_since(anchor.time));
        // If the barriers paused too, it may have been stamped long after the last that lacked it.
        let latest = self.present_at(stamp.commit).map_or(absent, |present| present.max(absent));
        Some((stamped + Duration::from_millis(gap_ms)).clamp(earliest, latest))
    }

    /// The first moment at which the commit is known to have existed.
    fn present_at(&self, commit: Commit) -> Option<Instant> {
        self.arrivals.get(count_before(&self.arrivals, commit)).map(|&(_, at)| at)
    }

    fn absent_at(&self, commit: Commit) -> Option<Instant> {
        self.ceilings.absent_at(commit)
    }
}

impl Ceilings {
    fn note(&mut self, ceiling: Commit, at: Instant) {
        if self.0.back().is_some_and(|&(_, latest)| latest > at) {
            return;
        }
        while self.0.pop_back_if(|(earlier, _)| *earlier >= ceiling).is_some() {}
        if self.0.len() == MAX_CEILINGS {
            self.0.pop_front();
        }
        self.0.push_back((ceiling, at));
    }

    /// The last moment at which the commit is known not to have existed.
    fn absent_at(&self, commit: Commit) -> Option<Instant> {
        count_before(&self.0, commit).checked_sub(1).map(|last| self.0[last].1)
    }
}

#[cfg(test)]
mod tests;
