//! An ordered connector beside a group of connectors.

use tidemark_text::{Problem, Query, Syntax};

#[test]
fn an_ordered_connector_takes_the_whole_group() {
    for (query, found, missed) in [
        ("(a +5 b) +5 c", &["a b c"][..], &["a c b", "b a c"][..]),
        ("a +5 (b +5 c)", &["a b c"], &["b a c"]),
        ("(a /5 b) +1 c", &["a b c", "b a c"], &["a c b", "b c a", "a b x c"]),
        ("(x OR (a +s b)) +s c", &["x c", "a b c"], &["a c b"]),
        ("a +1 (b +2 c) +1 d", &["a b x c d"], &["a b d c"]),
        ("(a +5 b) +5 c /1 d", &["a b d c"], &["a c d b"]),
        ("(a +5 b) /1 c", &["c a b", "a c b", "a b c"], &["b a c"]),
    ] {
        let parsed = Query::parse(query, Syntax::Legal).unwrap();
        assert!(found.iter().all(|text| parsed.matches(text)), "{query}");
        assert!(!missed.iter().any(|text| parsed.matches(text)), "{query}");
    }
}

#[test]
fn six_unordered_groups_may_follow_one_another_and_more_are_too_large() {
    let groups = |count: usize| Query::parse(&vec!["(a /1 b)"; count].join(" +1 "), Syntax::Legal);
    for count in 2..=6 {
        let (query, text) = (groups(count).unwrap(), "a b ".repeat(count - 1));
        assert!(query.matches(&format!("{text} b a")) && !query.matches(&format!("{text} b b")));
    }
    assert!([7, 16].into_iter().all(|count| groups(count).unwrap_err().is_too_large()));
}

#[test]
fn a_group_that_cannot_be_put_in_order_is_refused() {
    for query in ["(a /5 b /5 c) +5 d", "x /5 (a +5 b) +5 c"] {
        let problem = Query::parse(query, Syntax::Legal).map_err(|error| error.problem);
        assert_eq!(problem, Err(Problem::UnclearOrder), "{query}");
    }
}
