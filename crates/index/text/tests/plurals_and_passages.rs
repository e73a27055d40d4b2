//! Plurals in every kind of query, and a filing's passages.

use std::convert::Infallible;

use proptest::{collection::vec, prelude::*, sample::select};
use tidemark_text::{Passage, Query, Statistics, Syntax, snippet};

fn with_plurals(text: &str) -> Query {
    let (query, understood) = Query::understand_with_plurals(text, Syntax::Legal).unwrap();
    assert_eq!(Query::understand_with_plurals(&understood, Syntax::Legal).unwrap().0, query);
    query
}

#[test]
fn plurals_are_found_wherever_a_word_can_stand() {
    for (query, found, missed) in [
        ("damage", "damages", "damaged"),
        ("#damage", "damage", "damages"),
        ("\"punitive damage\"", "punitive *692 damages", "damages punitive"),
        ("\"third parties #claim\"", "third party claim", "third party claims"),
        ("#\"third party\"", "third party", "third parties"),
        ("car /2 search", "searches of cars", "searches of the red cars"),
        ("car or #truck /s search", "cars searches", "trucks searches"),
        ("warrant NOT child", "warrants", "warrants for children"),
        ("co-defendant AND trial", "co-defendants on trial", "defendants on trial"),
        ("#co-defendant AND trial", "co-defendant trials", "co-defendants on trial"),
        ("\"rule 11 sanction\"", "Rule 11 sanctions", "sanctions"),
        ("parties! AND jury", "parties juries", "party juries"),
        ("jury AND Williams v. Florida", "juries in Williams v. Florida", "jury in William v. Florida"),
    ] {
        assert_eq!([found, missed].map(|text| with_plurals(query).matches(text)), [true, false], "{query}");
    }
    let plain = Query::understand_with_plurals("#car OR search", Syntax::Plain).unwrap().0;
    assert_eq!(["searches", "cars"].map(|text| plain.matches(text)), [true, false]);
}

#[test]
fn plain_words_stay_plain_and_their_added_forms_weigh_little() {
    let query = with_plurals("immunity of laws");
    assert_eq!((query.condition(), query.sought()), (None, "immunity of laws immunities law".into()));
    let mut statistics =
        Statistics { documents: 4096, frequencies: vec![16, 900, 30, 2, 256], ..Statistics::default() };
    query.pool_forms(&mut statistics);
    assert_eq!(statistics.frequencies, [16, 900, 30, 1024, 2048]);
}

fn passages(query: &str, text: &str, count: u8) -> Vec<Passage> {
    let Ok(found) =
        snippet(&with_plurals(query).quoting_passages(count), text, &mut || Ok::<_, Infallible>(()));
    found.passages.unwrap()
}

#[test]
fn passages_come_best_first_with_their_pages() {
    let filler = "The café went on at length. ".repeat(20);
    let text = format!(
        "A jury sat. {filler}*5 {filler}*6 Punitive damages went to the jury. Other damages did not. {filler}"
    );
    let found = passages("\"punitive damage\" jury", &text, 3);
    assert_eq!(
        Vec::from_iter(found.iter().map(|it| (&it.text[..8], it.page.as_deref()))),
        [("Punitive", Some("6")), ("A jury s", None)]
    );
    assert_eq!(found[0].highlights, [[0, 16], [29, 33]]);
    assert_eq!(passages("estoppel", &text, 3).len(), 1);
    assert_eq!(passages("estoppel", "", 3), []);
}

#[test]
fn a_word_at_the_limit_of_a_passage_is_whole_and_in_just_one() {
    for length in 2025..2050 {
        let found = passages("jury", &format!("jury {} juries", "x".repeat(length)), 3);
        let lengths = found.iter().flat_map(|passage| &passage.highlights).map(|[from, to]| to - from);
        assert_eq!(Vec::from_iter(lengths), [4, 6], "{length}");
    }
}

const WORDS: [&str; 14] = [
    "car",
    "cars",
    "party",
    "parties",
    "section",
    "1983",
    "Co.",
    "v.",
    "co-defendant",
    "410 U.S. 113",
    "O'Brien",
    "company",
    "[t]rial",
    "契約",
];
const SYNTAX: [&str; 11] = ["AND", "OR", "or", "/s", "+3", "\"", "\"", "(", ")", "#car", "car!"];

proptest! {
    #[test]
    fn plurals_refuse_no_query_and_lose_no_match(
        queries in vec(vec(prop_oneof![2 => select(&WORDS[..]), 1 => select(&SYNTAX[..])], 1..7), 20),
        text in vec(select(&WORDS[..]), 0..30),
    ) {
        let text = text.join(" ");
        for query in queries.iter().map(|pieces| pieces.join(" ")) {
            if let Ok(exact) = Query::parse(&query, Syntax::Legal) {
                prop_assert!(with_plurals(&query).matches(&text) >= exact.matches(&text), "{}", query);
            }
        }
    }

    #[test]
    fn a_passage_is_the_slice_that_it_names_and_every_match_is_in_just_one(
        pieces in vec((select(&["jury ", "juries. ", "é ", "The ", "*12 ", "[*7] ", "well-\nknown ", "\n\n", "契約 ", "x", "—"][..]), 1..30_usize), 0..30),
    ) {
        let text = String::from_iter(pieces.iter().map(|&(piece, count)| piece.repeat(if piece == "x" { count * 100 } else { count }) + " "));
        let points = Vec::from_iter(text.chars());
        let mut marked = Vec::new();
        for passage in passages("jury", &text, u8::MAX) {
            prop_assert_eq!(String::from_iter(&points[passage.place.start as usize..passage.place.end as usize]), passage.text);
            marked.extend(passage.highlights.iter().map(|ends| (passage.place.start + ends[0]) as usize));
        }
        marked.sort_unstable();
        prop_assert_eq!(marked, Vec::from_iter((0..points.len()).filter(|&at| points[at] == 'j')));
    }
}
