//! A passage says whose opinion it is from and which reporter has its page, or says nothing.

use std::convert::Infallible;

use tidemark_text::{Part, Passage, Query, Snippets, Syntax};

const MAJORITY: Option<Part> = Some(Part::Majority);
const CONCURRENCE: Option<Part> = Some(Part::Concurrence);
const DISSENT: Option<Part> = Some(Part::Dissent);
const COURT: &str = "JUSTICE STEVENS delivered the opinion of the Court.";

/// The best passage for `laches`. Each `~` stands for more prose than a passage has, and each `|` ends a paragraph.
fn passage(text: &str, citations: &[&str]) -> Passage {
    let prose = "The parties do not dispute any of these facts. ".repeat(8);
    let text = text.replace('~', prose.trim_end()).replace('|', "\n\n");
    let query = Query::parse("laches", Syntax::Legal).unwrap().quoting_passages(1);
    let Ok(found) = Snippets::new(&query).of(&text, citations, &mut || Ok::<_, Infallible>(()));
    found.passages.unwrap().remove(0)
}

fn assert_parts(cases: &[(&str, Option<Part>)]) {
    for &(text, part) in cases {
        assert_eq!(passage(text, &[]).part, part, "{text}");
    }
}

#[test]
fn an_opinion_has_the_part_that_its_heading_gives() {
    for (heading, part) in [
        ("JUSTICE O'CONNOR, with whom THE CHIEF JUSTICE and JUSTICE KENNEDY join, dissenting.", DISSENT),
        ("*524 Mr. Justice VAN DEVANTER, with whom concurred Mr. Justice McKENNA, dissenting:", DISSENT),
        ("Justice Breyer, with whom Justice Souter\njoins as to Part II, dissenting.[*]", DISSENT),
        ("MR. JUSTICE FIELD (dissenting).", DISSENT),
        ("24\n  Mr. Justice BLACK, dissenting.", DISSENT),
        ("Justice Marshall, dissenting from denial of certiorari.", DISSENT),
        ("LIPEZ, Circuit Judge, dissenting.", DISSENT),
        ("Frank M. JOHNSON, Jr., Senior Circuit Judge (dissenting):", DISSENT),
        ("Venn, J., dissenting.", DISSENT),
        ("VENN, C.J., dissenting", DISSENT),
        ("Dissenting opinion by Judge Venn.", DISSENT),
        ("DISSENT", DISSENT),
        ("{¶ 45} VENN, J., dissenting.", DISSENT),
        ("¶ 45 ANN S. VENN, C.J. (concurring).", CONCURRENCE),
        ("DISSENT BY: VENN", None),
        ("Dissent by Judge Venn:", None),
        ("- Dissenting Opinion Follows -", None),
        ("VENN, Senior District Judge, sitting by designation, dissenting.", None),
        ("VENN, J.—I dissent.", None),
        ("VENN, J., Dissenting.—I cannot agree.", None),
        ("de VENN, J., dissenting.", None),
        ("MEMBER VENN, dissenting.", None),
        ("JUSTICE SCALIA, concurring.", CONCURRENCE),
        ("CHIEF JUSTICE ROBERTS, concurring in part and concurring in the judgment.", CONCURRENCE),
        ("Venn, J., specially concurring.", CONCURRENCE),
        ("JUSTICE SOUTER, concurring in part and dissenting in part.", None),
        ("JUSTICE SOUTER, dissenting in part.", None),
        ("MR. JUSTICE BLACK, dissenting in No. 7, and concurring in No. 8.", None),
        ("Mr. Justice Brown, with whom were Mr. Justice Harlan and Mr. Justice Day, dissenting:", DISSENT),
        ("MR. JUSTICE BLACK dissents.", None),
        ("MR. JUSTICE BLACK and MR. JUSTICE REED are unable to concur in this decision.", None),
        ("MR. JUSTICE DOUGLAS would grant certiorari.", None),
        ("MR. JUSTICE JACKSON.", None),
        ("Separate opinion of MR. JUSTICE HARLAN.", None),
        ("VENN, Circuit Judge.", None),
        ("APPENDIX TO OPINION OF THE COURT", None),
    ] {
        assert_parts(&[
            (&format!("{COURT}|~|{heading}|~ Laches. ~"), part),
            (&format!("{COURT}|~ Laches. ~|{heading}|~"), MAJORITY),
        ]);
    }
}

