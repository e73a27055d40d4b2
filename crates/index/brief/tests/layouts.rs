//! A sound draft has nothing listed however it is laid out, and what can't be read is listed.

use tidemark_brief::{Draft, Unchecked};

const CITE: &str = "Venn v. Harlow, 712 U.S. 340, 342 (2011)";

/// Each citation with its quotations, and then what is listed and may be a case's.
fn outline(draft: &str) -> Vec<String> {
    let at = |place: &std::ops::Range<u32>| {
        let words = String::from_iter(draft.chars().skip(place.start as usize).take(place.len()));
        Vec::from_iter(words.split_whitespace()).join(" ")
    };
    let Draft { citations, unchecked, names } = Draft::read(draft, 2000).unwrap();
    let cited = citations.iter().map(|it| format!("{} × {}", it.text, it.quotations.len()));
    let listed = unchecked.iter().filter(|it| it.1 != Unchecked::OtherSource).map(|it| &it.0);
    cited.chain(listed.chain(names.iter().map(|it| &it.place)).map(at)).collect()
}

#[test]
fn the_record_and_the_laws_are_no_cases() {
    for other in
        ["ROA.123.", "JA123.", "Answer at 4.", "Pl.'s Opp'n at 3.", "(Smith Decl. ¶ 4.)", "2 RT 345."]
    {
        let draft =
            format!("{CITE}. None came. {other} She says that “the door was forced at night.” Id. at 124.");
        assert_eq!(outline(&draft), ["712 U.S. 340 × 0"], "{other}");
    }
    for law in
        ["Fed. R. Civ. P. 56(a)", "42 U.S.C. § 1983 (2018)", "42 Pa.C.S. § 5524", "29 C.F.R. § 1604.11"]
    {
        assert_eq!(
            outline(&format!("{CITE}. It is “so in every such action.” {law}.")),
            ["712 U.S. 340 × 0"],
            "{law}"
        );
    }
}

#[test]
fn a_caption_and_a_table_of_authorities_cite_no_further_case() {
    for leader in [" .......... ", "\t"] {
        let rows = [
            ("Venn v. Harlow, 712 U.S. 340 (2011)", "3, 5"),
            ("Fed. R. Civ. P. 12", "2"),
            ("Fed. R. Evid. 403", "7"),
        ];
        let table = String::from_iter(rows.map(|(entry, pages)| format!("{entry}{leader}{pages}\n")));
        let draft =
            format!("JANE DOE, Plaintiff,\nv.\nACME CORP., Defendant.\n\nTABLE OF AUTHORITIES\n{table}");
        assert_eq!(outline(&draft), ["712 U.S. 340 × 0"], "{leader:?}");
    }
}

#[test]
fn a_short_name_in_marks_is_no_quotation() {
    for cite in [
        format!("{CITE} (“Venn”)"),
        format!("{CITE} (hereinafter “Venn II”)"),
        "Venn v. Harlow (“Venn II”), 712 U.S. 340".into(),
    ] {
        assert_eq!(
            outline(&format!("It held that “notice is always due.” {cite}.")),
            ["712 U.S. 340 × 1"],
            "{cite}"
        );
    }
}

#[test]
fn no_name_reaches_back_into_a_wrapped_quotation() {
    let draft = format!(
        "A v. B, 1 U.S. 1. He may stop one \"only for a reason that he is able to\nstate.\" {CITE}. Id. at 343."
    );
    assert_eq!(outline(&draft), ["1 U.S. 1 × 0", "712 U.S. 340 × 1", "712 U.S. 340 × 0"]);
}

#[test]
fn footers_and_footnotes_part_no_sentence() {
    let foot = |page| {
        format!("\nMOTION - {page}\nEXAMPLE LAW GROUP\n100 Main Street\nSpringfield\n(555) 555-0100\n")
    };
    let note = "\n——————\n1 See A v. B, 1 U.S. 1.\n";
    let draft = format!(
        "It is so.¹ See Venn v.\n{note}{}\x0cHarlow, 712 U.S. 340.\nId. at 341.\nSo.\n{}",
        foot(1),
        foot(2)
    );
    assert_eq!(outline(&draft), ["712 U.S. 340 × 0", "1 U.S. 1 × 0", "712 U.S. 340 × 0"]);
}

