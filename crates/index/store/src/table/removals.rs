//! The rows that erasures of 0.4.0 and 0.5.0 took from a veiled document. Their files, logs and backups still say so.
//!
//! A *removal* only ends the row: the index then holds nothing, and the veil, which is now a doubt, goes on hiding the revision.
//! It is remembered for good, since the puts that had lost to its row must not win once that is gone.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, Index, PutStamp, PutVersion};

use super::{Document, Version};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NotedRemoval {
    pub index: Index,
    /// For a restored removal that came after vectors which it lets in, this is their birth.
    pub commit: Commit,
    /// What the index held until that commit, or had held in the cluster that it is restored from.
    pub version: PutVersion,
}

impl NotedRemoval {
    /// Whether a put is a late copy of the row that was removed, or had lost to it.
    ///
    /// A put with stamp 0 asks to be stored only if the index lacks its revision. That may bring back a correction's vectors.
    pub fn keeps_out(&self, put: PutVersion) -> bool {
        let fills_a_lack = self.index != Index::Keyword
            && put.stamp == PutStamp::ZERO
            && put.revision == self.version.revision;
        put <= self.version && !fills_a_lack
    }
}

impl Document {
    /// Oldest first.
    pub fn removals(&self, index: Index) -> &[NotedRemoval] {
        let all = self.facts.as_ref().map_or(&[][..], |facts| &facts.removals);
        &all[all.partition_point(|it| it.index < index)..all.partition_point(|it| it.index <= index)]
    }

    /// Adds one, in any order. It ends whatever the index held before its commit.
    pub fn add_removal(&mut self, removal: NotedRemoval) {
        let all = &mut self.facts.get_or_insert_default().removals;
        let place = all.partition_point(|it| (it.index, it.commit) < (removal.index, removal.commit));
        all.insert(place, removal);
    }

    /// The commit of the index's first removal after a version's birth. The version had ended by then.
    #[inline]
    pub fn removed_by(&self, index: Index, version: &Version) -> Option<Commit> {
        self.removals(index).iter().map(|it| it.commit).find(|&commit| commit > version.born())
    }

    /// Whether the index lost a row to an erasure after `first`, and by `last`.
    pub fn had_removal(&self, index: Index, first: Commit, last: Commit) -> bool {
        self.removals(index).iter().any(|it| (first.next()..=last).contains(&it.commit))
    }

    pub(super) fn is_below_a_removal(&self, index: Index, put: PutVersion) -> bool {
        self.removals(index).iter().any(|it| it.keeps_out(put))
    }

    /// The highest version that the index had removed by `commit`, unless it had deleted that revision too.
    pub fn highest_removed(&self, index: Index, commit: Commit) -> Option<PutVersion> {
        let removed = self.removals(index).iter().filter(|it| it.commit <= commit).map(|it| it.version);
        removed.max().filter(|version| version.revision > self.deleted(index, commit))
    }

    /// Whether each index's own deletes by `commits` keep out all the puts that its removals do.
    pub fn has_deleted_all_removed(&self, commits: &Commits) -> bool {
        commits.iter().all(|(index, &commit)| {
            self.removals(index).iter().all(|it| it.version.revision <= self.deleted(index, commit))
        })
    }
}
