//! The keys that receipts are encrypted with. The map's Raft group keeps them, and backups carry them.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::{PerIndex, Timestamp};

use crate::Call;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ReceiptKey {
    pub secret: [u8; 32],
    /// If the key came through a restore that accepted missing seals: the times of that backup's commits. A revision
    /// in one of its receipts that the cluster has never known may have been sealed.
    pub seals_missing: Option<PerIndex<Timestamp>>,
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ReceiptKey").field("seals_missing", &self.seals_missing).finish_non_exhaustive()
    }
}

/// To the map's leader: completes the ring of keys, and returns it. Sending it again changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteRing {
    /// Becomes the cluster's own key, if it has none yet.
    pub candidate: ReceiptKey,
    /// The ring of a cluster that this one is restored from.
    pub inherited: Vec<ReceiptKey>,
}

impl Call for CompleteRing {
    const METHOD: u16 = 220;
    /// The cluster's own key is first, and makes its receipts. The others only open them.
    type Reply = Vec<ReceiptKey>;
}
