//! Looks a query's terms up in each segment, and bounds what they can add to a score there.

use std::{cmp::Reverse, collections::BTreeMap};

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;
use tidemark_text::{Query, Term, TermId};

use super::Source;
use crate::{
    Binding, KeywordSegment, Stop,
    bm25::Damping,
    postings::{ListWriter, Postings, Rows},
    segment::{Lengths, WordHash},
};

/// About how many rows a sweep passes in the time of one probe. Search times are flat from 16 to 64.
const SWEPT_ROWS_PER_PROBE: usize = 32;

/// A term that a segment has.
pub(super) struct List<'a> {
    /// Its place among the query's weights.
    pub rank: usize,
    pub weight: f32,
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
        self.bound(*self.postings.zone_impacts.get(zone).unwrap_or(&self.postings.impact))
    }
}

/// One segment's part in a search.
pub(super) struct Plan<'a> {
    /// Its place among the sources.
    pub place: usize,
    pub lengths: &'a Lengths,
    /// Heaviest first.
    pub lists: Vec<List<'a>>,
    /// The rows of this many lists have been dealt with.
    pub done: usize,
    filter: Option<&'a FixedBitSet>,
    /// If there is one, its candidates have had the filter applied.
    pub binding: Option<Binding<'a>>,
    /// See [`Self::rest`]. Empty until [`Self::prepare`].
    rest: Vec<f32>,
}

impl Plan<'_> {
    /// The rows that may be offered, if not all may.
    #[inline(always)]
    pub fn allowed(&self) -> Option<&FixedBitSet> {
        self.binding.as_ref().map(Binding::candidates).or(self.filter)
    }

    /// Whether a row that has not been dealt with could reach `cut`. If so, readies [`Self::rest`].
    #[inline(always)]
    pub fn prepare(&mut self, cut: f32) -> bool {
        let remaining = &self.lists[self.done..];
        if remaining.is_empty()
            || remaining.iter().map(|list| list.bound(list.postings.impact)).sum::<f32>() < cut
        {
            return false;
        }
        if self.rest.is_empty() {
            let zones = self.lengths.zones();
            self.rest = vec![0.0; (self.lists.len() + 1) * zones];
            for (index, list) in self.lists.iter().enumerate().skip(self.done).rev() {
                let (own, later) = self.rest[index * zones..].split_at_mut(zones);
                let sums = own.iter_mut().zip(later);
                match list.postings.zone_impacts {
                    [] => sums.for_each(|(own, later)| *own = *later + list.bound(list.postings.impact)),
                    impacts => sums
                        .zip(impacts)
                        .for_each(|((own, later), &impact)| *own = *later + list.bound(impact)),
                }
            }
        }
        true
    }

    /// For each zone, the most that the lists from `first` on can add to one row.
    #[inline(always)]
    pub fn rest(&self, first: usize) -> &[f32] {
        &self.rest[first * self.lengths.zones()..][..self.lengths.zones()]
    }

    /// Whether the next list is short enough that probing for its rows beats sweeping it with the others. The
    /// more lists come later, the more probes a row needs and the less likely that leads can spare the sweep.
    #[inline(always)]
    pub fn should_lead(&self) -> bool {
        let postings = &self.lists[self.done].postings;
        let later = self.lists.len() - self.done - 1;
        matches!(postings.rows, Rows::Sparse(_))
            && postings.count() * later * later <= self.lengths.rows() as usize / SWEPT_ROWS_PER_PROBE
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
    let mut writer = ListWriter::new(&segment.lengths);
    for (row, tf) in rows.ones().zip(tfs) {
        writer.push(row as u32, tf);
    }
    Ok((count > 0).then(|| {
        let mut record = Vec::new();
        writer.finish(0, &mut record);
        record.extend(ListWriter::PADDING);
        record
    }))
}

/// The plans of the segments that have something to offer, largest first.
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
    for (place, &Source { segment, filter }) in sources.iter().enumerate() {
        let lengths = &segment.lengths;
        assert!(
            filter.is_none_or(|filter| filter.len() >= lengths.rows() as usize),
            "a filter covers its segment"
        );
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
                per_impact: weight * per_impact,
                postings,
            }));
        }
        lists.iter().for_each(|list| list.postings.prefetch());
        if lists.is_empty() {
            continue;
        }
        let mut binding = query.condition().map(|_| Binding::new(segment, query, stop)).transpose()?;
        if let (Some(binding), Some(filter)) = (&mut binding, filter) {
            binding.restrict(filter);
        }
        let plan = Plan { place, lengths, lists, done: 0, filter, binding, rest: Vec::new() };
        if !plan.allowed().is_some_and(FixedBitSet::is_clear) {
            plans.push(plan);
        }
    }
    plans.sort_by_key(|plan| Reverse(plan.lengths.rows()));
    Ok(plans)
}
