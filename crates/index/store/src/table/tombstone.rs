//! One delete of one index, and a document's list of them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_core::{Commit, Index};

use super::{
    document::PACKED_PAST,
    packed::{PackedCommit, PackedRevision},
};

/// A delete that raised one index's highest deleted revision. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tombstone {
    pub index: Index,
    /// The index held no revision of the document just before, which nothing else shows once dead versions are
    /// forgotten. It is set when the commit is applied. An index's last tombstone without it is kept while the document has a version.
    pub held_nothing: bool,
    pub commit: PackedCommit,
    pub revision: PackedRevision,
}

impl Tombstone {
    /// Whether it makes the same document's previous tombstone needless, if no commit before `oldest` is readable. The
    /// last before which its index held something stays, to show since when the index has lacked the document.
    pub fn supersedes(&self, earlier: &Self, oldest: Commit) -> bool {
        self.index == earlier.index
            && self.commit.get() <= oldest
            && (!self.held_nothing || earlier.held_nothing)
    }
}

/// Sorted by index. Within an index, commits and revisions both ascend.
pub type Tombstones = SmallVec<[Tombstone; PACKED_PAST]>;

/// Adds one in any order. Several files may have a copy, and the cold store gives old ones an earlier commit. So of two
/// tombstones, one goes if the other deletes as much and no later.
pub fn add_tombstone(all: &mut Tombstones, new: Tombstone) {
    let covers = |one: &Tombstone, other: &Tombstone| {
        one.index == other.index
            && one.commit.get() <= other.commit.get()
            && one.revision.get() >= other.revision.get()
    };
    let place = all.partition_point(|it| (it.index, it.commit.get()) < (new.index, new.commit.get()));
    if all[place.saturating_sub(1)..].iter().take(2).any(|neighbour| covers(neighbour, &new)) {
        return;
    }
    let covered = all[place..].iter().take_while(|it| covers(&new, it)).count();
    if covered > 0 {
        all.drain(place..place + covered);
    }
    all.insert(place, new);
}