#[test]
fn only_the_whole_courts_opinion_is_the_majority() {
    for (heading, part) in [
        ("PER CURIAM.", MAJORITY),
        ("ON WRIT OF CERTIORARI\nPER CURIAM.", MAJORITY),
        ("MR. JUSTICE GRAY, after stating the case, delivered the opinion of the court.", MAJORITY),
        ("MARSHALL, Ch. J. delivered the opinion of the Court as follows:", MAJORITY),
        ("Before LYNCH, Chief Judge, and SELYA, Circuit Judge.|SELYA, Circuit Judge. We affirm.", MAJORITY),
        ("JUSTICE KENNEDY announced the judgment of the Court and delivered an opinion.", None),
        ("JUSTICE KENNEDY delivered the opinion of the Court, except as to Part IV.", None),
        (
            "JUSTICE KENNEDY delivered the opinion of the Court as to Part I, and an opinion as to Part II.",
            None,
        ),
        ("SCALIA, J., delivered the opinion of the Court, in which THOMAS, J., joined.", None),
        ("VENN, District Judge.", None),
        ("Mr. Venn for the petitioner.", None),
    ] {
        assert_parts(&[(&format!("Roe v. Doe|{heading}|~ Laches. ~"), part)]);
    }
    assert_parts(&[(&format!("Syllabus|Laches. ~|{COURT}|~"), None)]);
}

#[test]
fn an_opinion_that_speaks_of_another_keeps_its_part() {
    for mention in [
        "See Roe, 410 U.S. at 171 (REHNQUIST, J., dissenting).",
        "See Roe, 410 U.S. at 171 (|REHNQUIST, J., dissenting). So",
        "|JUSTICE THOMAS, dissenting, takes issue with that. It is so.",
        "|JUSTICE THOMAS' dissent says otherwise.|",
        "|Mr. Justice Holmes, dissenting in Lochner v. New York, said:|",
        "|The dissent errs.|",
        "|The Court of Appeals affirmed, Judge Venn dissenting.|",
        "|See NLRB v. Roe, supra (VENN, J., dissenting).|",
        "It was so. Mr. Justice Story delivered the opinion of the court, and said so.",
    ] {
        assert_parts(&[
            (&format!("{COURT}|~ {mention} ~ Laches. ~"), MAJORITY),
            (&format!("{COURT}|~|JUSTICE ALITO, concurring.|~ {mention} ~ Laches. ~"), CONCURRENCE),
        ]);
    }
}

#[test]
fn a_dissent_is_never_the_majority_for_want_of_a_line_break() {
    assert_parts(&[
        (&format!("{COURT} ~ It is so ordered. JUSTICE THOMAS, dissenting. ~ Laches. ~"), DISSENT),
        (&format!("{COURT}\n~\nJUSTICE THOMAS, dissenting.\n~ Laches. ~"), DISSENT),
        (&format!("{COURT}|~|Thomas writes:|~ Laches. ~ I respectfully dissent."), None),
        (
            "Opinion of the Court|~\n\x0c  Cite as: 575 U. S. 1  7|  ALITO, J., dissenting|and so ~ Laches.",
            DISSENT,
        ),
    ]);
}

#[test]
fn a_gathered_footnote_goes_with_the_opinion_that_calls_it() {
    let opinions = format!("{COURT}|So.[1] ~ So.[2]|JUSTICE THOMAS, dissenting.|No.[1] ~");
    assert_parts(&[
        (&format!("{opinions}|NOTES|[1] ~|Laches. ~|[2] ~|[1] ~"), MAJORITY),
        (&format!("{opinions}|NOTES|[1] ~|[2] ~|[1] Laches. ~"), DISSENT),
        (&format!("{opinions}|NOTES|[1] Laches. ~|[2] ~"), None),
        (&format!("{opinions}|NOTES|[1] ~|[2] ~|[1] ~|[3] Laches. ~"), None),
        (&format!("{COURT}|It was barred.1 So ~|JUSTICE THOMAS, dissenting.|~|1\n Laches. ~"), None),
        (&format!("{COURT}|1\n ~|2\n JUSTICE THOMAS, dissenting.|3\n ~|1\n Laches. ~"), None),
    ]);
}

