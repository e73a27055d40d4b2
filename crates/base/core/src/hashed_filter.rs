//! A filter that may be kept after an erasure. Like a tombstone's id, its values can be confirmed but not read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{Condition, Filter, Scalar, spelling::DAY_BYTES};

/// Of a field's name and one spelled value. Part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueHash([u8; 16]);

impl ValueHash {
    pub(crate) fn of(field: &str, spelled: &str) -> Self {
        let hash = blake3::keyed_hash(blake3::hash(field.as_bytes()).as_bytes(), spelled.as_bytes());
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// A day's own hash stands for its times too, and those may lie outside a range that the day is in. No spelled value
    /// begins with a space.
    fn of_bare_day(field: &str, day: &str) -> Self {
        Self::of(field, &format!(" {day}"))
    }

    /// Every value by which a filter finds these fields.
    pub fn all_of(fields: &Map<String, Value>) -> BTreeSet<Self> {
        let mut hashes = BTreeSet::new();
        for (field, values) in fields {
            for value in Scalar::all_of(values) {
                let spelled = value.spelled();
                let day = spelled.get(..DAY_BYTES).filter(|day| Scalar::Text((*day).into()).names(&value));
                hashes.extend(day.into_iter().chain([&*spelled]).map(|name| Self::of(field, name)));
                hashes.extend(value.is_day().then(|| Self::of_bare_day(field, &spelled)));
            }
        }
        hashes
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HashedFilter {
    /// One for each condition that lists values.
    lists: Vec<Vec<ValueHash>>,
    /// A hash has no order, so these stay in clear.
    ranges: Filter,
}

impl HashedFilter {
    pub fn of(filter: &Filter) -> Self {
        let (mut lists, mut ranges) = (Vec::new(), Filter::default());
        for (field, condition) in &filter.0 {
            match condition {
                Condition::AnyOf(values) => {
                    lists.push(values.iter().map(|value| ValueHash::of(field, &value.spelled())).collect())
                }
                _ => ranges.0.push((field.clone(), condition.clone())),
            }
        }
        Self { lists, ranges }
    }

    pub fn lists(&self) -> &[Vec<ValueHash>] {
        &self.lists
    }

    pub fn ranges(&self) -> &Filter {
        &self.ranges
    }

    /// `hashes` are those of `fields`.
    pub fn matches(&self, fields: &Map<String, Value>, hashes: &BTreeSet<ValueHash>) -> bool {
        self.lists.iter().all(|list| list.iter().any(|hash| hashes.contains(hash)))
            && self.ranges.matches(fields)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use serde_json::json;

    use super::*;

    #[test]
    fn it_matches_what_its_filter_matches() {
        let values = json!([
            "26-77",
            " 26-77 ",
            2019,
            "2019",
            2019.0,
            1.5,
            "1.50",
            true,
            "true",
            "2019-12-31",
            "2019-12-31T10:15:00Z",
            "24-cv-1138",
            "24-cv-11381",
            "§§§§§§",
            ["x", "26-77"],
            []
        ]);
        let values = values.as_array().unwrap();
        let from_2010 = Condition::Range(Bound::Included(Scalar::Integer(2010)), Bound::Unbounded);
        let court = ("court".to_owned(), Condition::AnyOf(vec![Scalar::Text("ca1".into())]));
        for condition in values.iter().map(|value| Condition::AnyOf(Scalar::all_of(value))).chain([from_2010])
        {
            let filter = Filter(vec![court.clone(), ("docket".into(), condition)]);
            for (docket, court) in values.iter().flat_map(|docket| [(docket, "ca1"), (docket, "ca2")]) {
                let fields = json!({"docket": docket, "court": court, "other": ["26-77", "ca1"]});
                let fields = fields.as_object().unwrap();
                let found = HashedFilter::of(&filter).matches(fields, &ValueHash::all_of(fields));
                assert_eq!(found, filter.matches(fields), "{fields:?} {filter:?}");
            }
        }
    }
}
