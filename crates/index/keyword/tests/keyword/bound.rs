//! Conditions and roots on segments large enough for every way of finding, scoring and testing candidates.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_keyword::Instructions;
use tidemark_text::{Mark, Query, Syntax, Words};

use crate::{ranking::Exact, support::*};

/// A word whose rank is log-uniform. Its letters are its rank's digits, so short roots stand for many words.
fn word(random: &mut StdRng, ranks: f64) -> String {
    let rank = ranks.powf(random.random()) as u32;
    let letters =
        format!("{rank:o}").bytes().map(|digit| char::from(digit - b'0' + b'a')).collect::<String>();
    format!("w{letters}")
}

/// It has page marks and words that are broken at the end of a line, and may be long enough for wide positions.
fn text(random: &mut StdRng) -> String {
    let length = if random.random_bool(0.01) { 300 } else { random.random_range(2..24) };
    let gaps = [
        (" ", 80),
        (". ", 8),
        (".\n\n", 2),
        (" *692 ", 4),
        (" *1 *2 *3 *4 *5 ", 1),
        ("-\nb ", 2),
        ("-\n*7 c ", 1),
    ];
    (0..length).map(|_| word(random, 4000.0) + gaps.choose_weighted(random, |gap| gap.1).unwrap().0).collect()
}

fn query(random: &mut StdRng) -> String {
    let shapes = [
        "\"_ _\"",
        "\"_ _\" _ _",
        "\"_ _ _\" _",
        "_ /2 _",
        "(_ OR _) +3 (_ OR _) /s _",
        "_ /p \"_ _\" NOT _",
        "_ AND _ AND (_ OR _)",
        "(_ /s _) OR (_ AND _)",
        "_ AND ((_ AND _) OR _)",
        "_ NOT (_ /4 _)",
        "_ NOT (_ AND _)",
        "_ _ _",
    ];
    let (ranks, root_share) =
        (*[6.0, 60.0, 900.0].choose(random).unwrap(), [0.0, 0.6].choose(random).unwrap());
    let shape = shapes.choose(random).unwrap();
    let fill = |sign| match sign {
        '_' => word(random, ranks) + if random.random_bool(*root_share) { "!" } else { "" },
        other => other.to_string(),
    };
    shape.chars().map(fill).collect()
}

#[test]
fn the_best_matches_are_those_of_reading_every_text() {
    const DOCUMENTS: usize = 12_000;
    let random = &mut StdRng::seed_from_u64(1);
    let texts = Vec::from_iter((0..DOCUMENTS).map(|_| text(random)));
    let visible = random_flags(random, DOCUMENTS, 0.9);
    let (exact, whole, split) =
        (Exact::new(&texts), one_segment(&texts), random_layout(random, &texts, &visible));
    let (whole, split) = (Searcher::new(&whole, &visible), Searcher::new(&split, &visible));
    // The first is left to the plain search. The others have roots so short that all their lists are swept.
    let fixed =
        ["\"wb wb\" wc", "wb! /9 wc! /p wd! /p we! /p wf! /p wg!", "wb! wcb", "wc! +1 wd! NOT (we! AND wf)"];
    let fixed = fixed.map(str::to_owned);
    let (mut with_few, mut with_many) = (0, 0);
    for source in fixed.into_iter().chain(Vec::from_iter((0..70).map(|_| query(random)))) {
        let query = Query::parse(&source, Syntax::Legal).unwrap();
        let statistics = exact.statistics(&query, &visible);
        assert_eq!(split.statistics(&query), statistics, "{source}");
        let all = whole.best(&query, usize::MAX);
        let expected = Vec::from_iter((0..DOCUMENTS).filter(|&n| visible[n] && query.matches(&texts[n])));
        exact.check(&all, &expected, &query, &statistics);
        assert_eq!(split.every_match(&query), expected, "{source}");
        with_few += usize::from((1..100).contains(&all.len()));
        with_many += usize::from(all.len() > 1000);
        for share in [None, Some(0.5), Some(0.004)] {
            let passes = share.map(|share| random_flags(random, DOCUMENTS, share));
            let passing =
                all.iter().copied().filter(|hit| passes.as_ref().is_none_or(|passes| passes[hit.0]));
            let expected = Vec::from_iter(passing.take(20));
            for layout in [&whole, &split] {
                let hits = layout.best_with(Instructions::best(), &query, &statistics, passes.as_deref(), 20);
                assert_eq!(hits, expected, "{source}, {share:?}");
            }
        }
    }
    assert!(with_few >= 5 && with_many >= 10, "{with_few} and {with_many}");
}

