//! What a keyword record says of single filings, besides their deletes.

use serde::{Deserialize, Serialize};

use crate::{DocKey, Doubt, Sealing, Settled, VectorMark, record::Delete};

/// Like a delete, it is noted ahead of its commit's puts, and is never withdrawn. Part of the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FilingFact {
    /// Only 0.5.0 made any.
    VectorMark(VectorMark),
    Doubt(Box<Doubt>),
    Settled(Settled),
}

impl FilingFact {
    pub fn key(&self) -> DocKey {
        match self {
            Self::VectorMark(mark) => mark.key,
            Self::Doubt(doubt) => doubt.key,
            Self::Settled(settled) => settled.key,
        }
    }

    /// Its size, in units of one delete.
    pub fn weight(&self) -> usize {
        match self {
            Self::VectorMark(_) => 2,
            Self::Doubt(doubt) => {
                let veil = if let Sealing::Veil(veil) = &doubt.if_sealed { veil.weight() } else { 0 };
                let bytes = size_of::<Self>() + size_of::<Doubt>() + doubt.id.as_ref().map_or(0, String::len);
                veil + bytes.div_ceil(size_of::<Delete>())
            }
            Self::Settled(_) => 3,
        }
    }
}

impl From<Doubt> for FilingFact {
    fn from(doubt: Doubt) -> Self {
        Self::Doubt(Box::new(doubt))
    }
}

impl From<Settled> for FilingFact {
    fn from(settled: Settled) -> Self {
        Self::Settled(settled)
    }
}
