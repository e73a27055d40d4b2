//! What keeps sealed content in a partition.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, DocKey, PerIndex, Revision, record::Delete};

/// Looks for the rows that these commits' deletes have sealed, and that an index or a hold still keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FindSealed {
    pub seals: Commits,
    pub holds: Vec<Commits>,
    /// The most deletes wanted for each index, and the most veiled filings.
    pub limit: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SealedFound {
    /// What each index must delete to stop holding revisions that another has sealed.
    pub deletes: PerIndex<Vec<Delete>>,
    /// The filings with live rows that only veils seal, and the highest revision of those rows. A correction may yet save them.
    pub veiled: BTreeMap<DocKey, Revision>,
    /// For each hold, whether its scores rest on a sealed row.
    pub keeping: Vec<bool>,
    /// The dense commits that use a codebook whose centroids may copy a sealed row.
    pub old_codebooks: Vec<Range<Commit>>,
}

impl SealedFound {
    /// Whether the newest commits use such a codebook. The trainer will replace it.
    pub fn has_old_codebook(&self) -> bool {
        self.old_codebooks.last().is_some_and(|commits| commits.end == Commit::NEVER)
    }
}
