//! Looks a query's terms up in each segment, and bounds what they can add to a score there.

use std::collections::BTreeMap;

use tidemark_segment::{RowFilter, Stopped};
use tidemark_text::{Query, Term, TermId};

use super::{Source, window::ByZone};
use crate::{
    Binding, KeywordSegment, Stop,
    binding::Groups,
    bm25::Damping,
    postings::{NewList, PADDING, Postings, Rows},
    segment::{Lengths, WordHash},
};

/// A filter that passes less than this share drops more candidates than a list does.
const SELECTIVE_SHARE: f32 = 0.25;

/// A term that a segment has.
pub(super) struct List<'a> {
    /// Its place among the query's weights.
    pub rank: usize,
    pub weight: f32,
    /// It scores only in rows that have this group. Bounds ignore that, and so stay bounds.
    pub group: Option<usize>,
    /// The most that it scores for each unit of impact.
    pub per_impact: f32,
    pub postings: Postings<'a>,
}

impl List<'_> {
    #[inline(always)]
    pub fn bound(&self, impact: u8) -> f32 {
        (self.per_impact * f32::from(impact)).min(self.weight)
    }

    #[inline(always)]
    pub fn zone_bound(&self, zone: usize) -> f32 {
        self.bound(self.postings.zone_impacts::<1>(zone)[0])
    }

    /// The most that it scores in the zones from `first` on. Past the last zone, they mean nothing.
    #[inline(always)]
    pub fn bounds(&self, first: usize) -> ByZone<f32> {
        self.postings.zone_impacts(first).map(|impact| self.bound(impact))
    }
}

/// One segment's part in a search.
pub(super) struct Plan<'a> {
    /// Its place among the sources.
    pub place: usize,
    pub lengths: &'a Lengths,
    /// Shortest first.
    pub lists: Vec<List<'a>>,
    /// How many of them are sparse. Those come first.
    pub sparse: usize,
    /// Their places, in the order in which a score adds them.
    pub by_rank: Vec<usize>,
    filter: Option<&'a dyn RowFilter>,
    pub binding: Option<Binding<'a>>,
    pub groups: Option<Groups<'a>>,
    /// The binding's candidates are fewer than the filter's rows.
    is_binding_first: bool,
    /// Of the first of [`Self::filters`].
    pub share: f32,
    pub listing_cost: f32,
    /// The highest guess that it was searched under. Every row that reaches both that and the threshold has
    /// been offered, so if the threshold ends below it, the segment has to be searched again.
    pub guess: f32,
    /// The rows that have been offered, and how many by the first search if this is the second. Those ascend.
    pub offered: Vec<u32>,
    pub offered_before: usize,
}

impl<'a> Plan<'a> {
    fn new(place: usize, source: Source<'a>, mut lists: Vec<List<'a>>, binding: Option<Binding<'a>>) -> Self {
        let is_sparse = |list: &List<'_>| matches!(list.postings.rows, Rows::Sparse(_));
        lists.sort_by_key(|list| (!is_sparse(list), list.postings.count()));
        let mut by_rank = Vec::from_iter(0..lists.len());
        by_rank.sort_unstable_by_key(|&index| lists[index].rank);
        let [by_filter, by_binding] =
            [source.filter, binding.as_ref().map(|binding| binding.candidates() as _)]
                .map(|rows| rows.map_or((1.0, f32::INFINITY), |rows| (rows.share(), rows.listing_cost())));
        let is_binding_first = by_binding < by_filter;
        let (share, listing_cost) = if is_binding_first { by_binding } else { by_filter };
        Self {
            place,
            lengths: &source.segment.lengths,
            sparse: lists.partition_point(is_sparse),
            lists,
            by_rank,
            filter: source.filter,
            binding,
            groups: None,
            is_binding_first,
            share,
            listing_cost,
            guess: f32::NEG_INFINITY,
            offered: Vec::new(),
            offered_before: 0,
        }
    }

    /// What a row has to pass, the more selective first.
    #[inline(always)]
    pub fn filters(&self) -> impl Iterator<Item = &dyn RowFilter> {
        let bound = self.binding.as_ref().map(|binding| binding.candidates() as _);
        if self.is_binding_first { [bound, self.filter] } else { [self.filter, bound] }.into_iter().flatten()
    }

