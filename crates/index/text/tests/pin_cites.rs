//! A passage has its opinion's own page or none, shares nothing with another, and shows what is required.

use std::convert::Infallible;

use tidemark_text::{Passage, Query, Syntax, snippet};

/// Each `~` stands for more prose than a passage has.
fn written_out(text: &str) -> String {
    text.replace('~', "The parties do not dispute any of these facts. ".repeat(12).trim_end())
}

fn passages_of(query: Query, text: &str, count: u8) -> Vec<Passage> {
    let Ok(found) =
        snippet(&query.quoting_passages(count), &written_out(text), &mut || Ok::<_, Infallible>(()));
    found.passages.unwrap()
}

fn passages(query: &str, text: &str, count: u8) -> Vec<Passage> {
    passages_of(Query::parse(query, Syntax::Legal).unwrap(), text, count)
}

fn assert_pages(cases: &[(&str, Option<&str>)]) {
    for &(text, page) in cases {
        assert_eq!(passages("laches", text, 1)[0].page.as_deref(), page, "{text}");
    }
}

#[test]
fn a_cited_star_page_is_not_the_opinions() {
    for cited in [
        "See 4 W. Blackstone, Commentaries *137.",
        "See 4 W. Blackstone, Commentaries *137 (1769); 2 Kent, Commentaries *138 (1826).",
        "See 1 Chitty, Criminal Law *565 (1816).",
        "Blackstone, supra, at *426 says so.",
        "See Harlow v. Venn, 2004 WL 1234567, *5 (D. Or. 2004).",
        "See 1994 U.S. App. LEXIS 12345, *4-*5, *6 and *7 (per curiam).",
        "Dash v. Van Kleeck, 7 Johns. *477, *503 (N.Y. 1811).",
        "So 5*3 is 15.",
        "It was [*563 conveyed.",
        "It is **1204 there.",
    ] {
        assert_pages(&[
            (&format!("*560 ~ {cited} ~ Laches. ~ *561 ~"), Some("560")),
            (&format!("*560 ~ {cited} ~ *561 ~ Laches."), Some("561")),
            (&format!("~ {cited} ~ Laches. ~"), None),
        ]);
    }
    assert_pages(&[
        ("*560 ~ See Blackstone, Commentaries *137 (1769). ~ Laches.", Some("560")),
        ("*3 ~ See 2010 WL 123, at *4. ~ Laches. ~ *4 ~", Some("3")),
        ("*3 ~ Venn at *4 says so. ~ Laches. ~ *4 ~", Some("3")),
    ]);
}

#[test]
fn a_cited_page_with_the_next_number_is_not_the_last_page() {
    for cited in [
        "Smith, 2019 WL 123456, at *4 n.2 (S.D.N.Y. 2019).",
        "Smith, 2019 WL 123456, at *2 n.1, *4 (D. Mass. 2019).",
        "Smith, 2019 WL 123456 (S.D.N.Y.), *4 (holding so).",
        "Smith, slip op. *4 (D. Mass. 2019).",
        "See 4 Blackstone, Commentaries *4 (1769).",
        "Id. at *4 says so.",
    ] {
        assert_pages(&[(&format!("*1 ~ *2 ~ *3 ~ {cited} ~ Laches."), None)]);
    }
    assert_pages(&[("*3 ~ See Roe, 410 U.S. 113 *4 (1973). ~ Laches. ~ *5 ~", Some("4"))]);
}

#[test]
fn a_page_may_end_anywhere() {
    assert_pages(&[
        ("one *691 two [*692] ~ Laches.", Some("692")),
        ("immu*692nity ~ Laches.", Some("692")),
        ("*364 one *364A ~ Laches. ~ *365 ~", Some("364A")),
        ("*691 He came at *692 night. ~ Laches.", Some("692")),
        ("See Roe, 410 U.S., at *691 153. ~ Laches. ~ *692 ~", Some("691")),
        ("*691 Syllabus.\n\n*700 It is so. ~ Laches.", Some("700")),
    ]);
}

