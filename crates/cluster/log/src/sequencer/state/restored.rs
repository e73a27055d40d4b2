//! Whom an index waits for after a restore or a forced recovery.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use tidemark_wire::log::{Awaited, LOST_WRITES, RESTORED_BACKUP};

/// Until the awaited writers are back, the backup counts as a writer named [`RESTORED_BACKUP`]. The index then still
/// waits for an admin, who alone knows when the writers without watermarks are back too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restored(Option<Awaited>);

impl Restored {
    pub fn begin(&mut self, awaited: Awaited) {
        self.0 = Some(awaited);
    }

    pub fn note_recovery(&mut self) {
        self.0.get_or_insert(Awaited::Admin);
    }

    /// Removing the writer that stands for a backup or a loss is the admin's word, even if watermarks had removed it before.
    pub fn note_removal(&mut self, name: &str, remaining: &BTreeMap<String, Timestamp>) {
        let stand_ins = [RESTORED_BACKUP, LOST_WRITES];
        if stand_ins.contains(&name) && !stand_ins.iter().any(|name| remaining.contains_key(*name)) {
            self.0 = None;
        } else if name == RESTORED_BACKUP {
            self.0 = Some(Awaited::Admin);
        }
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.0.is_some()
    }

    /// Notes that a writer has sent a watermark, which counts for it from here on. True if the writers are now all back.
    pub fn note_watermark(&mut self, writer: &str) -> bool {
        let Some(Awaited::Writers(names)) = &mut self.0 else { return false };
        names.remove(writer);
        let are_back = names.is_empty();
        if are_back {
            self.0 = Some(Awaited::Admin);
        }
        are_back
    }

    /// The writers that have not been heard from yet.
    pub fn awaited(&self) -> BTreeSet<String> {
        match &self.0 {
            Some(Awaited::Writers(names)) => names.clone(),
            _ => BTreeSet::new(),
        }
    }
}
