//! How old a restored index is, and which writers it waits for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use tidemark_wire::log::Awaited;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restored {
    /// The backup's time. The index counts as no fresher than this until the awaited writers are back.
    pub complete_through: Option<Timestamp>,
    /// Once the writers with watermarks are back this is an admin, who alone knows of the others.
    pub awaited: Option<Awaited>,
}

impl Restored {
    pub fn awaits(&self, writer: &str) -> bool {
        matches!(&self.awaited, Some(Awaited::Writers(names)) if names.contains(writer))
    }

    /// A writer that has sent a watermark answers for itself from here on.
    pub fn note_watermark(&mut self, writer: &str) {
        let Some(Awaited::Writers(names)) = &mut self.awaited else { return };
        names.remove(writer);
        if names.is_empty() {
            *self = Self { complete_through: None, awaited: Some(Awaited::Admin) };
        }
    }

    /// The writers that have not been heard from yet.
    pub fn awaited_writers(&self) -> BTreeSet<String> {
        match &self.awaited {
            Some(Awaited::Writers(names)) => names.clone(),
            _ => BTreeSet::new(),
        }
    }
}
