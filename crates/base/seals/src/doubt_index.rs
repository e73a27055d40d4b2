//! Finds the filters for which a row may have a [value in doubt](Filter::may_match). A row with none is tried against few.

use std::collections::BTreeMap;

use serde_json::{Map, Value};
use tidemark_core::{Between, Condition, Filter, Scalar, likeness, spelling};

#[derive(Debug, Default)]
pub struct DoubtIndex(BTreeMap<String, OfField>);

/// The numbers of the filters that have a condition on one field.
#[derive(Debug, Default)]
struct OfField {
    /// By what a value looks like, and then by its own spelling.
    by_likeness: BTreeMap<String, BTreeMap<String, Vec<usize>>>,
    with_dates: Vec<usize>,
    with_numbers: Vec<usize>,
    with_ranges: Vec<usize>,
    /// Those with a date or a bound that is not written as it is seen. They are few, and any value is tried against them.
    with_disguises: Vec<usize>,
}

impl DoubtIndex {
    pub fn new<'a>(filters: impl Iterator<Item = (usize, &'a Filter)>) -> Self {
        let mut index = Self::default();
        for (number, filter) in filters {
            for (field, condition) in &filter.0 {
                index.0.entry(field.clone()).or_default().add(number, condition);
            }
        }
        index
    }

    /// In ascending order.
    pub fn candidates(&self, fields: &Map<String, Value>) -> Vec<usize> {
        let mut found = Vec::new();
        for (field, values) in fields {
            if let Some(of_field) = self.0.get(field) {
                Scalar::all_of(values).iter().for_each(|value| of_field.find(value, &mut found));
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}

impl OfField {
    fn add(&mut self, number: usize, condition: &Condition) {
        match condition {
            Condition::AnyOf(values) => {
                for spelled in values.iter().map(Scalar::spelled) {
                    let plain = likeness::plain(&spelled).into_owned();
                    for like in likeness::typed(&plain).map(|it| it.spelled()).into_iter().chain([plain]) {
                        self.by_likeness
                            .entry(like)
                            .or_default()
                            .entry(spelled.clone())
                            .or_default()
                            .push(number);
                    }
                }
                self.with_dates.extend(values.iter().any(Scalar::is_day).then_some(number));
                self.with_disguises.extend(values.iter().find_map(Scalar::date_as_seen).map(|_| number));
            }
            Condition::Range(low, high) => {
                self.with_ranges.push(number);
                let range = Between::new(low, high);
                self.with_disguises.extend(range.as_seen().map(|_| number));
                match range {
                    Between { numbers: Some(_), .. } => self.with_numbers.push(number),
                    Between { dates: Some(_), .. } => self.with_dates.push(number),
                    _ => {}
                }
            }
            Condition::Words(_) | Condition::Exists | Condition::Not(_) | Condition::Any(_) => {}
        }
    }

    fn find(&self, value: &Scalar, found: &mut Vec<usize>) {
        let spelled = value.spelled();
        let alike = likeness::plain_parts(&spelled).filter_map(|part| self.by_likeness.get(&*part));
        found.extend(
            alike.flatten().filter(|(wanted, _)| **wanted != spelled).flat_map(|(_, filters)| filters),
        );
        found.extend(&self.with_disguises);
        if likeness::as_seen(&spelled).is_some() {
            found.extend(&self.with_ranges);
        }
        let is_plain_date = spelling::day(&spelled).is_some() && !spelling::has_other_time(&spelled);
        if !is_plain_date && spelled.contains(char::is_numeric) {
            found.extend(&self.with_dates);
            if !spelling::is_numeral(&spelled) {
                found.extend(&self.with_numbers);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use serde_json::json;

    use super::*;

    #[test]
    fn the_index_finds_every_doubt_and_nothing_for_a_plain_value() {
        let values = r#"["24-cv-7", "24-CV-7", "24–cv–7", "24-cv-7, 24-cv-8", 2019, "2019", "2,019", "2019.0", 1.5, "1.50",
            "007", 7, true, "TRUE", "2019-12", "2019-12-31", "2019-12-15", "2019-12-31T10:15:00Z", "2019-12-31 3:15 PM",
            "\u200e2019-12-31", "4/2/1950", 20190402, "Lynch", "lynch; Stahl", "", "1250 USD", "\u200bSelya", "２０１９", "Sel\u00adya", ["x", "24-Cv-7"]]"#;
        let values: Vec<Value> = serde_json::from_str(values).unwrap();
        let ends = values.iter().flat_map(Scalar::all_of);
        let bounds = ends.flat_map(|end| [Bound::Included(end.clone()), Bound::Excluded(end)]);
        let bounds = Vec::from_iter(bounds.chain([Bound::Unbounded]));
        let ranges = bounds
            .iter()
            .flat_map(|low| bounds.iter().map(|high| Condition::Range(low.clone(), high.clone())));
        let lists = values.iter().map(|value| Condition::AnyOf(Scalar::all_of(value)));
        let filters = Vec::from_iter(lists.chain(ranges).map(|it| Filter(vec![("f".into(), it)])));
        let index = DoubtIndex::new(filters.iter().enumerate());
        let fields = |value: &Value| Filter::read_fields(&json!({"f": value}).to_string());
        let mut doubts = 0;
        for fields in values.iter().map(fields) {
            let candidates = index.candidates(&fields);
            for (number, filter) in filters.iter().enumerate() {
                if filter.may_match(&fields) && !filter.matches(&fields) {
                    assert!(candidates.binary_search(&number).is_ok(), "{fields:?} {filter:?}");
                    doubts += 1;
                }
            }
        }
        assert!(doubts > 1000, "{doubts}");
        for plain in [json!("2019-12-31"), json!("Lynch")] {
            let mut candidates = index.candidates(&fields(&plain));
            candidates.retain(|it| !index.0["f"].with_disguises.contains(it));
            assert_eq!(candidates, [0usize; 0]);
        }
    }
}
