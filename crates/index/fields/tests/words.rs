//! The index of a field's words finds what reading every value finds.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tidemark_core::{Condition, Filter};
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
        let mut file = Vec::new();
        let mut out = SectionWriter::new(&mut file);
        FieldsSegment::build(json.iter().map(String::as_str), &mut out).unwrap();
        out.finish().unwrap();
        let segment = FieldsSegment::open(&Sections::open(file.into()).unwrap()).unwrap();
        for text in QUERIES {
            let query = Query::parse(text, Syntax::Legal).unwrap();
            let found = segment.matcher(&Filter(vec![("title".into(), Condition::Words((*text).into()))])).rows();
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
