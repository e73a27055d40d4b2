//! Tests fields against all the seal rules, in time that does not grow with the number of sealed dockets.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use tidemark_core::{Commit, Condition, Filter, Scalar};
use tidemark_wire::seals::{FilterSeals, PastSeal, RuleBook, RuleId};

/// A filter's day also finds the times on that day, which begin with it.
const DAY_BYTES: usize = "2010-01-31".len();

/// The rules, indexed by value. The index only picks the rules to try: each filter decides for itself.
#[derive(Debug, Default)]
pub struct Screen {
    book: RuleBook,
    /// Of the same edition.
    pub past_seals: Vec<PastSeal>,
    pub imported: BTreeSet<RuleId>,
    pub restored: BTreeMap<RuleId, Commit>,
    /// By field and spelled value. A rule is listed under all the values of one of its conditions.
    by_value: BTreeMap<String, BTreeMap<String, Vec<RuleId>>>,
    /// Those that have only ranges.
    others: Vec<RuleId>,
    /// Those that an earlier release may have made of a long whole number, of which it kept only the nearest double.
    rounded: Vec<RuleId>,
}

impl Screen {
    pub fn new(FilterSeals { book, past, imported, restored }: FilterSeals) -> Self {
        let mut screen = Self::default();
        for (&id, rule) in &book.rules {
            if rule.filter.0.iter().flat_map(|(_, condition)| condition.scalars()).any(Scalar::may_be_rounded)
            {
                screen.rounded.push(id);
            }
            let lists = rule.filter.0.iter().filter_map(|(field, condition)| match condition {
                Condition::AnyOf(values) => Some((field, Vec::from_iter(values.iter().map(Scalar::spelled)))),
                Condition::Range(..) => None,
            });
            // Of a court and a docket, the docket is shared with fewer rules.
            let rarest = lists.min_by_key(|(field, values)| {
                values.iter().map(|value| screen.listed(field, value).len()).sum::<usize>()
            });
            let Some((field, values)) = rarest else {
                screen.others.push(id);
                continue;
            };
            let by_value = screen.by_value.entry(field.clone()).or_default();
            values.into_iter().for_each(|value| by_value.entry(value).or_default().push(id));
        }
        Self { book, past_seals: past, imported, restored, ..screen }
    }

    fn listed(&self, field: &str, value: &str) -> &[RuleId] {
        self.by_value.get(field).and_then(|values| values.get(value)).map_or(&[], Vec::as_slice)
    }

    /// Whether any rule matches a document's fields, which are a JSON object.
    pub fn seals(&self, fields: &str) -> bool {
        !self.matching(fields).is_empty()
    }

    /// The rules that match. One may be listed twice.
    pub fn matching(&self, fields: &str) -> Vec<RuleId> {
        if self.book.rules.is_empty() {
            return Vec::new();
        }
        let filter = |id: &RuleId| &self.book.rules[id].filter;
        let rounded = self.rounded.iter();
        let rounded =
            rounded.filter(|id| filter(id).matches(&serde_json::from_str(fields).unwrap_or_default()));
        let fields = Filter::read_fields(fields);
        let mut candidates = self.others.clone();
        for (field, value) in fields.iter().filter(|(field, _)| self.by_value.contains_key(*field)) {
            for value in Scalar::all_of(value).iter().map(Scalar::spelled) {
                let day = value.get(..DAY_BYTES).filter(|day| *day != value);
                candidates.extend([&*value].into_iter().chain(day).flat_map(|key| self.listed(field, key)));
            }
        }
        candidates.sort_unstable();
        candidates.dedup();
        candidates.retain(|id| filter(id).matches(&fields));
        candidates.extend(rounded);
        candidates
    }
}

impl Deref for Screen {
    type Target = RuleBook;

    fn deref(&self) -> &RuleBook {
        &self.book
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Bound, sync::Arc};

    use serde_json::json;
    use tidemark_core::Timestamp;
    use tidemark_wire::seals::Rule;

    use super::*;

    fn screen_of(rules: BTreeMap<RuleId, Rule>) -> Screen {
        Screen::new(FilterSeals { book: RuleBook { rules, ..RuleBook::default() }, ..FilterSeals::default() })
    }

    #[test]
    fn the_index_finds_what_trying_every_rule_finds() {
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
            "2019-12-31 and more",
            "§§§§§§",
            ["x", "26-77"],
            []
        ]);
        let values = values.as_array().unwrap();
        let from_2010 = Condition::Range(Bound::Included(Scalar::Integer(2010)), Bound::Unbounded);
        let conditions =
            values.iter().map(|value| Condition::AnyOf(Scalar::all_of(value))).chain([from_2010]);
        let court = ("court".to_owned(), Condition::AnyOf(vec![Scalar::Text("ca1".into())]));
        let filters: Vec<_> = conditions
            .map(|condition| ("docket".to_owned(), condition))
            .flat_map(|docket| [Filter(vec![docket.clone()]), Filter(vec![court.clone(), docket])])
            .collect();
        let mut sealed = 0;
        for filters in (1..=4).flat_map(|size| filters.windows(size)) {
            let rule = |filter: &Filter| Rule {
                filter: Arc::new(filter.clone()),
                created: Timestamp(0),
                swept: true,
            };
            let rules = filters.iter().map(|filter| (RuleId::of(filter), rule(filter))).collect();
            let screen = screen_of(rules);
            for (docket, court) in values.iter().flat_map(|docket| [(docket, "ca1"), (docket, "ca2")]) {
                let fields = json!({"docket": docket, "court": court}).to_string();
                let expected = filters.iter().any(|filter| filter.matches_json(&fields));
                assert_eq!(screen.seals(&fields), expected, "{fields} {filters:?}");
                sealed += usize::from(expected);
            }
        }
        assert!(sealed > 100);
    }

    #[test]
    fn an_earlier_releases_rule_on_a_long_number_still_seals_it() {
        let seals = |wanted: Scalar, case: &str| {
            let filter = Arc::new(Filter(vec![("case".into(), Condition::AnyOf(vec![wanted]))]));
            let rules = [(RuleId::of(&filter), Rule { filter, created: Timestamp(0), swept: true })].into();
            screen_of(rules).seals(&format!(r#"{{"case": {case}}}"#))
        };
        let (case, neighbour) = ("9400111899223197428490", "9400111899223197428491");
        assert!(seals(Scalar::Float(case.parse().unwrap()), case));
        assert!(seals(Scalar::Text(case.into()), case) && !seals(Scalar::Text(case.into()), neighbour));
    }
}
