//! The index of a field's words finds what reading every value finds.

use std::{cell::Cell, collections::BTreeSet, ops::Bound};

use proptest::prelude::*;
use tidemark_core::{Condition, Filter, Scalar};
use tidemark_fields::FieldsSegment;
use tidemark_segment::{SectionWriter, Sections};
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
            let listed = segment.words("title").map(|words| {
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

fn built(json: &[String]) -> FieldsSegment {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    FieldsSegment::build(json.iter().map(String::as_str), &mut out).unwrap();
    out.finish().unwrap();
    FieldsSegment::open(&Sections::open(file.into()).unwrap()).unwrap()
}
