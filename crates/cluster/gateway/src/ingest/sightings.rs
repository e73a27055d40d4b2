//! When this gateway heard of an index's recent commits, and what that says of the stamp that a request is due. No I/O.
//!
//! A request is due a stamp just above the commit that was newest when it came. The gateway knows two bounds for that
//! commit: the last one that it had heard of by then, and the one that the next barrier shows. All commits here are
//! numbered as clients see them.

use std::{collections::VecDeque, time::Duration};

use tidemark_core::{Commit, PutStamp};
use tokio::time::Instant;

use super::arrival::{Head, Moment};

/// Over two minutes of the busiest index, which is longer than clients wait for an answer.
const MAX_SIGHTINGS: usize = 8192;

/// Requests that come this close together count as simultaneous. Barriers begin at most 40 ms apart, so a healthy
/// gateway hears of a commit within this time.
const SIMULTANEOUS: Duration = Duration::from_millis(50);

/// A gateway that passes no barrier for this long can't stamp the requests that come meanwhile.
const OUT_OF_TOUCH: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Sighting {
    commit: Commit,
    /// The commit existed by then.
    heard: Moment,
    /// No later commit had been acknowledged before then.
    newest_until: Option<Instant>,
}

impl Sighting {
    /// The stamp of a request that came at `instant`, if this commit was the newest then.
    ///
    /// While an index has no leader, a draft and its correction may both come after the same commit. The steps keep them
    /// in order. They grow with the root of the time: one takes 5 ms after 100 ms, and they last for eight minutes.
    fn stamp_at(&self, instant: Instant) -> PutStamp {
        let millis = (instant - self.heard.instant).as_millis() as u64;
        PutStamp::steps_after(self.commit, (8 * millis).isqrt())
    }
}

/// The bounds of the stamp that a request is due.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bounds {
    /// Lower than the stamp of any write that was sent after the request came. It is absent if the gateway was out of
    /// touch with the log then.
    pub low: Option<PutStamp>,
    /// Higher than the stamp of any write that was acknowledged before the request came.
    pub high: PutStamp,
    /// Whether only simultaneous requests can have stamps between the two.
    pub are_close: bool,
}

/// One index's sightings. Every field of theirs ascends.
#[derive(Default)]
pub struct Sightings(VecDeque<Sighting>);

impl Sightings {
    /// Notes that `commit` exists.
    pub fn note_commit(&mut self, commit: Commit, now: Moment) {
        let last = self.0.back().copied();
        if last.is_some_and(|last| last.commit >= commit) {
            return;
        }
        if self.0.len() == MAX_SIGHTINGS {
            self.0.pop_front();
        }
        self.0.push_back(Sighting {
            commit,
            heard: now,
            newest_until: last.and_then(|last| last.newest_until),
        });
    }

    /// Notes that a barrier which began at `started` has shown `newest`.
    pub fn note_barrier(&mut self, newest: Commit, started: Instant, now: Moment) {
        self.note_commit(newest, now);
        for sighting in self.0.iter_mut().rev().take_while(|it| it.commit >= newest) {
            sighting.newest_until = sighting.newest_until.max(Some(started));
        }
    }

    pub fn newest(&self) -> Commit {
        self.0.back().map_or(Commit::ZERO, |last| last.commit)
    }

