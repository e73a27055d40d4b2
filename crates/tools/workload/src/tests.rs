use std::collections::HashSet;

use super::*;

const DOCUMENTS: u64 = 20_000;

fn small() -> CorpusShape {
    CorpusShape { documents: DOCUMENTS, ..CorpusShape::default() }
}

fn share<T>(items: impl IntoIterator<Item = T>, test: impl Fn(T) -> bool) -> f64 {
    let passed: Vec<bool> = items.into_iter().map(test).collect();
    passed.iter().filter(|&&passed| passed).count() as f64 / passed.len() as f64
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.1, "{found} is not near {expected}");
}

fn dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(a, b)| f64::from(a * b)).sum()
}

fn words(corpus: &Corpus, version: Version) -> Vec<String> {
    corpus.text(version).split(' ').map(String::from).collect()
}

fn loaded() -> impl Iterator<Item = Version> {
    (0..DOCUMENTS).map(Version::loaded)
}

/// A loaded cluster outlives a build, so a library upgrade must not change the content.
#[test]
fn content_is_the_same_in_every_build() {
    let corpus = Corpus::new(small());
    let edited = Block(9).events(corpus.shape(), false).nth(2).unwrap().version;
    assert_eq!(edited.document, 18894);
    let version = Version { document: 19853, ..edited };
    let (words, fields) = (words(&corpus, version)[..4].join(" "), corpus.fields(version).json());
    let (vector, token) = (corpus.vector(version)[0], corpus.tokens(version)[0]);
    assert_eq!(
        format!("{} {words} {fields} {vector:.4} {token:.4}", version.document),
        r#"19853 sonuxok qujek nepok jobek {"court":"c7","filed":"2018-11-08"} -0.1511 -0.0182"#
    );
}

#[test]
fn documents_have_the_stated_distributions() {
    let corpus = Corpus::new(small());
    let texts: Vec<Vec<String>> = loaded().map(|version| words(&corpus, version)).collect();
    assert!(texts.iter().all(|text| (10..=1000).contains(&text.len())));
    assert_near(share(&texts, |text| text.len() < 80), 0.5);
    // The harmonic sums of a million and of 200 ranks are 14.39 and 5.88.
    assert_near(share(texts.iter().flatten(), |word| *word == spell(&[0])), 0.55 / 0.9 / 14.39);
    assert_near(share(loaded(), |version| corpus.fields(version).court == 0), 1.0 / 5.88);
    for (version, text) in loaded().zip(&texts).take(200) {
        let (vector, tokens) = (corpus.vector(version), corpus.tokens(version));
        assert_eq!(tokens.len(), (text.len() / 6).clamp(4, 32) * 32);
        assert!(tokens.chunks(32).chain([&vector[..]]).all(|row| (dot(row, row) - 1.0).abs() < 1e-4));
    }
}

#[test]
fn revisions_grow_and_the_corpus_keeps_its_size() {
    let shape = small();
    let blocks = DOCUMENTS * 5 / 2;
    let events: Vec<Event> = (0..blocks).flat_map(|block| Block(block).events(&shape, true)).collect();
    assert!(events.is_sorted_by(|a, b| a.version.revision < b.version.revision));
    assert_eq!(Block::of(events.last().unwrap().version.revision), Some(Block(blocks - 1)));
    let mut live: HashSet<u64> = (0..DOCUMENTS).collect();
    let mut next_new = DOCUMENTS..;
    for Event { kind, version: Version { document, .. } } in events {
        match kind {
            EventKind::Append => assert!(next_new.next() == Some(document) && live.insert(document)),
            EventKind::Delete => assert!(live.remove(&document)),
            EventKind::Edit | EventKind::BurstEdit => assert!(live.contains(&document)),
        }
    }
    assert_eq!(live.len() as u64, DOCUMENTS);
}

#[test]
fn a_few_documents_get_most_edits() {
    let shape = small();
    let mut edits = std::collections::HashMap::<u64, usize>::new();
    let events = (0..4000).flat_map(|block| Block(block).events(&shape, false));
    for event in events.filter(|event| event.kind == EventKind::Edit) {
        *edits.entry(event.version.document).or_default() += 1;
    }
    // The sum of 20,000 ranks to the power -0.8 is 31.8.
    assert_near(*edits.values().max().unwrap() as f64, 12_000.0 / 31.8);
}

#[test]
fn queries_have_the_stated_mix() {
    let corpus = Corpus::new(small());
    let queries: Vec<Query> =
        (0..20_000).map(|number| corpus.query(&QueryShape::default(), number)).collect();
    assert_near(share(&queries, |query| query.wording.optional.len() > 8), 0.1);
    assert_near(
        share(&queries, |query| query.restriction.as_ref().is_some_and(|it| it.courts.len() == 1)),
        0.15,
    );
    assert_near(
        share(&queries, |query| query.restriction.as_ref().is_some_and(|it| it.filed.is_some())),
        0.05,
    );
}

#[test]
fn other_query_shapes_are_as_asked() {
    let corpus = Corpus::new(small());
    let shape = QueryShape { selectivity: Some(0.1), phrases: 0.5, proximity: 0.5, ..QueryShape::default() };
    for (number, source) in (0..10).zip(loaded()) {
        let query = corpus.query_about(&shape, number, source);
        let parsed = tidemark_text::Query::parse(&query.wording.text, Default::default()).unwrap();
        assert!(
            parsed.matches(&corpus.text(source))
                && !parsed.matches(&query.wording.scored().next().unwrap().text)
        );
        assert_near(
            share(loaded(), |version| query.restriction.as_ref().unwrap().admits(corpus.fields(version))),
            0.1,
        );
    }
}

#[test]
fn near_duplicates_are_as_many_as_asked() {
    let corpus = Corpus::new(CorpusShape { near_duplicates: 700, ..small() });
    let first = corpus.vector(Version::loaded(0));
    assert_eq!(loaded().filter(|&version| dot(&first, &corpus.vector(version)) > 0.95).count(), 700);
}

#[test]
fn drifted_vectors_have_no_close_neighbour_in_the_load() {
    let closest = |drift_events| {
        let corpus = Corpus::new(CorpusShape { drift_events, ..small() });
        let old: Vec<Vec<f32>> = loaded().map(|version| corpus.vector(version)).collect();
        let best = |new: Vec<f32>| old.iter().map(|old| dot(old, &new)).fold(0.0, f64::max);
        (0..20).map(|block| best(corpus.vector(Block(block).appended(corpus.shape())))).sum::<f64>() / 20.0
    };
    assert!(closest(std::num::NonZeroU64::new(1000)) < closest(None) - 0.05);
}

#[test]
fn plain_words_are_never_sent_as_a_citation() {
    let is_plain = |text| Wording::new(Vec::new(), Term::all_in(text), Vec::new()).is_plain;
    assert!(is_plain("u s c title vii") && is_plain("fed reg part iii") && is_plain("under u s c title vii"));
    assert!(!is_plain("the motion for summary judgment"));
}
