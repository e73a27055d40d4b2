//! What keeps sealed content in a partition.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, PerIndex, record::Delete};

/// Looks for the rows that these commits' deletes have sealed, and that an index or a hold still keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FindSealed {
    pub seals: Commits,
    pub holds: Vec<Commits>,
    /// The most deletes wanted for each index.
    pub limit: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SealedFound {
    /// What each index must delete to stop holding revisions that another has sealed.
    pub deletes: PerIndex<Vec<Delete>>,
    /// For each hold, whether its scores rest on a sealed row, or on a centroid that may be a copy of one.
    pub keeping: Vec<bool>,
    /// The dense index still uses a codebook that may have such centroids. Its trainer will replace that.
    pub has_old_codebook: bool,
}