#[test]
fn a_page_in_doubt_is_not_given() {
    assert_pages(&[
        ("no mark * * * here. Laches.", None),
        ("*560 ~ Laches. ~ *562 ~", None),
        ("*560 ~ Laches. ~ *560 ~ *561 ~", None),
        ("*560 ~ *561 ~ ~ ~ ~ ~ ~ ~ ~ ~ ~ ~ ~\n\nLaches.", None),
        ("*560 ~ *561 ~ it ends*562. ~ Laches.", None),
        ("*209 ~ *1204 ~ *210 ~ *211 ~ *1205 ~ Laches. ~ *212 ~", None),
    ]);
}

#[test]
fn a_footnote_that_was_moved_has_no_page() {
    for notes in ["NOTES\n\n[1]", "[1]", "Footnotes:\n\n", "FN1.", "[Footnote 1]", "1\n\n", "1.", "*", ""] {
        assert_pages(&[
            (&format!("*143 It is so.[1] ~ *144 ~\n\n{notes} ~ Laches."), None),
            (&format!("*143 It is so.[1] ~ *144 ~ Laches.\n\n{notes} ~"), Some("144")),
            (&format!("*142 It is so.[1] ~ *143 ~ *144 ~\n\n{notes} ~ *143 ~ Laches."), None),
        ]);
    }
    assert_pages(&[
        ("*143 It was barred.1 So ~ *144 ~\n\n~ Laches.", None),
        ("*143 ~ There are two grounds:\n\n1. ~ Laches. ~ *144 ~", Some("143")),
        ("*143 It is so.[1] ~\n\n[1] ~ Laches. ~\n\nVenn, J., dissenting. *144 ~", None),
        ("*143 It is so.[1] ~\n\n[1] ~\n\nVenn, J., dissenting. *144 ~ Laches.", Some("144")),
    ]);
    assert!(passages("laches", "*5 ~ Laches.\n\nNOTES\n\n[1] ~", 1)[0].text.ends_with("Laches."));
}

#[test]
fn a_lone_or_quoted_star_gives_no_page() {
    assert_pages(&[
        ("She then dialed *69 to learn who called. ~ Laches.", None),
        ("She dialed *67 and then *69 to learn it. ~ Laches.", None),
        ("*60 ~ *61 ~ She dialed *69 to learn it. ~ Laches.", None),
        ("It says: \"the right is *153 broad enough\". ~ Laches.", None),
        ("It says: “the right is [*153] broad. ~ It is *154 so”. ~ Laches.", None),
        ("397 U.S. 96 (1970)\n\nThe writ is *97 granted. ~ Laches.", Some("97")),
        ("*691 held that *700 it. ~ Laches.", None),
        ("*120 ~ *121 We said:\n\nIt is old and *140 settled.\n\n~ Laches.", None),
        ("She hung up. *69 gave the number. ~ Laches.", None),
        ("~ *97 ~ Laches.", Some("97")),
        ("The writ is [*97] granted. ~ Laches.", Some("97")),
    ]);
}

#[test]
fn a_note_as_lexis_labels_it_has_no_page() {
    for notes in ["\n\nn1", "\nn1.", "\n\n[n2]"] {
        assert_pages(&[
            (&format!("It [*10] is so. n1 ~ and [*11] so.{notes} ~ Laches."), None),
            (&format!("It [*10] is so. n1 ~ and [*11] so. ~ Laches.{notes} ~"), Some("11")),
        ]);
    }
}

#[test]
fn text_before_the_first_mark_has_only_the_page_that_the_caption_cites() {
    assert_pages(&[
        ("12 F.2d 559 (1926)\nSmith v. Jones\n\nLaches was argued in a brief.\n*559 ~ *560 ~", None),
        ("12 A.2d 559, 300 Pa. 558\n\nLaches was argued in a brief.\n*559 ~ *560 ~", None),
        ("Laches. ~ *560 ~ *561 ~", None),
        ("517 U.S. 550\n\n~ Laches. ~ *560 ~ *561 ~", None),
        ("517 U.S. 559 (1996)\n\nLaches. ~\n\n*560 ~", Some("559")),
        ("Laches. ~\n\n~ *560 ~ *561 ~", None),
        ("Laches. ~\n\n*560 ~ *561 ~", None),
        ("517 U.S. 550. Laches. ~ *560 ~ *561 ~", None),
        ("Laches. ~ *1 ~ *2 ~", None),
        ("Laches. ~ *560 ~ *570 ~ *571 ~", None),
    ]);
}

