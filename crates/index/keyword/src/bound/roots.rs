//! What the statistics need to know of a root's rows.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;

use super::{join, lists::Lists};
use crate::{KeywordSegment, Stop};

/// How many of the `visible` rows have a word of the root.
pub(crate) fn count_root(
    segment: &KeywordSegment,
    root: &[u8],
    visible: &FixedBitSet,
    stop: Stop<'_>,
) -> Result<u64, Stopped> {
    let mut lists = Lists::default();
    lists.push_root(segment, root, stop)?;
    let mut bits = vec![0; visible.as_slice().len()];
    lists.add_sparse_rows(0, &mut bits);
    Ok(join::count_union(&bits, &Vec::from_iter(lists.bitmaps(0).map(|it| it.1)), visible.as_slice()) as u64)
}
