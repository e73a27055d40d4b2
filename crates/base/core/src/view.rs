//! The state that a request reads.

use serde::{Deserialize, Serialize};

use crate::Commits;

/// The pinned commits, and the deletes that bind them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub at: Commits,
    /// A revision is sealed if any index deleted it at or before its commit here: no more and no fewer,
    /// so that a cursor can choose the same candidates again. Never behind `at`.
    pub seals: Commits,
}
