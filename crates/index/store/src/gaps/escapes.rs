//! The gaps that a waiver's time does not settle.
//!
//! A delete or a doubt that comes after a waiver can end it for that document. So the open gaps of such documents are also
//! kept by the commit of that delete or doubt, and a view looks only at those that came after its waiver was granted.

use std::collections::BTreeSet;

use parking_lot::RwLock;
use tidemark_core::{Commit, Commits, Index, PerIndex, Timestamp};

use super::log::GapLog;
use crate::table::Ordinal;

/// Gaps are copied out this many at a time at most, to keep the lock short.
const BATCH: usize = 64;

#[derive(Default)]
pub struct EscapeLog {
    open: RwLock<PerIndex<BTreeSet<(Commit, Timestamp, Ordinal)>>>,
    /// It has no open gaps.
    pub closed: GapLog,
}

impl EscapeLog {
    pub fn open(&self, (index, commit): (Index, Commit), since: Timestamp, ordinal: Ordinal) {
        self.open.write()[index].insert((commit, since, ordinal));
    }

    /// The gap must be among the closed already, so that a reader meets it in one place or the other.
    pub fn remove(&self, (index, commit): (Index, Commit), since: Timestamp, ordinal: Ordinal) {
        self.open.write()[index].remove(&(commit, since, ordinal));
    }

    /// Visits the open gaps up to `until` whose commit is after `granted_at`, with no lock held. `visit` may lower `until`.
    pub fn visit_open(
        &self,
        granted_at: &Commits,
        mut until: Timestamp,
        mut visit: impl FnMut(Timestamp, Ordinal) -> Timestamp,
    ) {
        let after =
            |commit: Commit| (commit != Commit::NEVER).then(|| (commit.next(), Timestamp(0), Ordinal(0)));
        for (index, &granted) in granted_at.iter() {
            let mut next = after(granted);
            while let Some(start) = next.take().filter(|_| until >= Timestamp(0)) {
                let batch = Vec::from_iter(self.open.read()[index].range(start..).take(BATCH).copied());
                for (commit, since, ordinal) in batch {
                    if since <= until {
                        until = visit(since, ordinal).min(until);
                        next = Some((commit, since, Ordinal(ordinal.0 + 1)));
                    } else {
                        next = after(commit);
                    }
                }
            }
        }
    }
}
