//! Which closed gaps are kept.
//!
//! A view that includes the event which closed a gap has no use for it, and nor has one whose commits are all earlier than
//! the gap's time. A hold's three commits were all made before it was placed, however far one index lagged. So it keeps only
//! the gaps from before that moment, and none for the filings that come later.
//!
//! A search may name any three commits. One that joins a held commit with much later ones may need gaps that are gone,
//! and goes through the table for those.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, Index, PerIndex, Timestamp, View};

use crate::{retention::Retention, timeline::Timeline};

/// The newest commits of the three indexes are within a quarter of a second of each other.
const SPREAD_MS: u64 = 2000;
/// Searches pin no commits that are further apart.
const MOST_LAG_MS: u64 = 15 * 60 * 1000;

#[derive(Clone, Default)]
pub struct Horizon {
    pub floor: Commits,
    held: PerIndex<Held>,
}

/// An index's held commits, and for each the time through which it keeps gaps. Both ascend.
#[derive(Clone, Default)]
struct Held {
    commits: Arc<[Commit]>,
    through: Arc<[Timestamp]>,
}

impl Held {
    fn new(commits: &Arc<[Commit]>, through: impl Fn(Commit) -> Timestamp) -> Self {
        // What an earlier commit keeps serves the later ones too.
        let through = commits.iter().scan(Timestamp(0), |latest, &commit| {
            *latest = through(commit).max(*latest);
            Some(*latest)
        });
        Self { commits: commits.clone(), through: through.collect() }
    }

    fn through(&self, commit: Commit) -> Option<Timestamp> {
        self.commits.binary_search(&commit).ok().map(|place| self.through[place])
    }
}

impl Horizon {
    /// No file says when a hold was placed, or which commits belong to it. So each is taken to go with the next held ones of
    /// the other indexes.
    pub fn reopened(saved: PerIndex<(&Retention, &Timeline)>) -> Self {
        let times = saved.map(|(retention, timeline)| {
            Vec::from_iter(retention.held.iter().filter_map(|&commit| Some(timeline.get(commit)?.time)))
        });
        let partners = |time: Timestamp| {
            let next = |all: &Vec<Timestamp>| {
                all.get(all.partition_point(|other| other.plus_millis(SPREAD_MS) < time)).copied()
            };
            times.values().filter_map(next).filter(|&other| other <= time.plus_millis(MOST_LAG_MS)).max()
        };
        let held = saved.map(|(retention, timeline)| {
            Held::new(&retention.held, |commit| {
                let stamp = timeline.get(commit).unwrap_or(timeline.newest());
                partners(stamp.time).unwrap_or(stamp.time).max(stamp.time).plus_millis(SPREAD_MS)
            })
        });
        Self { floor: saved.map(|(retention, _)| retention.floor), held }
    }

    /// A hold that is new was placed by `time`.
    pub fn follow(&mut self, index: Index, retention: &Retention, time: Timestamp) {
        self.floor[index] = retention.floor;
        let known = &self.held[index];
        if !Arc::ptr_eq(&known.commits, &retention.held) {
            let through = |commit| known.through(commit).unwrap_or(time.plus_millis(SPREAD_MS));
            self.held[index] = Held::new(&retention.held, through);
        }
    }

    /// A gap of this time or later is kept only if this view lacks the event that closed it.
    pub fn oldest_for(&self, since: Timestamp) -> View {
        let at = Commits::from_fn(|index| {
            let Held { commits, through } = &self.held[index];
            let first = commits.get(through.partition_point(|&through| through < since));
            first.map_or(self.floor[index], |&commit| commit.min(self.floor[index]))
        });
        View { at, seals: at }
    }

    /// The time up to which a readable view finds all its gaps. One that has expired gets no answer, so it needs none.
    pub fn complete_through(&self, view: &View) -> Timestamp {
        let held = Index::ALL.into_iter().filter(|&index| view.at[index] < self.floor[index]);
        held.filter_map(|index| self.held[index].through(view.at[index])).min().unwrap_or(Timestamp(i64::MAX))
    }
}
