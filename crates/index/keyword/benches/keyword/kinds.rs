//! The kinds of search that are timed.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::Filter;
use tidemark_text::{Query, Syntax};
use tidemark_workload::{Corpus, QueryKind, QueryShape, Restriction, Version, spell};

/// Each kind of search that suits the corpus, with how many times fewer of it are run.
pub fn of(corpus: &Corpus) -> &'static [(&'static str, u64)] {
    const REAL: &[(&str, u64)] = &[
        ("words", 1),
        ("one-word", 2),
        ("2-4", 2),
        ("paragraph", 8),
        ("connectors", 2),
        ("phrases", 2),
        ("citation", 4),
        ("passage", 8),
        ("unfiltered", 4),
        ("court", 4),
        ("years", 4),
        ("court-years", 4),
        ("case", 4),
        ("40-courts", 8),
        ("filed-50%", 8),
        ("filed-1%", 8),
        ("filed-0.01%", 8),
        ("1024", 400),
    ];
    const STAND_IN: &[(&str, u64)] = &[
        ("standard", 1),
        ("2-8", 2),
        ("9-24", 8),
        ("50", 32),
        ("200", 80),
        ("1024", 400),
        ("common", 32),
        ("court", 4),
        ("filed-50%", 4),
        ("filed-10%", 4),
        ("filed-1%", 4),
        ("filed-0.01%", 4),
        ("phrase", 4),
        ("near", 4),
        ("and-not", 4),
        ("root", 32),
        ("root-near", 32),
    ];
    if corpus.shape().opinions.is_some() { REAL } else { STAND_IN }
}

fn with_condition(kind: &str) -> Option<QueryKind> {
    match kind {
        "connectors" => Some(QueryKind::Connectors),
        "phrases" => Some(QueryKind::Phrases),
        "citation" => Some(QueryKind::Citation),
        "passage" => Some(QueryKind::Passage),
        _ => None,
    }
}

pub fn search(corpus: &Corpus, kind: &str, number: u64) -> (Query, Filter) {
    let is_real = corpus.shape().opinions.is_some();
    let syntax = if is_real && with_condition(kind).is_none() { Syntax::Plain } else { Syntax::Legal };
    let query = Query::parse(&text(corpus, kind, number), syntax).expect("it parses");
    (query, restriction(corpus, kind, number).map(|restriction| restriction.filter()).unwrap_or_default())
}

fn restriction(corpus: &Corpus, kind: &str, number: u64) -> Option<Restriction> {
    let percent = kind.strip_prefix("filed-").and_then(|share| share.trim_end_matches('%').parse().ok());
    let shape =
        QueryShape { selectivity: percent.map(|percent: f64| percent / 100.0), ..QueryShape::default() };
    let drawn = |number| corpus.query(&shape, number).restriction;
    let with = |parts| {
        let has_them = |one: &Restriction| (!one.courts.is_empty(), one.filed.is_some()) == parts;
        (100 * number..).filter_map(drawn).find(has_them)
    };
    match kind {
        "court" => with((true, false)),
        "years" => with((false, true)),
        "court-years" => with((true, true)),
        "case" => with((false, false)),
        "40-courts" => {
            let courts = rand::seq::index::sample(&mut StdRng::seed_from_u64(number), 200, 40);
            Some(Restriction {
                courts: courts.iter().map(|court| court as u32).collect(),
                ..Restriction::default()
            })
        }
        "standard" | "words" | "paragraph" => drawn(number),
        _ if with_condition(kind).is_some() => {
            corpus.query(&QueryShape { only: with_condition(kind), ..shape }, number).restriction
        }
        _ => percent.and_then(|_| drawn(number)),
    }
}

fn text(corpus: &Corpus, kind: &str, number: u64) -> String {
    // One filing's words, and then another's.
    let pasted = |words| {
        let texts = (0..).map(|next| corpus.text(Version::loaded(number * 100 + next)));
        let is_plain = |word: &String| word.chars().all(char::is_alphabetic);
        Vec::from_iter(texts.flat_map(|text| tidemark_text::words(&text)).filter(is_plain).take(words))
            .join(" ")
    };
    let random = &mut StdRng::seed_from_u64(number);
    let mut shape =
        QueryShape { only: with_condition(kind).or(Some(QueryKind::Words)), ..QueryShape::default() };
    match kind {
        "paragraph" => shape.only = Some(QueryKind::Paragraph),
        "2-8" => shape.query_words = Some(random.random_range(2..=8)),
        "9-24" => shape.query_words = Some(random.random_range(9..=24)),
        "phrase" => shape.phrases = 1.0,
        "near" | "root-near" => shape.proximity = 1.0,
        "and-not" => shape.query_words = Some(3),
        "common" => return spell(&Vec::from_iter((0..7).map(|_| random.random_range(0..50)))),
        "50" | "200" | "1024" => return pasted(kind.parse().expect("it is a number")),
        _ => {}
    }
    let text = corpus.query(&shape, number).wording.text;
    let words: Vec<&str> = text.split(' ').collect();
    match kind {
        "one-word" => words[random.random_range(0..words.len())].to_owned(),
        "2-4" => words[..words.len().min(random.random_range(2..=4))].join(" "),
        "and-not" => format!("{} AND {} NOT {}", words[0], words[1], words[2]),
        "root" | "root-near" => format!("{}! {}", &words[0][..words[0].len().min(4)], words[1..].join(" ")),
        _ => text,
    }
}
