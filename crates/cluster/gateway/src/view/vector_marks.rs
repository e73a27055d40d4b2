//! Vector marks, which the store no longer reads.

use tidemark_core::{DocKey, FilingFact, MarkKind, VectorMark};

use super::Views;

impl Views {
    /// Says how far the indexes had come at the last barrier, which the filing's look-up has just passed.
    pub fn mark_now(&self, key: DocKey, kind: MarkKind) -> FilingFact {
        FilingFact::VectorMark(VectorMark { key, kind, at: self.barriers.saved() })
    }

    pub async fn save_due_marks(&self) {}
}