#[test]
fn crowded_conditions_rank_by_the_common_and_the_rare_words_of_their_roots() {
    const DOCUMENTS: usize = 20_000;
    let random = &mut StdRng::seed_from_u64(6);
    // Each root has two common words and many rare ones. A fifth of the texts have two given roots.
    let word = |random: &mut StdRng| {
        let root = ["bail", "lien", "oath", "writ", "tort", "deed", "fine", "jury"].choose(random).unwrap();
        match random.random_range(0..4) {
            0 => format!("{root}x{} ", random.random_range(0..200)),
            1 => format!("{root}s. "),
            _ => format!("{root} "),
        }
    };
    let text = |_| String::from_iter((0..random.random_range(1..9)).map(|_| word(random)));
    let texts = Vec::from_iter((0..DOCUMENTS).map(text));
    let visible = random_flags(random, DOCUMENTS, 0.9);
    let (exact, whole, split) =
        (Exact::new(&texts), one_segment(&texts), random_layout(random, &texts, &visible));
    let (whole, split) = (Searcher::new(&whole, &visible), Searcher::new(&split, &visible));
    for source in [
        "bail! AND lien!",
        "bail! /2 lien!",
        "(bail! OR oath) /s (lien! OR writ!) NOT tort!",
        "bail! NOT (bail! +1 deed!)",
        "bail! +1 lien! +1 (oath! OR writ! OR tort! OR deed! OR fine!)",
    ] {
        let query = Query::parse(source, Syntax::Legal).unwrap();
        let statistics = exact.statistics(&query, &visible);
        let all = whole.best(&query, usize::MAX);
        let expected = Vec::from_iter((0..DOCUMENTS).filter(|&n| visible[n] && query.matches(&texts[n])));
        exact.check(&all, &expected, &query, &statistics);
        assert_eq!(whole.every_match(&query), expected, "{source}");
        for share in [1.0, 0.7, 0.05] {
            let passes = random_flags(random, DOCUMENTS, share);
            let expected = Vec::from_iter(all.iter().copied().filter(|hit| passes[hit.0]).take(20));
            for layout in [&whole, &split] {
                let hits = layout.best_with(Instructions::best(), &query, &statistics, Some(&passes), 20);
                assert_eq!(hits, expected, "{source}, {share}");
            }
        }
    }
}

#[test]
fn each_order_of_a_citation_matches_as_its_text_does() {
    let random = &mut StdRng::seed_from_u64(7);
    let orders = [
        "T U.S.C. § S",
        "T U. S. C. §§ 5, S",
        "T United States Code section S",
        "T U.S.C. §§ 40-50",
        "U.S.C., Tit. T, § S",
        "Title T of the United States Code, § S",
        "Title T, § S, U.S.C.",
        "section S of title T",
        "sections S and 9 of Title T",
        "the title of T men, S in the U.S.C.",
        "§§ 1, 2",
    ];
    let citation = |random: &mut StdRng| {
        let order = orders.choose(random).unwrap();
        let part = |word: &str| match word.trim_end_matches(',') {
            "T" => word.replace('T', ["28", "42", "46"].choose(random).unwrap()),
            "S" => word.replace('S', ["46", "28", "1983"].choose(random).unwrap()),
            _ if random.random_bool(0.05) => format!("*692 {word}"),
            _ => word.to_owned(),
        };
        Vec::from_iter(order.split(' ').map(part)).join(" ") + ". Then "
    };
    let texts = Vec::from_iter((0..3000).map(|_| citation(random) + &citation(random)));
    let visible = vec![true; texts.len()];
    let layout = random_layout(random, &texts, &visible);
    let searcher = Searcher::new(&layout, &visible);
    for source in [
        "28 U.S.C. § 46",
        "46 U.S.C. § 46",
        "28 U.S.C. § 46 OR 42 U.S.C. § 1983",
        "28 U.S.C. § 46 AND 42 U.S.C. § 1983",
        "28 U.S.C. § 46 OR (men AND 1983) OR code",
        "28 U.S.C. § 46 /3 then",
        "then NOT 28 U.S.C. § 46",
    ] {
        let query = Query::parse(source, Syntax::Legal).unwrap();
        let expected = Vec::from_iter((0..texts.len()).filter(|&n| query.matches(&texts[n])));
        assert!(expected.len() > 10, "{source}");
        assert_eq!(searcher.every_match(&query), expected, "{source}");
    }
}

