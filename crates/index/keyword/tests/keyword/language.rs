//! The query language on postings and positions.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::Value;
use tidemark_keyword::{Matches, Source};
use tidemark_text::{Problem, Query, Syntax};

use crate::{
    naive::{Test, Text},
    ranking::Exact,
    support::*,
};

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap_or_else(|error| panic!("{query}: {error}"))
}

/// The numbers of the texts that match, best first.
fn found(texts: &[String], query: &str) -> Vec<usize> {
    let parts = [Part::merge(&one_segment(texts), |_| true)];
    let hits = Searcher::new(&parts, &vec![true; texts.len()]).best(&parse(query), usize::MAX);
    hits.into_iter().map(|hit| hit.0).collect()
}

#[test]
fn every_listed_case_has_its_verdict_in_an_index_of_them_all() {
    let cases = include_str!("../../../text/tests/legal-queries.jsonl");
    let cases: Vec<Value> = cases.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let texts: Vec<String> = cases.iter().map(|case| case["text"].as_str().unwrap().to_owned()).collect();
    for (number, case) in cases.iter().enumerate() {
        assert_eq!(found(&texts, case["query"].as_str().unwrap()).contains(&number), case["match"], "{case}");
    }
}

#[test]
fn random_queries_agree_with_the_naive_matcher() {
    let (mut matches, mut misses) = (0, 0);
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let texts: Vec<Text> = (0..100 + 100 * seed as usize).map(|n| Text::random(random, n % 30)).collect();
        let written: Vec<String> = texts.iter().map(|text| text.written.clone()).collect();
        let visible = random_flags(random, texts.len(), 0.9);
        let (exact, whole, parts) =
            (Exact::new(&written), one_segment(&written), random_layout(random, &written, &visible));
        let (whole, split) = (Searcher::new(&whole, &visible), Searcher::new(&parts, &visible));
        for _ in 0..100 {
            let is_read = |test: &Test| {
                let refusal = Query::parse(&test.written(), Syntax::Legal).err().map(|error| error.problem);
                assert_eq!(refusal, test.is_unclear().then_some(Problem::UnclearOrder), "{}", test.written());
                refusal.is_none()
            };
            let test = std::iter::repeat_with(|| Test::random(random, 3)).find(is_read).unwrap();
            // A plain word beside the rest adds to the score and changes no verdict.
            let source = test.written() + if random.random() { " oath" } else { "" };
            let query = parse(&source);
            let verdicts: Vec<bool> = texts.iter().map(|text| test.matches(text)).collect();
            for part in &parts {
                let (sources, statistics) =
                    ([Source { segment: &part.segment, filter: None }], whole.statistics(&query));
                let bound = query
                    .condition()
                    .map(|_| Matches::new(&sources, &query, &statistics, 100, &mut || Ok(())));
                let mut bound = bound.transpose().unwrap();
                let mut rows = part.rows(|_| true);
                rows.shuffle(random);
                for row in rows {
                    let document = part.documents[row as usize];
                    if let Some(bound) = &mut bound {
                        let verdict = bound.has(0, row, &mut || Ok(()));
                        assert_eq!(verdict, Ok(verdicts[document]), "{source} on {}", written[document]);
                    }
                    assert_eq!(query.matches(&written[document]), verdicts[document], "{source}");
                }
            }
            let expected = Vec::from_iter((0..texts.len()).filter(|&n| visible[n] && verdicts[n]));
            let all = whole.best(&query, usize::MAX);
            exact.check(&all, &expected, &query, &exact.statistics(&query, &visible));
            assert_eq!(split.best(&query, 5), all[..all.len().min(5)], "{source}");
            matches += expected.len();
            misses += texts.len() - expected.len();
        }
    }
    assert!(matches > 30_000 && misses > 30_000, "{matches} matches and {misses} misses");
}

#[test]
fn positions_of_every_width_are_found_after_large_tfs() {
    let lengths = [2, 255, 256, 257, 300, 65_535, 65_536, 65_537, 70_000].into_iter().chain(200..400);
    let ends = lengths
        .flat_map(|length: usize| ["lien bail", "bail lien"].map(|end| "lien ".repeat(length - 2) + end));
    let texts: Vec<String> = ends.collect();
    let mut hits = found(&texts, "\"bail lien\"");
    hits.sort();
    assert_eq!(hits, Vec::from_iter((1..texts.len()).step_by(2)));
}

