//! The instructions that change how dense rows are filed and searched.
//!
//! Directives travel in the dense index's commits, so every replica of every partition takes the same steps
//! at the same commits. One that does not fit the state is ignored: they may be lost, repeated or raced.
//! One from a newer program is refused instead, since the replicas that can read it will follow it.

use std::{fmt, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::DirectiveKind;

use super::{Generation, Reach};

/// An instruction to every partition. Logs keep these, so a new kind goes last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Directive {
    /// Starts the next generation, unless documents are still moving to the last.
    Install { codebook: Bytes, reach: Reach },
    /// Moves to the newest generation the documents whose last key byte is below `below`.
    Move { generation: Generation, below: u16 },
    /// Only in old logs. It has no effect.
    Tune { generation: Generation, reach: Reach },
    /// Changes how far searches probe the newest generation.
    Tolerate { generation: Generation, tolerance: f32 },
    /// Amends exactly this codebook, the newest, with more cells.
    AddCells { generation: Generation, centroids: Bytes, lengths: Vec<f32> },
    /// Gives cells to the strays whose last key byte is among `shares`, if they fit them this well.
    Settle { generation: Generation, shares: Range<u16>, least_fit: f32 },
}

impl Directive {
    pub fn encode(&self) -> Bytes {
        DirectiveKind::Codebook.encode(self)
    }

    /// Nothing, if the bytes are malformed or not for codebooks. The error is the number of a later program's kind.
    pub(super) fn decode(bytes: &[u8]) -> Result<Option<Self>, u32> {
        DirectiveKind::unknown(bytes).map_or_else(|| Ok(DirectiveKind::Codebook.decode(bytes)), Err)
    }
}

impl fmt::Display for Directive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Install { codebook, .. } => write!(f, "install a codebook of {} bytes", codebook.len()),
            Self::Move { generation, below } => {
                write!(f, "move {below}/256 of the rows to codebook {generation}")
            }
            Self::Tune { generation, .. } => write!(f, "change how far codebook {generation} is probed"),
            Self::Tolerate { generation, tolerance } => {
                write!(f, "set the tolerance of codebook {generation} to {tolerance:.3}")
            }
            Self::AddCells { generation, lengths, .. } => {
                write!(f, "add {} cells to codebook {generation}", lengths.len())
            }
            Self::Settle { shares, least_fit, .. } => {
                write!(f, "settle {}/256 of the strays that fit by {least_fit:.3}", shares.end)
            }
        }
    }
}
