//! A partition's share of a search's total, facets and sorted page.

mod order;

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use fixedbitset::FixedBitSet;
pub(super) use order::Order;
use tidemark_core::{Condition, DocKey, Filter, View, limits::MAX_VALUE_BYTES};
use tidemark_fields::{Ranks, SortKey};
use tidemark_requests::{
    Count, Counted, FacetPart, FacetWanted, Further, Group, ListGroups, ListedGroups, PageWanted, ReadError,
    Scope, Selection, Since, SortPlace,
};
use tidemark_segment::Stopped;

use super::{
    budget::Room,
    collapse::{Collapsed, Shares, each_group, groups_at_most},
};
use crate::{
    Scoped,
    formats::KeywordFormat,
    segment::Segment,
    view::{Halt, Reader, check},
};

/// What a facet's value takes besides its text.
const VALUE_BYTES: usize = 8;
/// About what each distinct value takes while a segment's are put in order.
const ORDERED_VALUE_BYTES: usize = 200;
/// The same for a group, which lasts through all the segments.
const GROUP_BYTES: usize = 250;
/// A search has so many values or groups at hand that they take one part in this many of the budget, for each field.
const LOTS_IN_BUDGET: usize = 24;
/// A search that needs less takes no room, so large ones never shut it out. The few hundred that may wait are bounded by their number.
const SMALL_BYTES: usize = 1 << 20;
/// Under a millisecond of work.
pub(super) const ROWS_BETWEEN_CHECKS: usize = 1 << 13;

pub(super) type Part<'a> = (&'a Segment<KeywordFormat>, &'a FixedBitSet);
type Page<'a> = Vec<(SortKey<'a>, DocKey)>;
/// As [`Counted::groups`].
type PageGroups = Vec<Option<(Group, bool)>>;

impl Scoped<'_> {
    /// Whether the keyword index holds an unsealed document that passes, even one that another index lacks.
    pub fn any_passes(
        &self,
        view: View,
        filter: &Filter,
        stop: &dyn Fn() -> bool,
    ) -> Result<bool, ReadError> {
        self.with_view(view, |reader| Ok(reader.any_passes(filter, stop)?))
    }

    /// The same for each of `entries` alone, and for each value of those that are lists.
    pub fn each_passes(
        &self,
        view: View,
        entries: &Filter,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<bool>, ReadError> {
        self.with_view(view, |reader| {
            let mut verdicts = Vec::new();
            for entry @ (_, condition) in &entries.0 {
                let mut alone = Filter(vec![entry.clone()]);
                let Condition::AnyOf(values) = condition else {
                    verdicts.push(reader.any_passes(&alone, stop)?);
                    continue;
                };
                for value in values {
                    alone.0[0].1 = Condition::AnyOf(vec![value.clone()]);
                    verdicts.push(reader.any_passes(&alone, stop)?);
                }
            }
            Ok(verdicts)
        })
    }

    pub fn list_groups(
        &self,
        request: &ListGroups,
        stop: &dyn Fn() -> bool,
    ) -> Result<ListedGroups, ReadError> {
        check_sizes(&request.selection)?;
        self.with_view(request.selection.view, |reader| {
            let selected = reader.select(&request.selection, stop)?;
            let (parts, lot) = (parts(reader, &selected.rows), self.lot());
            let _room =
                self.room(request.grouping.fields.iter().map(|it| field_bytes(&parts, it, lot)).sum(), stop)?;
            let (mut groups, mut members) = (BTreeSet::new(), 0);
            each_group(&parts, &request.grouping, lot, stop, |_, _, group| {
                members += 1;
                let is_full = groups.len() == request.most as usize;
                let is_wanted = Some(group) > request.after && !(is_full && Some(&group) > groups.last());
                if is_wanted && groups.insert(group) && is_full {
                    groups.pop_last();
                }
            })?;
            Ok(ListedGroups { groups: groups.into_iter().collect(), members })
        })
    }

    pub fn count(&self, request: &Count, stop: &dyn Fn() -> bool) -> Result<Counted, ReadError> {
        check_sizes(&request.selection)?;
        self.with_view(request.selection.view, |reader| {
            let selected = reader.select(&request.selection, stop)?;
            let parts = parts(reader, &selected.rows);
            let _room = self.room_to_order(&parts, request.page.as_ref(), &request.facets, stop)?;
            let facet = |wanted| facet(&parts, wanted, request.facet_bytes as usize, self.lot(), stop);
            let since = request.selection.since.as_ref();
            let page = request
                .page
                .as_ref()
                .map(|page| Order { page, keyword: request.selection.keyword.as_ref() })
                .map(|order| page_with_groups(reader, &parts, since, &order, self.lot(), stop));
            let (page, groups) = page.transpose()?.unwrap_or_default();
            let facets = request.facets.iter().map(facet).collect::<Result<_, _>>()?;
            let (total, gaps) = (selected.count() as u64, reader.oldest_gaps(request.gaps, stop)?);
            let collapse = request.page.as_ref().and_then(|page| page.collapse.as_ref());
            let needs_sum =
                !matches!(self.scope, Scope::Whole) && collapse.is_some_and(|it| it.only.is_none());
            let key_sum = tidemark_core::Since(if needs_sum { key_sum(&parts, stop)? } else { 0 });
            Ok(places(&page).map(|page| Counted {
                total,
                left_out: selected.left_out,
                facets,
                page,
                groups,
                gaps,
                key_sum,
            }))
        })?
    }
}

