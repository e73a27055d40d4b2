//! The gaps between one pair of indexes, in order of time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::RwLock;
use tidemark_core::{Commit, Commits, Index, Timestamp, View};

use super::Horizon;
use crate::table::{Ordinal, packed::PackedCommit};

/// Open gaps are copied out this many at a time at most, to keep the lock short.
const MAX_BATCH: usize = 1024;
/// Of a second's closed gaps, this many are put in order first, and then this many times as many.
const FIRST_SORTED: usize = 16;
/// A mark takes as many bytes as three gaps.
const MARK_SPACING: usize = 32;
/// The seconds of this many runs of closed gaps are remembered: several seconds' worth at the highest rate.
const RECENT_RUNS: usize = 4096;
const RUN_GAPS: usize = 64;
/// A pruning looks at this many seconds, and two more for each new one. Searches wait meanwhile, and with deletes all
/// over an old corpus there are a hundred thousand seconds.
const PRUNED_SECONDS: usize = 8;
/// Passing over a second in order is about this many times quicker than looking one up.
const SCAN_SPEEDUP: usize = 4;

/// A put, release or removal, which a view includes by its pinned commits, or a delete or doubt, which it includes by its seals.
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

    pub(super) fn is_in(self, view: &View) -> bool {
        (if self.is_delete { &view.seals } else { &view.at })[self.index] >= self.commit.get()
    }
}

struct Closed {
    ordinal: Ordinal,
    millisecond: u16,
    by: Event,
}

/// A view that reaches both of these includes every one of some events.
#[derive(Clone, Copy, Default)]
struct Reach {
    puts: Commits,
    deletes: Commits,
}

impl Reach {
    fn add(&mut self, event: Event) {
        let bound = &mut (if event.is_delete { &mut self.deletes } else { &mut self.puts })[event.index];
        *bound = event.commit.get().max(*bound);
    }

    fn is_in(&self, view: &View) -> bool {
        view.at.reaches(&self.puts) && view.seals.reaches(&self.deletes)
    }
}

/// The closed gaps whose times fall in one second, in the order in which they were closed.
///
/// Most close within moments, but later edits and deletes of the second's documents add a trickle for ever. The
/// marks let a reader skip, and pruning drop, the bulk that came before.
#[derive(Default)]
struct Second {
    reach: Reach,
    gaps: VecDeque<Closed>,
    /// For each whole run of [`MARK_SPACING`] gaps, the reach of all up to its end.
    marks: VecDeque<Reach>,
}

impl Second {
    fn add(&mut self, gap: Closed) {
        self.reach.add(gap.by);
        self.gaps.push_back(gap);
        if self.gaps.len().is_multiple_of(MARK_SPACING) {
            self.marks.push_back(self.reach);
        }
    }

    fn runs_closed_in(&self, view: &View) -> usize {
        self.marks.partition_point(|reach| reach.is_in(view))
    }

    /// The gaps that may not be closed in `view`.
    fn unsettled(&self, view: &View) -> impl Iterator<Item = &Closed> {
        self.gaps.range(self.runs_closed_in(view) * MARK_SPACING..)
    }

    /// Returns whether any gap is left.
    fn prune(&mut self, oldest: &View) -> bool {
        if self.marks.front().is_some_and(|reach| reach.is_in(oldest)) {
            let runs = self.runs_closed_in(oldest);
            self.marks.drain(..runs);
            self.gaps.drain(..runs * MARK_SPACING);
            if self.gaps.len() < self.gaps.capacity() / 4 {
                self.gaps.shrink_to_fit();
                self.marks.shrink_to_fit();
            }
        }
        !self.reach.is_in(oldest)
    }
}

/// Which seconds the latest gaps were closed in. A hold keeps closed gaps for days, and this spares a recent view
/// from looking at each of those seconds.
#[derive(Default)]
struct Recent {
    runs: VecDeque<Run>,
    /// Of the gaps that came before those runs.
    forgotten: Reach,
}

struct Run {
    /// Of all gaps up to the end of this run.
    reach: Reach,
    gaps: usize,
    seconds: Vec<i64>,
}

impl Recent {
    fn add(&mut self, second: i64, by: Event) {
        if self.runs.back().is_none_or(|run| run.gaps == RUN_GAPS) {
            let reach = self.runs.back().map_or(self.forgotten, |run| run.reach);
            if self.runs.len() == RECENT_RUNS {
                self.forgotten = self.runs.pop_front().expect("it is full").reach;
            }
            self.runs.push_back(Run { reach, gaps: 0, seconds: Vec::new() });
        }
        let run = self.runs.back_mut().expect("there is a run with room");
        run.reach.add(by);
        run.gaps += 1;
        if !run.seconds.contains(&second) {
            run.seconds.push(second);
        }
    }

