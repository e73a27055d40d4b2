//! Keeps two puts of one revision from both landing while their stamps may be in the wrong order.
//!
//! Say that a correction lies unread in a paused gateway, and its abandoned draft reaches another during that pause. Either
//! may have been sent first, so no stamp is right for the correction. Only the leader sees both, and it turns away whichever
//! comes second. That one's gateway then asks the shards whether the content differs. If so it answers 503, and otherwise it
//! sends the batch again with a later [`Arrival::clear_through`].
//!
//! None of this is replicated. For the commits that a leader does not remember, it has the gateway ask the shards too.

use std::{collections::HashMap, time::Duration};

use tidemark_core::{Commit, PutStamp};
use tidemark_wire::log::Arrival;
use tokio::time::Instant;

/// Two generations are kept. One lasts as long as a gateway tries to have a batch ordered.
const GENERATION_TIME: Duration = Duration::from_secs(10);
/// A bulk load ends a generation sooner, at 7 MB, or at 60 MB if all of it has been indexed.
const GENERATION_PUTS: usize = 800_000;

/// The last commit and the outer bounds of some puts.
#[derive(Clone, Copy)]
struct Span {
    last_commit: Commit,
    earliest: PutStamp,
    latest: PutStamp,
}

impl Default for Span {
    fn default() -> Self {
        Self { last_commit: Commit::ZERO, earliest: PutStamp::MAX, latest: PutStamp::ZERO }
    }
}

impl Span {
    fn note(&mut self, arrival: &Arrival, commit: Commit) {
        self.last_commit = self.last_commit.max(commit);
        self.earliest = self.earliest.min(arrival.earliest);
        self.latest = self.latest.max(arrival.latest);
    }

    fn overlaps(&self, arrival: &Arrival) -> bool {
        self.last_commit > arrival.clear_through
            && self.latest >= arrival.earliest
            && self.earliest <= arrival.latest
    }
}

/// What is known of the puts of one revision.
#[derive(Clone, Copy, Default)]
struct Landed {
    any: Span,
    in_doubt: Span,
}

impl Landed {
    fn note(&mut self, arrival: &Arrival, commit: Commit) {
        self.any.note(arrival, commit);
        if arrival.is_in_doubt() {
            self.in_doubt.note(arrival, commit);
        }
    }

    /// Whether the stamps might put one of these puts and `arrival` in the wrong order. Two exact stamps never do.
    fn may_rival(&self, arrival: &Arrival) -> bool {
        if arrival.is_in_doubt() { self.any.overlaps(arrival) } else { self.in_doubt.overlaps(arrival) }
    }
}

/// While no stamp is in doubt, this does no work for each put.
#[derive(Default)]
struct Puts {
    count: usize,
    /// All of them as if they were of one revision.
    all: Landed,
    /// The batches that no check has needed yet, oldest first.
    unindexed: Vec<(Commit, Arrival)>,
    /// The others' puts, by their [hashes](tidemark_wire::log::RevisionHashes).
    indexed: HashMap<u64, Landed>,
}

impl Puts {
    fn note(&mut self, arrival: &Arrival, commit: Commit) {
        self.count += arrival.revisions.iter().len();
        self.all.note(arrival, commit);
        self.unindexed.push((commit, arrival.clone()));
    }

    fn may_rival(&mut self, arrival: &Arrival) -> bool {
        if !self.all.may_rival(arrival) {
            return false;
        }
        while let Some((commit, other)) = self.unindexed.pop_if(|(commit, _)| *commit > arrival.clear_through)
        {
            other
                .revisions
                .iter()
                .for_each(|hash| self.indexed.entry(hash).or_default().note(&other, commit));
        }
        arrival.revisions.iter().any(|hash| self.indexed.get(&hash).is_some_and(|it| it.may_rival(arrival)))
    }
}

/// The puts of one leader's recent commits.
pub struct RecentPuts {
    /// `older` and `newer` have all the puts after this commit.
    forgotten_through: Commit,
    older: Puts,
    newer: Puts,
    newer_since: Instant,
}

impl RecentPuts {
    pub fn after(commit: Commit) -> Self {
        Self {
            forgotten_through: commit,
            older: Puts::default(),
            newer: Puts::default(),
            newer_since: Instant::now(),
        }
    }

    /// For each order of a tick, the places of its batches that may have rivals, also earlier in that tick.
    pub fn suspects(&mut self, orders: &[&[Arrival]]) -> Vec<Vec<u32>> {
        let mut admitted = Puts::default();
        let mut is_suspect = |arrival: &Arrival| {
            // A stamped batch can only be the rival of another writer's, and should not depend on the shards for that.
            let is_unknown = !arrival.is_stamped && arrival.clear_through < self.forgotten_through;
            let is_suspect = is_unknown
                || [&mut self.older, &mut self.newer, &mut admitted]
                    .iter_mut()
                    .any(|puts| puts.may_rival(arrival));
            if !is_suspect {
                admitted.note(arrival, Commit::NEVER);
            }
            is_suspect
        };
        let places = |arrivals: &&[Arrival]| {
            (0..).zip(*arrivals).filter(|(_, arrival)| is_suspect(arrival)).map(|(place, _)| place).collect()
        };
        orders.iter().map(places).collect()
    }

