//! Sets aside the failed checks that an erasure explains.
//!
//! The driver sends every delete to every index that was sent the document, so an erasure only makes some of them land early, at a commit that no
//! client is told. It may also end the run's holds. News of it can come after the answers that it affects, so their
//! failures wait here until the history ends.

use std::ops::Range;

use tidemark_core::Commits;

use crate::{
    Promise,
    history::{ErasurePoll, Moment},
};

/// What an erasure must have done to explain a failure.
#[derive(Clone, Copy, Debug)]
pub enum Excuse {
    /// Given an index a delete that was first sent at `sent`, in a commit that existed by `existed`.
    EarlyDelete {
        sent: Moment,
        existed: Moment,
    },
    EndedHold(Commits),
}

pub struct Doubt {
    pub broken: (Promise, String),
    pub gateway: usize,
    pub sent: Moment,
    /// Any one of them is enough.
    pub excuses: Vec<Excuse>,
}

#[derive(Default)]
pub struct Erasures {
    last: Option<ErasurePoll>,
    /// The spans within which some erasure was committing deletes.
    deleting: Vec<Range<Moment>>,
    ended_holds: Vec<Commits>,
    pub doubts: Vec<Doubt>,
}

impl Erasures {
    pub fn saw(&mut self, poll: ErasurePoll) {
        let last = self.last.as_ref();
        if last.is_some_and(|last| last.is_deleting) {
            self.deleting.last_mut().expect("the last poll opened it").end = poll.received;
        }
        if poll.is_deleting || last.is_some_and(|last| last.number != poll.number) {
            let end = if poll.is_deleting { Moment(u64::MAX) } else { poll.received };
            self.deleting.push(last.map_or(Moment(0), |last| last.sent)..end);
        }
        if last.is_none_or(|last| last.ended_holds != poll.ended_holds) {
            self.ended_holds.extend(&poll.ended_holds);
        }
        self.last = Some(poll);
    }

    pub fn allows(&self, excuse: Excuse) -> bool {
        match excuse {
            Excuse::EarlyDelete { sent, existed } => {
                self.deleting.iter().any(|span| sent < span.end && span.start < existed)
            }
            Excuse::EndedHold(at) => self.ended_holds.contains(&at),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_delete_in_flight_while_an_erasure_deletes_may_be_early() {
        let mut erasures = Erasures::default();
        for (sent, number, is_deleting) in
            [(10, 3, false), (20, 3, false), (30, 4, true), (40, 4, false), (50, 4, false)]
        {
            let (sent, received) = (Moment(sent), Moment(sent + 1));
            erasures.saw(ErasurePoll { sent, received, number, is_deleting, ended_holds: Vec::new() });
        }
        let allows = |sent, existed| {
            erasures.allows(Excuse::EarlyDelete { sent: Moment(sent), existed: Moment(existed) })
        };
        assert!(allows(5, 25) && allows(40, 90));
        assert!(!allows(5, 19), "the commit is older than the erasure");
        assert!(!allows(42, 90), "the delete is newer than the erasure");
        assert!(!erasures.allows(Excuse::EndedHold(Commits::default())));
    }
}
