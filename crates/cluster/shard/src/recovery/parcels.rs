//! The parts of a handover, and the folder in which they wait while the log is full.
//!
//! A full log is trimmed only once this replica has copied its peer, which replaces its files. So what the log has no
//! room for is saved apart from those. Until the folder has gone, no erasure counts the shard clean, and it becomes ready
//! only if no peer is.

use std::io;

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, DocKey, FilingFact, Index, Partition, PutStamp, Timestamp, Veil,
    record::{Delete, Put, UnstampedPut},
};
use tidemark_env::{
    Disk,
    state_file::{self, StateFileError, Version},
};
use tidemark_store::FirstArrivals;
use tidemark_wire::shard::Pasts;

const FOLDER: &str = "handover";
/// The third and fourth differ only in having fewer kinds of [`Contents`].
const VERSION: Version = Version::ByLevel(|it| it.parcel);
/// It lacks [`Parcel::last_commit`], as does the first.
const UNDATED_VERSION: u32 = 2;
/// Its puts have no stamps.
const UNSTAMPED_VERSION: u32 = 1;

/// About one batch of writes that only this replica has. It is never empty.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Parcel<P = Put, C = Commit> {
    pub partition: Partition,
    pub index: Index,
    /// How far the replica had come, which tells the seals by filter that it has missed.
    pub last_keyword_commit: CommitStamp,
    pub contents: Contents<P>,
    /// How far the replica had come in the parcel's index, which tells the writes that its own must lose to.
    pub last_commit: C,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Contents<P = Put> {
    Deletes(Vec<Delete>),
    /// Only earlier formats have these.
    Puts(Vec<P>),
    /// Likewise.
    Veils(Vec<Veil>),
    Facts(Vec<FilingFact>),
    /// Only the fourth format has these.
    PutsWithOneTime(Vec<Put>, Vec<(DocKey, Timestamp)>),
    DatedPuts(Vec<Put>, FirstArrivals),
    /// From level 8 on.
    PutsWithPasts(Vec<Put>, FirstArrivals, Pasts),
}

/// The first format has the lost commit of each put in place of a stamp.
impl Parcel<(UnstampedPut, Commit), ()> {
    fn stamped(self) -> Parcel<Put, ()> {
        let Self { partition, index, last_keyword_commit, contents, last_commit } = self;
        let stamped = |(put, born): (UnstampedPut, Commit)| put.stamped(PutStamp::before(born));
        let contents = match contents {
            Contents::Deletes(deletes) => Contents::Deletes(deletes),
            Contents::Veils(veils) => Contents::Veils(veils),
            Contents::Facts(facts) => Contents::Facts(facts),
            Contents::PutsWithOneTime(puts, times) => Contents::PutsWithOneTime(puts, times),
            Contents::DatedPuts(puts, arrivals) => Contents::DatedPuts(puts, arrivals),
            Contents::PutsWithPasts(puts, arrivals, pasts) => Contents::PutsWithPasts(puts, arrivals, pasts),
            Contents::Puts(puts) => Contents::Puts(puts.into_iter().map(stamped).collect()),
        };
        Parcel { partition, index, last_keyword_commit, contents, last_commit }
    }
}

impl Parcel<Put, ()> {
    /// No step follows this commit, so the stamps stay as they are.
    fn dated(self) -> Parcel {
        let Self { partition, index, last_keyword_commit, contents, .. } = self;
        Parcel { partition, index, last_keyword_commit, contents, last_commit: Commit::NEVER }
    }
}

impl Parcel {
    /// Names sort in the order of delivery. A handover that starts again replaces its own files, and no other's.
    fn name(&self) -> String {
        let (turn, first) = match &self.contents {
            Contents::Deletes(deletes) => ("0", deletes[0].key),
            Contents::Veils(veils) => ("0-veils", veils[0].key),
            // A settlement must follow the delete that came with it.
            Contents::Facts(facts) => ("0-withheld", facts[0].key()),
            Contents::Puts(puts)
            | Contents::PutsWithOneTime(puts, _)
            | Contents::DatedPuts(puts, _)
            | Contents::PutsWithPasts(puts, ..) => {
                (if self.index == Index::Keyword { "1" } else { "2" }, puts[0].key)
            }
        };
        format!(
            "{turn}-{}-{:032x}-{}",
            self.index,
            u128::from_be_bytes(first.0),
            self.last_keyword_commit.commit
        )
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        state_file::save(disk, &format!("{FOLDER}/{}", self.name()), VERSION, self)?;
        disk.sync_dir("")
    }

