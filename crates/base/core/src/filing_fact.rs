//! What a keyword record says of single filings, besides their deletes and veils.

use serde::{Deserialize, Serialize};

use crate::{DocKey, VectorMark};

/// Like a veil, it is noted ahead of its commit's puts, and is never withdrawn. Part of the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FilingFact {
    VectorMark(VectorMark),
}

impl FilingFact {
    pub fn key(&self) -> DocKey {
        match self {
            Self::VectorMark(mark) => mark.key,
        }
    }

    /// Its size, in units of one delete.
    pub fn weight(&self) -> usize {
        match self {
            Self::VectorMark(_) => 2,
        }
    }
}