#[test]
fn a_passage_ends_with_the_opinion_that_has_its_matches() {
    let found = passage(&format!("{COURT}|~ Laches bars it.|JUSTICE THOMAS, dissenting.|~"), &[]);
    assert_eq!((&*found.text, found.part), ("Laches bars it.", MAJORITY));
}

#[test]
fn a_page_is_that_of_the_citation_which_leads_to_the_marks() {
    let heller = ["554 U.S. 570", "128 S. Ct. 2783", "171 L. Ed. 2d 637"];
    let in_one_value = heller.join(", ");
    let close = ["351 U.S. 56", "100 L. Ed. 57"];
    for (text, citations, expected) in [
        ("128 S.Ct. 2783 (2008)|*2787 ~ Laches. ~ *2788 ~", &heller[..], Some(("128 S. Ct. 2783", "2787"))),
        ("*2787 ~ Laches. ~ *2788 ~", &[&in_one_value], Some(("128 S. Ct. 2783", "2787"))),
        ("*573 ~ Laches. ~ *574 ~", &heller, Some(("554 U.S. 570", "573"))),
        ("*2787 ~ Laches. ~ *2788 ~", &heller[..1], None),
        ("*560 ~ Laches. ~ *561 ~", &heller, None),
        ("130 A.2d 571 (2008)|*573 ~ Laches. ~ *574 ~", &heller, None),
        ("*58 ~ Laches. ~ *59 ~", &close, None),
        ("351 U. S. 56 (1956)|*58 ~ Laches. ~ *59 ~", &close, Some(("351 U.S. 56", "58"))),
        ("*139 ~ Laches. ~ *140 ~", &["5 U.S. 137", "1 Cranch 137"], Some(("5 U.S. 137", "139"))),
        ("*1 ~ *2 ~ Laches. ~ *3 ~", &["2019 WL 123456"], Some(("2019 WL 123456", "2"))),
        ("Laches. ~ *560 ~ *561 ~", &["517 U.S. 559"], Some(("517 U.S. 559", "559"))),
        ("Laches. ~ *560 ~ *561 ~", &["517 U.S. 555"], None),
        ("OF TEXAS.\n*33 ~ Laches. ~ Civil Appeals *34 is ~", &["266 U.S. 32"], Some(("266 U.S. 32", "33"))),
        ("OF TEXAS.\n*36 ~ Laches. ~ Civil Appeals *37 is ~", &["266 U.S. 32"], Some(("266 U.S. 32", "36"))),
        ("See Commentaries *36 which ~ Laches. ~", &["266 U.S. 32"], None),
        (
            "It is \"so *40 sure.\" ~ Laches. ~ It is \"so *41 grave.\"",
            &["498 U.S. 39"],
            Some(("498 U.S. 39", "40")),
        ),
    ] {
        let found = passage(text, citations);
        assert_eq!((found.reporter.as_deref(), found.page.as_deref()), expected.unzip(), "{text}");
    }
    let uncited = passage("*560 ~ Laches. ~ *561 ~", &["unpublished"]);
    assert_eq!((uncited.reporter, uncited.page.as_deref()), (None, Some("560")));
}

proptest::proptest! {
    #[test]
    fn any_pieces_of_headings_are_read_without_a_panic(
        pieces in proptest::collection::vec(
            proptest::sample::select(&[
                "JUSTICE ", "É", "J.", ", ", "dissenting", "delivered ", "opinion ", "by ", "PER CURIAM", ".", ":", "(", ")", "[",
                "[1]", "*5", "*", "1", "¹", "|", "\n", "\x0c", " ", "NOTES", "~",
            ][..]),
            0..80,
        ),
    ) {
        let found = passage(&(pieces.concat() + " laches"), &["1 U.S. 4"]);
        assert!(found.text.contains("laches"));
    }
}
