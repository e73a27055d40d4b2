//! The puts of a leader's recent commits, by which it turns away an [overtaken](tidemark_wire::overtaking) order.
//!
//! They are only in its memory. For the commits before them, such as another leader's, the sender reads the log.
//! All times are microseconds on this node's [`LeaderClock`].

use std::{collections::HashMap, sync::Arc};

use tidemark_core::{Address, Commit, Timestamp};
use tidemark_wire::overtaking::{LeaderTime, Marks, SubmitPuts, Verdict};
use tokio::time::Instant;

/// About 17 MB, and several seconds of a bulk load. Two generations are kept.
const PUTS_A_GENERATION: usize = 200_000;

/// Requests that arrive this close together often change places on their way, with no fault at all.
const SIMULTANEOUS_US: i64 = 20_000;

/// An order that is this old has been held up, so even the closest of later requests overtakes it.
const HELD_UP_US: i64 = 100_000;

#[derive(Clone)]
pub struct LeaderClock {
    name: (Address, Timestamp),
    started: Instant,
}

impl LeaderClock {
    pub fn start(node: Address, now: Timestamp) -> Self {
        Self { name: (node, now), started: Instant::now() }
    }

    pub fn micros(&self) -> i64 {
        self.started.elapsed().as_micros() as i64
    }

    pub fn now(&self) -> LeaderTime {
        LeaderTime { clock: self.name.clone(), micros: self.micros() }
    }

    /// Dates a call that has just come in.
    pub fn date(&self, call: &SubmitPuts) -> DatedPuts {
        let now = self.micros();
        let guard = call.guard.as_ref().map(|guard| {
            // A time in the future means that this clock has stood still.
            let arrived = guard.arrived.as_ref().filter(|it| it.clock == self.name && it.micros <= now);
            Earliest { checked: guard.checked, arrived: arrived.map_or(i64::MIN, |it| it.micros) }
        });
        DatedPuts { marks: call.marks.clone(), arrived_by: now.saturating_sub_unsigned(call.age_us), guard }
    }
}

pub struct DatedPuts {
    marks: Arc<Marks>,
    /// All its requests had reached their gateway by then.
    arrived_by: i64,
    guard: Option<Earliest>,
}

impl DatedPuts {
    pub fn is_guarded(&self) -> bool {
        self.guard.is_some()
    }
}

/// A put was meant to be replaced if its commit is at most `checked`, or if its request came by `arrived`.
#[derive(Clone, Copy)]
struct Earliest {
    checked: Commit,
    arrived: i64,
}

/// One revision's last content and commit, and when the latest request for it came.
#[derive(Clone, Copy)]
struct LastPut {
    content: u64,
    commit: Commit,
    arrived_by: i64,
}

#[derive(Default)]
struct Generation {
    /// It has the puts after this commit, which had been made by `began`.
    after: Commit,
    began: i64,
    puts: HashMap<u64, LastPut>,
}

/// Lasts for one leader's unbroken run of ticks.
#[derive(Default)]
pub struct RecentPuts {
    older: Generation,
    newer: Generation,
    /// Those admitted to the tick that is being filled. The sequencer may still reject them.
    admitted: HashMap<u64, LastPut>,
}

impl RecentPuts {
    pub fn after(commit: Commit, now: i64) -> Self {
        let empty = || Generation { after: commit, began: now, puts: HashMap::new() };
        Self { older: empty(), newer: empty(), admitted: HashMap::new() }
    }

    /// Lets an order into the tick that makes `commit`, after those that were admitted before it.
    pub fn admit(&mut self, puts: &DatedPuts, commit: Commit, now: i64) -> Result<(), Verdict> {
        if let Some(guard) = puts.guard {
            self.check(&puts.marks, guard, now)?;
        }
        for (&revision, &content) in puts.marks.iter() {
            let put = replacing(self.admitted.get(&revision), content, commit, puts.arrived_by);
            self.admitted.insert(revision, put);
        }
        Ok(())
    }

    fn check(&self, marks: &Marks, Earliest { checked, arrived }: Earliest, now: i64) -> Result<(), Verdict> {
        let slack = if now.saturating_sub(arrived) < HELD_UP_US { SIMULTANEOUS_US } else { 0 };
        let is_overtaken = marks.iter().any(|(revision, &content)| {
            let mut others = self.admitted.get(revision).into_iter().chain(self.saved(*revision));
            others.any(|it| it.content != content && it.commit > checked && it.arrived_by > arrived + slack)
        });
        if is_overtaken {
            return Err(Verdict::Overtaken);
        }
        if self.older.after > checked && self.older.began > arrived {
            return Err(Verdict::Unchecked(self.older.after));
        }
        Ok(())
    }

