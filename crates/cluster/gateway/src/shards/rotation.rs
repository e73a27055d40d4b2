//! Decides which replicas take searches, and the watermark: the newest commits that they can all serve.
//!
//! A replica is in the rotation while it has all that its partition had a moment ago. The watermark waits
//! for every replica in the rotation, so a search may go to any of them, or be hedged to another, without
//! waiting. One that falls behind holds the watermark back for at most two [`MARK_EVERY`].
//!
//! In a burst of writes all replicas fall behind the log, each at its machine's pace. Keeping only the fastest
//! would cost most of the capacity and gain little freshness, so the others may then trail it by part of its lag.

use std::{ops::Range, time::Duration};

use tidemark_core::{Commit, Commits};
use tokio::time::Instant;

/// Longer than the hiccups of a busy replica. Each exit hands its load to the others, and leaves its cores idle.
const MARK_EVERY: Duration = Duration::from_millis(150);

/// In the ordinary way, the log is less than this far ahead of the older mark: 700 ms under load.
const USUAL_LAG_COMMITS: u64 = 35;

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

/// Picks a place with a chance in proportion to its weight.
pub fn pick(weights: &[f32], random: u32) -> usize {
    let mut rest = weights.iter().sum::<f32>() * (random as f32 / u32::MAX as f32);
    let mut picked = 0;
    for (place, weight) in weights.iter().enumerate().filter(|(_, weight)| **weight > 0.0) {
        (picked, rest) = (place, rest - weight);
        if rest < 0.0 {
            break;
        }
    }
    picked
}

pub struct Rotation {
    watermark: Commits,
    /// For each partition, the furthest that any replica had come at the last two marks, older first.
    marks: Vec<[Commits; 2]>,
    marked: Instant,
}

pub struct Decision {
    /// It goes back only when no replica of some partition can serve it any more.
    pub watermark: Commits,
    /// Every partition has a replica that answers. The watermark ignores those that have none.
    pub complete: bool,
    /// For each replica of each partition, whether it takes searches.
    pub in_rotation: Vec<Vec<bool>>,
}

fn least(a: Commits, b: Commits) -> Commits {
    Commits::from_fn(|index| a[index].min(b[index]))
}

pub fn commits_behind(applied: &Commits, wanted: &Commits) -> u64 {
    applied.iter().map(|(index, commit)| wanted[index].0.saturating_sub(commit.0)).sum()
}

/// What a replica needs to stay in the rotation: the mark, less half of any unusual lag of the mark itself.
fn standard(mark: Commits, saved: Commits) -> Commits {
    Commits::from_fn(|index| {
        let backlog = saved[index].0.saturating_sub(mark[index].0 + USUAL_LAG_COMMITS);
        Commit(mark[index].0.saturating_sub(backlog / 2))
    })
}

impl Rotation {
    pub fn new(partitions: u16, now: Instant) -> Self {
        Self {
            watermark: Commits::default(),
            marks: vec![Default::default(); partitions.into()],
            marked: now,
        }
    }

    /// `saved` is how far the log has come. `applied` has each partition's replicas, with `None` for one that is not answering.
    pub fn decide(&mut self, applied: &[Vec<Option<Commits>>], saved: Commits, now: Instant) -> Decision {
        let marking = now - self.marked >= MARK_EVERY;
        if marking {
            self.marked = now;
        }
        let mut in_rotation = Vec::with_capacity(applied.len());
        let mut servable = Vec::with_capacity(applied.len());
        for (replicas, marks) in applied.iter().zip(&mut self.marks) {
            if marking {
                *marks = [marks[1], replicas.iter().flatten().fold(marks[1], |most, &next| most.merge(next))];
            }
            let (mark, previous) = (standard(marks[0], saved), self.watermark);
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
        self.watermark = servable.into_iter().reduce(least).unwrap_or(self.watermark);
        Decision { watermark: self.watermark, complete, in_rotation }
    }
}

#[cfg(test)]
mod tests;
