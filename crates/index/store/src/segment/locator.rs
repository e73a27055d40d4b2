//! Finds a version's row within one segment, usually with a single cache miss.
//!
//! An open-addressed table of row numbers. The bits of a slot that the row number doesn't need hold part of
//! the hash, so that colliding rows are seldom looked at. A general hash map can neither do that nor prefetch.

use std::sync::Arc;

use tidemark_core::Commit;
use tidemark_segment::prefetch;

use super::{Location, Segment, covering};
use crate::table::Ordinal;

const EMPTY: u32 = u32::MAX;
/// A probe mostly meets an empty slot within this many, but often in the next cache line.
const SLOTS_TO_EMPTY: usize = 16;

pub struct Locator {
    slots: Box<[u32]>,
    /// Covers every row number, and is above them all, so that no full slot looks empty.
    row_mask: u32,
}

/// `born` is counted from the segment's first commit.
fn hash(ordinal: Ordinal, born: u32) -> u64 {
    let mixed = (u64::from(born) << 32 | u64::from(ordinal.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

impl Locator {
    pub fn new(rows: impl ExactSizeIterator<Item = (Ordinal, u32)> + Clone) -> Self {
        const AHEAD: usize = 24;
        let mut ahead = rows.clone().skip(AHEAD);
        let row_mask = (rows.len() as u32 + 1).next_power_of_two() - 1;
        let mut locator = Self { slots: vec![EMPTY; rows.len() * 4 / 3 + 1].into(), row_mask };
        for (row, (ordinal, born)) in rows.enumerate() {
            ahead.next().inspect(|&(ordinal, born)| locator.prefetch(ordinal, born));
            let hash = hash(ordinal, born);
            let free = locator.places(hash).find(|&place| locator.slots[place] == EMPTY);
            locator.slots[free.expect("there are more slots than rows")] =
                hash as u32 & !row_mask | row as u32;
        }
        locator
    }

    fn start(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    fn places(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let start = self.start(hash);
        (start..self.slots.len()).chain(0..start)
    }

    pub fn prefetch(&self, ordinal: Ordinal, born: u32) {
        prefetch(self.slot_address(ordinal, born));
    }

    #[inline]
    pub fn slot_address(&self, ordinal: Ordinal, born: u32) -> *const u32 {
        self.slots.as_ptr().wrapping_add(self.start(hash(ordinal, born)))
    }

    /// The rows that may be the version's. The first nearly always is.
    pub fn candidates(&self, ordinal: Ordinal, born: u32) -> impl Iterator<Item = u32> {
        let hash = hash(ordinal, born);
        let slots = self.places(hash).map(|place| self.slots[place]).take_while(|&slot| slot != EMPTY);
        slots.filter(move |slot| (slot ^ hash as u32) & !self.row_mask == 0).map(|slot| slot & self.row_mask)
    }
}

impl Location {
    /// Like [`super::locate_all`], for versions that a pinned commit holds. Each has a row, so a lone candidate is taken
    /// unread, which saves a cache miss. Should the commit expire meanwhile, the row may be another's. So nothing
    /// that is made from it may outlast the request, whose answer is then thrown away.
    pub fn of_held<F>(segments: &[Arc<Segment<F>>], versions: &[(Ordinal, Commit)]) -> Vec<Option<Self>> {
        const AHEAD: usize = 48;
        let ask_for = |&(ordinal, born): &(Ordinal, Commit)| {
            let Some((_, segment)) = covering(segments, born) else { return };
            let first = segment.locator.slot_address(ordinal, segment.offset(born));
            prefetch(first);
            prefetch(first.wrapping_add(SLOTS_TO_EMPTY));
        };
        let mut later = versions.iter();
        later.by_ref().take(AHEAD).for_each(ask_for);
        let locate = |&(ordinal, born): &(Ordinal, Commit)| {
            later.next().into_iter().for_each(ask_for);
            let (place, segment) = covering(segments, born)?;
            let mut candidates = segment.locator.candidates(ordinal, segment.offset(born));
            let row = match (candidates.next()?, candidates.next()) {
                (only, None) => only,
                _ => segment.find(ordinal, born)?,
            };
            Some(Self { segment: place, row })
        };
        versions.iter().map(locate).collect()
    }
}
