//! What a segment stores, through building and merging.

use std::collections::BTreeSet;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Commit, limits::MAX_TEXT_BYTES};
use tidemark_keyword::{Change, KeywordSegment, Tally, encode, fields_of};
use tidemark_segment::{Damaged, Format, SectionWriter};
use tidemark_text::{Query, Syntax, words};

use crate::support::*;

#[test]
fn text_and_fields_come_back_as_they_were_put() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut texts = Vec::from_iter((0..300).map(|words| random_text(random, 1000, words)));
    texts.extend(["§§", "Peña\u{0}\r\n", &"x".repeat(100_000)].map(str::to_owned));
    for part in random_layout(random, &texts, &vec![true; texts.len()]) {
        for (row, &document) in (0..).zip(&part.documents) {
            assert_eq!(part.segment.text(row), texts[document]);
            assert_eq!(part.segment.fields(row), fields(document));
            assert_eq!(part.segment.length(row) as usize, words(&texts[document]).len());
        }
    }
}

#[test]
fn a_rows_bytes_count_its_fields_and_add_up_to_about_the_segments() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut contents = Vec::from_iter(
        (0..2000).map(|number| encode(&random_text(random, 1000, 20 + number % 90), &fields(number))),
    );
    contents
        .extend([0, 1000].map(|length| encode("lien", &format!(r#"{{"note":"{}"}}"#, "x".repeat(length)))));
    let mut file = Vec::new();
    KeywordSegment::build(&contents, &mut SectionWriter::new(&mut file)).unwrap();
    let (segment, places) = written(|out| KeywordSegment::build(&contents, out));
    let bytes =
        |place| segment.row_bytes(places.iter().position(|&own| own == place).unwrap() as u32) as usize;
    assert!((1000..1004).contains(&(bytes(2001) - bytes(2000))), "{} and {}", bytes(2001), bytes(2000));
    let sum: usize = (0..2002).map(bytes).sum();
    assert!((file.len() * 4 / 5..=file.len()).contains(&sum), "{sum} of {}", file.len());
}

#[test]
fn a_short_text_in_another_script_is_compressed_too() {
    let random = &mut StdRng::seed_from_u64(6);
    let text = String::from_iter((0..400).map(|_| random.random_range('а'..='я')));
    let bytes = encode(&text, "").len();
    assert!(bytes < text.len() * 2 / 3, "{bytes} for {}", text.len());
}

#[test]
fn the_largest_filing_is_searched_to_its_end() {
    let mut text = random_text(&mut StdRng::seed_from_u64(2), 1_000_000, 2_000_000);
    text.truncate(MAX_TEXT_BYTES - 11);
    let texts = [text + " so ordered", "ordered so".to_owned()];
    let parts = [Part::merge(&[Part::build(&texts, &[0]), Part::build(&texts, &[1])], |_| true)];
    let query = Query::parse("\"so ordered\" /p w1", Syntax::Legal).unwrap();
    assert_eq!(
        Vec::from_iter(Searcher::new(&parts, &[true; 2]).best(&query, 9).iter().map(|hit| hit.0)),
        [0]
    );
    assert_eq!(parts[0].segment.text(1), texts[0]);
}

#[test]
fn long_texts_of_few_words_keep_their_positions_through_a_merge() {
    let random = &mut StdRng::seed_from_u64(4);
    let mut text = |words| String::from_iter((0..words).map(|_| ["x ", "y "][random.random_range(0..2)]));
    let texts = Vec::from_iter((0..30).map(|document| text(200 + 50 * document)));
    let inputs = [0, 1, 2].map(|first| Part::build(&texts, &Vec::from_iter((first..30).step_by(3))));
    let parts = [Part::merge(&inputs, |document| document % 4 != 0)];
    for phrase in (0..20).map(|_| text(10)) {
        let query = Query::parse(&format!("\"{phrase}\""), Syntax::Legal).unwrap();
        let hits = Searcher::new(&parts, &[true; 30]).best(&query, 30);
        let having = (0..30).filter(|&document| document % 4 != 0 && texts[document].contains(&phrase));
        assert_eq!(BTreeSet::from_iter(hits.iter().map(|hit| hit.0)), having.collect(), "{phrase}");
    }
}

#[test]
fn a_merge_of_hundreds_of_segments_keeps_every_posting_and_position() {
    let random = &mut StdRng::seed_from_u64(7);
    // Words of every frequency, and texts on both sides of the length at which positions grow wider.
    let texts = Vec::from_iter(
        (0..24_000).map(|n| random_text(random, 20_000, if n % 200 == 0 { 300 } else { n % 12 })),
    );
    let (all, is_kept) = (Vec::from_iter(0..texts.len()), |document: usize| document % 7 != 3);
    let inputs = Vec::from_iter(all.chunks(130).map(|documents| Part::build(&texts, documents)));
    let merged = [Part::merge(&inputs, is_kept)];
    let built = [Part::build(&texts, &Vec::from_iter(all.into_iter().filter(|&document| is_kept(document))))];
    assert_eq!(merged[0].documents, built[0].documents);

    let visible = vec![true; texts.len()];
    let searchers = [&merged, &built].map(|parts| Searcher::new(parts, &visible));
    for pair in texts.iter().step_by(100).filter_map(|text| words(text).last_chunk::<2>().cloned()) {
        for text in [format!("\"{} {}\"", pair[0], pair[1]), pair[0].clone()] {
            let query = Query::parse(&text, Syntax::Legal).unwrap();
            assert_eq!(searchers[0].best(&query, 200), searchers[1].best(&query, 200), "{text}");
        }
    }
}

#[test]
fn a_segment_without_rows_matches_nothing() {
    let parts = [Part::merge(&one_segment(&["lien".to_owned()]), |_| false), Part::build(&[], &[])];
    let query = Query::parse("lien /s lie!", Syntax::Legal).unwrap();
    assert_eq!(Searcher::new(&parts, &[false]).best(&query, 9), []);
}

#[test]
fn content_that_is_cut_short_or_newer_is_refused() {
    let content = encode("The claim is barred.", "{}");
    assert_eq!(fields_of(&content), Ok("{}"));
    let next = tidemark_core::Formats::READABLE.text + 1;
    let newer: Bytes = [&[next], &content[1..]].concat().into();
    assert_eq!(fields_of(&newer), Err(Damaged::Newer(next.into())));
    for bad in (0..content.len()).map(|length| content.slice(..length)).chain([newer]) {
        assert!(KeywordSegment::build(&[bad], &mut SectionWriter::new(&mut Vec::new())).is_err());
    }
}

#[test]
fn words_that_differ_only_late_stay_apart_through_building_merging_and_dying() {
    let random = &mut StdRng::seed_from_u64(3);
    // Every length around those of the sort keys and the table keys, with few letters to differ in.
    let mut word = || {
        let tail: String =
            (0..random.random_range(0..4)).map(|_| ["a", "b", "ж"][random.random_range(0..3)]).collect();
        "misrepresentation"[..random.random_range(2..=17)].to_owned() + &tail
    };
    let texts = Vec::from_iter((0..400).map(|n| Vec::from_iter((0..n % 60).map(|_| word())).join(" ")));
    let all_words = Vec::from_iter(texts.iter().map(|text| words(text)));
    let (parts, living) = (random_layout(random, &texts, &[true; 400]), random_flags(random, 400, 0.5));

    let (tally, segments) = (Tally::rebuild(Commit::ZERO, &[], |_| FixedBitSet::new()), segments(&parts));
    for (commit, part) in (1..).zip(&parts) {
        let mut change = Change::of_births(&part.segment, 1, |_| 0).remove(0);
        change.add_deaths(&Vec::from_iter(
            part.rows(|n| !living[n]).into_iter().map(|row| (&part.segment, row)),
        ));
        tally.apply(Commit(commit), &change);
    }
    let (at, visible) = (Commit(parts.len() as u64), |place: usize| parts[place].row_set(|n| living[n]));
    for word in all_words.iter().flatten().collect::<BTreeSet<_>>() {
        let having = |test: &dyn Fn(&String) -> bool| {
            (0..400).filter(|&n| living[n] && all_words[n].iter().any(test)).count() as u64
        };
        let query = Query::parse(&format!("{word} {word}!"), Syntax::Legal).unwrap();
        let statistics = tally.statistics(&query, at, &segments, visible, &mut || Ok(())).unwrap();
        assert_eq!(
            statistics.frequencies,
            [having(&|own| own == word), having(&|own| own.starts_with(word))],
            "{word}"
        );
    }
}
