//! The seals by filter that are over. They are kept for ever, since receipts never expire.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::Revision;
use tidemark_wire::{
    log::Rejection,
    seals::{PastSeal, RuleId},
};

use super::seal_rules::encoded_size;

/// They travel with the rules, and are in every snapshot. This is room for 600,000 seals of one docket each.
const MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastSeals {
    seals: BTreeMap<(RuleId, Revision), PastSeal>,
    bytes: usize,
}

impl PastSeals {
    pub fn add(&mut self, seal: PastSeal) -> Result<(), Rejection> {
        let (key, bytes) = ((seal.id, seal.through), self.bytes + encoded_size(&seal));
        if let Some(earlier) = self.seals.get_mut(&key) {
            earlier.join(&seal);
        } else if bytes > MAX_BYTES {
            return Err(Rejection::TooManyPastSeals { bytes: MAX_BYTES as u32 });
        } else {
            self.seals.insert(key, seal);
            self.bytes = bytes;
        }
        Ok(())
    }

    /// Returns whether any has changed.
    pub fn offset_by(&mut self, offset: u64) -> bool {
        let mut has_changed = false;
        for seal in self.seals.values_mut() {
            let before = std::mem::replace(seal, seal.offset_by(offset));
            has_changed |= before != *seal;
        }
        has_changed
    }

    pub fn of_filter(&self, id: RuleId) -> Vec<PastSeal> {
        self.seals.range((id, Revision(0))..=(id, Revision(u64::MAX))).map(|(_, seal)| seal.clone()).collect()
    }

    pub fn list(&self) -> Vec<PastSeal> {
        self.seals.values().cloned().collect()
    }
}
