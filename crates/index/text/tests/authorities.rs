//! The citations that the legal ranking reads in a query.

use tidemark_text::{Authorities, Citing, NameWord, Query, Syntax};

fn parse(text: &str) -> Query {
    Query::parse(text, Syntax::Legal).unwrap()
}

fn read(text: &str) -> Authorities {
    Authorities::of(text, &parse(text))
}

#[test]
fn a_cases_own_citation_is_found_in_any_spelling_and_without_the_details() {
    for (query, own, is_found) in [
        ("Roe v. Wade, 410 U. S. 113, 153 (1973)", "410 U.S. 113", true),
        ("410 U.S. 113, 120-21", "120-21", false),
        ("abortion 93 S.Ct. 705", "410 U.S. 113, 93 S. Ct. 705", true),
        ("\"Roe v. Wade, 410 U.S. 113\"", "410 U.S. 113", true),
        ("1 Cranch 137", "5 U.S. 137", true),
        ("35 L.Ed.2d 147", "35 L. Ed. 2d 147", true),
        ("35 L. Ed. 2d 147", "35 L. Ed. 147", false),
        ("410 U.S. 11", "410 U.S. 113", false),
        ("5 U.S. 137 NOT 410 U.S. 113", "410 U.S. 113", false),
    ] {
        assert_eq!(read(query).cited.unwrap().matches(own), is_found, "{query} in {own}");
    }
    assert_eq!(read("abortion privacy").cited, None);
    assert_eq!(
        read("privacy NOT 410 U.S. 113"),
        Authorities { has_operators: true, ..Authorities::default() }
    );
}

#[test]
fn the_filings_with_a_citation_are_some_of_the_matches_and_score_by_the_same_terms() {
    for (text, with, without) in [
        ("abortion privacy 410 U.S. 113", "See 410 U.S. 113.", "abortion privacy"),
        ("\"due process\" 410 U.S. 113", "due process, 410 U.S. 113", "See 410 U.S. 113."),
        ("privacy OR 410 U.S. 113", "See 410 U.S. 113.", "privacy"),
        ("immunity 42 U.S.C. §§ 1983, 1985", "42 U.S.C. § 1985", "immunity"),
    ] {
        let Citing::Some(citing) = read(text).citing else { panic!("{text}") };
        assert!(citing.matches(with) && !citing.matches(without), "{text}");
        assert_eq!(citing.terms(), parse(text).terms());
    }
    for text in ["410 U.S. 113", "privacy AND 410 U.S. 113", "410 U.S. 113, 93 S. Ct. 705"] {
        assert_eq!(read(text).citing, Citing::All, "{text}");
    }
}

#[test]
fn a_query_can_cite_a_case_in_its_other_forms() {
    let other = parse("abortion 410 U.S. 113").citing_instead(&["93 S. Ct. 705", "no citation"]).unwrap();
    assert!(other.matches("93 Sup. Ct. 705") && !other.matches("abortion 410 U.S. 113"));
    assert_eq!(other.sought(), "abortion 93 s ct 705");
}

#[test]
fn a_name_ends_where_its_capitals_do() {
    let name = |text| {
        let words = read(text).name?.words;
        let mark = |word: &NameWord| format!("{}{}", if word.is_after_versus { "+" } else { "" }, word.text);
        Some(Vec::from_iter(words.iter().map(mark)).join(" "))
    };
    for (text, expected) in [
        ("what did Brown v. Board of Education hold", Some("brown +board +of +education")),
        ("brown v. board of education", Some("brown +board +of +education")),
        ("privacy AND Roe v. Wade, 410 U.S. 113 (1973)", Some("roe +wade")),
        ("juveniles after In re Gault", Some("in re gault")),
        ("The Prize Cases", Some("the prize cases")),
        ("judgment as a matter of law", None),
        ("qualified immunity", None),
    ] {
        assert_eq!(name(text).as_deref(), expected, "{text}");
    }
}
