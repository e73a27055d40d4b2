//! Finds the filters that may match a row, in time that hardly grows with their number.
//!
//! Each filter is listed under one of its conditions, as intervals. A single value is an interval of one point. The index
//! only picks the filters to try: each filter decides for itself.

use std::{cell::LazyCell, collections::BTreeMap, ops::RangeInclusive};

use serde_json::{Map, Value};
use tidemark_core::{Condition, Filter, Point, Scalar};

#[derive(Debug, Default)]
pub struct FilterIndex {
    by_field: BTreeMap<String, Vec<Interval>>,
}

/// A field's intervals are sorted by their starts. The middle one of any slice is the root of a tree over that slice.
#[derive(Debug)]
struct Interval {
    span: RangeInclusive<Point>,
    /// The highest end in the tree of which it is the root.
    reach: Point,
    filter: usize,
}

impl FilterIndex {
    /// Takes each filter with the number by which [`Self::candidates`] is to name it.
    pub fn new<'a>(filters: impl Iterator<Item = (usize, &'a Filter)> + Clone) -> Self {
        let crowding = LazyCell::new(|| Crowding::of(filters.clone().map(|(_, filter)| filter)));
        let mut by_field = BTreeMap::<String, Vec<Interval>>::new();
        for (number, filter) in filters.clone() {
            // Of a court and a docket, the docket is shared with fewer filters.
            let rarest = match &filter.0[..] {
                [only] => Some(only),
                all => all.iter().min_by_key(|(field, condition)| crowding.overlaps(field, condition)),
            };
            if let Some((field, condition)) = rarest {
                let spans = condition.spans().into_iter();
                let intervals =
                    spans.map(|span| Interval { reach: span.end().clone(), span, filter: number });
                by_field.entry(field.clone()).or_default().extend(intervals);
            }
        }
        for intervals in by_field.values_mut() {
            intervals.sort_unstable_by(|a, b| a.span.start().cmp(b.span.start()));
            note_reaches(intervals);
        }
        Self { by_field }
    }

    /// The filters that may match, in ascending order.
    pub fn candidates(&self, fields: &Map<String, Value>) -> Vec<usize> {
        let mut found = Vec::new();
        for (field, values) in fields {
            let Some(intervals) = self.by_field.get(field) else { continue };
            for point in Scalar::all_of(values).iter().flat_map(Scalar::points) {
                find(intervals, &point, &mut found);
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}

/// Returns the root's reach.
fn note_reaches(intervals: &mut [Interval]) -> Option<&Point> {
    let (before, rest) = intervals.split_at_mut(intervals.len() / 2);
    let (root, after) = rest.split_first_mut()?;
    if let Some(reach) = note_reaches(before).max(note_reaches(after)).filter(|reach| **reach > root.reach) {
        root.reach = reach.clone();
    }
    Some(&root.reach)
}

fn find(intervals: &[Interval], point: &Point, found: &mut Vec<usize>) {
    let (before, rest) = intervals.split_at(intervals.len() / 2);
    let Some((root, after)) = rest.split_first().filter(|(root, _)| *point <= root.reach) else { return };
    find(before, point, found);
    if root.span.start() <= point {
        found.extend((point <= root.span.end()).then_some(root.filter));
        find(after, point, found);
    }
}

/// For each field, the sorted starts and the sorted ends of all the conditions on it.
struct Crowding<'a>(BTreeMap<&'a str, [Vec<Point>; 2]>);

impl<'a> Crowding<'a> {
    fn of(filters: impl Iterator<Item = &'a Filter>) -> Self {
        let mut by_field = BTreeMap::<&str, [Vec<Point>; 2]>::new();
        for (field, condition) in filters.flat_map(|filter| &filter.0) {
            let [starts, ends] = by_field.entry(field).or_default();
            for (start, end) in condition.spans().into_iter().map(RangeInclusive::into_inner) {
                starts.push(start);
                ends.push(end);
            }
        }
        by_field.values_mut().flatten().for_each(|points| points.sort_unstable());
        Self(by_field)
    }

    /// How many intervals overlap those of the condition.
    fn overlaps(&self, field: &str, condition: &Condition) -> usize {
        let [starts, ends] = &self.0[field];
        let count = |span: RangeInclusive<Point>| {
            starts.partition_point(|start| start <= span.end())
                - ends.partition_point(|end| end < span.start())
        };
        condition.spans().into_iter().map(count).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use serde_json::json;

    use super::*;

    fn in_court(field: &str, condition: Condition) -> Filter {
        let court = Condition::AnyOf(vec![Scalar::Text("ca1".into())]);
        Filter(vec![("court".into(), court), (field.into(), condition)])
    }

    #[test]
    fn the_index_finds_what_trying_every_filter_finds() {
        let values = r#"["26-77", " 26-77 ", "26", "27", 2019, "2019", 2019.0, 1.5, "1.50", -3, "-2.5", 0, -0.0, true,
            false, "true", "2019-12", "2019-12-31", "2019-12-31T10:15:00Z", "2019-12-31T23:15:00-08:00",
            "2020-01-01T01:00:00Z", "2019-12-31 and more", "0000-01-01T00:00:00Z", "9999-12-30T00:00:00Z", "§§§§§§",
            "Lynch", "", "9400111899223197428490", "9400111899223197428491", 1e300, ["x", "26-77"], []]"#;
        let values: Vec<Value> = serde_json::from_str(values).unwrap();
        let ends = values.iter().flat_map(Scalar::all_of);
        let bounds = ends.flat_map(|end| [Bound::Included(end.clone()), Bound::Excluded(end)]);
        let bounds = Vec::from_iter(bounds.chain([Bound::Unbounded]));
        let ranges = bounds
            .iter()
            .flat_map(|low| bounds.iter().map(|high| Condition::Range(low.clone(), high.clone())));
        let lists = values.iter().map(|value| Condition::AnyOf(Scalar::all_of(value)));
        let alone = |condition| Filter(vec![("docket".into(), condition)]);
        let filters = lists.chain(ranges).flat_map(|it| [alone(it.clone()), in_court("docket", it)]);
        let filters = Vec::from_iter(filters);
        let index = FilterIndex::new(filters.iter().enumerate());
        let mut matches = 0;
        for value in &values {
            let fields = Filter::read_fields(&json!({"docket": value, "court": "ca1"}).to_string());
            let candidates = index.candidates(&fields);
            for (number, filter) in filters.iter().enumerate().filter(|(_, it)| it.matches(&fields)) {
                assert!(candidates.binary_search(&number).is_ok(), "{value} {filter:?}");
                matches += 1;
            }
        }
        assert!(matches > 5000, "{matches}");
    }

    #[test]
    fn of_ten_thousand_ranges_a_row_is_tried_against_its_own_alone() {
        let kinds: [fn(usize) -> Value; 4] = [
            |n| json!(n),
            |n| json!(n.to_string()),
            |n| json!(format!("district-court-cv-{n:06}")),
            |n| json!(format!("{}-{:02}-{:02}", 1900 + n / 336, 1 + n / 28 % 12, 1 + n % 28)),
        ];
        for value in kinds {
            let bound = |n| Bound::Included(Scalar::all_of(&value(n)).remove(0));
            let filter = |n: usize| in_court("field", Condition::Range(bound(3 * n), bound(3 * n + 2)));
            let filters = Vec::from_iter((0..10_000).map(filter));
            let index = FilterIndex::new(filters.iter().enumerate());
            for number in [0, 700, 9999] {
                let fields = json!({"court": "ca1", "field": value(3 * number + 1)});
                assert_eq!(index.candidates(fields.as_object().unwrap()), [number], "{fields}");
            }
        }
    }
}
