//! The index of a field's words finds what reading every value finds.

use std::{cell::Cell, collections::BTreeSet, ops::Bound};

use proptest::prelude::*;
use tidemark_core::{Condition, Filter, Scalar};
use tidemark_fields::FieldsSegment;
use tidemark_segment::{SectionWriter, Sections, Stopped};
use tidemark_text::{Query, Syntax};

const WORDS: &[&str] = &["Roe", "Rowe", "v.", "Wade", "Co.", "Company", "410", "U.S.", "113", "&", "and"];
const QUERIES: &[&str] = &[
    "roe",
    "roe wade",
    "roe AND wade",
    "ro! NOT wade",
    "roe NOT \"roe v. wade\"",
    "\"Roe Company v. Wade\"",
    "\"roe and wade\"",
    "410 U.S. 113",
    "(roe OR 113) /2 wa!",
    "absent",
];

proptest! {
    #[test]
    fn a_row_is_found_if_one_of_its_values_matches(
        rows in prop::collection::vec(
            prop::collection::vec(prop::collection::vec(prop::sample::select(WORDS), 0..5), 0..3),
            1..60,
        ),
        most_values in 1..3_usize,
    ) {
        let rows = Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.iter().take(most_values).map(|it| it.join(" ")))));
        let json = Vec::from_iter(rows.iter().map(|row| serde_json::json!({"title": row}).to_string()));
        let segment = built(&json);
        for text in QUERIES {
            let query = Query::parse(text, Syntax::Legal).unwrap();
            let found = segment.matcher(&Filter(vec![("title".into(), Condition::Words((*text).into()))]), &|| false).unwrap().rows();
            let listed = segment.words("title", &|| Ok(())).unwrap().map(|words| {
                let values = words.matching(&query, &|| Ok(())).unwrap();
                BTreeSet::from_iter(values.into_iter().flat_map(|value| words.rows(value)).map(|row| row as usize))
            });
            prop_assert_eq!(listed.unwrap_or_default(), found.ones().collect::<BTreeSet<_>>());
            let expected = (0..rows.len()).filter(|&row| rows[row].iter().any(|value| query.matches(value)));
            prop_assert_eq!(Vec::from_iter(found.ones()), Vec::from_iter(expected), "{}", text);
        }
    }
}

#[test]
fn each_kind_of_condition_that_goes_through_values_can_be_stopped_part_way() {
    let json = Vec::from_iter((0..50_000).map(|row| {
        serde_json::json!({"title": format!("Roe v. Wade {row}"), "amount": row.to_string()}).to_string()
    }));
    let segment = built(&json);
    let on = |field: &str, condition| Filter(vec![(field.into(), condition)]);
    let words = on("title", Condition::Words("\"roe v. wade\"".into()));
    let range = on("amount", Condition::Range(Bound::Included(Scalar::Integer(7)), Bound::Unbounded));
    let repeats = on("$any", Condition::Any(vec![on("title", Condition::Exists); 100]));
    for filter in [words, range.clone(), on("$any", Condition::Any(vec![range])), repeats] {
        let asked = Cell::new(0);
        let stop = || asked.replace(asked.get() + 1) >= 10;
        assert!(segment.matcher(&filter, &stop).is_err(), "{filter:?}");
        assert_eq!(asked.get(), 11, "{filter:?}");
    }
}

#[test]
fn searches_that_each_stop_at_once_make_a_fields_indexes_between_them() {
    let json = Vec::from_iter((0..50_000).map(|row| format!(r#"{{"title": " Roe v. Wade {row}"}}"#)));
    let segment = built(&json);
    let tries = (0..10_000).take_while(|_| segment.words("title", &|| Err(Stopped)).is_err()).count();
    assert!((10..1000).contains(&tries), "{tries} for its words");
    let words = segment.words("title", &|| Err(Stopped)).unwrap().unwrap();
    assert!(words.list("wade").iter().copied().eq(0..50_000));
    assert_eq!(words.value(words.list("49999")[0]), "Roe v. Wade 49999");

    let filter =
        Filter(vec![("title".into(), Condition::AnyOf(vec![Scalar::Text("Roe v. Wade 777".into())]))]);
    let attempt = || {
        let is_late = Cell::new(false);
        segment.matcher(&filter, &|| is_late.replace(true)).map(|it| Vec::from_iter(it.rows().ones()))
    };
    let tries = (0..10_000).take_while(|_| attempt().is_err()).count();
    assert!((10..1000).contains(&tries), "{tries} for its shapes");
    assert_eq!(attempt(), Ok(vec![777]));
}

#[test]
fn a_sort_of_few_long_values_can_be_stopped_throughout() {
    let value = |row: usize| format!("{}{:03}", "x".repeat(60_000), row * 7 % 200);
    let segment = built(&Vec::from_iter((0..200).map(|row| format!(r#"{{"f": "{}"}}"#, value(row)))));
    let (rows, asked) = (FromIterator::from_iter(0..200), Cell::new(0));
    let stop = || {
        asked.set(asked.get() + 1);
        Ok(())
    };
    let ranks = segment.ranks("f", false, &rows, &stop).unwrap();
    assert!(ranks.of_row.into_iter().eq((0..200).map(|row| row * 7 % 200)));
    assert!(asked.get() > 100, "it asked {} times", asked.get());
}

fn built(json: &[String]) -> FieldsSegment {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    FieldsSegment::build(json.iter().map(String::as_str), &mut out).unwrap();
    out.finish().unwrap();
    FieldsSegment::open(&Sections::open(file.into()).unwrap()).unwrap()
}
