//! How the slots are cut into partitions, before and after splits.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DocKey, SLOTS, SlotRange};

/// One way to cut the slots into equal ranges. A cluster has one, and two while it is being split.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partitioning {
    /// How many partitions the cluster began with.
    pub initial: u16,
    /// Into how many each of those has been split in all.
    pub factor: u16,
}

impl Partitioning {
    pub fn count(self) -> u16 {
        self.initial * self.factor
    }

    pub fn partition(self, number: u16) -> Partition {
        Partition { factor: self.factor, number }
    }

    pub fn partitions(self) -> impl Iterator<Item = Partition> + Clone {
        (0..self.count()).map(move |number| self.partition(number))
    }

    pub fn has(self, partition: Partition) -> bool {
        partition.factor == self.factor && partition.number < self.count()
    }

    pub fn of_key(self, key: DocKey) -> Partition {
        self.of_slot(key.slot())
    }

    pub fn of_slot(self, slot: u16) -> Partition {
        self.partition((u32::from(slot) * u32::from(self.count()) / u32::from(SLOTS)) as u16)
    }

    /// The slots of a partition of this or any other partitioning of the cluster.
    pub fn slots(self, partition: Partition) -> SlotRange {
        SlotRange::of_partition(partition.number, self.initial * partition.factor)
    }

    /// Its partitions that share slots with `other`: that one itself, its parent, or its children.
    pub fn overlapping(self, other: Partition) -> impl Iterator<Item = Partition> {
        self.partitions().filter(move |own| own.overlaps(other))
    }
}

/// A name that means the same slots for the life of a cluster. A number alone does not: after a split by 2, the
/// slots of partition 1 are those of partitions 2 and 3.
///
/// It is stored as one integer, which is its number if the cluster has never been split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Partition {
    /// That of its [`Partitioning`]. It comes first, so that parents sort before their children.
    pub factor: u16,
    pub number: u16,
}

impl Partition {
    /// Whether it is `other`, or `other` was split from it.
    pub fn covers(self, other: Self) -> bool {
        other.factor.is_multiple_of(self.factor) && other.number / (other.factor / self.factor) == self.number
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.covers(other) || other.covers(self)
    }
}

impl From<u32> for Partition {
    fn from(stored: u32) -> Self {
        Self { factor: ((stored >> 16) as u16).saturating_add(1), number: stored as u16 }
    }
}

impl From<Partition> for u32 {
    fn from(Partition { factor, number }: Partition) -> Self {
        u32::from(factor - 1) << 16 | u32::from(number)
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn children_share_out_exactly_their_parents_slots() {
        for (initial, factor, by) in [(1, 1, 2), (3, 1, 3), (2, 4, 4), (7, 3, 5), (1, 2048, 2)] {
            let parents = Partitioning { initial, factor };
            let children = Partitioning { initial, factor: factor * by };
            for parent in parents.partitions() {
                let slots = Vec::from_iter(children.overlapping(parent).map(|child| children.slots(child)));
                assert_eq!(slots.len(), usize::from(by));
                assert!(slots.windows(2).all(|pair| pair[0].end == pair[1].start));
                assert_eq!(
                    SlotRange { start: slots[0].start, end: slots[slots.len() - 1].end },
                    parents.slots(parent)
                );
            }
        }
    }

    #[test]
    fn a_number_that_an_earlier_release_stored_is_a_partition_that_was_never_split() {
        let stored = postcard::to_stdvec(&4095u16).unwrap();
        assert_eq!(postcard::from_bytes(&stored), Ok(Partition { factor: 1, number: 4095 }));
        let child = Partition { factor: 16, number: 31 };
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&child).unwrap()), Ok(child));
    }
}
