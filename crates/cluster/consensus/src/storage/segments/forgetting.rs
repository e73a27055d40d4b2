//! Removes the segments from before a commit, for an erasure.

use std::io;

use tidemark_core::Commit;
use tidemark_env::{disk::is_full, state_file};

use super::Segments;

/// This file names a commit, and its folder has no entry or snapshot from before that. It is set aside with the others.
const FILE: &str = "forgotten";
const VERSION: u32 = 1;

/// The segments that may have entries from before a commit. They take no more frames.
#[derive(Clone, Copy)]
pub(super) struct Closed {
    commit: Commit,
    pub last_number: u64,
    /// No entry in them has a higher index, and the snapshot of that time has a lower one.
    last_index: u64,
}

impl Segments {
    /// Returns the entry through which Raft must still purge, or `None` once no file is from before `commit`. The first
    /// `applied` entries must have been written, and must reach that commit.
    pub fn forget_before(&mut self, commit: Commit, applied: u64) -> io::Result<Option<u64>> {
        let Some(newest) = self.segments.back() else { return Ok(None) };
        let last_index = self.segments.iter().map(|it| it.end_index).fold(applied, u64::max);
        self.closed.take_if(|closed| closed.commit < commit);
        let closed = *self.closed.get_or_insert(Closed { commit, last_number: newest.number, last_index });
        if self.segments[0].number <= closed.last_number || self.purged <= closed.last_index {
            return Ok(Some(closed.last_index));
        }
        // The folder is clean, even if it has no room to say so.
        match state_file::save(&*self.disk, &format!("{}/{FILE}", self.folder), VERSION, &closed.commit) {
            Err(error) if !is_full(&error) => Err(error),
            _ => Ok(None),
        }
    }

    pub fn has_nothing_before(&self, commit: Commit) -> bool {
        self.segments.is_empty() || self.is_marked(&self.folder, commit)
    }

    /// Removes the files that were set aside, unless they have nothing from before `commit`.
    pub fn forget_aside(&self, commit: Commit) -> io::Result<()> {
        let aside = self.aside();
        if self.is_marked(&aside, commit) {
            return Ok(());
        }
        self.disk.remove(&aside)?;
        self.disk.sync_dir(aside.rsplit_once('/').map_or("", |(parent, _)| parent))
    }

    fn is_marked(&self, folder: &str, commit: Commit) -> bool {
        state_file::load(&*self.disk, &format!("{folder}/{FILE}"), VERSION).ok().flatten() >= Some(commit)
    }
}
