//! Whether analysts may read an index. It is shut while seals may be missing, and while a restore is unfinished.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Closure, Commits, Timestamp};
use tidemark_wire::log::{RESTORE_PREFIX, is_restores_mark};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Door {
    /// The commit time at which seals may last have been lost, until an admin says that they are back.
    closed_at: Option<Timestamp>,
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

    pub fn closure(&self, writers: &BTreeMap<String, Timestamp>) -> Option<Closure> {
        let from_prefix = writers.range(RESTORE_PREFIX.to_owned()..);
        let mut restores = from_prefix.take_while(|(name, _)| name.starts_with(RESTORE_PREFIX));
        match restores.any(|(name, watermark)| is_restores_mark(name, *watermark)) {
            true => Some(Closure::Restoring),
            false => self.closed_at.map(Closure::SealsMayBeLost),
        }
    }
}
