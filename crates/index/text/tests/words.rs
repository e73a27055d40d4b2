//! Words, their offsets, and where sentences and paragraphs end. The cases in `printed.jsonl` and `whole.jsonl` are model-written.

use proptest::prelude::*;
use tidemark_text::{Mark, Query, Syntax, Words, query_words, snippet, words};

#[test]
fn words_fold_and_split_as_the_manual_says() {
    for (text, expected) in [
        ("Peña, PEN\u{303}A; Œuvre Straße İstanbul", "pena pena oeuvre strasse istanbul"),
        ("ratiﬁed con\u{ad}tract ＡＢＣ", "ratified contract abc"),
        ("the landlord’s, tenant's and Inc.'S owners' don't", "the landlord tenant and inc owners don t"),
        ("Court\u{92}s view\u{97}and\u{c}more", "court view and more"),
        ("42 U. S. C. §§1983, 28 U.S.C 1331, the U.S.'s", "42 usc 1983 28 usc 1331 the us"),
        ("U. S. v. J. Smith, u.s. v. nixon, Philips N.V.", "us v j smith us v nixon philips nv"),
        ("113 S. Ct. 1505; 312 F.3d 1052; 9 N. E. 2d 1", "113 s ct 1505 312 f 3d 1052 9 ne 2d 1"),
        ("Exhibit A. A witness\n\nPart B.\n\nC. Facts", "exhibit a a witness part b c facts"),
        ("law¹ Acme™ snake_case *692 1:20-cv-00417", "law acme snake case 692 1 20 cv 00417"),
        ("ΟΔΟΣ οδός суд न्याय", "οδοσ οδοσ суд न्याय"),
    ] {
        assert_eq!(words(text).join(" "), expected);
    }
}

/// The words, with `|` where a sentence ends and `¶` where a paragraph does.
fn outline(text: &str) -> String {
    let (mut words, mut outline) = (Words::new(text), String::new());
    while let Some((word, marks)) = words.next_with_marks() {
        let mark = match (marks.has(Mark::Sentence), marks.has(Mark::Paragraph)) {
            (_, true) => " ¶ ",
            (true, _) => " | ",
            _ => " ",
        };
        outline.extend([mark, word.text]);
    }
    outline.trim().to_owned()
}

#[test]
fn citations_do_not_end_sentences_and_double_spacing_does_not_end_paragraphs() {
    for (text, expected) in [
        ("We affirm. Why? \"So ordered.\" Next", "we affirm | why | so ordered | next"),
        ("Mr. Roe v. Acme Corp., 410 U. S. 113. See id. At", "mr roe v acme corp 410 us 113 | see id at"),
        ("Fed. R. Civ. P. 12 costs 1.5 dollars", "fed r civ p 12 costs 1 5 dollars"),
        ("the statute.[1] She left", "the statute 1 | she left"),
        ("it ends. another starts", "it ends | another starts"),
        ("heading\n\nbody\nmore", "heading ¶ body more"),
        (
            "The defendant's plea agreement spells out the\n\nGovernment's view of it.\n\nThen",
            "the defendant plea agreement spells out the government view of it ¶ then",
        ),
        (&format!("{}\n\nnext", "long ".repeat(30)), &format!("{}¶ next", "long ".repeat(30))),
    ] {
        assert_eq!(outline(text), expected);
    }
}

