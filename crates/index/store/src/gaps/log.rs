//! The gaps between one pair of indexes, in order of time.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::RwLock;
use tidemark_core::{Commit, Commits, Index, Timestamp};
use tidemark_wire::shard::View;

use crate::table::{Ordinal, packed::PackedCommit};

/// Open gaps are copied out this many at a time at most, to keep the lock short.
const MAX_BATCH: usize = 1024;

/// A put, which a view includes by its pinned commits, or a delete, which it includes by its seals.
#[derive(Clone, Copy, PartialEq)]
pub struct Event {
    is_delete: bool,
    index: Index,
    commit: PackedCommit,
}

impl Event {
    pub fn put(index: Index, commit: Commit) -> Self {
        Self { is_delete: false, index, commit: commit.into() }
    }

    pub fn delete(index: Index, commit: Commit) -> Self {
        Self { is_delete: true, index, commit: commit.into() }
    }

    fn is_in(self, view: &View) -> bool {
        (if self.is_delete { &view.seals } else { &view.at })[self.index] >= self.commit.get()
    }
}

struct Closed {
    ordinal: Ordinal,
    millisecond: u16,
    by: Event,
}

/// The closed gaps whose times fall in one second.
#[derive(Default)]
struct Second {
    /// A view that reaches both of these includes every closing event.
    puts: Commits,
    deletes: Commits,
    gaps: Vec<Closed>,
}

impl Second {
    fn is_closed_in(&self, view: &View) -> bool {
        view.at.reaches(&self.puts) && view.seals.reaches(&self.deletes)
    }
}

#[derive(Default)]
struct State {
    open: BTreeSet<(Timestamp, Ordinal)>,
    closed: BTreeMap<i64, Second>,
    /// No readable view is older.
    oldest: Commits,
}

impl State {
    fn add_closed(&mut self, since: Timestamp, ordinal: Ordinal, by: Event) {
        if by.is_in(&View { at: self.oldest, seals: self.oldest }) {
            return;
        }
        let second = self.closed.entry(since.0 / 1000).or_default();
        let bound = &mut (if by.is_delete { &mut second.deletes } else { &mut second.puts })[by.index];
        *bound = by.commit.get().max(*bound);
        second.gaps.push(Closed { ordinal, millisecond: (since.0 % 1000) as u16, by });
    }
}

#[derive(Default)]
#[repr(align(128))]
pub struct GapLog(RwLock<State>);

impl GapLog {
    pub fn open(&self, since: Timestamp, ordinal: Ordinal) {
        self.0.write().open.insert((since, ordinal));
    }

    pub fn close(&self, since: Timestamp, ordinal: Ordinal, by: Event) {
        let mut state = self.0.write();
        state.open.remove(&(since, ordinal));
        state.add_closed(since, ordinal, by);
    }

    pub fn add_closed(&self, since: Timestamp, ordinal: Ordinal, by: Event) {
        self.0.write().add_closed(since, ordinal, by);
    }

    pub fn prune(&self, oldest: Commits) {
        let mut state = self.0.write();
        if !state.oldest.reaches(&oldest) {
            state.oldest = state.oldest.merge(oldest);
            let view = View { at: state.oldest, seals: state.oldest };
            state.closed.retain(|_, second| !second.is_closed_in(&view));
        }
    }

    /// Visits the gaps from `from` to `until` that are not closed in `view`, with no lock held.
    /// `visit` may lower `until`.
    pub fn visit(
        &self,
        view: &View,
        from: Timestamp,
        mut until: Timestamp,
        mut visit: impl FnMut(Timestamp, Ordinal) -> Timestamp,
    ) {
        let mut batch = Vec::new();
        let mut drain = |batch: &mut Vec<(Timestamp, Ordinal)>, until: &mut Timestamp| {
            for (since, ordinal) in batch.drain(..) {
                if since > *until {
                    break;
                }
                *until = visit(since, ordinal).min(*until);
            }
        };

        // Open gaps come first, so that one which closes meanwhile is met among the closed.
        let (mut next, mut batch_size) = ((from, Ordinal(0)), 2);
        while next.0 <= until {
            batch.extend(self.0.read().open.range(next..).take(batch_size));
            let Some(&(since, ordinal)) = batch.last() else { break };
            let is_last = batch.len() < batch_size;
            (next, batch_size) = ((since, Ordinal(ordinal.0 + 1)), (batch_size * 4).min(MAX_BATCH));
            drain(&mut batch, &mut until);
            if is_last {
                break;
            }
        }

        let mut next = from.0 / 1000;
        while next <= until.0 / 1000 {
            let state = self.0.read();
            let mut seconds = state.closed.range(next..=until.0 / 1000);
            let Some((&start, second)) = seconds.find(|(_, second)| !second.is_closed_in(view)) else {
                break;
            };
            let unclosed = second.gaps.iter().filter(|gap| !gap.by.is_in(view));
            let gaps =
                unclosed.map(|gap| (Timestamp(start * 1000 + i64::from(gap.millisecond)), gap.ordinal));
            batch.extend(gaps.filter(|gap| (from..=until).contains(&gap.0)));
            drop(state);
            batch.sort_by_key(|gap| gap.0);
            drain(&mut batch, &mut until);
            next = start + 1;
        }
    }
}
