//! What the store needs from each index's segment format.

use std::io;

use bytes::Bytes;

use crate::{Damaged, SectionWriter, Sections};

/// Where a row of a merged segment came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The place of its segment among the inputs.
    pub segment: u32,
    pub row: u32,
}

/// The contents of an immutable segment. A format numbers its rows in the order that suits its scans, and
/// knows nothing of ids or commits: the store keeps those beside it, by row.
pub trait Format: Sized + Send + Sync + 'static {
    /// Writes a segment of these puts' contents. Returns, for each row, its place in `contents`.
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>>;

    /// Writes one segment of the given rows (ascending) of each input. Returns each new row's origin.
    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>>;

    /// Reads in place what `build` or `merge` wrote.
    fn open(sections: &Sections) -> Result<Self, Damaged>;

    /// About how many of the segment's bytes this row accounts for.
    fn row_bytes(&self, row: u32) -> u64;
}