#[test]
fn a_root_with_thousands_of_words_misses_none() {
    let texts: Vec<String> =
        (0..3000).map(|n| format!("docket{n} {} sealed", "not ".repeat(n % 2))).collect();
    assert_eq!(found(&texts, "docket!").len(), 3000);
    let mut hits = found(&texts, "docket! +1 sealed");
    hits.sort();
    assert_eq!(hits, Vec::from_iter((0..3000).step_by(2)));
}

#[test]
fn a_statute_alone_is_found_however_it_is_typed() {
    let texts =
        ["In 1983 the agency hired 42 clerks.", "The tenant sued the sheriff under 42 U.S.C. § 1983."];
    for query in ["42 USC 1983", "42 U.S.C. §1983", "42 U. S. C. § 1983"] {
        assert_eq!(found(&texts.map(str::to_owned), query), [1], "{query}");
    }
}

#[test]
fn a_citations_words_score_only_where_they_stand_together() {
    let texts = [
        "42 clerks, USC, 1983, 1983: immunity".to_owned(),
        format!("Immunity under 42 U. S. C. § 1983. {}", "So ordered. ".repeat(2)),
        "42 clerks, USC, 1983".to_owned(),
        "The judgment is affirmed.".to_owned(),
    ];
    let parts = one_segment(&texts);
    let searcher = Searcher::new(&parts, &[true; 4]);
    let best = |query| searcher.best(&parse(query), 9);
    let hits = best("42 U.S.C. § 1983 immunity");
    assert_eq!(hits, [best("\"42 USC 1983\" immunity")[0], best("immunity")[0]]);
    assert_eq!((hits[0].0, hits[1].0), (1, 0));
}

#[test]
fn a_citation_outranks_any_number_of_its_scattered_parts_however_the_query_is_put() {
    let texts = [
        "42 clerks, 42 days, USC, USC, in 1983, 1983, 1985, 1985: immunity".to_owned(),
        "Immunity is no defence to a suit under 42 U.S.C.A. §§ 1983, 1985".to_owned(),
    ];
    for citation in ["42 U.S.C. § 1983", "42 usc 1985"] {
        for query in ["? immunity", "immunity (?)", "immunity OR ?", "\"immunity\" ?", "immun! ? NOT tax"] {
            assert_eq!(found(&texts, &query.replace('?', citation)), [1, 0], "{query}");
        }
    }
}

#[test]
fn a_filing_that_names_a_section_outranks_one_whose_range_has_it() {
    let mut texts = vec!["under 9 U.S.C. §§ 1-16".to_owned(), format!("§ 5 {}", "applies here ".repeat(20))];
    texts.extend(vec!["5 days in one section".to_owned(); 50]);
    for query in ["§ 5", "\"section 5\""] {
        assert_eq!(found(&texts, query), [1, 0], "{query}");
    }
}

#[test]
fn the_index_agrees_with_the_text_on_every_spelling() {
    assert_index_agrees(include_str!("../../../text/tests/spellings.jsonl"));
}

#[test]
fn the_index_agrees_with_the_text_as_it_really_comes() {
    assert_index_agrees(include_str!("../../../text/tests/printed.jsonl"));
}

#[test]
fn the_index_agrees_with_the_text_on_whole_numbers_and_other_orders() {
    assert_index_agrees(include_str!("../../../text/tests/whole.jsonl"));
}

fn assert_index_agrees(cases: &str) {
    let cases: Vec<(String, String, bool)> =
        cases.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let texts: Vec<String> = cases.iter().map(|case| case.1.clone()).collect();
    for (source, ..) in &cases {
        let (query, mut hits) = (parse(source), found(&texts, source));
        hits.sort();
        assert_eq!(hits, Vec::from_iter((0..texts.len()).filter(|&n| query.matches(&texts[n]))), "{source}");
    }
}
