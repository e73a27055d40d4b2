//! The real-text workload, on a small folder of made-up opinions.

use std::{collections::BTreeMap, fs, num::NonZeroU64};

use tempfile::TempDir;
use tidemark_text::Syntax;
use tidemark_workload::{Block, Corpus, CorpusShape, QueryKind, QueryShape, Version, spell};

const OPINIONS: u32 = 120;
const CHUNKS_EACH: u32 = 400;
const WORDS: u32 = 500;
const CITATION: [&str; 4] = ["410", "U.", "S.", "113."];

fn scrambled(number: u32) -> u32 {
    (number.wrapping_mul(2_654_435_761) >> 8).wrapping_mul(number | 1) >> 8
}

/// Each chunk is one word piece. Every hundred start a paragraph, with a citation.
fn folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, bytes: Vec<u8>| fs::write(folder.path().join(name), bytes).unwrap();
    let chunks = CITATION.map(String::from).into_iter().chain((0..WORDS).map(|word| spell(&[100 + word])));
    let chunks: Vec<String> = chunks.map(|chunk| chunk + " ").collect();
    let chunk_at = |place: u32| match place % 100 {
        0 => 1 << 23,
        part @ 1..4 => part,
        _ => 4 + scrambled(place) % WORDS,
    };
    write(
        "text.u24",
        (0..OPINIONS * CHUNKS_EACH).flat_map(|place| chunk_at(place).to_le_bytes()[..3].to_vec()).collect(),
    );
    write("opinions.u32", (1..=OPINIONS).flat_map(|number| (number * CHUNKS_EACH).to_le_bytes()).collect());
    write("chunks.utf8", chunks.concat().into());
    let entry =
        |count: usize| [chunks[..count].concat().len(), count, count].map(|it| (it as u32).to_le_bytes());
    write("chunks.u32", (1..=chunks.len()).flat_map(entry).flatten().collect());
    write("pieces.u16", (0..chunks.len() as u16).flat_map(u16::to_le_bytes).collect());
    let value =
        |place: u32| if place.is_multiple_of(385) { 1.0 } else { (scrambled(place) % 201) as f32 - 100.0 };
    write(
        "embeddings.f32",
        (0..chunks.len() as u32 * 385).flat_map(|place| value(place).to_le_bytes()).collect(),
    );
    folder
}

fn open(folder: &TempDir, shape: CorpusShape) -> Corpus {
    Corpus::open(CorpusShape { documents: 5000, ..shape }, Some(folder.path())).unwrap()
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

#[test]
fn searches_have_the_stated_mix_and_parse_to_the_terms_that_they_claim() {
    let corpus = open(&folder(), CorpusShape::default());
    let (mut kinds, mut filtered, mut snippets) = (BTreeMap::<QueryKind, i32>::new(), 0, 0);
    for query in (0..5000).map(|number| corpus.query(&QueryShape::default(), number)) {
        *kinds.entry(query.kind).or_default() += 1;
        filtered += i32::from(query.restriction.is_some());
        snippets += i32::from(query.snippets);
        let wording = &query.wording;
        let syntax = if wording.is_plain { Syntax::Plain } else { Syntax::Legal };
        let parsed = tidemark_text::Query::parse(&wording.text, syntax).unwrap();
        assert_eq!(parsed.binds(), !wording.required.is_empty(), "{}", wording.text);
        let scored = parsed.terms().iter().map(|term| term.repeats as usize).sum::<usize>();
        assert_eq!(scored, wording.scored().count(), "{}", wording.text);
        assert!((dot(&query.vector, &query.vector) - 1.0).abs() < 1e-4 && query.tokens.len() == 8 * 32);
    }
    let counts = kinds.into_values().chain([filtered, snippets]);
    for (count, percent) in counts.zip([55, 5, 15, 15, 8, 2, 45, 50]) {
        assert!((count - percent * 50).abs() < 100, "{count} of 5,000 is not {percent}%");
    }
}

#[test]
fn documents_avoid_the_held_out_opinions_and_one_in_a_hundred_is_a_copy() {
    let corpus = open(&folder(), CorpusShape::default());
    let mut texts = BTreeMap::<String, u32>::new();
    for version in (0..20_000).map(Version::loaded) {
        assert_ne!(corpus.fields(version).case.unwrap() % 50, 0);
        *texts.entry(corpus.text(version)).or_default() += 1;
    }
    // Of 200 draws among 200 windows about 74 repeat one. A few other windows are equal by chance.
    assert!((50..200).contains(&(20_000 - texts.len())), "{}", texts.len());
    assert!(texts.keys().any(|text| text.contains("\n\n410 U. S. 113. ")));
}

#[test]
fn a_drift_and_a_dump_start_at_their_blocks_and_searches_can_aim_at_them() {
    let folder = folder();
    let calm = open(&folder, CorpusShape::default());
    let drifting =
        open(&folder, CorpusShape { drift_events: NonZeroU64::new(50), drift_from: 20, ..*calm.shape() });
    let appended = |block| Block(block).appended(calm.shape());
    assert_eq!(calm.vector(appended(19)), drifting.vector(appended(19)));
    assert!(dot(&calm.vector(appended(20)), &drifting.vector(appended(20))) < 0.6);
    let pasted = QueryShape { only: Some(QueryKind::Paragraph), ..QueryShape::default() };
    assert!(
        dot(&drifting.query_about(&pasted, 1, appended(20)).vector, &drifting.vector(appended(20))) > 0.6
    );

    let dumping = open(&folder, CorpusShape { dump: Some((20, 30)), ..*calm.shape() });
    let is_close =
        |block: &u64| dot(&dumping.vector(Version::ORIGINAL), &dumping.vector(appended(*block))) > 0.85;
    assert!((0..50).filter(is_close).eq(20..30));
}

#[test]
fn a_missing_or_cut_file_is_named() {
    let folder = folder();
    let error = || Corpus::open(CorpusShape::default(), Some(folder.path())).err().unwrap().to_string();
    fs::write(folder.path().join("text.u24"), [0; 300]).unwrap();
    assert!(error().contains("cut short"));
    fs::remove_file(folder.path().join("pieces.u16")).unwrap();
    assert!(error().contains("pieces.u16"));
}
