//! Decides which replicas take searches, and the watermark: the newest commits that they can all serve.
//!
//! A replica is in the rotation while it has all that its partition had a moment ago. The watermark waits
//! for every replica in the rotation, so a search may go to any of them, or be hedged to another, without
//! waiting. One that falls behind holds the watermark back for at most two [`MARK_EVERY`].
//!
//! In a burst of writes, replicas fall behind the log, each at its machine's pace. Keeping only the fastest would
//! cost most of the capacity. So the others may trail it by part of its own lag, and by a few seconds while the
//! partition is busy or crowded, when the choice is between a staler answer and none.
//!
//! A search that needs later commits does not wait for the watermark. It goes to the replicas that have them.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tidemark_core::{Commit, Commits};
use tokio::time::Instant;

/// Longer than the hiccups of a busy replica. Each exit hands its load to the others, and leaves its cores idle.
const MARK_EVERY: Duration = Duration::from_millis(150);

/// A crowded partition's replicas may trail by this many marks: 3 s, within the usual staleness limits.
const MARKS_KEPT: usize = 20;
/// Taking a laggard back ends the crowding, so that is remembered for about the length of a burst.
const CROWDED_FOR: Duration = Duration::from_secs(15);
/// A busy partition's may trail by under 2 s. It may not be able to spare one, and to take one back takes as long as that one trails,
/// since the watermark does not go back. By then the others would have had to refuse searches.
const BUSY_MARKS: usize = 11;

/// In the ordinary way, the log is less than this far ahead of the older mark: 700 ms under load.
const USUAL_LAG_COMMITS: u64 = 35;

/// At a split's switch, the watermark waits this long for the children to reach it before it goes back to theirs.
const SWITCH_PATIENCE: Duration = Duration::from_secs(1);

/// Enough that a partition can lose two of them and still have one to hedge to.
pub const MIN_FOLLOWED: usize = 4;
/// Enough that load evens out among replicas of different speeds.
const GATEWAYS_PER_REPLICA: usize = 5;

/// The places, modulo `replicas`, of those of a partition's replicas that one gateway uses. The gateways
/// start at even steps, so that every replica serves a few of them however large the cluster grows.
pub fn followed(replicas: usize, gateway: usize, gateways: usize) -> Range<usize> {
    let start = gateway * replicas / gateways;
    start..start + (GATEWAYS_PER_REPLICA * replicas).div_ceil(gateways).max(MIN_FOLLOWED).min(replicas)
}

pub struct Rotation {
    watermark: Commits,
    partitions: Vec<Pacing>,
    marked: Instant,
    /// The watermark does not go back before then.
    steady_until: Instant,
}

/// How far one partition's replicas should have come.
#[derive(Clone)]
struct Pacing {
    /// The furthest that any replica had come at each of the last marks, newest first.
    marks: VecDeque<Commits>,
    crowded_until: Instant,
    busy_until: Instant,
}

impl Pacing {
    fn mark(&mut self, replicas: &[Option<Commits>]) {
        self.marks.pop_back();
        self.marks.push_front(replicas.iter().flatten().fold(self.marks[0], |most, &next| most.merge(next)));
    }

    /// What a replica needs to stay in the rotation: an earlier mark, less half of any unusual lag of the best.
    fn standard(&self, saved: Commits, now: Instant) -> Commits {
        let uncrowded = if now < self.busy_until { BUSY_MARKS } else { 1 };
        let oldest = self.marks[if now < self.crowded_until { MARKS_KEPT - 1 } else { uncrowded }];
        Commits::from_fn(|index| {
            let best = self.marks[1][index].0;
            let backlog = saved[index].0.saturating_sub(best + USUAL_LAG_COMMITS);
            oldest[index].min(Commit(best.saturating_sub(backlog / 2)))
        })
    }
}

pub struct Decision {
    /// It goes back only when no replica of some partition can serve it any more.
    pub watermark: Commits,
    /// Every partition has a replica that answers. The watermark ignores those that have none.
    pub complete: bool,
    /// For each replica of each partition, whether it takes searches.
    pub in_rotation: Vec<Vec<bool>>,
}

pub fn least(a: Commits, b: Commits) -> Commits {
    Commits::from_fn(|index| a[index].min(b[index]))
}

pub fn commits_behind(applied: &Commits, wanted: &Commits) -> u64 {
    applied.iter().map(|(index, commit)| wanted[index].0.saturating_sub(commit.0)).sum()
}

impl Rotation {
    pub fn new(partitions: u16, now: Instant) -> Self {
        let pacing =
            Pacing { marks: [Commits::default(); MARKS_KEPT].into(), crowded_until: now, busy_until: now };
        Self {
            watermark: Commits::default(),
            partitions: vec![pacing; partitions.into()],
            marked: now,
            steady_until: now,
        }
    }

    /// Starts afresh from the present watermark, if a split has changed the number of partitions.
    pub fn fit_to(&mut self, partitions: u16, now: Instant) {
        if self.partitions.len() != usize::from(partitions) {
            *self = Self {
                watermark: self.watermark,
                steady_until: now + SWITCH_PATIENCE,
                ..Self::new(partitions, now)
            };
        }
    }

    /// Notes that searches queue on all the replicas that the partition has in the rotation.
    pub fn note_crowded(&mut self, partition: usize, now: Instant) {
        self.partitions[partition].crowded_until = now + CROWDED_FOR;
    }

    /// Notes that none of those is free just now.
    pub fn note_busy(&mut self, partition: usize, now: Instant) {
        self.partitions[partition].busy_until = now + CROWDED_FOR;
    }

    /// `saved` is how far the log has come. `applied` has each partition's replicas, with `None` for one that is not answering.
    pub fn decide(&mut self, applied: &[Vec<Option<Commits>>], saved: Commits, now: Instant) -> Decision {
        let marking = now - self.marked >= MARK_EVERY;
        if marking {
            self.marked = now;
        }
        let mut in_rotation = Vec::with_capacity(applied.len());
        let mut servable = Vec::with_capacity(applied.len());
        for (replicas, pacing) in applied.iter().zip(&mut self.partitions) {
            if marking {
                pacing.mark(replicas);
            }
            let (mark, previous) = (pacing.standard(saved, now), self.watermark);
            let distance = |applied: &Commits| (!applied.reaches(&previous), commits_behind(applied, &mark));
            let Some(nearest) = replicas.iter().flatten().copied().min_by_key(distance) else {
                in_rotation.push(vec![false; replicas.len()]);
                continue;
            };
            // If no replica has all that is wanted, the nearest sets the standard.
            let keeps_up = |applied: &Commits| applied.reaches(&least(nearest, mark));
            let even = replicas.iter().flatten().copied().filter(keeps_up).fold(nearest, least);
            // One that is keeping up but is short of the watermark holds it still until it has caught up.
            // Otherwise a replica that is always one commit behind the others could never come back.
            let limit = even.merge(least(nearest, previous));
            let takes_searches = |applied: &Commits| keeps_up(applied) && applied.reaches(&limit);
            in_rotation
                .push(replicas.iter().map(|applied| applied.as_ref().is_some_and(takes_searches)).collect());
            servable.push(limit);
        }
        let complete = servable.len() == applied.len();
        let reached = servable.into_iter().reduce(least).unwrap_or(self.watermark);
        self.watermark = if now < self.steady_until { reached.merge(self.watermark) } else { reached };
        Decision { watermark: self.watermark, complete, in_rotation }
    }
}

#[cfg(test)]
mod tests;
