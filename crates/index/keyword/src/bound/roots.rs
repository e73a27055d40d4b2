//! What the statistics and the choice of a search need to know of a root's rows.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;
use tidemark_text::Query;

use super::{bits, lists::Lists, narrow::SORTED_ONE_IN, scope::Scope};
use crate::{KeywordSegment, Source, Stop, postings::Postings};

/// The plain search keeps up to so many of a root's common words apart. With more, too many rows have several, and the
/// sum of their bounds is too loose.
pub(crate) const MOST_KEPT_APART: usize = 8;
const COMMON_ONE_IN: usize = 256;
const FEWEST_COMMON: usize = 64;
/// In longer texts, most rows have several of a root's words.
const MOST_MEAN_LENGTH: u64 = 200;

/// Whether a root's word has too many postings to be merged with the others for each search.
pub(crate) fn is_common(list: &Postings<'_>, segment: &KeywordSegment) -> bool {
    list.count() >= (segment.rows() as usize / COMMON_ONE_IN).max(FEWEST_COMMON)
}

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
        return Ok(lists
            .sparse_rows(&[0], Scope::default())
            .iter()
            .filter(|&&row| visible.contains(row as usize))
            .count() as u64);
    }
    let mut bits = vec![0; visible.as_slice().len()];
    lists.add_sparse_rows(0, Scope::default(), &mut bits, stop)?;
    Ok(bits::count_union(&mut bits, &lists.all_bitmaps(&[0]), visible.as_slice()) as u64)
}

/// Whether the plain search can pass over most rows for a query with these roots.
pub(super) fn suit_plain_search(sources: &[Source<'_>], query: &Query) -> bool {
    let largest = sources.iter().map(|source| source.segment).max_by_key(|segment| segment.rows());
    let mut roots = query.terms().iter().filter(|term| term.root);
    largest.is_some_and(|segment| {
        segment.lengths.total() <= MOST_MEAN_LENGTH * u64::from(segment.rows())
            && !roots.any(|root| has_many_common_words(segment, root.text.as_bytes()))
    })
}

/// Whether the plain search would have to merge all the root's lists.
pub(super) fn has_many_common_words(segment: &KeywordSegment, root: &[u8]) -> bool {
    let lists = segment.dictionary.of_root(root).map(|entry| segment.postings(entry));
    lists.filter(|list| is_common(list, segment)).nth(MOST_KEPT_APART).is_some()
}