    /// Gives nothing until a barrier has passed that began after the head was read.
    pub fn bounds(&self, Head { earliest, read }: Head) -> Option<Bounds> {
        let after = self.0.get(self.0.partition_point(|it| it.newest_until <= Some(read.instant)))?;
        let heard_before = self.0.partition_point(|it| it.heard.instant <= earliest.instant);
        let before = heard_before.checked_sub(1).map(|place| &self.0[place]);
        // The next commit was made at some time between the two readings, perhaps well before the request came.
        let is_in_touch = |before: &&Sighting| {
            let is_soon = |next: &Sighting| {
                before.newest_until.is_some_and(|until| next.heard.instant - until < OUT_OF_TOUCH)
            };
            self.0.get(heard_before).is_none_or(is_soon)
        };
        Some(Bounds {
            low: before.filter(is_in_touch).map(|before| before.stamp_at(earliest.instant)),
            high: after.stamp_at(read.instant),
            are_close: read.since(earliest).max(after.heard.since(earliest)) < SIMULTANEOUS,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use tidemark_core::Timestamp;

    use super::*;

    fn at(millis: u64) -> Moment {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        Moment { instant: *START + Duration::from_millis(millis), time: Timestamp(millis as i64) }
    }

    /// Each barrier is given as its commit, its start and its end.
    fn after_barriers(barriers: &[(u64, u64, u64)]) -> Sightings {
        let mut sightings = Sightings::default();
        for &(commit, started, ended) in barriers {
            sightings.note_barrier(Commit(commit), at(started).instant, at(ended));
        }
        sightings
    }

    fn commits(bounds: Option<Bounds>) -> (Option<u64>, u64, bool) {
        let Bounds { low, high, are_close } = bounds.unwrap();
        (low.map(|low| low.commit().0), high.commit().0, are_close)
    }

    #[test]
    fn only_the_first_barrier_that_began_after_a_request_bounds_its_stamp() {
        let mut sightings = after_barriers(&[(5, 0, 2), (6, 40, 45)]);
        assert_eq!(sightings.bounds(at(42).into()), None);
        sightings.note_barrier(Commit(7), at(50).instant, at(52));
        sightings.note_barrier(Commit(90), at(5000).instant, at(5002));
        assert_eq!(commits(sightings.bounds(at(42).into())), (Some(5), 7, true));
    }

    #[test]
    fn a_slow_barrier_or_a_wait_in_a_socket_leaves_the_stamp_in_doubt() {
        let sightings = after_barriers(&[(5, 0, 2), (9, 40, 300), (9, 900, 902)]);
        assert_eq!(commits(sightings.bounds(at(10).into())), (Some(5), 9, false));
        assert_eq!(commits(sightings.bounds(Head { earliest: at(400), read: at(800) })), (Some(9), 9, false));
    }

    #[test]
    fn a_suspension_that_only_the_wall_clock_counts_leaves_the_stamp_in_doubt() {
        let mut sightings = after_barriers(&[(5, 0, 2)]);
        sightings.note_barrier(Commit(70), at(12).instant, Moment { time: Timestamp(9000), ..at(14) });
        assert_eq!(commits(sightings.bounds(at(10).into())), (Some(5), 70, false));
    }

    #[test]
    fn a_write_that_this_gateway_acknowledged_came_before_the_next_request() {
        let mut sightings = after_barriers(&[(5, 0, 2)]);
        sightings.note_commit(Commit(6), at(8));
        sightings.note_barrier(Commit(9), at(40).instant, at(300));
        assert_eq!(commits(sightings.bounds(at(10).into())), (Some(6), 9, false));
    }

    #[test]
    fn requests_keep_their_order_while_no_commit_is_made() {
        let sightings = after_barriers(&[(5, 0, 2), (5, 61_000, 61_002)]);
        let stamps =
            [10, 30, 1000, 1050, 60_000, 60_500].map(|millis| sightings.bounds(at(millis).into()).unwrap());
        assert!(stamps.iter().all(|bounds| bounds.are_close));
        assert!(stamps.is_sorted_by(|one, next| one.high < next.high));
    }

    #[test]
    fn a_gateway_that_was_out_of_touch_has_no_lower_bound() {
        let sightings = after_barriers(&[(5, 100, 102), (80, 9000, 9002)]);
        assert_eq!(commits(sightings.bounds(at(0).into())), (None, 5, false));
        assert_eq!(commits(sightings.bounds(at(200).into())), (None, 80, false));
        assert_eq!(commits(sightings.bounds(at(5000).into())), (None, 80, false));
    }
}
