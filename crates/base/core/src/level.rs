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

/// The number of each format and rule at one level. It is 0 where the level had none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    /// How texts are split into words, and how those are laid out. A shard rebuilds other files from their stored text.
    pub words: u8,
    /// How dense rows are filed and searched. Under an earlier codebook every search is exact.
    pub codebook: u8,
    /// The calls between nodes.
    pub protocol: u8,
    /// The content of a keyword put.
    pub text: u8,
    pub batch: u8,
    pub segment: u8,
    pub manifest: u8,
    /// Raft's files.
    pub raft: u8,
    /// The sequencer's commands and snapshots.
    pub sequencer: u8,
    /// The same of the cluster's map.
    pub roster: u8,
    pub log_archive: u8,
    /// What a shard keeps to hand over after a forced recovery.
    pub parcel: u8,
    pub backup: u8,
    pub seals_file: u8,
}

impl Level {
    /// This program's.
    pub const NEWEST: Self = Self::L7;

    pub const fn number(self) -> u8 {
        self as u8 + 1
    }

    #[rustfmt::skip]
    pub const fn formats(self) -> Formats {
        let [words, codebook, protocol, text, batch, segment, manifest, raft, sequencer, roster, log_archive, parcel, backup, seals_file] = match self {
            Self::L1 =>            [1, 2,  1, 1, 1, 1, 1,  1,  1, 1, 0, 0, 1, 0],
            Self::L2 =>            [3, 3,  2, 3, 1, 1, 2,  2,  2, 2, 1, 0, 2, 1],
            Self::L3 | Self::L4 => [5, 5,  5, 5, 1, 4, 2,  5,  5, 3, 1, 1, 4, 3],
            Self::L5 =>            [6, 6,  8, 6, 3, 6, 4,  8,  8, 4, 2, 3, 6, 5],
            Self::L6 =>            [6, 7, 10, 6, 3, 8, 4,  9,  9, 5, 3, 4, 8, 7],
            Self::L7 =>            [7, 7, 11, 7, 3, 9, 5, 10, 10, 5, 3, 5, 9, 8],
        };
        Formats { words, codebook, protocol, text, batch, segment, manifest, raft, sequencer, roster, log_archive, parcel, backup, seals_file }
    }
}
