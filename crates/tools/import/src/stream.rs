//! Orders the lines of a stream that has one stamp.
//!
//! A line must replace the stream's earlier line of that id and revision, and no other writer's correction. So it takes the
//! stamp that the earlier line won with, plus one. Say that this was 40. An index keeps what it holds on a tie, so a correction
//! that has come between has 41 or more, and the new line's 41 loses to it. A line that loses raises nothing, so the
//! next one loses too. A fresh stamp would undo the correction.

use std::{collections::HashMap, sync::Mutex};

use tidemark_core::{Commit, DocKey, Index, PerIndex, Revision};

pub type Version = (DocKey, Revision);

/// The stamps with which a stream's puts have won, or 0.
#[derive(Default)]
pub struct StreamStamps(Mutex<HashMap<Version, PerIndex<Commit>>>);

impl StreamStamps {
    /// Nothing for the stream's first put of that revision.
    pub(crate) fn next(&self, index: Index, version: Version) -> Option<Commit> {
        let won = self.0.lock().expect("nothing panics under it").get(&version)?[index];
        (won > Commit::ZERO).then(|| won.next())
    }

    pub(crate) fn note_won(&self, index: Index, versions: impl Iterator<Item = Version>, stamp: Commit) {
        let mut all = self.0.lock().expect("nothing panics under it");
        versions.for_each(|version| all.entry(version).or_default()[index] = stamp);
    }
}