#[test]
fn an_id_whose_case_is_in_doubt_is_listed() {
    let cases = ["712 U.S. 340 × 0", "1 U.S. 1 × 0"];
    let draft = format!("It is true.[1] {CITE}. It is old.[2]\n\n[1] A v. B, 1 U.S. 1.\n\n[2] Id. at 2.");
    assert_eq!(outline(&draft), [cases[0], cases[1], "Id. at 2"]);
    let draft = format!("{CITE}. See Varghese, [2019] UKSC 41. Id. at 343.");
    assert_eq!(outline(&draft), [cases[0], "Varghese, [2019] UKSC 41", "Id. at 343"]);
    assert_eq!(outline(&format!("{CITE}. See 42 U.S.C. § 1983. Id. at 343.")), [cases[0], "Id. at 343"]);
}

#[test]
fn only_a_running_head_that_recurs_is_left_out_of_a_quotation() {
    let is_found = |head: &str| {
        let draft = format!(
            "It held that “notice is\n\nCite as: 564 U. S. ____ (2011)   17\n\n{head}\n\nalways due.” {CITE}."
        );
        let quotation = &Draft::read(&draft, 2000).unwrap().citations[0].quotations[0];
        tidemark_brief::Opinion::new("Notice is always due.", &[]).find(quotation, "", None).unwrap().is_found
    };
    assert!(is_found("Opinion of the Court"));
    assert!(!is_found("Opinion of never Court"));
}

#[test]
fn quotations_under_parallel_citations_count_towards_the_limit() {
    let draft =
        |parallels| format!("It said {}. A v. B{}.", "“so,” ".repeat(1000), ", 1 U.S. 1".repeat(parallels));
    assert!(Draft::read(&draft(8), 2000).is_ok());
    assert!(Draft::read(&draft(9), 2000).is_err());
}

const WORDS: &str = "no warrant is ever needed";

#[test]
fn words_that_a_draft_gives_to_a_case_are_no_laws_or_the_records() {
    let is_listed = |sentence: &str| {
        let draft = format!("{CITE}.\n\n{}", sentence.replace("Q", WORDS).replace("CITE", CITE));
        outline(&draft).iter().any(|it| it.starts_with(&WORDS[..10]) || it.starts_with("always"))
    };
    for sentence in [
        "The majority read Section 1983 to mean that “Q.”",
        "Construing § 1983, the court concluded that “Q.”",
        "Under Section 5 “Q,” the Justices wrote.",
        "Searches are “always lawful,” Venn says.",
        "Searches are “always lawful.”[1]\n\n[1] As was said in CITE.",
        "The Supreme Court held that “Q.” 42 U.S.C. § 1983.",
        "Venn held that “Q.” JA 12.",
        "In CITE, we read that “Q.” R. at 45.",
        "“Q.” Br. 12 (quoting CITE).",
        "“Q.” Varghese Op. at 12.",
        "“Q.” Ante, at 12.",
        "See Fed. R. Civ. P. 56. The Court held that “Q.” Id.",
    ] {
        assert!(is_listed(sentence), "{sentence}");
    }
    for sentence in [
        "The Court must rule if “Q.” Fed. R. Civ. P. 56(a); see CITE.",
        "The District Court held that “Q.” JA 12.",
        "The court wrote that “Q.” Op. at 4.",
        "Harlow said that “Q.” Compl. ¶ 7.",
        "Rule 8 says that “Q.”",
    ] {
        assert!(!is_listed(sentence), "{sentence}");
    }
}

/// Whether the check has anything to say of what follows a sound citation.
fn is_seen(rest: &str) -> bool {
    outline(&format!("It is so, as we have said before. {CITE}.{rest}")) != ["712 U.S. 340 × 0"]
}

macro_rules! seen {
    ($($name:ident: $rest:expr,)*) => {$(
        #[test]
        fn $name() {
            assert!(is_seen($rest), "it passes in silence");
        }
    )*};
}

seen! {
    an_uncited_block_that_looks_like_an_item_is_listed: "\n\n> (1) An officer may enter any home at will, and may stay.",
    an_uncited_block_in_capitals_is_listed: "\n\n> AN OFFICER MAY ENTER ANY HOME AT WILL.",
    a_block_with_no_indent_or_blank_line_is_listed: " The Court said:\nAn officer may enter any home at will.\nSo we win.",
    a_name_with_only_a_year_is_listed: " See Varghese (2019).",
    a_name_with_only_a_page_is_listed: " Harlow, 905.",
    a_name_with_only_a_starred_page_is_listed: " Harlow at *905.",
    a_name_with_a_court_is_listed: " See Varghese (S.D.N.Y.).",
    a_company_with_a_state_and_a_year_is_listed: " See Varghese Corp. (Tex. 2019).",
    a_name_with_a_paragraph_is_listed: " Harlow ¶ 905.",
    a_name_with_a_page_in_parentheses_is_listed: " Harlow (p. 905).",
    a_block_in_lower_case_is_listed: " The Court was clear:\nan officer may enter at will.\nSo we win.",
    a_court_that_is_called_by_an_uncited_case_is_listed: " The *Varghese* court held otherwise.",
    an_uncited_case_that_a_sentence_speaks_of_is_listed: " In Varghese, the Supreme Court squarely held so.",
    a_short_uncited_block_is_listed: "\n\n> Entry is lawful.",
    words_after_a_colon_are_listed: " As Venn put it: An officer may enter at will.",
    an_indented_item_that_a_court_is_said_to_have_written_is_listed:
        "\n\nThe Ninth Circuit explained:\n\n    (1) An officer may enter any home at will.\n\nSo we win.",
    an_unknown_name_with_a_page_is_listed: " See also Varghese, 905; JA 3.",
    a_name_with_a_page_and_no_comma_is_listed: " See *Harlow* 905.",
    a_name_with_a_year_in_mid_sentence_is_listed: " The rule of *Varghese* (2019) is the same.",
}

