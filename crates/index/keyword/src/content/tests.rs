//! Coded texts beside zstd frames, which replicas split for themselves.

use fixedbitset::FixedBitSet;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_core::{Commit, Level};
use tidemark_segment::{Format, Sections};
use tidemark_text::Query;

use super::*;
use crate::{KeywordSegment, Tally};

const ENGLISH: &str = "the Court held that there was no constitutional right of appeal from such an order";
const ODD: &str = "COURT cOURT Court's U.S. U.S.C. u.s. Zwyx zwyx unconstitutionality jurisdictional jurisdictionality café 法院 \
    immu-\nnity im\u{ad}mune sh[oul]d *692 [6] § 10(a) §§101-120 & $5.50 12,345 5½ 384-b immunity1 FN1 \0 the\0 ﬁle 🙂";
const GAPS: [&str; 12] =
    [". ", ", ", ".\n\n", "", "-", "\n", " (", "        \t", ".” ", "\0", " \u{c}8\n", "; "];

fn random_text(random: &mut StdRng) -> String {
    let [english, odd] = [ENGLISH, ODD].map(|words| Vec::from_iter(words.split(' ')));
    let share = random.random_range(0.0..0.3);
    let mut text = String::new();
    for _ in 0..random.random_range(0..150) {
        let words = if random.random_bool(share) { &odd } else { &english };
        let gap = if random.random_bool(share) { GAPS.choose(random).unwrap() } else { " " };
        text.extend([words.choose(random).unwrap(), gap]);
    }
    text
}

/// Texts with their codes.
fn coded_texts(count: usize) -> Vec<(String, Vec<u8>)> {
    let random = &mut StdRng::seed_from_u64(1);
    let texts = (0..count).map(|_| random_text(random));
    let coded = Vec::from_iter(texts.filter_map(|text| coded::pack(&text).map(|codes| (text, codes))));
    assert!(coded.len() > count / 2, "{}", coded.len());
    coded
}

fn built(packed: impl Iterator<Item = Vec<u8>>) -> Sections {
    let contents = Vec::from_iter(packed.map(|it| assemble(&it, b"{}")));
    Sections::in_memory(0, |mut out| KeywordSegment::build(&contents, &mut out).and_then(|_| out.finish()))
        .unwrap()
}

#[track_caller]
fn assert_same_lists(one: &Sections, other: &Sections) {
    for name in ["k.words", "k.order"] {
        assert!(one.get(name).unwrap() == other.get(name).unwrap(), "{name}");
    }
}

#[test]
fn codes_give_the_bytes_and_the_postings_of_their_text() {
    let texts = coded_texts(3000);
    for (text, codes) in &texts {
        assert_eq!((decompress(codes).as_ref(), unpacked_bytes(codes)), (Ok(text), Ok(text.len())));
    }
    let frames = built(texts.iter().map(|it| compress(&it.0)));
    assert_same_lists(&frames, &built(texts.iter().map(|it| it.1.clone())));
    let either =
        |(text, codes): &(String, Vec<u8>)| if text.len() % 2 == 0 { compress(text) } else { codes.clone() };
    assert_same_lists(&frames, &built(texts.iter().map(either)));
}

#[test]
fn codes_of_other_rules_are_split_again() {
    let texts = coded_texts(100);
    let [frames, codes] = Level::LAST.apply(|| {
        [built(texts.iter().map(|it| compress(&it.0))), built(texts.iter().map(|it| it.1.clone()))]
    });
    assert_same_lists(&frames, &codes);
}