impl Scoped<'_> {
    /// The most values of one field, and the most groups, that a search has at hand.
    pub(super) fn lot(&self) -> usize {
        (self.config.ordering_bytes / LOTS_IN_BUDGET / GROUP_BYTES).max(1)
    }

    fn room_to_order(
        &self,
        parts: &[Part<'_>],
        page: Option<&PageWanted>,
        facets: &[FacetWanted],
        stop: &dyn Fn() -> bool,
    ) -> Result<Option<Room<'_>>, Halt> {
        let in_turn = |field| field_bytes(parts, field, self.lot());
        let page = page.map(|page| {
            let to_collapse = page.collapse.as_ref().map_or(0, |it| {
                let groups = groups_at_most(parts, &it.grouping).min(self.lot());
                it.grouping.fields.iter().map(|field| in_turn(field)).sum::<usize>() + groups * GROUP_BYTES
            });
            in_turn(&page.field) + to_collapse
        });
        self.room(facets.iter().map(|facet| in_turn(&facet.field)).chain(page).max().unwrap_or(0), stop)
    }

    fn room(&self, bytes: usize, stop: &dyn Fn() -> bool) -> Result<Option<Room<'_>>, Halt> {
        // However large a search is, it can run while no other large one does, and it leaves room for lesser ones.
        let most = self.config.ordering_bytes;
        let room = (bytes >= SMALL_BYTES)
            .then(|| self.orderings.take(self.stake, bytes.min(most / 4 * 3), most, stop));
        room.transpose()
    }
}

fn key_sum(parts: &[Part<'_>], stop: &dyn Fn() -> bool) -> Result<u64, Stopped> {
    let keys =
        parts.iter().flat_map(|(segment, rows)| rows.ones().map(|row| segment.catalog.key(row as u32)));
    keys.enumerate().try_fold(0_u64, |sum, (count, key)| {
        if count % ROWS_BETWEEN_CHECKS == 0 {
            check(stop)?;
        }
        Ok(sum.wrapping_add(u128::from_be_bytes(key.0) as u64))
    })
}

/// What it takes to order or count a field's values, a lot at a time.
fn field_bytes(parts: &[Part<'_>], field: &str, lot: usize) -> usize {
    let by_part = parts.iter().map(|(segment, rows)| {
        let fields = &segment.format.fields;
        fields.values_at_most(field, rows).min(lot) * ORDERED_VALUE_BYTES + fields.ordering_bytes(field)
    });
    by_part.max().unwrap_or(0)
}

/// Divides each part's rows, so that no more than `lot` values of any of the fields come at once. Gives the part's place too.
pub(super) fn lots<'a, 'r>(
    parts: &[(&'a Segment<KeywordFormat>, &'r FixedBitSet)],
    fields: Vec<&String>,
    lot: usize,
) -> impl Iterator<Item = (usize, &'a Segment<KeywordFormat>, Cow<'r, FixedBitSet>)> {
    parts.iter().enumerate().flat_map(move |(part, &(segment, rows))| {
        segment.format.fields.lots(&fields, rows, lot).map(move |rows| (part, segment, rows))
    })
}

fn check_sizes(Selection { keyword, further, since, .. }: &Selection) -> Result<(), ReadError> {
    let renewed = since.iter().flat_map(|since| &since.renewed.keyword);
    let mut stages = keyword.iter().chain(&further.keyword).chain(renewed);
    if stages.any(|stage| stage.statistics.frequencies.len() != stage.query.terms().len()) {
        return Err(ReadError::Invalid("the query's statistics have the wrong size".into()));
    }
    Ok(())
}

/// The segments that have selected rows.
fn parts<'a>(reader: &'a Reader<'_>, rows: &'a [FixedBitSet]) -> Vec<Part<'a>> {
    let segments = reader.keyword.snapshot.segments.iter().map(|segment| &**segment);
    segments.zip(rows).filter(|(_, rows)| !rows.is_clear()).collect()
}

