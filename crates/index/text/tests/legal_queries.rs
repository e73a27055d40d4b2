//! The query language, case by case. The cases in `legal-queries.jsonl` are model-written.

use serde_json::Value;
use tidemark_text::{Problem, Query, Syntax};

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap_or_else(|error| panic!("{query}: {error}"))
}

#[test]
fn every_listed_case_has_its_verdict() {
    let cases: Vec<Value> =
        include_str!("legal-queries.jsonl").lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(cases.len(), 34);
    for case in cases {
        let matched = parse(case["query"].as_str().unwrap()).matches(case["text"].as_str().unwrap());
        assert_eq!(matched, case["match"], "{case}");
    }
}

#[test]
fn operators_and_connectors_mean_what_the_manual_says() {
    for (query, text, verdict) in [
        ("car OR truck AND warrant", "a car alone", false),
        ("car OR truck /2 search", "search the car", true),
        ("car and warrant", "a car alone", true),
        ("fraud NOT wire mail", "mail only", true),
        ("fraud NOT wire mail", "wire fraud", false),
        ("NOT wire fraud", "mail fraud", true),
        ("fraud AND(mail OR wire)", "mail fraud", true),
        ("(Rule AND 12(b)(6))", "under Rule 12(b)(6)", true),
        ("12(b)(6)", "12(b)(1) on March 6", false),
        ("42 U. S. C. AND 1983", "USC 1983", true),
        ("cross-examination witness", "the witness", true),
        ("cross-examination witness", "examination of the cross", false),
        ("breach +2 contract", "breach of contract", true),
        ("breach +2 contract", "contract in breach", false),
        ("one +2 two +2 three", "one three two", false),
        ("notice /3 notice", "one notice", false),
        ("notice /3 notice", "notice after notice", true),
        ("roe /s wade", "See Roe v. Wade, 410 U. S. 113.", true),
        ("roe /s wade", "We cite Roe. Then Wade.", false),
        ("roe /p wade", "We cite Roe. Then Wade.", true),
        ("roe /p wade", "We cite Roe.\r\n\r\nThen Wade.", false),
        ("wade +s roe", "Roe v. Wade", false),
        ("\"summary judg!\"", "summary judgement", true),
        ("§", "§", false),
        ("alpha (+) trait", "the trait", true),
    ] {
        assert_eq!(parse(query).matches(text), verdict, "{query} on {text}");
    }
}

#[test]
fn only_quotes_operators_and_connectors_bind_other_stages() {
    for query in ["laches estoppel", "cross-examination (see below)", "liabilit!", "this or that"] {
        assert!(!parse(query).binds(), "{query}");
    }
    for query in ["\"laches\"", "a OR b", "a NOT b", "a /s b"] {
        assert!(parse(query).binds(), "{query}");
    }
}

#[test]
fn a_term_counts_each_time_that_it_is_written_outside_a_not() {
    let query = parse("rico Rico NOT \"Puerto Rico\"");
    let repeats: Vec<_> = query.terms().iter().map(|term| (term.text.as_str(), term.repeats)).collect();
    assert_eq!(repeats, [("rico", 2), ("puerto", 0)]);
}

#[test]
fn a_malformed_query_is_refused_at_its_place_and_passes_as_plain_words() {
    for (query, problem, character) in [
        ("Peña \"open", Problem::UnclosedQuote, 6),
        ("a (b OR c", Problem::UnclosedParenthesis, 3),
        ("a b) c", Problem::UnopenedParenthesis, 4),
        ("a \"§\"", Problem::EmptyPhrase, 3),
        ("a AND", Problem::MissingOperand, 6),
        ("a OR AND b", Problem::MissingOperand, 6),
        ("/5 b", Problem::MissingOperand, 1),
        ("a /x b", Problem::UnknownConnector, 3),
        ("a /0 b", Problem::UnknownConnector, 3),
        ("a w/5 b", Problem::UnknownConnector, 3),
        ("\"a b\"~5", Problem::UnknownConnector, 6),
        ("a /5 (b AND c)", Problem::NotPlaceable, 6),
        ("a /5 (\"b\" c)", Problem::NotPlaceable, 6),
        ("NOT a", Problem::OnlyExcludes, 1),
        ("a OR (NOT b)", Problem::OnlyExcludes, 1),
        ("wom*n", Problem::MisplacedWildcard, 4),
        ("jur**", Problem::MisplacedWildcard, 5),
        ("\"grand jur***\" /s secrecy", Problem::MisplacedWildcard, 12),
        ("x a!", Problem::ShortRoot, 3),
    ] {
        let error = Query::parse(query, Syntax::Legal).unwrap_err();
        assert_eq!((error.problem, error.character), (problem, character), "{query}");
        assert!(!error.is_too_large());
        assert!(Query::parse(query, Syntax::Plain).unwrap().condition().is_none());
    }
}

#[test]
fn limits_admit_their_own_size_and_refuse_more() {
    let roots = |count: usize| (0..count).map(|n| format!("root{n}! ")).collect::<String>();
    let nested = |depth: usize| format!("{}a{}", "(".repeat(depth), ")".repeat(depth));
    for (within, beyond) in [
        ("word ".repeat(1024), "word ".repeat(1025)),
        (roots(32), roots(33)),
        ("a /s ".repeat(32) + "a", "a /s ".repeat(33) + "a"),
        (nested(32), nested(33)),
        (nested(1), nested(1_000_000)),
        (nested(1), "a(".repeat(1_000_000)),
    ] {
        parse(&within);
        assert!(Query::parse(&beyond, Syntax::Legal).unwrap_err().is_too_large());
    }
    assert!(Query::parse(&"word ".repeat(1025), Syntax::Plain).unwrap_err().is_too_large());
}
