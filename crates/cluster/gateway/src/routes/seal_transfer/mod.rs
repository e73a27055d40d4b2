//! Carrying seals from one cluster to another. They name filings by key, so any number of partitions can take them.

mod export;
mod import;
mod rows;

use tidemark_core::Veil;
use tidemark_seals::{ExportedFact, Fact};

use crate::services::Services;

impl Services {
    /// A veil that is about to be saved, as the audit log has it.
    pub(crate) fn exported(&self, veil: &Veil) -> ExportedFact {
        ExportedFact::new(Fact::Veil(veil.clone()), Some(self.cluster))
    }
}