    fn prune(&mut self, oldest: &View) {
        while let Some(run) = self.runs.pop_front_if(|run| run.reach.is_in(oldest)) {
            self.forgotten = run.reach;
        }
    }

    /// Includes every second with a gap that is not closed in `view`. `None` if the view is too old to tell, or if
    /// that would take more than `most` steps.
    fn unsettled(&self, view: &View, most: usize) -> Option<BTreeSet<i64>> {
        let runs = self.runs.range(self.runs.partition_point(|run| run.reach.is_in(view))..);
        let mut seconds = runs.flat_map(|run| &run.seconds).copied();
        let found = self.forgotten.is_in(view).then(|| seconds.by_ref().take(most).collect());
        found.filter(|_| seconds.next().is_none())
    }
}

#[derive(Default)]
struct State {
    open: BTreeSet<(Timestamp, Ordinal)>,
    closed: BTreeMap<i64, Second>,
    recent: Recent,
    horizon: Horizon,
    /// Where pruning goes on from, and how many seconds have been added since it last ran.
    next_pruned: i64,
    new_seconds: usize,
}

impl State {
    fn add_closed(&mut self, since: Timestamp, ordinal: Ordinal, by: Event) {
        let floor = self.horizon.floor;
        if by.is_in(&View { at: floor, seals: floor }) && by.is_in(&self.horizon.oldest_for(since)) {
            return;
        }
        let gap = Closed { ordinal, millisecond: (since.0 % 1000) as u16, by };
        let second = self.closed.entry(since.0 / 1000).or_default();
        self.new_seconds += usize::from(second.gaps.is_empty());
        second.add(gap);
        self.recent.add(since.0 / 1000, by);
    }
}

#[derive(Default)]
#[repr(align(128))]
pub struct GapLog(RwLock<State>);

impl GapLog {
    pub fn open(&self, since: Timestamp, ordinal: Ordinal) {
        self.0.write().open.insert((since, ordinal));
    }

    /// Only a view that includes the event will pass over the gap.
    pub fn close(&self, since: Timestamp, ordinal: Ordinal, by: Event) {
        let mut state = self.0.write();
        state.open.remove(&(since, ordinal));
        state.add_closed(since, ordinal, by);
    }

    pub fn add_closed(&self, since: Timestamp, ordinal: Ordinal, by: Event) {
        self.0.write().add_closed(since, ordinal, by);
    }

    pub fn clear(&self) {
        let state = &mut *self.0.write();
        *state = State { horizon: state.horizon.clone(), ..State::default() };
    }