    fn saved(&self, revision: u64) -> Option<&LastPut> {
        self.newer.puts.get(&revision).or_else(|| self.older.puts.get(&revision))
    }

    /// Notes what the tick has saved, in its order.
    pub fn note_commit<'a>(&mut self, saved: impl Iterator<Item = &'a DatedPuts>, commit: Commit, now: i64) {
        self.admitted.clear();
        for puts in saved {
            for (&revision, &content) in puts.marks.iter() {
                let put = replacing(self.saved(revision), content, commit, puts.arrived_by);
                self.newer.puts.insert(revision, put);
            }
        }
        if self.newer.puts.len() >= PUTS_A_GENERATION {
            let next = Generation { after: commit, began: now, puts: HashMap::new() };
            self.older = std::mem::replace(&mut self.newer, next);
        }
    }
}

fn replacing(last: Option<&LastPut>, content: u64, commit: Commit, arrived_by: i64) -> LastPut {
    LastPut { content, commit, arrived_by: last.map_or(arrived_by, |it| it.arrived_by.max(arrived_by)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1000;

    /// Puts of one content, from a request that came at `arrived_ms` to a gateway which knew of commit 1.
    fn puts(revisions: impl IntoIterator<Item = u64>, content: u64, arrived_ms: i64) -> DatedPuts {
        DatedPuts {
            marks: Arc::new(revisions.into_iter().map(|revision| (revision, content)).collect()),
            arrived_by: arrived_ms * MS,
            guard: Some(Earliest { checked: Commit(1), arrived: arrived_ms * MS }),
        }
    }

    #[test]
    fn only_other_content_from_a_later_request_overtakes() {
        let verdict = |late: DatedPuts, now_ms| {
            let mut recent = RecentPuts::after(Commit(1), 0);
            recent.note_commit([&puts([7], 1, 500)].into_iter(), Commit(2), 510 * MS);
            recent.admit(&late, Commit(3), now_ms * MS)
        };
        assert_eq!(verdict(puts([6, 7], 2, 470), 520), Err(Verdict::Overtaken));
        assert_eq!(verdict(puts([7], 2, 499), 700), Err(Verdict::Overtaken));
        assert_eq!(verdict(puts([7], 2, 490), 520), Ok(()));
        assert_eq!(verdict(puts([7], 2, 501), 700), Ok(()));
        assert_eq!(verdict(puts([7], 1, 100), 700), Ok(()));
        assert_eq!(verdict(puts([6], 2, 100), 700), Ok(()));
        assert_eq!(verdict(DatedPuts { guard: None, ..puts([7], 2, 100) }, 700), Ok(()));
    }

    #[test]
    fn an_order_in_the_same_tick_overtakes_but_is_forgotten_if_it_was_rejected() {
        let mut recent = RecentPuts::after(Commit(1), 0);
        assert_eq!(recent.admit(&puts([7], 1, 500), Commit(2), 510 * MS), Ok(()));
        assert_eq!(recent.admit(&puts([7], 2, 100), Commit(2), 510 * MS), Err(Verdict::Overtaken));
        recent.note_commit([].into_iter(), Commit(2), 520 * MS);
        assert_eq!(recent.admit(&puts([7], 2, 100), Commit(3), 530 * MS), Ok(()));
    }

    #[test]
    fn what_no_longer_fits_is_left_to_the_sender() {
        let (mut recent, count) = (RecentPuts::after(Commit(1), 0), PUTS_A_GENERATION as u64);
        recent.note_commit([&puts(0..count, 1, 500)].into_iter(), Commit(2), 510 * MS);
        assert_eq!(recent.admit(&puts([7], 2, 100), Commit(3), 600 * MS), Err(Verdict::Overtaken));
        recent.note_commit([&puts(count..2 * count, 1, 600)].into_iter(), Commit(3), 610 * MS);
        assert_eq!(recent.admit(&puts([7], 2, 100), Commit(4), 700 * MS), Err(Verdict::Unchecked(Commit(2))));
        assert_eq!(recent.admit(&puts([7], 2, 520), Commit(4), 700 * MS), Ok(()));
    }
}
