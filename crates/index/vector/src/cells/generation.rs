//! The numbers of an index's codebooks.

use std::{cmp::Ordering, fmt};

use serde::{Deserialize, Serialize};

/// Numbers an index's codebooks. Generation 0 has no codebook: its one cell holds every row.
///
/// The low bits count trainings, after each of which every row moves. The high bits count the amendments since,
/// which add cells or change the tolerance, and leave the rows where they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generation(pub u32);

impl Generation {
    const TRAINING_BITS: u32 = 20;

    /// The generation as it was trained, under which its rows are filed.
    pub fn trained(self) -> Self {
        Self(self.0 % (1 << Self::TRAINING_BITS))
    }

    /// The generation that the next training makes.
    pub fn retrained(self) -> Self {
        Self(self.trained().0 + 1)
    }

    /// Nothing, if there have been too many amendments.
    pub(crate) fn amended(self) -> Option<Self> {
        self.0.checked_add(1 << Self::TRAINING_BITS).map(Self)
    }

    pub(crate) fn amendments(self) -> u32 {
        self.0 >> Self::TRAINING_BITS
    }
}

impl Ord for Generation {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.trained().0, self.amendments()).cmp(&(other.trained().0, other.amendments()))
    }
}

impl PartialOrd for Generation {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.trained().0, self.amendments())
    }
}
