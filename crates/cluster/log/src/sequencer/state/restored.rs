//! What a restored index waits for before it counts as fresher than its backup.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_wire::log::Awaited;

/// Until it is over, the backup counts as a writer named [`RESTORED_BACKUP`](tidemark_wire::log::RESTORED_BACKUP).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restored(Option<Awaited>);

impl Restored {
    pub fn begin(&mut self, awaited: Awaited) {
        self.0 = Some(awaited);
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    /// Notes that a writer has sent a watermark, which counts for it from here on. True if the wait is over.
    pub fn note_watermark(&mut self, writer: &str) -> bool {
        let is_over = |awaited: &mut Awaited| match awaited {
            Awaited::Writers(names) => {
                names.remove(writer);
                names.is_empty()
            }
            Awaited::Admin => false,
        };
        self.0.take_if(is_over).is_some()
    }

    /// The writers that have not been heard from yet.
    pub fn awaited(&self) -> BTreeSet<String> {
        match &self.0 {
            Some(Awaited::Writers(names)) => names.clone(),
            _ => BTreeSet::new(),
        }
    }
}
