//! How documents are named inside the cluster, and where each one lives.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The number of slots that ids hash into. Part of the stored format.
pub const SLOTS: u16 = 4096;

/// A document's change number, from 1 to [`crate::limits::MAX_REVISION`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Revision(pub u64);

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The first 128 bits of the BLAKE3 hash of an id.
///
/// It stands for the id everywhere but in stored rows, so a tombstone keeps no trace of the id. Its order
/// is the order of tied scores, and sorting by it also sorts by slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocKey(pub [u8; 16]);

impl DocKey {
    pub fn of(id: &str) -> Self {
        Self(*blake3::hash(id.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub const fn slot(self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]]) >> 4
    }

    /// Which of `partitions` equal slot ranges holds this document.
    pub fn partition(self, partitions: u16) -> u16 {
        crate::Partitioning { initial: partitions, factor: 1 }.of_key(self).number
    }
}

/// The slots from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    pub start: u16,
    pub end: u16,
}

impl SlotRange {
    pub const ALL: Self = Self { start: 0, end: SLOTS };

    pub fn of_partition(partition: u16, partitions: u16) -> Self {
        let first_slot = |p: u16| (u32::from(p) * u32::from(SLOTS)).div_ceil(u32::from(partitions)) as u16;
        Self { start: first_slot(partition), end: first_slot(partition + 1) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn contains(self, key: DocKey) -> bool {
        (self.start..self.end).contains(&key.slot())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_lies_in_the_range_of_its_partition_alone() {
        for partitions in [1, 2, 3, 7, 128] {
            for n in 0..5000 {
                let key = DocKey::of(&n.to_string());
                let holders: Vec<u16> = (0..partitions)
                    .filter(|&p| SlotRange::of_partition(p, partitions).contains(key))
                    .collect();
                assert_eq!(holders, [key.partition(partitions)]);
            }
        }
    }
}
