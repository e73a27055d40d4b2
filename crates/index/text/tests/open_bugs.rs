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
    a_bracketed_letter_is_part_of_its_word: "\"qualified immunity\"", "\"[Q]ualified immunity protects\"", true;
    a_bare_section_is_no_year: "§ 1983", "Born in 1983.", false;
    a_range_has_its_inner_sections: "42 U.S.C. § 1985", "42 U.S.C. §§ 1981-1988", true;
    an_early_reporter_has_its_parallel_citation: "5 U.S. 137", "1 Cranch 137", true;
    a_phrase_passes_over_a_footnote: "\"qualified immunity\"", "has qualified\n\n1 See the record below.\n\u{c}immunity", true;
    a_short_page_is_not_the_start_of_a_long_one: "85 Fed. Reg. 12", "85 Fed. Reg. 12,345", false;
    initials_may_have_a_v: "\"R.A.V. v. St. Paul\"", "R. A. V. v. St. Paul", true;
    a_last_letter_is_not_joined_to_the_next_sentence: "\"Exhibit A\"", "See Exhibit A. J. Smith signed it.", true;
    an_okina_makes_no_difference: "Hawaii", "Hawaiʻi", true;
    a_name_and_its_suffix_do_not_exclude_themselves: "Teague -barred", "The claim is not Teague -barred.", true;
}
