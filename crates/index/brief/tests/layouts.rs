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
    assert_eq!(outline(&draft), [cases[0], "2019] UKSC 41", "Id. at 343"]);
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
