//! Whether analysts may read an index. It is shut while seals may be missing.

use serde::{Deserialize, Serialize};
use tidemark_core::{Closure, Commits, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Door {
    /// The commit time at which seals may last have been lost, until an admin says that they are back.
    pub closed_at: Option<Timestamp>,
    /// Only this index's commit is set.
    pub restored_at: Commits,
    /// See [`tidemark_core::ReadTerms::refilled_since`].
    pub refilled_since: Option<Timestamp>,
}

impl Door {
    pub fn close(&mut self, now: Timestamp) {
        self.closed_at = Some(now);
        self.refilled_since = Some(now);
    }

    /// An opening that was meant for an earlier loss does nothing.
    pub fn open(&mut self, through: Timestamp) {
        self.closed_at.take_if(|closed_at| *closed_at <= through);
    }

    pub fn closure(&self) -> Option<Closure> {
        self.closed_at.map(Closure::SealsMayBeLost)
    }
}
