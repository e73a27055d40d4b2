//! The rows of a segment that may pass a search's conditions, in forms that are quick to read cell by cell.

use std::{convert::Infallible, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_fields::Marker;

use super::{
    DenseSegment, LooseRow,
    directory::Directory,
    lister::{Cells, Lister},
};
use crate::kernel::Blocks;

/// The entries of some rows of one segment. With a directory of their own, cells that have none of them cost nothing.
pub struct Subset {
    entries: Box<[u32]>,
    pub(super) directory: Directory,
}

impl Subset {
    pub fn new(segment: &DenseSegment, mut rows: Vec<u32>) -> Arc<Self> {
        rows.extend(segment.second_entries(&rows).flatten().collect::<Vec<_>>());
        rows.sort_unstable();
        rows.dedup();
        Self::of_entries(segment, &rows)
    }

    /// Takes both entries of each row, ascending.
    pub fn of_entries(segment: &DenseSegment, entries: &[u32]) -> Arc<Self> {
        let (entries, directory) = segment.directory.narrowed_to(entries);
        Arc::new(Self { entries, directory })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        (self.entries.len() + self.directory.runs()) * size_of::<u32>()
    }

    /// In the order of their cells.
    pub fn entries(&self) -> &[u32] {
        &self.entries
    }
}

/// The entries of a subset, or else of the whole segment, whose places in it pass all the markers.
#[derive(Default)]
pub struct Part<'a> {
    pub among: Option<Arc<Subset>>,
    pub markers: Vec<Marker<'a>>,
}

/// A set that includes a segment's visible rows that pass the conditions. It may name a row more than once.
/// The default is every row.
#[derive(Default)]
pub struct Matching<'a> {
    /// Nothing stands for every row.
    pub(super) parts: Option<Vec<Part<'a>>>,
    pub(super) loose: Vec<LooseRow>,
}

impl<'a> Matching<'a> {
    pub fn of(parts: Vec<Part<'a>>) -> Self {
        Self { parts: Some(parts), loose: Vec::new() }
    }

    pub fn only(loose: Vec<LooseRow>) -> Self {
        Self { parts: Some(Vec::new()), loose }
    }

    /// Takes the place of any loose rows that it has.
    pub fn with_loose(self, loose: Vec<LooseRow>) -> Self {
        if self.is_every_row() { self } else { Self { loose, ..self } }
    }

    pub(super) fn is_only_loose(&self) -> bool {
        self.parts.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn is_every_row(&self) -> bool {
        self.parts.is_none()
    }

    pub fn to_set(&self, segment: &DenseSegment) -> FixedBitSet {
        let (mut set, mut lister) = (FixedBitSet::with_capacity(segment.rows() as usize), Lister::default());
        set.extend(self.loose.iter().map(|loose| loose.row as usize));
        let take = &mut |blocks: &Blocks| {
            for run in &blocks.runs {
                set.insert_range(run.first as usize..(run.first + run.count) as usize);
            }
            set.extend(blocks.rows.iter().map(|&row| row as usize));
            Ok::<(), Infallible>(())
        };
        let Ok(()) = lister.list([(0, segment, self)].into_iter(), Cells::Firsts, take);
        let Ok(()) = lister.flush(take);
        set
    }
}
