//! What a search asks about all its matches, and the merging of partitions' facets.

use std::{cmp::Reverse, collections::BTreeMap};

use tidemark_api::{ApiError, CollapseBy, Direction, Ranking, SearchRequest};
use tidemark_core::{
    Commits,
    limits::{MAX_FIELDS_BYTES, MAX_VALUE_BYTES},
};
use tidemark_wire::shard::{FacetPart, Grouping, PageWanted, SortPlace};

use super::legal::Reading;
use crate::error::check_at_most;

/// Each is a pass over the matches.
const MAX_FACETS: usize = 16;
const MAX_FACET_VALUES: usize = 1000;

#[derive(Clone)]
pub struct Exhaustive {
    pub total: bool,
    pub folded: bool,
    /// Distinct.
    pub facets: Option<Vec<String>>,
    pub sort: Option<(String, Direction)>,
    /// Only what is new since these commits is counted and listed.
    pub since: Option<Commits>,
    /// The last hit of the previous sorted page.
    pub after: Option<SortPlace>,
    /// What is counted, if that is not what is ranked: a list that began with no count goes on as it began.
    pub counted: Option<Reading>,
}

pub fn fields_to_collapse(collapse: CollapseBy) -> Result<Vec<String>, ApiError> {
    let fields = collapse.into_fields();
    if fields.is_empty() {
        return Err(ApiError::invalid(r#"`collapse` must name a field, as in ["docket", "court"]"#));
    }
    check_at_most("`collapse`", fields.len(), Grouping::MOST_FIELDS, "fields")?;
    check_at_most("`collapse`", fields.iter().map(String::len).sum(), MAX_FIELDS_BYTES, "bytes")?;
    Ok(fields)
}

impl Exhaustive {
    /// Nothing, if the request asks for no total, facet or order. A search that `lists_by_filter`, or has `since`, always
    /// has an order.
    pub fn take_from(
        request: &mut SearchRequest,
        lists_by_filter: bool,
    ) -> Result<Option<Box<Self>>, ApiError> {
        let since = request.since.map(|since| since.0);
        if request.folded && request.collapse.is_none() {
            return Err(ApiError::invalid("`folded` needs `collapse`"));
        }
        if lists_by_filter || since.is_some() {
            let is_ranked =
                request.cites.is_some() || (!lists_by_filter && request.ranking == Some(Ranking::Legal));
            let order = if is_ranked { PageWanted::BEST_FIRST } else { PageWanted::ORDER_OF_IDS };
            request.sort.get_or_insert_with(|| [(order.into(), Direction::Asc)].into());
        }
        if !request.total && !request.folded && request.facets.is_none() && request.sort.is_none() {
            return Ok(None);
        }
        let mut facets = request.facets.take();
        if let Some(fields) = &mut facets {
            check_at_most("`facets`", fields.len(), MAX_FACETS, "fields")?;
            fields.sort_unstable();
            fields.dedup();
        }
        if request.sort.as_ref().is_some_and(|fields| fields.len() != 1) {
            return Err(ApiError::invalid(r#"`sort` must name exactly one field, as in {"filed": "desc"}"#));
        }
        let sort = request.sort.take().and_then(|mut fields| fields.pop_first());
        let SearchRequest { total, folded, .. } = *request;
        Ok(Some(Box::new(Self { total, folded, facets, sort, since, after: None, counted: None })))
    }
}

/// The commonest values of a field.
///
/// A value that is rare in each partition may be the commonest of all, so partitions send every value. They send
/// them a run at a time, in the order of bytes, which bounds the size of a reply.
#[derive(Default)]
pub struct Commonest {
    /// Of values that are equally common, the first by bytes are kept. The list ends with the value that takes it past
    /// [`MAX_VALUE_BYTES`]. If that one keeps its place, the facet is too large; if not, no later one has a place either.
    values: Vec<(Reverse<u64>, String)>,
    pub has_more: bool,
}

impl Commonest {
    /// Takes one run from each partition, all from the same value. Returns where the next runs must begin, if any.
    pub fn add(&mut self, runs: Vec<FacetPart>) -> Option<String> {
        let next = runs.iter().filter_map(|run| run.next.clone()).min();
        let is_whole = |(value, _): &(String, u64)| next.as_ref().is_none_or(|next| value < next);
        let mut counts = BTreeMap::<String, u64>::new();
        for (value, count) in runs.into_iter().flat_map(|run| run.values).filter(is_whole) {
            *counts.entry(value).or_default() += count;
        }
        self.values.extend(counts.into_iter().map(|(value, count)| (Reverse(count), value)));
        if self.values.len() > MAX_FACET_VALUES {
            self.values.select_nth_unstable(MAX_FACET_VALUES);
            self.values.truncate(MAX_FACET_VALUES);
            self.has_more = true;
        }
        if self.bytes() > MAX_VALUE_BYTES {
            self.values.sort_unstable();
            let mut bytes = 0;
            self.values.retain(|(_, value)| {
                let has_room = bytes <= MAX_VALUE_BYTES;
                bytes += value.len();
                has_room
            });
        }
        next
    }

    pub fn bytes(&self) -> usize {
        self.values.iter().map(|(_, value)| value.len()).sum()
    }

    pub fn into_counts(self) -> BTreeMap<String, u64> {
        self.values.into_iter().map(|(Reverse(count), value)| (value, count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_counted_once_however_the_runs_end() {
        let partition = |step: usize| -> Vec<(String, u64)> {
            (0..3000).step_by(step).map(|value| (format!("{value:04}"), 1)).collect()
        };
        let (partitions, mut commonest) = ([1, 2, 3].map(partition), Commonest::default());
        let mut from = Some(String::new());
        while let Some(first) = from {
            let runs = partitions.iter().map(|values| {
                let mut rest = values.iter().filter(|(value, _)| *value >= first).cloned();
                FacetPart { values: rest.by_ref().take(70).collect(), next: rest.next().map(|next| next.0) }
            });
            from = commonest.add(runs.collect());
        }
        assert!(commonest.has_more);
        // The 500 multiples of six, and the first 500 of the values that two partitions have.
        let count = |value: u64| 1 + u64::from(value.is_multiple_of(2)) + u64::from(value.is_multiple_of(3));
        let expected = (0..3000).filter(|&value| count(value) == 3 || (count(value) == 2 && value < 1000));
        let expected = BTreeMap::from_iter(expected.map(|value| (format!("{value:04}"), count(value))));
        assert_eq!(commonest.into_counts(), expected);
    }
}