    pub fn note_commit<'a>(&mut self, commit: Commit, landed: impl Iterator<Item = &'a Arrival>) {
        // This commit follows any earlier tick whose outcome was unknown.
        self.forgotten_through = self.forgotten_through.min(commit);
        landed.for_each(|arrival| self.newer.note(arrival, commit));
        if self.newer_since.elapsed() >= GENERATION_TIME || self.newer.count >= GENERATION_PUTS {
            self.forgotten_through = self.forgotten_through.max(self.older.all.any.last_commit);
            self.older = std::mem::take(&mut self.newer);
            self.newer_since = Instant::now();
        }
    }

    /// Notes a tick that may yet be committed, with any number up to that of the next.
    pub fn note_unknown_outcome(&mut self) {
        self.forgotten_through = Commit::NEVER;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use tidemark_core::{DocKey, Revision, record::Put};
    use tidemark_wire::log::RevisionHashes;

    use super::*;

    /// A batch that came just after commit 10.
    fn arrival(id: &str, revision: u64, stamps: RangeInclusive<u64>) -> Arrival {
        let put = Put {
            key: DocKey::of(id),
            id: id.into(),
            revision: Revision(revision),
            stamp: PutStamp::ZERO,
            content: Default::default(),
        };
        Arrival {
            clear_through: Commit(10),
            earliest: PutStamp(*stamps.start()),
            latest: PutStamp(*stamps.end()),
            is_stamped: false,
            revisions: RevisionHashes::of(&[put]),
        }
    }

    fn is_suspect(recent: &mut RecentPuts, arrival: &Arrival) -> bool {
        !recent.suspects(&[std::slice::from_ref(arrival)])[0].is_empty()
    }

    #[test]
    fn the_second_of_two_puts_is_suspect_if_their_order_is_in_doubt() {
        let held_up = arrival("a", 1, 20..=30);
        let exact = arrival("a", 1, 25..=25);
        for (first, second, expected) in [
            (&held_up, &exact, true),
            (&exact, &held_up, true),
            (&held_up, &held_up, true),
            (&held_up, &arrival("a", 1, 30..=30), true),
            (&held_up, &Arrival { is_stamped: true, ..exact.clone() }, true),
            (&held_up, &Arrival { is_stamped: true, ..arrival("a", 1, 19..=19) }, false),
            (&exact, &exact, false),
            (&held_up, &arrival("a", 1, 31..=31), false),
            (&arrival("a", 1, 19..=19), &held_up, false),
            (&arrival("a", 1, 30..=30), &held_up, true),
            (&arrival("a", 1, 31..=31), &held_up, false),
            (&held_up, &arrival("a", 2, 25..=25), false),
            (&held_up, &arrival("b", 1, 25..=25), false),
        ] {
            let mut recent = RecentPuts::after(Commit(10));
            let both = [first.clone(), second.clone()];
            let places = |place| Vec::from_iter(expected.then_some(place));
            assert_eq!(recent.suspects(&[&both]), [places(1)], "{both:?}");
            assert_eq!(recent.suspects(&[&both[..1], &both[1..]]), [vec![], places(0)], "{both:?}");
            recent.note_commit(Commit(11), [first].into_iter());
            assert_eq!(is_suspect(&mut recent, second), expected, "{both:?}");
            assert!(!is_suspect(&mut recent, &Arrival { clear_through: Commit(11), ..second.clone() }));
        }
    }

    #[test]
    fn a_copy_of_a_stamped_draft_is_no_rival_of_a_later_put_in_doubt() {
        let draft = Arrival { is_stamped: true, ..arrival("a", 1, 19..=19) };
        let order = [draft.clone(), arrival("a", 1, 20..=30), arrival("b", 1, 10..=30), draft];
        assert_eq!(RecentPuts::after(Commit(10)).suspects(&[&order]), [[0u32; 0]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_rival_is_suspected_for_as_long_as_it_is_remembered_and_any_batch_afterwards() {
        let mut recent = RecentPuts::after(Commit(10));
        recent.note_commit(Commit(11), [&arrival("a", 1, 20..=30)].into_iter());
        for (commit, is_forgotten) in [(12, false), (13, true), (14, true)] {
            tokio::time::advance(GENERATION_TIME).await;
            recent.note_commit(Commit(commit), [].into_iter());
            assert!(is_suspect(&mut recent, &arrival("a", 1, 25..=25)));
            assert_eq!(is_suspect(&mut recent, &arrival("b", 1, 25..=25)), is_forgotten);
        }
    }

    #[test]
    fn a_tick_of_unknown_outcome_makes_batches_suspect_until_they_are_clear_through_the_next() {
        let mut recent = RecentPuts::after(Commit(10));
        let clear_through = |commit| Arrival { clear_through: Commit(commit), ..arrival("a", 1, 25..=25) };
        recent.note_unknown_outcome();
        assert!(is_suspect(&mut recent, &clear_through(12)));
        recent.note_commit(Commit(12), [].into_iter());
        assert!(is_suspect(&mut recent, &clear_through(11)));
        assert!(!is_suspect(&mut recent, &clear_through(12)));
    }
}
