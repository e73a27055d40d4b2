//! A partition's share of a search's total, facets and sorted page.

use std::collections::{BTreeMap, BinaryHeap};

use fixedbitset::FixedBitSet;
use tidemark_fields::Ranks;
use tidemark_requests::{Count, Counted, FacetPart, FacetWanted, PageWanted, ReadError, SortPlace};
use tidemark_segment::Stopped;

use super::{Reader, check};
use crate::{Store, formats::KeywordFormat, segment::Segment};

/// What a facet's value takes besides its text.
const VALUE_BYTES: usize = 8;

type Part<'a> = (&'a Segment<KeywordFormat>, &'a FixedBitSet);

impl Store {
    pub fn count(&self, request: &Count, stop: &dyn Fn() -> bool) -> Result<Counted, ReadError> {
        let stage = request.selection.keyword.as_ref();
        if stage.is_some_and(|stage| stage.statistics.frequencies.len() != stage.query.terms().len()) {
            return Err(ReadError::Invalid("the query's statistics have the wrong size".into()));
        }
        self.with_view(request.selection.view, |reader| {
            let selected = reader.select(&request.selection, stop)?;
            let parts = parts(reader, &selected.rows);
            let facet = |wanted| facet(&parts, wanted, request.facet_bytes as usize, stop);
            let page = request.page.as_ref().map(|wanted| page(&parts, wanted, stop));
            Ok(Counted {
                total: selected.count() as u64,
                left_out: selected.left_out,
                facets: request.facets.iter().map(facet).collect::<Result<_, _>>()?,
                page: page.transpose()?.unwrap_or_default(),
                gaps: reader.oldest_gaps(request.gaps)?,
            })
        })
    }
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
    stop: &dyn Fn() -> bool,
) -> Result<FacetPart, Stopped> {
    // `next` only ever falls, so each value that is left has been counted in every segment.
    let (mut counts, mut bytes, mut next) = (BTreeMap::<String, u64>::new(), 0, None::<String>);
    for (segment, rows) in parts {
        let values = segment.format.fields.count_values(&wanted.field, rows, &|| check(stop))?;
        for (value, count) in values.into_iter().skip_while(|(value, _)| *value < wanted.from) {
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
    Ok(FacetPart { values: counts.into_iter().collect(), next })
}

fn page(parts: &[Part<'_>], wanted: &PageWanted, stop: &dyn Fn() -> bool) -> Result<Vec<SortPlace>, Stopped> {
    let (mut page, limit) = (Vec::new(), wanted.limit as usize);
    for (segment, rows) in parts {
        let Ranks { keys, of_row } =
            segment.format.fields.ranks(&wanted.field, wanted.is_descending, rows, &|| check(stop))?;
        // The first rank that is wanted, and the last key that was given if the previous page ended within it.
        let start = wanted.after.as_ref().map_or((0, None), |(value, key)| match keys.binary_search(value) {
            Ok(rank) => (rank as u32, Some(*key)),
            Err(rank) => (rank as u32, None),
        });
        let mut first = BinaryHeap::<(u32, _)>::new();
        for row in rows.ones() {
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
        page.extend(first.into_iter().map(|(rank, key)| (keys[rank as usize].clone(), key)));
        page.sort_unstable();
        page.truncate(limit);
    }
    Ok(page)
}