#[test]
fn a_short_root_scores_exactly_however_often_a_text_has_it() {
    let random = &mut StdRng::seed_from_u64(2);
    let usual = Vec::from_iter((0..1500).map(|_| text(random)));
    for often in [
        "wb ".repeat(254),
        "wb wbb ".repeat(127) + "wbc",
        "wbcdefg ".repeat(300),
        "wb ".repeat(300) + &"wbb ".repeat(90),
    ] {
        let texts = [&usual[..], &[often + " wc"]].concat();
        let (visible, exact, parts) = (vec![true; texts.len()], Exact::new(&texts), one_segment(&texts));
        for source in ["wb! wc!", "wb! /2 wc!"] {
            let query = Query::parse(source, Syntax::Legal).unwrap();
            let expected = Vec::from_iter((0..texts.len()).filter(|&n| query.matches(&texts[n])));
            let all = Searcher::new(&parts, &visible).best(&query, usize::MAX);
            exact.check(&all, &expected, &query, &exact.statistics(&query, &visible));
        }
    }
}

#[test]
fn citations_and_long_phrases_match_as_their_texts_do() {
    let random = &mut StdRng::seed_from_u64(3);
    let parts: [&[&str]; 5] = [
        &["42 ", "42 ", "5 ", "of the 42 ", "*42 ", "the the of "],
        &["U.S. ", "U. S. C. ", "U.S.C. ", "United States ", "U.S.C.A. ", "U. S. (1 Cranch) ", "of ", ""],
        &["", "", "§ ", "§§ ", "section ", "*692 ", "*1983 ", "at ", "sec-\ntion ", "th-\n*7 e "],
        &["", "", "", "1981, ", "1981, 1982, 1985, 1986 and ", "the "],
        &["1983. ", "1983 ", "5 ", "*1983 ", "of the "],
    ];
    let citation = |random: &mut StdRng| parts.map(|part| *part.choose(random).unwrap()).concat();
    let texts = Vec::from_iter((0..4000).map(|_| citation(random) + &citation(random)));
    let visible = vec![true; texts.len()];
    let layout = random_layout(random, &texts, &visible);
    let searcher = Searcher::new(&layout, &visible);
    let cited = ["42 U.S. 1983", "42 U.S.C. § 1983", "5 U.S. 5", "§ 1983", "the 42 U.S.C. 1983 of"];
    for phrase in cited.into_iter().chain(["of the of", "the of the of the", "the the", "42 of the of"]) {
        for source in [format!("\"{phrase}\""), format!("\"{phrase}\" /3 of"), format!("of NOT \"{phrase}\"")]
        {
            let query = Query::parse(&source, Syntax::Legal).unwrap();
            let expected = Vec::from_iter((0..texts.len()).filter(|&n| query.matches(&texts[n])));
            assert!(!expected.is_empty(), "{source}");
            assert_eq!(searcher.every_match(&query), expected, "{source}");
        }
    }
}

/// Pages with few different words, and many page marks, broken words and footnotes.
fn printed_text(random: &mut StdRng) -> String {
    let words = ["bail", "lien", "oath", "writ", "tort", "bailment", "ment", "deed", "fine", "jury"];
    let gaps = [
        (" ", 40),
        (". The ", 6),
        (".\n\nThe ", 2),
        (" *692 ", 3),
        (". *692 The ", 2),
        (" *1 *2 *3 ", 1),
        (" bail-\nment ", 3),
        (" bail-\n*7 ment ", 2),
        (" bail-\n\n*7\n\nment ", 1),
        (" b[ai]l ", 1),
        (" of ", 3),
        // A header's words may be the query's too.
        ("\n\u{c}Page 5 of 700\n", 1),
        (" o-\n\u{c}Page 5 of 700\nf ", 2),
        (" of-\n\u{c}Page 5 of 700\nment ", 1),
        (" bail-\n\u{c}Page 5 of 700\nof-\nment ", 1),
        (" §§ 1-16 ", 1),
    ];
    let run = |random: &mut StdRng, most: usize| {
        let word = |random: &mut StdRng| *words.choose(random).unwrap();
        let more = |_| gaps.choose_weighted(random, |gap| gap.1).unwrap().0.to_owned() + word(random);
        "deed".to_owned() + &String::from_iter((0..most).map(more))
    };
    let mut text = String::new();
    for page in 1..random.random_range(1..5) {
        let [before, after, note] = [(); 3].map(|()| random.random_range(0..5));
        let (end, resumed) =
            *[("", ""), (" lien", "oath "), (" bail-", "ment "), (" o-", "Page 5 of 700\nf ")]
                .choose(random)
                .unwrap();
        let body = format!("{},{page} {}{end}", run(random, before), run(random, after));
        text += &format!("{body}\n{page} See {}.\n\u{c}{resumed}", run(random, note));
    }
    let length = *[2, 8, 8, 150].choose(random).unwrap();
    text + &run(random, length)
}