/// A digest of the words and the ends of sentences in a text that has each character in several settings.
fn digest_of_every_character() -> u64 {
    let mut digest = 0xcbf2_9ce4_8422_2325_u64;
    // Unicode has nothing but private use and variation selectors past these planes.
    for character in ('\0'..'\u{40000}').chain('\u{e0000}'..'\u{e0200}') {
        let text = format!("Stop. {character}a{character} end.[1] {character}");
        let mut words = Words::new(&text);
        while let Some((word, marks)) = words.next_with_marks() {
            for byte in word.text.bytes().chain([u8::from(marks.has(Mark::Sentence))]) {
                digest = (digest ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
            }
        }
    }
    digest
}

/// If this fails after an upgrade of the compiler or a library, stored filings would be split differently when they
/// are deleted. Keep the figures, and give the new characters their former properties in `words/unicode.rs`.
#[test]
fn every_character_reads_as_it_always_has() {
    assert_eq!(digest_of_every_character(), 2_446_217_606_369_949_368);
}

/// A digest of the words, offsets and marks of texts that are drawn from the pieces which the rules turn on.
fn digest_of_drawn_texts() -> u64 {
    let pieces = "the|The officer had no warrant for the search of| | | |\n|\n\n|\r\n|\u{c}|.|. |,|1|2|3|1983|-|-\n|\u{2}|¬|\u{200b}|\u{ad}|\
                  é|法|ʻ|’s|”|(|)|[|]|*|§|§§ 101-120|U.S.C.|V.|Supp|ed.|Code|ORS|See|immunity|- 2 -|Page 1 of 3|Cite as|\
                  Opinion of the Court|Case 1 Doc Filed Page|______|&|１|and|Running Title|5 U.S. (1 Cranch) 137|\
                  $|,000|.00|%| dollars|(a)|FN1|[[Page 5]]| of title 18";
    let pieces = Vec::from_iter(pieces.split('|'));
    let mut random = 1_u64;
    let mut pick = |count: usize| {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (random >> 33) as usize % count
    };
    let mut digest = 0xcbf2_9ce4_8422_2325_u64;
    for _ in 0..50_000 {
        let some = Vec::from_iter((0..2 + pick(20)).map(|_| pieces[pick(pieces.len())]));
        let text = String::from_iter((0..pick(60)).map(|_| some[pick(some.len())]));
        let mut words = Words::new(&text);
        while let Some((word, marks)) = words.next_with_marks() {
            let marks = marks.iter().map(|mark| mark as usize);
            for part in word.text.bytes().map(usize::from).chain([word.start, word.end]).chain(marks) {
                digest = (digest ^ part as u64).wrapping_mul(0x100_0000_01b3);
            }
        }
    }
    digest
}

/// Once they are released, any change to them takes a new level.
#[test]
fn the_rules_read_as_they_always_have() {
    assert_eq!(digest_of_drawn_texts(), 775_035_635_883_470_373);
}

#[test]
fn text_as_it_really_comes_keeps_its_words_sentences_and_paragraphs() {
    assert_verdicts(include_str!("printed.jsonl"));
}

#[test]
fn numbers_and_citations_match_whole_in_any_order_and_past_any_mark() {
    assert_verdicts(include_str!("whole.jsonl"));
}

/// Each line is a query, a text, and whether the two match.
fn assert_verdicts(cases: &str) {
    let is_wrong = |line: &&str| {
        let (query, text, verdict): (String, String, bool) = serde_json::from_str(line).unwrap();
        Query::parse(&query, Syntax::Legal).unwrap().matches(&text) != verdict
    };
    assert_eq!(Vec::from_iter(cases.lines().filter(is_wrong)).join("\n"), "");
}

#[test]
fn a_highlight_covers_what_the_query_matched_in_such_text() {
    for (query, text, expected) in [
        ("immunity", "He claims immunity1 from suit.", "immunity"),
        ("immunity", "He claims immu\u{fffe}nity from suit.", "immu\u{fffe}nity"),
        ("\"years and\"", "It rose for years,4 and fell.", "years,4 and"),
        ("\"$1,000\"", "Not $1,000,000 but $1,000 was due.", "1,000"),
        ("§ 10(a)", "At 10, a State read § 10 (a) so.", "10 (a"),
        ("§ 54", "Under § 20-54 and § 54 it fails.", "54"),
        ("28 U.S.C. § 380", "See section 380 of title 28 here.", "380 of title 28"),
        ("18 U.S.C. § 1001", "See 18 U.S.C. (Supp. V) § 1001.", "18 U.S.C. (Supp. V) § 1001"),
    ] {
        let query = Query::parse(query, Syntax::Legal).unwrap();
        let found = snippet(&query, text, &mut || Ok::<_, ()>(())).unwrap();
        let [[start, end]] = found.highlights[..] else { panic!("{found:?}") };
        assert_eq!(String::from_iter(found.text.chars().take(end as usize).skip(start as usize)), expected);
    }
}

#[test]
fn broken_words_are_rejoined_and_unspaced_scripts_are_split() {
    for (text, expected) in [
        ("immu\u{ad}\n   nity", "immunity"),
        ("an immu-\r\n\r\nnity of some greater length", "an immu immunity nity of some greater length"),
        ("Commis- *556 sioner", "commis commissioner 556 sioner"),
        ("648-\n49, pre- and post-war", "648 49 pre and post war"),
        ("在Harlow案", "在_ harlow 案_"),
    ] {
        assert_eq!(outline(text), expected);
    }
}

/// Text made of the pieces that the rules turn on.
fn awkward_text() -> impl Strategy<Value = String> {
    let piece = r#" | |[a-z0-9]{1,20}|[A-Zsv]|[.,'’§"()!*/+`{:@]|\n|\. | (AND|OR|NOT|/s|\+2) |[\u{ad}\u{301}éﬁß]|\PC|-\n|- \*12 |[合กุ&%~-]| (U\.S\.|F\.3d|No\.|Co\.|and|section|v\.) |[0-9]{1,2}[ :-]|-cv-"#;
    prop::collection::vec(piece, 0..80).prop_map(|pieces| pieces.concat())
}

/// The same, among page marks, headers and lists.
fn printed_text() -> impl Strategy<Value = String> {
    let piece = r"\*12|\[\*3\]|\n[1-4] |\n8\n\x0c|\x0cCite as |§§ [1-9]|, [1-9]|\([ab12]\)| \(1 Pet\.\) 2|[a-zA-J]{1,4}| |-|-\n|\u{ad}|\. |\n|\x0c|\nTHOMAS, J\.\n|’s| and |é|\[t\]|ʻ|V\. |-[1-9]|\n\n1 See |[\x02\x1f\u{fffe}\u{200b}¬]|[.,][12] | The years1|\n1See|\PC";
    let numbered = r"[0-9]{1,3}|,000|\.00|[.,:/–$%()\[\]{}<>\\^¶§-]| |-\n|[a-zé]{1,3}|FN1?|n1|\[FN1\]|\[\[Page 5\]\]|\n\n|§§ |\([a1]\)| of title 2|U\.S\.C\.|, Tit\. | note| dollars| per cent|\*1|\PC";
    let of = |piece| prop::collection::vec(piece, 0..60).prop_map(|pieces: Vec<String>| pieces.concat());
    prop_oneof![awkward_text(), of(piece), of(numbered)]
}

proptest! {
    #[test]
    fn each_word_is_what_its_own_stretch_of_text_folds_to(text in printed_text()) {
        let (mut reader, mut end) = (Words::new(&text), 0);
        while let Some((word, marks)) = reader.next_with_marks() {
            if marks.has(Mark::Rejoined) {
                prop_assert!(word.start < end && end < word.end);
                continue;
            }
            if word.text.starts_with('§') {
                prop_assert!(marks.has(Mark::Aside) && word.end == end);
                continue;
            }
            if marks.has(Mark::Parted) {
                prop_assert!(marks.has(Mark::Aside) && word.end == end);
                continue;
            }
            prop_assert!(end <= word.start);
            end = word.end;
            // In a filing, what follows initials decides whether a sentence may end among them. In a query none does.
            // The half of a broken word takes in its brackets.
            let written = text[word.start..end].replace(['[', ']'], "");
            prop_assert_eq!(query_words(&format!("{written}.")), [word.text]);
            let head = word.text.bytes().chain([0; 16]).take(16);
            prop_assert!(word.head.to_le_bytes().into_iter().eq(head));
        }
    }

    #[test]
    fn any_kind_of_space_gives_the_same_words(text in awkward_text()) {
        // A space that is not ASCII keeps the reader off its fast path.
        prop_assert_eq!(words(&text), words(&text.replace(' ', "\u{a0}")));
    }

    #[test]
    fn any_query_parses_or_names_a_place_and_any_snippet_is_sound(query in printed_text(), text in printed_text()) {
        let parsed = Query::parse(&query, Syntax::Legal).unwrap_or_else(|error| {
            assert!(query.chars().skip(error.character - 1).collect::<String>().starts_with(&error.excerpt));
            Query::parse(&query, Syntax::Plain).unwrap()
        });
        for text in [&text, &query] {
            let found = snippet(&parsed, text, &mut || Ok::<_, ()>(())).unwrap();
            prop_assert!(text.contains(&found.text));
            prop_assert!(!parsed.matches(text) || !found.highlights.is_empty());
            prop_assert!(found.highlights.as_flattened().is_sorted());
            prop_assert!(found.highlights.iter().all(|&[_, end]| end as usize <= found.text.chars().count()));
        }
    }
}

#[test]
fn footnotes_end_where_their_page_does() {
    let slip = |first: &str| {
        format!(
            "has immu-\n\n1 See below.\n{first}\n  AMERICAN RAILROADS\n\n  Opinion of the Court\n\nnity and so to\n\
             Cite as: 575 U. S. 43 (2015)\n\n  Opinion of the Court\n\nargument here"
        )
    };
    for (text, is_found) in [
        ("has immu-\n\n1 See Malone's\nargument below.\n\u{c}nity here".to_owned(), true),
        (slip("12 DEPARTMENT OF TRANSPORTATION v. ASSOCIATION OF"), true),
        (slip("(THOMAS, J., dissenting).\n12    DEPARTMENT"), true),
        ("a\n\n1 See un-\n\u{c}der it has immu-\n\n2 See it.\n\u{c}nity".to_owned(), true),
        (slip("a header that no rule knows"), false),
    ] {
        let finds = |query| Query::parse(query, Syntax::Legal).unwrap().matches(&text);
        assert_eq!(finds("\"has immunity\""), is_found, "{text}");
        assert!(!finds("immuargument") && !finds("\"immu argument\""), "{text}");
    }
}

#[test]
fn a_bracketed_word_that_is_hyphenated_at_a_line_end_is_found_whole() {
    let query = tidemark_text::Query::parse("qualified", tidemark_text::Syntax::Legal).unwrap();
    assert!(query.matches("has [q]ualified immunity") && query.matches("has quali-\nfied immunity"));
    assert!(query.matches("has [q]uali-\nfied immunity"));
}