    pub fn prune(&self, horizon: &Horizon) {
        let State { closed, recent, horizon: known, next_pruned, new_seconds, .. } = &mut *self.0.write();
        if known.floor.reaches(&horizon.floor) {
            return;
        }
        known.clone_from(horizon);
        let (from, count) = (*next_pruned, PRUNED_SECONDS + 2 * std::mem::take(new_seconds));
        let end = closed.range(from..).nth(count).map(|(&start, _)| start);
        let is_emptied =
            |start: &i64, second: &mut Second| !second.prune(&horizon.oldest_for(Timestamp(start * 1000)));
        closed.extract_if(from..end.unwrap_or(i64::MAX), is_emptied).for_each(drop);
        *next_pruned = end.unwrap_or(0);
        recent.prune(&View { at: horizon.floor, seals: horizon.floor });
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

        let state = self.0.read();
        let unsettled = state.recent.unsettled(view, state.closed.len() / SCAN_SPEEDUP);
        drop(state);
        let mut next = from.0 / 1000;
        while next <= until.0 / 1000 {
            let state = self.0.read();
            let (range, is_unsettled) =
                (next..=until.0 / 1000, |(_, second): &(&i64, &Second)| !second.reach.is_in(view));
            let found = match &unsettled {
                Some(starts) => starts
                    .range(range)
                    .filter_map(|start| state.closed.get_key_value(start))
                    .find(is_unsettled),
                None => state.closed.range(range).find(is_unsettled),
            };
            let Some((&start, second)) = found else { break };
            let unclosed = second.unsettled(view).filter(|gap| !gap.by.is_in(view));
            let gaps =
                unclosed.map(|gap| (Timestamp(start * 1000 + i64::from(gap.millisecond)), gap.ordinal));
            batch.extend(gaps.filter(|gap| (from..=until).contains(&gap.0)));
            drop(state);
            // Most readers want only the first, and a second may have a bulk load's gaps.
            let mut wanted = FIRST_SORTED;
            while batch.len() > 2 * wanted {
                batch.select_nth_unstable(wanted);
                let rest = batch.split_off(wanted);
                wanted *= FIRST_SORTED;
                batch.sort_unstable();
                drain(&mut batch, &mut until);
                batch.extend(rest.into_iter().filter(|gap| gap.0 <= until));
            }
            batch.sort_unstable();
            drain(&mut batch, &mut until);
            next = start + 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::PerIndex;

    use super::*;
    use crate::retention::Retention;

    fn view(commit: u64) -> View {
        let at = PerIndex::from_fn(|_| Commit(commit));
        View { at, seals: at }
    }

    fn floor(commit: u64) -> Horizon {
        let mut horizon = Horizon::default();
        horizon.floor = view(commit).at;
        horizon
    }

    #[test]
    fn a_hold_keeps_the_gaps_of_its_own_time_and_none_for_later_filings() {
        let (log, time) = (GapLog::default(), |commit: u64| Timestamp(commit as i64 * 1000));
        let (mut retention, mut horizon) = (Retention::default(), Horizon::default());
        retention.held = [Commit(50)].into();
        for commit in 1..=2000 {
            log.add_closed(
                time(commit),
                Ordinal(commit as u32),
                Event::put(Index::Dense, Commit(commit + 3)),
            );
            retention.floor = Commit(commit.saturating_sub(10));
            Index::ALL.into_iter().for_each(|index| horizon.follow(index, &retention, time(50)));
            log.prune(&horizon);
        }
        assert!(log.0.read().closed.len() < 30, "{}", log.0.read().closed.len());
        let mut leads = Vec::new();
        log.visit(&view(50), Timestamp(0), time(50), |_, ordinal| {
            leads.push(ordinal.0);
            time(50)
        });
        assert_eq!(leads, [48, 49, 50]);
    }

    #[test]
    fn a_recent_view_finds_its_leads_without_looking_at_all_that_a_hold_keeps() {
        let log = GapLog::default();
        let close = |second: u32, commit| {
            let since = Timestamp(i64::from(second) * 1000);
            log.add_closed(since, Ordinal(second), Event::put(Index::Dense, Commit(commit)));
        };
        (0..300_000).for_each(|second| close(second, u64::from(second) + 1));
        close(7, 300_001);
        let leads = |at| {
            let (mut leads, end) = (Vec::new(), Timestamp(i64::MAX));
            log.visit(&view(at), Timestamp(0), end, |_, ordinal| {
                leads.push(ordinal.0);
                end
            });
            leads
        };
        assert_eq!(leads(299_998), [7, 299_998, 299_999]);
        assert!(log.0.read().recent.unsettled(&view(299_998), 2 * RUN_GAPS).is_some());
        assert_eq!(leads(10).len(), 299_991);
    }

    #[test]
    fn pruning_a_little_at_a_time_keeps_pace_and_ends_with_nothing() {
        let (log, seconds) = (GapLog::default(), |log: &GapLog| log.0.read().closed.len());
        for commit in 1..=2000u64 {
            for gap in 0..50 {
                let since = Timestamp((commit * 50 + gap).pow(2) as i64 % 1_000_003 * 1000);
                log.add_closed(since, Ordinal(0), Event::put(Index::Dense, Commit(commit)));
            }
            log.prune(&floor(commit.saturating_sub(100)));
            assert!(seconds(&log) <= 3 * 100 * 50, "{}", seconds(&log));
        }
        (2000..4000).for_each(|commit| log.prune(&floor(commit)));
        assert_eq!(seconds(&log), 0);
    }

    #[test]
    fn late_events_keep_neither_a_seconds_bulk_in_memory_nor_a_reader_scanning_it() {
        let (log, since) = (GapLog::default(), Timestamp(5000));
        // Events come roughly in order, and one long after the rest.
        let commit = |gap: u32| if gap == 9999 { 900 } else { u64::from(gap / 100 + gap % 3 + 1) };
        (0..10_000).for_each(|gap| {
            log.add_closed(since, Ordinal(gap), Event::put(Index::Dense, Commit(commit(gap))))
        });
        for at in (0..110).chain([899]) {
            log.prune(&floor(at / 2));
            let mut leads = Vec::new();
            log.visit(&view(at), since, since, |_, ordinal| {
                leads.push(ordinal.0);
                since
            });
            assert_eq!(leads, Vec::from_iter((0..10_000).filter(|&gap| commit(gap) > at)));
            assert!(log.0.read().closed[&5].unsettled(&view(at)).count() < leads.len() + 250);
        }
        assert!(log.0.read().closed[&5].gaps.capacity() <= 2 * MARK_SPACING);
    }
}
