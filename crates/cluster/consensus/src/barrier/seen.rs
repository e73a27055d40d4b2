//! The latest rosters that a client's barriers have settled on.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::PerIndex;
use tidemark_wire::Address;

use crate::{era::is_of_era, messages::Lineage, raft::LogId, roster::Roster};

/// Nodes store these, so a change needs a new version of their file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeenRosters(pub(crate) PerIndex<Option<SeenRoster>>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SeenRoster {
    pub lineage: Lineage,
    /// The entry that made it.
    pub entry: Option<LogId>,
    pub roster: Arc<Roster>,
}

impl SeenRoster {
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.lineage.cluster == other.lineage.cluster
            && (self.lineage, &self.entry) > (other.lineage, &other.entry)
    }

    /// Replaces `latest`, unless that is later.
    pub fn note_in(self, latest: &mut Option<Self>) {
        if !latest.as_ref().is_some_and(|latest| latest.is_later_than(&self)) {
            *latest = Some(self);
        }
    }
}

impl SeenRosters {
    /// The latest that any index is known to have had.
    pub fn era(&self) -> u64 {
        self.0.values().flatten().map(|seen| seen.lineage.era).max().unwrap_or(0)
    }

    pub fn are_of_era(&self, era: u64) -> bool {
        self.0.values().flatten().all(|seen| is_of_era(seen.lineage.era, era))
    }

    /// Whether every index has just these voters.
    pub fn are_all(&self, voters: &BTreeSet<Address>) -> bool {
        self.0.values().all(|seen| seen.as_ref().is_some_and(|seen| seen.roster.voters() == *voters))
    }
}