fn facet(
    parts: &[Part<'_>],
    wanted: &FacetWanted,
    most_bytes: usize,
    lot: usize,
    stop: &dyn Fn() -> bool,
) -> Result<FacetPart, Stopped> {
    // `next` only ever falls, so each value that is left has been counted in every segment.
    let (mut counts, mut bytes, mut next) = (BTreeMap::<Cow<'_, str>, u64>::new(), 0, None::<Cow<'_, str>>);
    for (_, segment, rows) in lots(parts, vec![&wanted.field], lot) {
        let values = segment.format.fields.count_values(&wanted.field, &rows, &|| check(stop))?;
        for (value, count) in values.into_iter().skip_while(|(value, _)| **value < *wanted.from) {
            if next.as_ref().is_some_and(|next| value >= *next) {
                break;
            }
            let size = value.len() + VALUE_BYTES;
            *counts.entry(value).or_insert_with(|| {
                bytes += size;
                0
            }) += count;
            while let Some(last) = counts.last_entry()
                && bytes - (last.key().len() + VALUE_BYTES) > most_bytes
            {
                bytes -= last.key().len() + VALUE_BYTES;
                next = Some(last.remove_entry().0);
            }
        }
    }
    let values = counts.into_iter().map(|(value, count)| (value.into(), count));
    Ok(FacetPart { values: values.collect(), next: next.map(Into::into) })
}

fn places(page: &[(SortKey<'_>, DocKey)]) -> Result<Vec<SortPlace>, ReadError> {
    let (mut places, mut bytes) = (Vec::with_capacity(page.len()), 0);
    for (value, key) in page {
        let value = value.bytes();
        bytes += value.len();
        if bytes > MAX_VALUE_BYTES {
            return Err(ReadError::Invalid(format!(
                "the page's values of the `sort` field have over {MAX_VALUE_BYTES} bytes; lower `limit`"
            )));
        }
        places.push((value.into_owned(), *key));
    }
    Ok(places)
}

fn page_with_groups<'a>(
    reader: &Reader<'_>,
    parts: &[Part<'a>],
    since: Option<&Since>,
    order: &Order<'_>,
    lot: usize,
    stop: &dyn Fn() -> bool,
) -> Result<(Page<'a>, PageGroups), Stopped> {
    let wanted = order.page;
    let Some(collapse) = &wanted.collapse else { return Ok((page(parts, order, lot, stop)?, Vec::new())) };
    let since = since.filter(|since| since.renewed != Further::default());
    let new = since.map(|since| reader.new_since(since.commits, stop)).transpose()?;
    let mut best = Vec::new();
    for share in Shares::of(parts, collapse, lot, stop)?.rows(parts) {
        let segments = || parts.iter().map(|part| part.0);
        let share = Vec::from_iter(segments().zip(&share));
        let collapsed = Collapsed::of(&share, new.as_ref(), order, collapse, lot, stop)?;
        let page = page(&Vec::from_iter(segments().zip(&collapsed.rows)), order, lot, stop)?;
        let groups = collapsed.groups_of(page.iter().map(|place| place.1));
        best.extend(page.into_iter().zip(groups));
        best.sort();
        best.truncate(wanted.limit as usize);
    }
    Ok(best.into_iter().unzip())
}

fn page<'a>(
    parts: &[(&'a Segment<KeywordFormat>, &FixedBitSet)],
    order: &Order<'_>,
    lot: usize,
    stop: &dyn Fn() -> bool,
) -> Result<Page<'a>, Stopped> {
    let wanted = order.page;
    let (mut page, limit) = (Vec::new(), wanted.limit as usize);
    for (_, segment, rows) in lots(parts, vec![&wanted.field], lot) {
        let Ranks { keys, of_row } = order.ranks(segment, &rows, stop)?;
        // The first rank that is wanted, and the last key that was given if the previous page ended within it.
        let find = |value: &[u8]| keys.binary_search_by(|other| other.bytes().as_ref().cmp(value));
        let start = wanted.after.as_ref().map_or((0, None), |(value, key)| match find(value) {
            Ok(rank) => (rank as u32, Some(*key)),
            Err(rank) => (rank as u32, None),
        });
        let mut first = BinaryHeap::<(u32, _)>::new();
        for (count, row) in rows.ones().enumerate() {
            if count % ROWS_BETWEEN_CHECKS == 0 {
                check(stop)?;
            }
            let rank = of_row[row];
            if rank < start.0 || (first.len() == limit && first.peek().is_none_or(|last| rank > last.0)) {
                continue;
            }
            let key = segment.catalog.key(row as u32);
            if (rank, Some(key)) <= start {
                continue;
            }
            if first.len() < limit {
                first.push((rank, key));
            } else if let Some(mut last) = first.peek_mut().filter(|last| (rank, key) < **last) {
                *last = (rank, key);
            }
        }
        page.extend(
            first.into_sorted_vec().into_iter().map(|(rank, key)| (keys[rank as usize].clone(), key)),
        );
        page.sort();
        page.truncate(limit);
    }
    Ok(page)
}
