//! How far a cluster has been split, and the calls that begin and cancel a split.

use serde::{Deserialize, Serialize};
use tidemark_core::{Partition, Partitioning, SlotRange};

use crate::{Call, map::Settings};

/// What the map records of splits. Each number is a [`Partitioning::factor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splits {
    pub serving: u16,
    /// During a split: the children until the switch, and then the parents.
    pub other: Option<u16>,
}

impl Default for Splits {
    fn default() -> Self {
        Self { serving: 1, other: None }
    }
}

/// The partitionings that have shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partitionings {
    /// The one that searches use, and that the log waits for.
    pub serving: Partitioning,
    pub other: Option<Partitioning>,
}

impl Partitionings {
    pub fn new(settings: &Settings, splits: Splits) -> Self {
        let with = |factor| Partitioning { initial: settings.partitions / splits.serving, factor };
        Self { serving: with(splits.serving), other: splits.other.map(with) }
    }

    /// The children of a split that has yet to switch.
    pub fn filling(self) -> Option<Partitioning> {
        self.other.filter(|other| other.factor > self.serving.factor)
    }

    /// The parents of a split that has switched.
    pub fn retiring(self) -> Option<Partitioning> {
        self.other.filter(|other| other.factor < self.serving.factor)
    }

    /// The serving partitions, and then the others.
    pub fn partitions(self) -> impl Iterator<Item = Partition> {
        self.serving.partitions().chain(self.other.into_iter().flat_map(Partitioning::partitions))
    }

    /// A partition's place among [`Self::partitions`].
    pub fn place(self, partition: Partition) -> Option<usize> {
        let number = usize::from(partition.number);
        if self.serving.has(partition) {
            return Some(number);
        }
        self.other?.has(partition).then_some(usize::from(self.serving.count()) + number)
    }

    pub fn has(self, partition: Partition) -> bool {
        self.place(partition).is_some()
    }

    pub fn with_slots(self, slots: SlotRange) -> Option<Partition> {
        self.partitions().find(|&partition| self.serving.slots(partition) == slots)
    }

    /// The partition that this one is being split from, while that has shards.
    pub fn parent(self, child: Partition) -> Option<Partition> {
        let parents = self.retiring().unwrap_or(self.serving);
        let is_child = self.has(child) && child.factor > parents.factor;
        is_child.then(|| parents.partition(child.number / (child.factor / parents.factor)))
    }
}

/// To the map's leader: begins to split the cluster into this many partitions. Sending it again does nothing more.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeginSplit {
    pub partitions: u16,
}

impl Call for BeginSplit {
    const METHOD: u16 = 214;
    type Reply = ();
}

/// To the map's leader: cancels the split that has yet to switch, unless the cluster no longer has this many partitions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CancelSplit {
    pub partitions: u16,
    /// It repeats a cancel that a forced recovery may have lost, and so spares a split that was begun since.
    pub is_repeated: bool,
}

impl Call for CancelSplit {
    const METHOD: u16 = 215;
    type Reply = ();
}
