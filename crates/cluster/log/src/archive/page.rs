//! A page of the archive, and its file's name.

use std::{fmt, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Timestamp,
    record::{BatchId, Record},
};
use tidemark_env::state_file::Version;

/// The records of format 2 may have veils, and those of format 3 facts and drafts.
pub(super) const VERSION: Version = Version::ByLevel(|it| it.log_archive);
const SUFFIX: &str = ".records";

/// Where a batch lies in this node's files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub id: BatchId,
    pub file: u64,
    pub offset: u64,
    pub bytes: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// Consecutive, and at least one.
    records: Vec<Arc<Record>>,
    /// By id.
    places: Vec<Place>,
}

impl Page {
    pub fn new(records: Vec<Arc<Record>>, mut places: Vec<Place>) -> Self {
        places.sort_unstable_by_key(|place| place.id);
        Self { records, places }
    }

    pub fn place(&self, id: BatchId) -> Option<Place> {
        self.places.binary_search_by_key(&id, |place| place.id).ok().map(|found| self.places[found])
    }

    pub(super) fn first(&self) -> Commit {
        self.records[0].stamp.commit
    }

    pub(super) fn records_after(&self, after: Commit) -> &[Arc<Record>] {
        &self.records[self.records.partition_point(|record| record.stamp.commit <= after)..]
    }

    pub(super) fn label(&self) -> Label {
        let files = || self.places.iter().map(|place| place.file);
        Label {
            first: self.first(),
            last: self.records[self.records.len() - 1].stamp.commit,
            time: self.records[0].stamp.time,
            files: files().min().unwrap_or(0)..files().max().map_or(0, |last| last + 1),
        }
    }
}

/// All that is known of a page without reading it. It is the name of the page's file.
#[derive(Clone)]
pub(super) struct Label {
    pub first: Commit,
    pub last: Commit,
    /// Of the first commit.
    pub time: Timestamp,
    /// The files that may have its batches.
    pub files: Range<u64>,
}

impl Label {
    pub fn parse(name: &str) -> Option<Self> {
        let numbers = name.strip_suffix(SUFFIX)?.split('_').map(|number| number.parse().ok());
        let [first, last, time, start, end]: [u64; 5] =
            numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self {
            first: Commit(first),
            last: Commit(last),
            time: Timestamp(time as i64),
            files: start..end,
        })
    }
}

/// Names sort in the order of their commits.
impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last, time, files } = self;
        write!(f, "{:015}_{}_{}_{}_{}{SUFFIX}", first.0, last.0, time.0 as u64, files.start, files.end)
    }
}