#[test]
fn births_and_deaths_of_coded_texts_count_as_their_postings_do() {
    let texts = coded_texts(600);
    let query = "court us zwyx jurisdictional jurisdictionality cafe immunity the co! th! zw! jurisdiction! appe! im!";
    let query = Query::parse(query, Default::default()).unwrap();
    // The share of frames decides how births are counted.
    for frames_one_in in [2, 20, 1000] {
        let part = |texts: &[(String, Vec<u8>)]| {
            let packed = (1..)
                .zip(texts)
                .map(|(n, it)| if n % frames_one_in == 0 { compress(&it.0) } else { it.1.clone() });
            KeywordSegment::open(&built(packed)).unwrap()
        };
        let segments = [&part(&texts[..100]), &part(&texts[100..])];
        // The second's rows are born in commits 2 and 3, and every third row dies in the last.
        let is_visible = |at: u64, place: usize, row: u64| {
            (place == 0 || 2 + row % 2 <= at) && (at < 3 || !row.is_multiple_of(3))
        };
        let visible = |at| {
            move |place: usize| {
                let mut rows = FixedBitSet::with_capacity(segments[place].rows() as usize);
                rows.extend((0..rows.len()).filter(|&row| is_visible(at, place, row as u64)));
                rows
            }
        };
        let statistics =
            |tally: &Tally, at| tally.statistics(&query, Commit(at), &segments, visible(at), &mut || Ok(()));
        let tally = Tally::rebuild(Commit(1), &segments, visible(1));
        (0..3).for_each(|_| drop(statistics(&tally, 1)));
        assert!(tally.maintain(Commit(1), &segments, visible(1)), "it chooses stems");
        while tally.maintain(Commit(1), &segments, visible(1)) {}

        let died = segments.iter().flat_map(|&it| (0..it.rows()).step_by(3).map(move |row| (it, row)));
        let changes = tally.changes(segments[1], |row| row as usize % 2, &[Vec::new(), died.collect()]);
        (2..).zip(&changes).for_each(|(commit, change)| tally.apply(Commit(commit), change));
        for at in 1..=3 {
            let kept = tally.statistics(
                &query,
                Commit(at),
                &segments,
                |_| panic!("it is recounted"),
                &mut || Ok(()),
            );
            assert_eq!(kept, statistics(&Tally::rebuild(Commit(at), &segments, visible(at)), at), "at {at}");
        }
    }
}

#[test]
fn damaged_codes_never_panic() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut refused = 0;
    for (_, mut codes) in coded_texts(3000) {
        assert!(decompress(&codes[..random.random_range(0..codes.len())]).is_err());
        let place = random.random_range(0..codes.len());
        codes[place] = random.random();
        refused += usize::from(decompress(&codes).is_err());
        _ = Sections::in_memory(0, |mut out| {
            KeywordSegment::build(&[assemble(&codes, b"{}")], &mut out).and_then(|_| out.finish())
        });
    }
    assert!(refused > 1000, "{refused}");
}

#[test]
fn english_is_coded_and_other_texts_are_no_larger_for_it() {
    let english =
        "The judgment of the Court of Appeals is reversed, and the case is remanded for further proceedings.";
    assert!(Coded::open(&pack(english)).is_some() && pack(english).len() <= compress(english).len());
    let spanish =
        "El tribunal resolvió que no había derecho a recurrir la sentencia dictada en primera instancia. ";
    for text in
        ["", &spanish.repeat(3), &"法院裁定驳回上诉。".repeat(20), &english.repeat(100), &"-".repeat(5000)]
    {
        assert!(pack(text).len() <= compress(text).len() * 11 / 10, "{text}");
    }
}

#[test]
fn a_long_text_is_tried_in_zstd_only_if_it_repeats_itself() {
    let (random, english) = (&mut StdRng::seed_from_u64(1), Vec::from_iter(ENGLISH.split(' ')));
    for (words, times) in [(900, 1), (100_000, 1), (450, 2), (40_000, 2), (3, 30_000), (1, 9000), (700, 100)]
    {
        let passage = String::from_iter((0..words).flat_map(|_| [*english.choose(random).unwrap(), " "]));
        let codes = coded::pack(&passage.repeat(times)).unwrap();
        assert_eq!(Coded::open(&codes).unwrap().repeats_itself(), times > 1, "{words} words {times} times");
    }
}