    /// Whether candidates meet the filters before they meet any list.
    #[inline(always)]
    pub fn is_selective(&self) -> bool {
        self.share < SELECTIVE_SHARE
    }

    pub fn prefetch(&self) {
        self.lengths.prefetch_start();
        self.lists.iter().for_each(|list| list.postings.prefetch());
    }
}

/// For each segment's place and each root, one list that stands for all the root's words.
pub(super) type MergedRoots = BTreeMap<(usize, TermId), Vec<u8>>;

pub(super) fn merge_roots(
    sources: &[Source<'_>],
    query: &Query,
    weights: &[(TermId, f32)],
    stop: Stop<'_>,
) -> Result<MergedRoots, Stopped> {
    let mut merged = MergedRoots::new();
    for &(id, _) in weights.iter().filter(|&&(id, _)| query.terms()[id].root) {
        for (place, source) in sources.iter().enumerate() {
            if let Some(record) = merge_root(source.segment, &query.terms()[id], stop)? {
                merged.insert((place, id), record);
            }
        }
    }
    Ok(merged)
}

/// A root scores as one word, whose tf in a row is the sum of its words' tfs. The list has no positions.
fn merge_root(segment: &KeywordSegment, root: &Term, stop: Stop<'_>) -> Result<Option<Vec<u8>>, Stopped> {
    let rows = crate::binding::rows_with(segment, root, stop)?;
    let words = rows.as_slice();
    let mut before = Vec::with_capacity(words.len());
    let mut count = 0;
    for word in words {
        before.push(count);
        count += word.count_ones();
    }
    let mut tfs = vec![0; count as usize];
    for list in segment.lists(root) {
        stop()?;
        list.for_each(|posting, row| {
            let word = row as usize / 64;
            let rank = before[word] + (words[word] & ((1 << (row % 64)) - 1)).count_ones();
            tfs[rank as usize] += list.tf(posting);
        });
    }
    let rows = Vec::from_iter(rows.ones().map(|row| row as u32));
    Ok((count > 0).then(|| {
        let mut record = Vec::new();
        NewList { rows: &rows, tfs: &tfs }.write(&segment.lengths, 0, &mut record);
        record.extend(PADDING);
        record
    }))
}

/// The plans of the segments that have something to offer, smallest first: those are quick to search under a
/// low threshold, and give the large ones a good guess.
pub(super) fn plan<'a>(
    sources: &[Source<'a>],
    query: &'a Query,
    weights: &[(TermId, f32)],
    damping: Damping,
    roots: &'a MergedRoots,
    stop: Stop<'_>,
) -> Result<Vec<Plan<'a>>, Stopped> {
    let word = |id: TermId| query.terms()[id].text.as_bytes();
    let hashes: Vec<_> = weights.iter().map(|&(id, _)| WordHash::of(word(id))).collect();
    for Source { segment, .. } in sources {
        hashes.iter().for_each(|&hash| segment.dictionary.prefetch_slot(hash));
    }
    for Source { segment, .. } in sources {
        hashes.iter().for_each(|&hash| segment.dictionary.prefetch_entry(hash));
    }
    let mut plans = Vec::with_capacity(sources.len());
    for (place, &source) in sources.iter().enumerate() {
        let (segment, lengths) = (source.segment, &source.segment.lengths);
        let per_impact = damping.per_impact(lengths.damping());
        let mut lists = Vec::with_capacity(weights.len());
        for (rank, (&(id, weight), &hash)) in weights.iter().zip(&hashes).enumerate() {
            let postings = match query.terms()[id].root {
                true => roots
                    .get(&(place, id))
                    .map(|record| Postings::read(record, tidemark_segment::Paged::empty(), lengths)),
                false => segment.dictionary.find(word(id), hash).map(|entry| segment.postings(entry)),
            };
            lists.extend(postings.map(|postings| List {
                rank,
                weight,
                group: query.terms()[id].group,
                per_impact: weight * per_impact,
                postings,
            }));
        }
        if lists.is_empty() {
            continue;
        }
        let binding = query.condition().map(|_| Binding::new(segment, query, stop)).transpose()?;
        if !binding.as_ref().is_some_and(|binding| binding.candidates().is_clear()) {
            plans.push(Plan {
                groups: Groups::new(segment, query),
                ..Plan::new(place, source, lists, binding)
            });
        }
    }
    plans.sort_by_cached_key(|plan| plan.lengths.rows());
    Ok(plans)
}