    pub fn load(disk: &dyn Disk, name: &str) -> Result<Option<Self>, StateFileError> {
        let path = format!("{FOLDER}/{name}");
        let undated = match state_file::load(disk, &path, UNSTAMPED_VERSION) {
            Err(StateFileError::Newer { .. }) => state_file::load(disk, &path, UNDATED_VERSION),
            unstamped => unstamped.map(|parcel| parcel.map(Parcel::stamped)),
        };
        let loaded = match undated {
            Err(StateFileError::Newer { .. }) => state_file::load(disk, &path, VERSION),
            undated => undated.map(|parcel| parcel.map(Parcel::dated)),
        };
        match loaded {
            // A power cut came while it was being saved, so the handover began again.
            Err(StateFileError::Damaged { .. }) if name.ends_with(".draft") => Ok(None),
            Err(error @ StateFileError::Damaged { .. }) => {
                tracing::error!(%error, "some writes that a forced recovery lost can't be given back");
                Ok(None)
            }
            loaded => loaded,
        }
    }
}

/// In the order of delivery.
pub(super) fn names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    disk.list(FOLDER)
}

/// The last goes first, so that no vector is ever delivered without the text whose doubt hides it.
pub(super) fn remove_all(disk: &dyn Disk) -> io::Result<()> {
    for name in names(disk)?.iter().rev() {
        disk.remove(&format!("{FOLDER}/{name}"))?;
        disk.sync_dir(FOLDER)?;
    }
    disk.remove(FOLDER)
}

#[cfg(test)]
mod tests {
    use tidemark_core::Revision;
    use tidemark_env::MemoryDisk;

    use super::*;

    #[test]
    fn parcels_of_the_second_and_third_formats_are_read() {
        const DELETES_VARIANT: u32 = 0;
        let disk = MemoryDisk::default();
        let deletes = vec![Delete { key: DocKey::of("a"), revision: Revision(2) }];
        let fields = (3u16, Index::Dense, CommitStamp::default(), DELETES_VARIANT, &deletes);
        state_file::save(&disk, "handover/old", UNDATED_VERSION, &fields).unwrap();
        let old = Parcel::load(&disk, "old").unwrap().unwrap();
        assert!(matches!(&old.contents, Contents::Deletes(read) if *read == deletes));
        let new = Parcel { last_commit: Commit(40), ..old };
        state_file::save(&disk, "handover/third", 3, &new).unwrap();
        assert_eq!(Parcel::load(&disk, "third").unwrap().unwrap().last_commit, Commit(40));
        new.save(&disk).unwrap();
        assert_eq!(Parcel::load(&disk, &new.name()).unwrap().unwrap().last_commit, Commit(40));
    }

    #[test]
    fn a_put_in_a_parcel_of_the_first_format_is_stamped_by_its_lost_commit() {
        const PUTS_VARIANT: u32 = 1;
        let disk = MemoryDisk::default();
        let put = UnstampedPut {
            key: DocKey::of("a"),
            id: "a".into(),
            revision: Revision(2),
            content: "text".into(),
        };
        let fields = (3u16, Index::Dense, CommitStamp::default(), PUTS_VARIANT, vec![(&put, Commit(40))]);
        state_file::save(&disk, "handover/old", UNSTAMPED_VERSION, &fields).unwrap();
        let parcel = Parcel::load(&disk, "old").unwrap().unwrap();
        let expected = [put.stamped(PutStamp::before(Commit(40)))];
        assert!(matches!(parcel.contents, Contents::Puts(puts) if puts == expected));
    }
}
