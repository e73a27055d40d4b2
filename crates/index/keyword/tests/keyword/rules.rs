//! Rows that were split into words by different rules, in one index.

use tidemark_core::Commit;
use tidemark_keyword::{Change, Tally};
use tidemark_text::{Query, Rules, Statistics, Syntax};

use crate::support::*;

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap()
}

/// The same text twice, merged: document 0 under the first rules and document 1 under the second.
fn mixed() -> Vec<Part> {
    let texts = vec!["qualified *692 immu\u{ad}\nnity 合同 在Harlow案".to_owned(); 2];
    let parts =
        [Part::build_under(Rules::First, &texts, &[0]), Part::build_under(Rules::Second, &texts, &[1])];
    vec![Part::merge(&parts, |_| true)]
}

#[test]
fn each_row_is_found_by_the_rules_that_it_was_put_under() {
    let parts = mixed();
    let searcher = Searcher::new(&parts, &[true; 2]);
    for (query, expected) in [
        ("\"qualified immunity\"", &[1][..]),
        ("nity", &[0]),
        ("harlow", &[1]),
        ("合同", &[0, 1]),
        ("\"合同\"", &[0, 1]),
        ("在Harlow案", &[0, 1]),
    ] {
        let mut found = Vec::from_iter(searcher.best(&parse(query), 9).iter().map(|hit| hit.0));
        found.sort();
        assert_eq!(found, expected, "{query}");
    }
}

#[test]
fn a_row_of_the_second_rules_keeps_its_words() {
    let texts = vec!["immu*692nity under 42 U.S.C. §§ 1983, 1985".to_owned(); 2];
    let parts = [Part::build_under(Rules::Second, &texts, &[0]), Part::build(&texts, &[1])];
    let parts = [Part::merge(&parts, |_| true)];
    let searcher = Searcher::new(&parts, &[true; 2]);
    for (query, expected) in [("692nity", 0), ("immunity", 1), ("42 U.S.C. § 1985", 1)] {
        assert_eq!(
            Vec::from_iter(searcher.best(&parse(query), 9).iter().map(|hit| hit.0)),
            [expected],
            "{query}"
        );
    }
}

#[test]
fn the_fourth_rules_leave_older_rows_found_as_they_are_written() {
    let texts = vec!["[t]he R. A. V. of Hawaiʻi, sh[oul]d, § 7, §§ 1981-1988. 9 days".to_owned(); 3];
    let rules = [Rules::First, Rules::Third, Rules::Fourth];
    let parts = [0, 1, 2].map(|document| Part::build_under(rules[document], &texts, &[document]));
    let parts = [Part::merge(&parts, |_| true)];
    let searcher = Searcher::new(&parts, &[true; 3]);
    for (query, expected) in [
        ("\"[t]he R. A. V. of Hawaiʻi sh[oul]d\"", &[0, 1, 2][..]),
        ("§ 7", &[0, 1, 2]),
        ("\"the RAV of Hawaii should\"", &[2]),
        ("§ 1985", &[2]),
        ("§ 9", &[0, 1]),
    ] {
        let mut found = Vec::from_iter(searcher.best(&parse(query), 9).iter().map(|hit| hit.0));
        found.sort();
        assert_eq!(found, expected, "{query}");
    }
}

#[test]
fn the_fifth_rules_leave_rows_of_the_fourth_as_they_were() {
    let texts = vec!["Code 1983, § １９８５, has immu-\n\n1 See below.\n\u{c}nity here".to_owned(); 2];
    let parts = [Part::build_under(Rules::Fourth, &texts, &[0]), Part::build(&texts, &[1])];
    let parts = [Part::merge(&parts, |_| true)];
    let searcher = Searcher::new(&parts, &[true; 2]);
    for (query, expected) in [
        ("\"has immu nity here\"", &[0, 1][..]),
        ("\"has immunity here\"", &[1]),
        ("§ 1983", &[1]),
        ("§ 1985", &[1]),
    ] {
        let mut found = Vec::from_iter(searcher.best(&parse(query), 9).iter().map(|hit| hit.0));
        found.sort();
        assert_eq!(found, expected, "{query}");
    }
}

#[test]
fn a_dying_row_takes_away_the_sections_of_its_ranges() {
    let texts = vec!["under §§ 1981-1988 and [t]he re-\n\n1 See below.\n\u{c}st".to_owned(); 2];
    let (parts, query) = (one_segment(&texts), parse("§ 1985 the rest"));
    let (part, segments) = (&parts[0], segments(&parts));
    let tally = Tally::rebuild(Commit(1), &segments, |_| part.row_set(|_| true));
    let mut change = Change::default();
    change.add_deaths(&[(&part.segment, part.rows(|document| document == 0)[0])]);
    tally.apply(Commit(2), &change);
    let left = tally.statistics(&query, Commit(2), &segments, |_| part.row_set(|n| n != 0), &mut || Ok(()));
    assert_eq!(left.unwrap(), Searcher::new(&parts, &[false, true]).statistics(&query));
}

#[test]
fn a_dying_row_takes_away_the_words_that_it_brought() {
    let (parts, query) = (mixed(), parse("qualified immu nity immunity harlow 合同"));
    let (part, segments) = (&parts[0], segments(&parts));
    for dying in [0, 1] {
        let tally = Tally::rebuild(Commit(1), &segments, |_| part.row_set(|_| true));
        let mut change = Change::default();
        change.add_deaths(&[(&part.segment, part.rows(|document| document == dying)[0])]);
        tally.apply(Commit(2), &change);
        let left: Statistics = tally
            .statistics(&query, Commit(2), &segments, |_| part.row_set(|n| n != dying), &mut || Ok(()))
            .unwrap();
        assert_eq!(left, Searcher::new(&parts, &[dying != 0, dying != 1]).statistics(&query));
    }
}
