//! Vector marks: which of a veiled filing's vectors are its draft's.
//!
//! A [veil](crate::Veil) hides a filing's vectors only until a public text uses them again. The three indexes have a log each,
//! so nothing orders a vector against a text, and a view may pair any two. A mark ties the logs together for one filing.
//! It travels in the keyword index's records, and binds at once, as a veil does.
//!
//! Marks name commits, so they mean nothing in another cluster, and no backup or export has them.

use serde::{Deserialize, Serialize};

use crate::{Commits, DocKey};

/// Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorMark {
    pub key: DocKey,
    pub kind: MarkKind,
    pub at: Commits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarkKind {
    /// The indexes had reached these commits when the filing was veiled. Later vectors may be those of a correction whose
    /// text is on its way, so the next erasure leaves them.
    Veiled,
    /// They had reached these when the veiled revision had a public text. That revision's later vectors are the correction's.
    ///
    /// Beside a settlement, it says the same of the revision that was found public. If that has had no other text, all its vectors
    /// are its own, and their commits here are 0.
    Corrected,
    /// The vectors that were born before these commits are a draft's, and no public text uses them. They are sealed for good.
    Replaced,
    /// As [`Self::Veiled`], for another cluster's veil. This cluster need not have had the draft's vectors.
    Imported,
}
