//! Eras. A cluster begins in era 0, and each forced recovery begins another.
//!
//! A node follows one era, and heeds no log of any other. Only equality counts, since a later era is not always the
//! cluster's: a recovery can be lost, or be forced by mistake. So two recoveries must not share a number, even if neither
//! knows of the other.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::RwLock;
use tidemark_core::Timestamp;
use tidemark_wire::Address;

/// The low bits of an era are random, and the rest are seconds since 1970.
const RANDOM_BITS: u32 = 16;

/// An era above `highest`, and above any that was begun earlier by a clock that agrees with this one.
pub fn new_era(highest: u64, now: Timestamp, random: u64) -> u64 {
    let seconds = (highest >> RANDOM_BITS).max(now.0.max(0) as u64 / 1000) + 1;
    seconds << RANDOM_BITS | random >> (u64::BITS - RANDOM_BITS)
}

/// Whether it is the first era, or one that a release before 0.6.0 began. Those counted each group's recoveries.
pub fn is_counted_era(era: u64) -> bool {
    era >> RANDOM_BITS == 0
}

/// Whether a group's log belongs to `era`. Counted eras are the map's, from which a sequencer's count may differ.
pub(crate) fn is_of_era(lineage_era: u64, era: u64) -> bool {
    lineage_era == era || is_counted_era(lineage_era.max(era))
}

/// The era that a node follows. Clones share it.
///
/// An operator's command has none, nor has a node until a log lets it in. They go by whichever log they are pointed at.
#[derive(Clone, Default)]
pub struct FollowedEra(Arc<RwLock<Followed>>);

#[derive(Default)]
struct Followed {
    era: Option<u64>,
    /// The survivors, if a recovery began the era while this process ran.
    forced_on: BTreeSet<Address>,
}

impl FollowedEra {
    pub fn new(era: Option<u64>) -> Self {
        Self(Arc::new(RwLock::new(Followed { era, ..Followed::default() })))
    }

    pub fn get(&self) -> Option<u64> {
        self.0.read().era
    }

    pub fn set(&self, era: u64) {
        *self.0.write() = Followed { era: Some(era), ..Followed::default() };
    }

    pub fn note_forced_on(&self, survivors: &[Address]) {
        self.0.write().forced_on = survivors.iter().cloned().collect();
    }

    pub(crate) fn was_forced_on(&self, voters: &BTreeSet<Address>) -> bool {
        *voters == self.0.read().forced_on
    }

    pub fn heeds(&self, era: u64) -> bool {
        self.get().is_none_or(|own| own == era)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_era_is_above_the_known_ones_whatever_the_clock_says() {
        let first = new_era(3, Timestamp(1_800_000_000_000), u64::MAX);
        for now in [i64::MIN, 0, 1_800_000_000_000] {
            assert!(new_era(first, Timestamp(now), 0) > first);
            assert!(!is_counted_era(new_era(0, Timestamp(now), 0)));
        }
    }
}
