//! The endless stream of changes that follows the load.
//!
//! It comes in numbered blocks of one append, three edits and one delete. A revision tells its block and its
//! place in it, so revisions grow along the stream and a checker can tell when each was written.
//!
//! The corpus keeps its size. It has a fixed number of seats with one document in each, and the blocks visit the seats
//! in turn: a block's delete empties one, and its append fills it. Edits pick a seat, so they always find a document.
//!
//! In a burst, one index also gets twenty more edits a block, as when part of a corpus is encoded again.

use rand::Rng;
use serde::{Deserialize, Serialize};
use tidemark_core::Revision;

use crate::{
    CorpusShape, Version,
    random::{Stream, zipf},
};

pub const EVENTS_PER_BLOCK: u64 = 5;
pub const BURST_FACTOR: u64 = 5;

const PLACES: u64 = EVENTS_PER_BLOCK * BURST_FACTOR;
/// Revision 1 is the load's.
const FIRST_REVISION: u64 = 2;
/// A prime above any number of documents, so multiplying by it shuffles them.
const SHUFFLE: u64 = 2_654_435_761;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    Append,
    Edit,
    Delete,
    /// An edit that only the bursting index gets.
    BurstEdit,
}

impl EventKind {
    pub fn of(revision: Revision) -> Self {
        match revision.0.checked_sub(FIRST_REVISION).map(|number| number % PLACES) {
            None | Some(0) => Self::Append,
            Some(1..4) => Self::Edit,
            Some(4) => Self::Delete,
            Some(_) => Self::BurstEdit,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    pub kind: EventKind,
    pub version: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Block(pub u64);

impl Block {
    /// `None` for the load's revision.
    pub fn of(revision: Revision) -> Option<Self> {
        revision.0.checked_sub(FIRST_REVISION).map(|number| Self(number / PLACES))
    }

    /// The new document that this block brings.
    pub fn appended(self, shape: &CorpusShape) -> Version {
        self.event(shape, 0).version
    }

    /// In order of revision.
    pub fn events(self, shape: &CorpusShape, burst: bool) -> impl Iterator<Item = Event> {
        (0..if burst { PLACES } else { EVENTS_PER_BLOCK }).map(move |place| self.event(shape, place))
    }

    fn event(self, shape: &CorpusShape, place: u64) -> Event {
        let revision = Revision(FIRST_REVISION + self.0 * PLACES + place);
        let kind = EventKind::of(revision);
        let random = &mut Stream::Event.open(shape.seed, revision.0, 0);
        let seats = shape.documents;
        let turn = self.0 % seats;
        let shuffled = |number: u64| (number + 1) * SHUFFLE % seats;
        // A lap over the seats begins with the documents from this number on, and ends with the next as many.
        let first_of_lap = self.0 - turn;
        let before_turn = |seat| first_of_lap + shuffled(seat);
        let after_turn = |seat| first_of_lap + seats + seat;
        let occupant = |seat| if seat <= turn { after_turn(seat) } else { before_turn(seat) };
        let document = match kind {
            EventKind::Append => after_turn(turn),
            EventKind::Edit => occupant(shuffled(zipf(random, seats, 0.8))),
            EventKind::Delete => before_turn(turn),
            EventKind::BurstEdit => occupant(random.random_range(0..seats)),
        };
        Event { kind, version: Version { document, revision } }
    }
}