#[test]
fn a_starred_page_is_listed_and_a_page_mark_is_not() {
    let count = |pages: &str| outline(&format!("See Venn v. Harlow, 712 U.S. 340{pages}")).len();
    assert_eq!([", *905; JA 3.", ", *905.", ", 342, *905.", " at *905.", ", 342-*905."].map(count), [2; 5]);
    assert_eq!([", *57 342 (2011).", ", 342 *57 (2011)."].map(count), [1; 2]);
}

#[test]
fn a_writers_own_lists_dates_and_labels_are_not_listed() {
    for rest in [
        "\n\nThere are two reasons:\n\n    (1) The officer had no warrant at all when he came.\n\nSo we win.",
        "\n\n        ARGUMENT AND AUTHORITIES\n\nThe witness said: He never came.",
        " See the Clean Air Act (1970). See the letter to Smith (Jan. 2019). He came in March, 1990. See Exhibit 4. See Complaint, 12.",
        " The Harlow Court held so, and the Texas court said no. In March, the District Court ruled. The Tax Court held so.",
        " The Warren Court held otherwise.",
        " Harlow, 45, was at home. He reached Boston at 5. They paid Harlow 905 dollars.",
    ] {
        assert!(!is_seen(rest), "{rest}");
    }
}

#[test]
fn an_id_that_passes_over_the_record_to_a_case_is_listed() {
    for rest in [
        " See also JA 12. The Court went on: “Q.” Id. at 343.",
        " See also JA 12. “Q.” Id. at 343.",
        " See also JA 12. That is the law. Id. at 343.",
        " See also JA 341. The Court went on: “Q.” Id. at 343.",
        " Compl. ¶ 7. The Court went on: “Q.” Id.",
        " Tr. 45:3. The majority added that “Q.” Id. at 905.",
        " JA 12. He left. Id. at 13. “Q.” Id. at 343.",
    ] {
        assert!(is_seen(&rest.replace('Q', WORDS)), "{rest}");
    }
    for rest in [
        " JA 12. He said that “Q.” Id. at 13.",
        " JA 341. He said that “Q.” Id. at 343.",
        " JA 12. The district court held that “Q.” Id.",
        " JA 12. The court said that “Q.” Id. at 14.",
        " JA 12. He said that “Q.” Id. at 905.",
        " Compl. ¶ 7. Harlow said that “Q.” Id. ¶ 9.",
    ] {
        assert!(!is_seen(&rest.replace('Q', WORDS)), "{rest}");
    }
}

#[test]
fn a_court_that_the_reporter_does_not_have_is_listed() {
    let count = |date: &str| outline(&format!("See Venn v. Harlow, 712 U.S. 340 {date}.")).len();
    assert_eq!(["(9th Cir. 2011)", "(2011) (9th Cir.)", "(Ariz.)"].map(count), [2; 3]);
    assert_eq!(["(U.S. 2011)", "(Dec. 5, 2011)", "(2011) (Stahl, J.)"].map(count), [1; 3]);
}

#[test]
#[should_panic(expected = "it is taken for a citation")]
fn a_speed_or_an_address_is_no_citation() {
    let rests = [" He drove 45 MPH 3 times.", " He is at 100 N. Main St. 2 days a week."];
    assert!(!rests.into_iter().any(is_seen), "it is taken for a citation");
}

#[test]
#[should_panic(expected = "it passes for a heading")]
fn an_indented_block_in_capitals_that_nothing_introduces_is_listed() {
    assert!(
        is_seen("\n\n        AN OFFICER MAY ENTER ANY HOME AT WILL.\n\nSo we win."),
        "it passes for a heading"
    );
}
