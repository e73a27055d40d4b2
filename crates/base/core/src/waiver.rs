//! An admin's decision that some of the documents which an index lacks say nothing about its lag.

use serde::{Deserialize, Serialize};

use crate::{Commits, Timestamp};

/// Covers the documents that have been missing since `through` or earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiver {
    /// Earlier than every later commit of any index, so that no later put falls under it.
    pub through: Timestamp,
    /// The newest commits when it was granted. A later delete can take away this index's revision of a document
    /// that another has had for years, so a document of which more has been sealed since is not covered.
    pub granted_at: Commits,
}
