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
}