#[test]
fn a_passage_that_runs_on_has_both_pages() {
    for (text, last_page) in [("*5 ~ It is *6 laches. ~", Some("6")), ("*5 ~ It is laches. ~ *6 ~", None)] {
        let passage = &passages("laches", text, 1)[0];
        assert_eq!((passage.page.as_deref(), passage.last_page.as_deref()), (Some("5"), last_page));
    }
}

#[test]
fn neighbours_share_no_sign_and_part_no_word() {
    for word in ["well-settled", "O'Sullivan", "87-2243-3", "court-martial", "a-b-c-d-e-f-g-h-i-j-k-l-m-n-o"]
    {
        for before in 30..50 {
            let text = format!("court court {}{word} court {}", "and ".repeat(before), "so ".repeat(60));
            let mut found = passages("court", &text, 10);
            found.sort_by_key(|it| it.place.start);
            assert!(found.windows(2).all(|pair| pair[0].place.end <= pair[1].place.start), "{found:?}");
            assert!(word.len() > 20 || found.iter().any(|it| it.text.contains(word)), "{found:?}");
        }
    }
}

#[test]
fn passages_show_each_required_word_before_they_repeat_one() {
    let text = "A warrant for the automobile. ~ ".repeat(4) + "A truck. ~ He gave consent. ~";
    for query in [
        "warrant AND automobile AND consent",
        "warrant /p automobile /p consent",
        "warrant AND (automobile truck) AND consent",
    ] {
        let found = passages(query, &text, 2);
        assert!(found[0].text.contains("warrant") && found[1].text.contains("consent"), "{query}");
    }
}

proptest::proptest! {
    #[test]
    fn any_signs_give_passages_that_are_slices_and_apart(
        pieces in proptest::collection::vec(
            proptest::sample::select(&[
                "lien", "lien ", "so ", " ", "-", "-\n", "\n\n", "*", "*5", "*6 ", "*6A", "[", "]", "[1]", "1", "¹", "†", "é", "契約",
                "at ", "NOTES", "FN", ".", "'", "~",
            ][..]),
            0..150,
        ),
    ) {
        let text = Vec::from_iter(written_out(&pieces.concat()).chars());
        let mut found = passages("lien AND (so OR 5 OR 契)", &pieces.concat(), 10);
        found.sort_by_key(|it| it.place.start);
        assert!(found.windows(2).all(|pair| pair[0].place.end <= pair[1].place.start));
        for Passage { text: quoted, place, .. } in found {
            assert_eq!(String::from_iter(&text[place.start as usize..place.end as usize]), quoted);
        }
    }
}

#[test]
fn a_caption_may_cite_a_reporter_with_a_space_before_its_series() {
    let found = passages("laches", "12 So. 2d 559 (1943)\n\nThe writ is *560 granted. ~ Laches.", 1);
    assert_eq!(found[0].page.as_deref(), Some("560"));
}

#[test]
fn a_note_with_a_bare_number_has_no_page_whatever_else_looks_like_a_note() {
    for (call, body) in [(1, "[1] the state must."), (1, "Footnote 4 is not to the contrary."), (2, "So.")] {
        for gap in ["\n\n", " "] {
            let opinion = format!("*103 It is so.[{call}] ~\n\n{body}\n\n*104 ~ *105 ~");
            assert_pages(&[
                (&format!("{opinion}\n\n{call}{gap}~ Laches. ~\n\n*106 ~"), None),
                (&format!("{opinion} Laches.\n\n{call}{gap}~\n\n*106 ~"), Some("105")),
            ]);
        }
    }
}

#[test]
fn a_numbered_subheading_is_no_note_if_the_notes_have_a_heading() {
    assert_pages(&[("*120 So.[1] ~\n\n1\n\n~ Laches. ~ *121 ~\n\nNOTES\n\n[1] One.", Some("120"))]);
}
