//! Gateways tell each other how far their audit logs go, so that each log shows when another is missing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;

use crate::Call;

/// Many more than the gateways of a cluster. Beyond it, the run that has been silent longest is forgotten.
const MOST_RUNS: usize = 256;

/// For each start of a gateway, the number of its last audit event, and its own time of that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LastEvents(pub BTreeMap<u64, (u64, Timestamp)>);

impl LastEvents {
    /// Returns those that were news.
    pub fn unite(&mut self, mut others: Self) -> Self {
        others.0.retain(|run, event| self.0.get(run).is_none_or(|known| known.0 < event.0));
        self.0.extend(&others.0);
        let mut by_age = Vec::from_iter(self.0.iter().map(|(&run, &(_, time))| (time, run)));
        by_age.sort_unstable();
        for (_, run) in by_age.iter().rev().skip(MOST_RUNS) {
            self.0.remove(run);
            others.0.remove(run);
        }
        others
    }
}

/// The keyword index's leader unites these with what it has heard, which it keeps only in memory, and returns all.
impl Call for LastEvents {
    const METHOD: u16 = 342;
    type Reply = Self;
}
