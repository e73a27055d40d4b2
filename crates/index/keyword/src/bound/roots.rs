//! What the statistics need to know of a root's rows.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;

use super::{bits, lists::Lists, narrow::SORTED_ONE_IN};
use crate::{KeywordSegment, Stop};

/// How many of the `visible` rows have a word of the root.
pub(crate) fn count_root(
    segment: &KeywordSegment,
    root: &[u8],
    visible: &FixedBitSet,
    stop: Stop<'_>,
) -> Result<u64, Stopped> {
    let mut lists = Lists::default();
    lists.push_root(segment, segment.dictionary.of_root(root), stop)?;
    if lists.terms[0].dense.is_empty() && lists.terms[0].postings * SORTED_ONE_IN <= segment.rows() as usize {
        return Ok(
            lists.sparse_rows(&[0]).iter().filter(|&&row| visible.contains(row as usize)).count() as u64
        );
    }
    let mut bits = vec![0; visible.as_slice().len()];
    lists.add_sparse_rows(0, &mut bits, stop)?;
    Ok(bits::count_union(&mut bits, &lists.all_bitmaps(&[0]), visible.as_slice()) as u64)
}
