//! The README's known issues about words and queries. Each test states the right answer, and is expected to fail.

use tidemark_text::{Query, Syntax};

#[track_caller]
fn assert_verdict(query: &str, text: &str, expected: bool) {
    assert_eq!(Query::parse(query, Syntax::Legal).unwrap().matches(text), expected, "a wrong verdict");
}

macro_rules! open_bugs {
    ($($name:ident: $query:expr, $text:expr, $expected:expr;)*) => {$(
        #[test]
        #[should_panic(expected = "a wrong verdict")]
        fn $name() {
            assert_verdict($query, $text, $expected);
        }
    )*};
}

open_bugs! {
    a_citation_has_its_parallel_ones: "410 U.S. 113", "93 S. Ct. 705", true;
    a_phrase_passes_over_a_footnote_that_runs_on_from_the_last_page: "\"qualified immunity\"", "has qualified\n\nthe record below.\n\u{c}immunity", true;
    a_section_is_found_after_any_codes_name: "§ 163.115", "murder under ORS 163.115", true;
    a_citation_passes_over_the_codes_edition: "18 U.S.C. § 1001", "18 U. S. C. (Supp. V) § 1001", true;
    a_zip_code_is_no_section: "§ 10001", "Zip Code 10001", false;
}
