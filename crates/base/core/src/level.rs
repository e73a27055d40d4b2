//! The one measure of age: which formats and rules a release has.
//!
//! A released level never changes. To change a stored format, or a rule that decides answers, add a level and give it a
//! row in [`Level::formats`]. Each crate takes its numbers from there.

use serde::{Deserialize, Serialize};

/// Logs store it in every tick, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    /// Version 0.1.0.
    L1,
    /// Version 0.2.0.
    L2,
    /// Version 0.3.0.
    L3,
    /// No release has it.
    L4,
    /// Version 0.4.0.
    L5,
    /// Version 0.5.0.
    L6,
    /// Version 0.6.0.
    L7,
}

/// The number of each format and rule at one level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    /// How texts are split into words, and how those are laid out. A shard rebuilds other files from their stored text.
    pub words: u8,
    /// How dense rows are filed and searched. Under an earlier codebook every search is exact.
    pub codebook: u8,
}

impl Level {
    /// This program's.
    pub const NEWEST: Self = Self::L7;

    pub const fn number(self) -> u8 {
        self as u8 + 1
    }

    pub const fn formats(self) -> Formats {
        let (words, codebook) = match self {
            Self::L1 => (1, 2),
            Self::L2 => (3, 3),
            Self::L3 | Self::L4 => (5, 5),
            Self::L5 => (6, 6),
            Self::L6 => (6, 7),
            Self::L7 => (7, 7),
        };
        Formats { words, codebook }
    }
}
