//! The endless stream of changes that follows the load.
//!
//! It comes in numbered blocks of one append, three edits and one delete. A revision tells its block and its
//! place in it, so revisions grow along the stream and a checker can tell when each was written.
//!
//! In a burst, one index also gets twenty more edits a block, as when part of a corpus is encoded again. They
//! go to every fourth document, which no delete picks, so that they never revive a document in one index alone.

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
const NEVER_DELETED_EVERY: u64 = 4;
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
        let existing = shape.documents + self.0;
        let document = match kind {
            EventKind::Append => existing,
            EventKind::Edit => match zipf(random, existing, 0.8) {
                rank if rank < shape.documents => (rank + 1) * SHUFFLE % shape.documents,
                rank => rank,
            },
            EventKind::Delete => {
                random.random_range(0..existing / NEVER_DELETED_EVERY) * NEVER_DELETED_EVERY
                    + random.random_range(1..NEVER_DELETED_EVERY)
            }
            EventKind::BurstEdit => {
                random.random_range(0..shape.documents / NEVER_DELETED_EVERY) * NEVER_DELETED_EVERY
            }
        };
        Event { kind, version: Version { document, revision } }
    }
}
