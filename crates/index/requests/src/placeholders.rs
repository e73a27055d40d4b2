//! The [placeholders](tidemark_core::sealing) that await their seals.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, View};

/// Lists any `limit` of those that the keyword index still holds, and that no delete covers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPlaceholders {
    pub view: View,
    /// Those that were put after this keyword commit are left out.
    pub through: Commit,
    pub limit: u32,
}