/// The same with further marks at random places, so that they stand beside and inside one another.
fn littered_text(random: &mut StdRng) -> String {
    let litter = [
        " *9 ",
        "-\n",
        "-\n*9 ",
        ". The ",
        ".\n\nThe ",
        "[o]",
        "\n\u{c}Page 5 of 700\n",
        "-\n\u{c}Page 5 of 700\n",
    ];
    let mut text = printed_text(random);
    for _ in 0..random.random_range(1..8) {
        let place = text.floor_char_boundary(random.random_range(0..text.len().min(300)));
        let end_of_word = text[place..].find([' ', '\n']).map_or(place, |further| place + further);
        text.insert_str(end_of_word, litter.choose(random).unwrap());
    }
    text
}

#[test]
fn phrases_and_chains_match_printed_pages_as_their_texts_do() {
    compare_with_texts(4, printed_text);
}

#[test]
fn phrases_and_chains_match_littered_pages_as_their_texts_do() {
    compare_with_texts(5, littered_text);
}

fn compare_with_texts(seed: u64, text: fn(&mut StdRng) -> String) {
    let random = &mut StdRng::seed_from_u64(seed);
    let texts = Vec::from_iter((0..1500).map(|_| text(random)));
    let visible = vec![true; texts.len()];
    let layout = random_layout(random, &texts, &visible);
    let searcher = Searcher::new(&layout, &visible);
    // Only a segment with many candidates gets a glance.
    let whole = one_segment(&texts);
    let whole = Searcher::new(&whole, &visible);
    for mark in [Mark::Aside, Mark::Rejoined, Mark::Resumed, Mark::Parted] {
        let has_it = |text: &&String| {
            let mut words = Words::new(text);
            std::iter::from_fn(|| Some(words.next_with_marks()?.1)).any(|marks| marks.has(mark))
        };
        assert!(texts.iter().filter(has_it).count() > 100, "{mark:?}");
    }
    let shapes = [
        "\"w w\"",
        "\"w w w\"",
        "\"w w w w\"",
        "_ c _",
        "(_ OR _) c _ c _",
        "_ c _ c (_ OR _) c _",
        "_ c \"w w\" c _",
        "deed NOT (_ c _)",
        "(_ c _) OR \"w w\"",
    ];
    let words =
        ["bail", "lien", "oath", "writ", "bailment", "ment", "deed", "the", "see", "of", "of", "page", "5"];
    let connectors = ["/1", "/2", "/4", "+1", "+3", "/s", "/s", "+s", "/p"];
    for _ in 0..250 {
        let shape = shapes.choose(random).unwrap();
        let fill = |part: &str| match part.trim_matches(['(', ')', '"']) {
            "_" if random.random_bool(0.2) => part.replace('_', "bail!"),
            sign @ ("_" | "w") => part.replace(sign, words.choose(random).unwrap()),
            "c" => connectors.choose(random).unwrap().to_string(),
            _ => part.to_owned(),
        };
        let source = Vec::from_iter(shape.split(' ').map(fill)).join(" ");
        let query = Query::parse(&source, Syntax::Legal).unwrap();
        let found = searcher.every_match(&query);
        assert_eq!(whole.every_match(&query), found, "{source}");
        for (number, text) in texts.iter().enumerate() {
            assert_eq!(found.binary_search(&number).is_ok(), query.matches(text), "{source} on {text:?}");
        }
    }
}
