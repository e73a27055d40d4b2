//! The rows of a segment that may pass a search's conditions, in forms that are quick to read cell by cell.

use std::{convert::Infallible, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_fields::Matcher;

use super::{
    DenseSegment,
    directory::Directory,
    lister::{Cells, Lister},
};

/// The entries of some rows of one segment. With a directory of their own, cells that have none of them cost nothing.
pub struct Subset {
    entries: Box<[u32]>,
    /// How many of them are first entries.
    rows: usize,
    pub(super) directory: Directory,
}

impl Subset {
    pub fn new(segment: &DenseSegment, mut rows: Vec<u32>) -> Arc<Self> {
        rows.extend(segment.second_entries(&rows));
        Self::of_entries(segment, rows)
    }

    /// Takes both entries of each row.
    pub fn of_entries(segment: &DenseSegment, mut entries: Vec<u32>) -> Arc<Self> {
        entries.sort_unstable();
        entries.dedup();
        let rows = entries.partition_point(|&entry| entry < segment.rows());
        Arc::new(Self { directory: segment.directory.narrowed_to(&entries), entries: entries.into(), rows })
    }

    /// Ascending.
    pub fn rows(&self) -> &[u32] {
        &self.entries[..self.rows]
    }

    /// Ascending.
    pub(super) fn entries(&self) -> &[u32] {
        &self.entries
    }
}

/// A set that includes a segment's visible rows that pass the conditions. Its parts may overlap.
/// The default is every row.
#[derive(Default)]
pub struct Matching<'a> {
    /// The rows in any of these, if there is such a limit,
    pub among: Option<Vec<Arc<Subset>>>,
    /// that also pass this, which is numbered like the segment's entries,
    pub passing: Option<Matcher<'a>>,
    /// and the rows in these,
    pub besides: Vec<Arc<Subset>>,
    /// and these, which are in no order.
    pub loose: Vec<u32>,
}

impl Matching<'_> {
    pub fn only(rows: Vec<u32>) -> Self {
        Self { among: Some(Vec::new()), loose: rows, ..Self::default() }
    }

    pub(super) fn is_only_loose(&self) -> bool {
        self.among.as_ref().is_some_and(Vec::is_empty) && self.besides.is_empty()
    }

    pub fn add(&mut self, subset: Arc<Subset>) {
        if subset.rows > 0 && (self.among.is_some() || self.passing.is_some()) {
            self.besides.push(subset);
        }
    }

    pub(super) fn is_every_row(&self) -> bool {
        self.among.is_none() && self.passing.is_none()
    }

    /// By entry, though it has only the first entries of loose rows.
    pub fn to_set(&self, segment: &DenseSegment) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(segment.entries() as usize);
        set.extend(self.loose.iter().map(|&row| row as usize));
        let Ok(()) = Lister::default().list([(0, segment, self)].into_iter(), Cells::All, |blocks| {
            blocks
                .runs
                .iter()
                .for_each(|run| set.insert_range(run.first as usize..(run.first + run.count) as usize));
            set.extend(blocks.rows.iter().map(|&row| row as usize));
            Ok::<(), Infallible>(())
        });
        set
    }
}
