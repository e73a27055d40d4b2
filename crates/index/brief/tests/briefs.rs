//! What is read in a draft, and what an opinion bears out.

use proptest::prelude::*;
use tidemark_brief::{Citation, Draft, Listed, Opinion, Quoted, Resolved, Target, Unchecked};
use tidemark_text::Part;

const CITE: &str = "Harlow v. Venn, 512 U.S. 100";
const OPINION: &str = "512 U.S. 100 (1994)\n\nHARLOW v. VENN\n\n\
    JUSTICE LYNCH delivered the opinion of the Court.\n\n\
    An officer is not liable for a non-custodial search. The State's burden is $1,500, or 1.5 percent of the \
    whole.[1] We are not able to say more. *101 The rule applies to every officer who acts in good faith, and it \
    pro-\ntects *102 the public too. Stahl v. Ohio, 392 U. S. 1, 20 (1968); see id., at 22. It is an old rule, and \
    a constitutional one. *103 The judgment is affirmed.\n\n\
    JUSTICE STAHL, dissenting.\n\n\
    No officer should escape the law. *104 I respectfully dissent.\n\nNOTES\n\n[1] The sum has since been raised.";

fn read(draft: &str) -> Draft {
    Draft::read(draft, 2000).unwrap()
}

fn at(draft: &str, place: &std::ops::Range<u32>) -> String {
    draft.chars().skip(place.start as usize).take(place.len()).collect()
}

/// Each citation as the draft writes it, with what it stands for and its quotations.
fn outline(draft: &str) -> Vec<String> {
    let line = |citation: &Citation| {
        let quoted = citation.quotations.iter().map(|it| format!(" <{}>", at(draft, &it.place)));
        format!("{} = {}{}", at(draft, &citation.place), citation.text, String::from_iter(quoted))
    };
    read(draft).citations.iter().map(line).collect()
}

fn quoted_in(draft: &str) -> Quoted {
    let citation = read(draft).citations.remove(0);
    let mut opinion = Opinion::new(OPINION, &["512 U.S. 100", "114 S. Ct. 2000"]);
    opinion.find(&citation.quotations[0], &citation.text, citation.pin.as_ref().map(|it| &it.0)).unwrap()
}

fn is_found(words: &str) -> bool {
    quoted_in(&format!("“{words}” {CITE} (1994).")).is_found
}

/// What the last citation of the draft comes to, among filings with these titles and citations.
fn resolved(draft: &str, filings: &[(&str, &str)]) -> Resolved {
    let filings = Vec::from_iter(filings.iter().map(|it| [[it.0.to_owned()], [it.1.to_owned()]]));
    let citation = read(draft).citations.pop().unwrap();
    let listed = filings.iter().map(|[titles, citations]| Listed { titles, citations });
    citation.target.shelf().unwrap().with(listed).resolve(&citation)
}

#[test]
fn short_forms_stand_for_the_full_citation_before_them() {
    let draft = "Café rules apply. See Harlow v. Venn, 512 U.S. 100, 101 (1994) (quoting Stahl v. Ohio, 392 U.S. 1 (1968)). \
        Id. at 102. Doe v. Roe, 512 U.S. 300 (1994). Harlow, 512 U.S., at 103; Stahl, supra, at 20. Ibid. \
        It was said at 512 U.S. at 305.";
    let expected = [
        "Harlow v. Venn, 512 U.S. 100, 101 (1994) = 512 U.S. 100",
        "Stahl v. Ohio, 392 U.S. 1 (1968) = 392 U.S. 1",
        "Id. at 102 = 512 U.S. 100",
        "Doe v. Roe, 512 U.S. 300 (1994) = 512 U.S. 300",
        "Harlow, 512 U.S., at 103 = 512 U.S. 100",
        "Stahl, supra, at 20 = 392 U.S. 1",
        "Ibid. = 392 U.S. 1",
        "512 U.S. at 305 = 512 U.S. 300",
    ];
    assert_eq!(outline(draft), expected);
    assert_eq!(read(draft).citations[6].pin.as_ref().unwrap().0.first_page(), 20);
}

#[test]
fn a_statute_or_a_rule_is_no_case() {
    for law in [
        "30 Stat. 494, 495",
        "§ 924(c)(1)",
        "Rule 4(a)(2)",
        "Section 811 (d) (1)",
        "§ 506(c).[2]",
        "§§ 3D1.1-3D1.2",
    ] {
        assert_eq!(outline(&format!("See {law}. It says so.")), [""; 0], "{law}");
    }
}

#[test]
fn an_id_after_another_authority_is_no_case() {
    for other in [
        "42 U.S.C. § 1983",
        "App. 12",
        "Tr. of Oral Arg. 101",
        "R. at 45",
        "ECF No. 12",
        "Restatement (Second) of Torts 402A",
        "Varghese, supra, at 12",
        "Compl. ¶ 7",
        "Brief for Petitioner 101",
        "80 Harv. L. Rev. 1, 20 (1966)",
        "L. Tribe, Constitutional Law 101 (2d ed. 1988)",
        "Doe v. Roe, No. 12-345 (D. Mass. May 1, 2013)",
        "Doe v. Roe, 600 U.S. ___ (2023)",
    ] {
        let draft =
            format!("{CITE} (1994). It was so. {other}. “The rule applies to every officer.” Id. at 101.");
        assert_eq!(outline(&draft).len(), 1, "{other}");
        // So may an `Id.` whose page fits the case and is far from the last one cited.
        let may_be_case = ["Doe", "Varghese", "42", "L. Tribe"].iter().any(|it| other.starts_with(it))
            || !other.contains("101");
        let kind = if may_be_case { Unchecked::Quotation } else { Unchecked::OtherSource };
        let listed = read(&draft).unchecked.into_iter().find(|it| at(&draft, &it.0).starts_with("The rule"));
        assert_eq!(listed.unwrap().1, kind, "{other}");
    }
    assert_eq!(read("See Varghese, supra, at 12.").unchecked, [(4..26, Unchecked::Citation)]);
    assert_eq!(outline(&format!("{CITE}. So § 1983 applies. Id. at 101.")).len(), 2);
    assert_eq!(read("See Doe v. Roe, No. 12-345 (D. Mass. 2013).").unchecked, [(4..14, Unchecked::Citation)]);
}

#[test]
fn a_quotation_goes_with_the_citation_that_claims_it() {
    let (a, b) = ("A v. B, 1 U.S. 1 (1790)", "C v. D, 2 U.S. 2 (1791)");
    for (draft, owner) in [
        (format!("{a}. It said “Quote.” {b}."), 1),
        (format!("{a}. The \"Quote\" test is old. {b}."), 1),
        (format!("In {a}, we said “Quote.” See also {b}."), 0),
        (format!("In {a}, we said “Quote.” In {b}, we agreed."), 0),
        (format!("In {a}, we said “Quote.” {b}, agreed."), 0),
        (format!("See {a} (holding “Quote”); {b}."), 0),
        (format!("“Quote,” {a}, but not {b}."), 0),
        (format!("{a}. It said:\n\n    Quote.\n\n{b}."), 1),
        (format!("{a}. “Quote.” In Re Ruffalo, 2 U.S. 2."), 1),
        (format!("{a}. “Quote.” Two Guys from Harrison-Allentown, Inc. v. McGinley, 2 U.S. 2."), 1),
        (format!("{a}. It said 'Quote.' {b}."), 1),
        (format!("As {a} says:\n\n    Quote.\n\nIt is not so in {b}."), 0),
        (format!("{a}. “Quote.” Planned Parenthood of Se. Pa. v. Casey, 2 U.S. 2."), 1),
        (format!("{a}. It said this.\n\n> Quote.\n\n{b}."), 1),
    ] {
        let counts = Vec::from_iter(read(&draft).citations.iter().map(|it| it.quotations.len()));
        assert_eq!(counts, [1 - owner, owner], "{draft}");
    }
    assert_eq!(outline(&format!("He said “Quote.” That was all. {a}.")), [format!("{a} = 1 U.S. 1")]);
    assert_eq!(
        outline("“Quote.” A v. B, 1 U.S. 1, 3, 5 S. Ct. 7, 9 (1790)."),
        ["A v. B, 1 U.S. 1, 3 = 1 U.S. 1 <Quote.>", "5 S. Ct. 7, 9 (1790) = 5 S. Ct. 7 <Quote.>"]
    );
}

#[test]
fn layout_makes_no_difference() {
    for draft in [
        "\"The rule applies to every officer.\" *Harlow v. Venn*, 512 U.S. 100, 101 (1994).",
        "“The rule ap-\nplies to every offi\ncer.” _Harlow_ v. _Venn_, 512\r\nU. S. 100, 101\n(1994).",
        "“The rule applies *57 to every officer.” Harlow v. Venn, 512 U.S. *58 100, 101 (1994).",
        " 1  “The rule applies\n 2  to every officer.” Harlow\n 3  v. Venn, 512 U.S.\n 4  100, 101 (1994).\n",
    ] {
        assert_eq!(quoted_in(draft).is_pin_right, Some(true), "{draft}");
        assert_eq!(
            resolved(draft, &[("Harlow v. Venn", "512 U.S. 100")]),
            Resolved::Named(vec![0]),
            "{draft}"
        );
        assert_eq!(resolved(draft, &[("Stahl v. Venn", "512 U.S. 100")]), Resolved::Misnamed(0), "{draft}");
    }
}

#[test]
fn brackets_and_ellipses_are_read_as_lawyers_use_them() {
    for words in [
        "[t]he rule applies to every officer",
        "rule appl[y] to every officer",
        "[Qualified immunity] applies to every officer[] who act[ed] in good faith",
        "The rule applies to [a sheriff] who acts in good faith",
        "The rule applies . . . and it protects the public too.",
        "The rule applies to every officer … It is an old rule",
        "An officer is not liable [sic] for a noncustodial search",
        "the State’s burden is $1500, or 1.5 percent of the whole. We are not able",
        "is [not] liable for",
    ] {
        assert!(is_found(words), "{words}");
    }
    let omitting = "it protects the public too. It is an old rule";
    assert!(!is_found(omitting));
    for remark in ["citations omitted", "cleaned up"] {
        assert!(quoted_in(&format!("“{omitting}.” {CITE} (1994) ({remark}).")).is_found);
        assert!(
            !quoted_in(&format!("“The rule applies to every officer, and it protects.” {CITE} ({remark})."))
                .is_found
        );
    }
}

#[test]
fn any_other_change_is_not_found() {
    for words in [
        "The rule applies to any officer",
        "The rule applies to every officers",
        "The rule applies to officer who acts",
        "The rule applies to every police officer",
        "An officer is liable for",
        "An officer is . . . liable for",
        "An officer is [] liable for",
        "The rule [never] applies to every officer",
        "It is [not] an old rule",
        "It is an old rule, and a[n] [un]constitutional one",
        "custodial search. The State's burden",
        "We are notable to say more",
        "The States burden is",
        "burden is $15,000",
        "or 15 percent of the whole",
        "ule applies to every offic",
        "[s]he rule applies to every officer",
        "It is an old rule . . . The rule applies",
        "The judgment is affirmed . . . No officer should escape",
        "[Nobody may ever search] a [car]",
    ] {
        assert!(!is_found(words), "{words}");
    }
    let nearest =
        quoted_in(&format!("“The rule applies to any officer who acts in good faith.” {CITE}.")).source;
    assert!(OPINION[nearest.unwrap()].contains("applies to every officer who acts in good"));
}

/// Whether `text` bears out the words, in a draft that says that it leaves out citations.
fn is_found_in(text: &str, words: &str) -> bool {
    let citation = read(&format!("“{words}” {CITE} (cleaned up).")).citations.pop().unwrap();
    Opinion::new(text, &[]).find(&citation.quotations[0], &citation.text, None).unwrap().is_found
}

#[test]
fn no_bracket_or_ellipsis_hides_or_adds_a_negation() {
    let text = "The trial court did not err in admitting the confession. The prosecution may not, for any of these \
        reasons, use statements of that kind. Neither the city nor the county gave money to the church. \
        The law binds not only the clerk but also the judge.";
    for (words, expected) in [
        ("[The trial court] err[ed] in admitting the confession.", false),
        ("[The judge] did not err in admitting the confession.", true),
        ("[The judge did not] err in admitting the confession.", true),
        (". . . err in admitting the confession.", false),
        ("The trial court did [err].", false),
        ("The trial court did . . . .", false),
        ("The trial court did [not err].", true),
        ("The trial [judge went on to] err in admitting the confession.", false),
        ("The trial court did not [not] err in admitting the confession.", false),
        ("The trial court did [never not] err in admitting the confession.", false),
        ("The trial court did not err in [not] admitting the confession.", false),
        ("The prosecution may . . . use statements of that kind.", false),
        ("The prosecution may [always] use statements of that kind.", false),
        ("The prosecution may not . . . use statements of that kind.", true),
        ("[The county] gave money to the church.", false),
        ("the county [never] gave money to the church.", true),
        ("The law binds . . . the clerk [and] the judge.", true),
    ] {
        assert_eq!(is_found_in(text, words), expected, "{words}");
    }
}

#[test]
fn brackets_may_say_who_is_meant_but_put_no_thing_in_anothers_place() {
    let text = "Before any search of a home, the officer must obtain a warrant from a neutral judge, and must show it to \
        the owner. The burden rests on the plaintiff in Texas. We find that Smith has met it, as the petitioner says.";
    let is_passed = |words: &str| {
        let citation = read(&format!("“{words}.” {CITE}.")).citations.remove(0);
        let quoted = Opinion::new(text, &[]).find(&citation.quotations[0], "", None).unwrap();
        assert!(quoted.is_found, "{words}");
        !quoted.is_altered
    };
    for words in [
        "[T]he officer must obtain [the] warrant",
        "must obtain [such] a warrant from a neutral judge",
        "must show [the warrant] to the owner",
        "must obtain a [search] warrant from a neutral judge",
        "The burden rests on [Smith] in Texas",
        "We find that [the plaintiff] has met it, as [Jones] says",
    ] {
        assert!(is_passed(words), "{words}");
    }
    for words in [
        "must obtain a warrant from [a police chief]",
        "must obtain a warrant from [Congress], and must show it",
        "[the owner] must obtain a warrant",
        "Before any search of a [car], the officer must",
        "must obtain a [forged] warrant from a neutral judge",
        "must obtain a warrant [for] a neutral judge",
        "from a neutral judge, [or] must show it",
        "The burden rests on the [defendant] in Texas",
        "The burden rests on the plaintiff in [Ohio]. We find",
        "the officer must obtain . . . [a receipt], and must show it",
    ] {
        assert!(!is_passed(words), "{words}");
    }
}

#[test]
fn words_from_elsewhere_do_not_mend_a_hidden_negation() {
    let text = "It would not prevent a strike. It would be a new rule, and we see why some wish to prevent a strike.";
    assert!(!is_found_in(text, "It would . . . prevent a strike"));
    assert!(is_found_in(text, "It would be a new rule . . . to prevent a strike"));
}

#[test]
fn an_emphasised_number_is_no_page_mark() {
    for number in ["**30**", "*30*", "*30 more*"] {
        let (words, plain) = (format!("must file within {number} days"), number.replace('*', ""));
        assert!(!is_found_in("He must file within days.", &words), "{number}");
        assert!(!is_found_in("He must file within more days.", &words), "{number}");
        assert!(is_found_in(&format!("He must file within {plain} days."), &words), "{number}");
    }
    assert!(is_found_in("He must file within days, by Roe.", "must file within *30 days, by *Roe*"));
}

#[test]
fn a_minus_belongs_to_its_number() {
    assert!(!is_found_in("The balance was 500 dollars.", "balance was -500 dollars"));
    assert!(!is_found_in("The balance was -500 dollars.", "500 dollars"));
    assert!(is_found_in("The balance was -500 dollars.", "was −500 dollars"));
}

#[test]
fn only_a_citation_may_be_left_out_as_one() {
    for (between, expected) in [
        (", see Stahl v. Ohio, 392 U.S. 1, 20 (1968) (holding so in 1968),", true),
        (" (see 26 U.S.C. § 501)", true),
        (", id., at 22,", true),
        (" (but not after 1990)", false),
        (" (except those hired before 1985)", false),
        (" (unless renewed by June 1, 2001)", false),
        (" (1990)", false),
        (" (except under 26 U.S.C. § 501)", false),
        (" (until it is sold), see 392 U.S. 1,", false),
        (", in Texas, see 392 U.S. 1,", false),
        (", Texas 1990,", false),
    ] {
        let text = format!("The employer is exempt{between} from the tax on wages.");
        assert_eq!(
            is_found_in(&text, "The employer is exempt from the tax on wages."),
            expected,
            "{between}"
        );
    }
}

#[test]
fn a_quotation_is_tested_or_listed_however_it_is_set() {
    let words = "The State may freely use such statements";
    for (draft, is_sure) in [
        (format!("As the court held in {CITE}:\n\n> {words}.\n\nSo we win."), Some(true)),
        (format!("As the court held in {CITE}:\n\n    {words}.\n\nSo we win."), Some(true)),
        (format!("As the court held in {CITE}:\n\n“{words}.”\n\nSo we win."), Some(true)),
        (format!("As the court held in {CITE}:\n\n{words}.\n\nSo we win."), Some(false)),
        (format!("The court held that ‘{words}.’ {CITE}."), Some(true)),
        (format!("The court held that ‘{words}’. {CITE}."), Some(true)),
        (format!("See {CITE}. The court held that ‘{words}.’"), None),
        (format!("See {CITE}. It went on.\n\n> {words}.\n\nSo we win."), None),
    ] {
        let Draft { citations, unchecked, .. } = read(&draft);
        let tested = citations[0].quotations.first().map(|it| (it.place.clone(), it.is_sure));
        assert_eq!(tested.as_ref().map(|it| it.1), is_sure, "{draft}");
        let place = tested.map_or_else(|| unchecked[0].0.clone(), |it| it.0);
        assert!(at(&draft, &place).starts_with(words), "{draft}");
    }
}

#[test]
fn a_quotation_goes_with_the_citation_of_the_note_that_it_calls() {
    let notes = |lead| format!("So we win.\n\n[1] A v. B, 1 U.S. 1 (1790).\n\n[2] {lead}{CITE} (1994).");
    for (body, lead, tested) in [
        ("It held that “an officer is not liable.”[2] That is old.[1]", "", Some(true)),
        ("“An officer is not liable,” it held.[2]", "See ", Some(true)),
        ("It held that “an officer is not liable.”[2]", "Cf. ", Some(false)),
        ("It held that “an officer is not liable.” That is old.[2]", "", None),
        ("It held that “an officer is not liable.”[2]", "The dissent relies on ", None),
    ] {
        let draft = format!("{body} {}", notes(lead));
        let found = read(&draft).citations.into_iter().map(|it| it.quotations.first().map(|it| it.is_sure));
        assert_eq!(Vec::from_iter(found), [None, tested], "{draft}");
    }
    for body in ["“Quote.”[2] C v. D, 2 U.S. 2.", "In C v. D, 2 U.S. 2, we said “Quote.”[2]"] {
        assert_eq!(read(&format!("{body} {}", notes(""))).citations[0].quotations.len(), 1, "{body}");
    }
}

#[test]
fn a_quotation_goes_with_the_citation_at_the_foot_of_its_page() {
    let draft =
        format!("\u{2060}It held that “an officer is not liable.”¹ So we win.\n\n——————\n1 {CITE} (1994).\n");
    let Draft { citations, .. } = read(&draft);
    assert_eq!(citations.len(), 1);
    assert!(citations[0].quotations.len() == 1, "the quotation is not tested");
}

#[test]
fn a_quotation_with_no_closing_mark_is_listed() {
    for (draft, expected) in [
        (
            format!("It held that “an officer is always liable. {CITE}."),
            &["an officer is always liable."][..],
        ),
        (
            format!("It held that \"an officer is always liable.\n\n“Quote.” {CITE}."),
            &["an officer is always liable."],
        ),
        (format!("It held: “An officer is not liable.\n\n“The rule applies to all.” {CITE}."), &[]),
        (format!("A 12\" pipe is what he held. {CITE}."), &[]),
    ] {
        assert_eq!(Vec::from_iter(read(&draft).unchecked.iter().map(|it| at(&draft, &it.0))), expected);
    }
}

#[test]
fn a_slip_of_one_letter_in_a_long_title_leaves_the_name_in_doubt() {
    let under =
        |title| resolved("See Lujan v. Defenders of Wildlife, 504 U.S. 555.", &[(title, "504 U.S. 555")]);
    assert_eq!(under("Lujan v. Defenders of Wildlife"), Resolved::Named(vec![0]));
    assert_eq!(under("Lujan v. Defenders of Wildlite"), Resolved::Doubtful(vec![0]));
}

#[test]
fn a_page_is_judged_only_where_both_are_known() {
    let judged = |words: &str, cite: &str| {
        let found = quoted_in(&format!("“{words}” Harlow v. Venn, {cite}."));
        (found.pages.map(|it| it.join("-")).unwrap_or_default(), found.is_pin_right, found.part)
    };
    let (rule, majority) = ("The rule applies", Some(Part::Majority));
    assert_eq!(judged(rule, "512 U.S. 100, 101"), ("101-101".into(), Some(true), majority));
    assert_eq!(judged(rule, "512 U.S. 100, 102-03"), ("101-101".into(), Some(false), majority));
    assert_eq!(judged(rule, "512 U.S. 100"), ("101-101".into(), None, majority));
    assert_eq!(judged(rule, "114 S. Ct. 2000, 2001"), (String::new(), None, majority));
    assert_eq!(judged("it protects the public", "512 U.S. 100, 101-02").0, "101-102");
    assert_eq!(judged("No officer should escape", "512 U.S. 100, 103").2, Some(Part::Dissent));
    assert_eq!(judged("has since been raised", "512 U.S. 100, 100 n.1"), (String::new(), None, majority));

    let opinion = Opinion::new(OPINION, &["512 U.S. 100"]);
    for (page, expected) in [(99, Some(false)), (104, Some(true)), (105, None), (140, Some(false))] {
        let pin = read(&format!("{CITE}, {page}.")).citations.remove(0).pin.unwrap().0;
        assert_eq!(opinion.has_pages("512 U.S. 100", &pin), expected, "{page}");
    }
}

#[test]
fn a_lesser_word_of_a_party_is_no_name() {
    let fit = |name: &str, title| resolved(&format!("See {name}, 1 U.S. 1."), &[(title, "1 U.S. 1")]);
    for (name, title) in [
        ("John v. Mary", "John Smith v. Mary Jones"),
        ("Smith v. Mary", "John Smith v. Mary Jones"),
        ("Zebulon", "Zebulon Quarrington v. Ohio"),
        ("Lee Harvey v. Texas", "LEE HARVEY OSWALD, ET AL. v. TEXAS"),
        ("In re Gerald", "In re Gerald Gault"),
        ("Estate of Otto v. Ohio", "Estate of Otto Vance v. Ohio"),
        ("Otis v. Ohio", "Otis Smith II v. Ohio"),
        ("Kirtsaeng v. John", "Kirtsaeng v. John Wiley & Sons, Inc."),
        ("Tube v. Sawyer", "Youngstown Sheet & Tube Co. v. Sawyer"),
        ("Penitentiary v. Hayden", "Otis Smith, Warden, Maryland Penitentiary v. Hayden"),
    ] {
        assert_eq!(fit(name, title), Resolved::Doubtful(vec![0]), "{name}");
    }
    for (name, title) in [
        ("Smith v. Jones", "John Smith, Warden v. Mary Jones No. A-625"),
        ("Thomas v. Henry", "Clarence Thomas v. Patrick Henry, Jr."),
        ("Smith v. Ohio", "Otis R. Smith III v. Ohio"),
        ("Kirtsaeng v. Wiley", "Kirtsaeng v. John Wiley & Sons, Inc."),
        ("Youngstown v. Sawyer", "Youngstown Sheet & Tube Co. v. Sawyer"),
        ("Monaco v. Mississippi", "Principality of Monaco v. Mississippi"),
        ("Overton Park", "Citizens to Preserve Overton Park, Inc. v. Volpe"),
        ("Toth v. Quarles", "United States ex rel. Audrey Toth v. Quarles"),
        ("Bush v. Vera", "George Bush v. Al Vera William Lawson v. Al Vera"),
    ] {
        assert_eq!(fit(name, title), Resolved::Named(vec![0]), "{name}");
    }
    assert_eq!(fit("MCFL", "FEC v. Massachusetts Citizens for Life, Inc."), Resolved::Doubtful(vec![0]));
}

#[test]
fn words_and_pages_of_a_separate_opinion_must_be_cited_as_such() {
    let text = "512 U.S. 100 (1994)\n\nJUSTICE LYNCH delivered the opinion of the Court.\n\n*101 The rule binds all. *102 So.\n\n\
        JUSTICE ROE, concurring.\n\nIt is a close case. *103 So it is. *104 So.\n\n\
        JUSTICE DOE, concurring in part and dissenting in part.\n\nHalf of it is wrong. *105 So.\n\n\
        JUSTICE STAHL, with whom JUSTICE ODELL joins, dissenting.\n\nNobody should escape. *106 I dissent. *107 So.";
    let is_listed = |draft: &str| {
        let Citation { quotations, pin, voice, .. } =
            read(&draft.replace("CITE", CITE)).citations.pop().unwrap();
        let mut opinion = Opinion::new(text, &["512 U.S. 100"]);
        match quotations.first() {
            Some(quotation) => opinion.find(quotation, "512 U.S. 100", None).unwrap().is_misattributed,
            None => opinion.is_misattributed("512 U.S. 100", pin.as_ref().map(|it| &it.0), &voice),
        }
    };
    for draft in [
        "The Court held that “[n]obody should escape.” CITE (1994).",
        "“It is a close case.” CITE.",
        "“Half of it is wrong.” CITE.",
        "“Nobody should escape.” CITE (Stahl, J., concurring).",
        "“The rule binds all.” CITE (Stahl, J., dissenting).",
        "The Court, over a dissent, held that “[n]obody should escape.” CITE.",
        "The Court held that “[n]obody should escape.” CITE (Stahl, J., dissenting).",
        "CITE, 106 (Stahl, J., dissenting). The Court held that “[n]obody should escape.” Id.",
        "“Nobody should escape.” CITE (rejecting the dissent's view).",
        "No officer is immune. CITE, 106 (1994).",
        "“Nobody should escape.” CITE (Lynch, C.J., dissenting).",
        "See CITE (Roe, J., dissenting).",
        "No officer is immune. CITE, 101, 103.",
        "Over a dissent, the Court said that “[n]obody should escape.” CITE.",
        "The majority, unlike the dissent, wrote that “[n]obody should escape.” CITE.",
        "CITE, 106 (Stahl, J., dissenting). The majority agreed: “Nobody should escape.” Id.",
        "CITE, 106 (Stahl, J., dissenting). “Nobody should escape.” Id. (majority opinion).",
        "Concurrent sentences are lawful. CITE, 103.",
        "Dissenting shareholders have a remedy. CITE, 106.",
        "“Nobody should escape.” CITE (plurality opinion).",
        "“Nobody should escape.” CITE (each count is tried separately).",
        "“Nobody should escape.” CITE (opinion of Lynch, J.).",
        "“Nobody should escape.” CITE (dissenting opinion of Lynch, J.).",
        "“Nobody should escape.” CITE (Justice Lynch, dissenting).",
        "“Nobody should escape.” CITE (Lynch and Roe, JJ., dissenting).",
        "“Nobody should escape.” CITE (Odell, J., dissenting).",
        "“Nobody should escape.” CITE (Stah, J., dissenting).",
        "No officer is immune. CITE, 101 (Stahl, J., dissenting).",
    ] {
        assert!(is_listed(draft), "{draft}");
    }
    for draft in [
        "The Court held that “[t]he rule binds all.” CITE, 101 (1994).",
        "“Nobody should escape.” CITE, 114 S. Ct. 2000 (1994) (emphasis added) (Stahl, J., dissenting).",
        "“Nobody should escape.” CITE (dissenting opinion).",
        "The dissent said that “[n]obody should escape.” CITE.",
        "CITE, 106 (Stahl, J., dissenting). “Nobody should escape.” Id.",
        "“Half of it is wrong.” CITE (Doe, J., concurring in part and dissenting in part).",
        "“It is a close case.” CITE (opinion of Roe, J.).",
        "“The rule binds all.” CITE (quoting A v. B (Roe, J., dissenting)).",
        "The Court held so. But see CITE, 106 (Stahl, J., dissenting).",
        "The rule is old. CITE, 102.",
        "“Nobody should escape.” CITE (Stahl and Odell, JJ., dissenting).",
        "“Nobody should escape.” CITE (dissenting opinion of Stahl, J.).",
        "Justice Stahl, dissenting, wrote that “[n]obody should escape.” CITE.",
        "The Court erred, and the dissenters wrote that “[n]obody should escape.” CITE.",
        "See CITE (Roe, J., concurring).",
    ] {
        assert!(!is_listed(draft), "{draft}");
    }
}

#[test]
#[should_panic(expected = "it passes for the dissent's")]
fn the_courts_words_are_listed_if_only_their_sentence_gives_them_to_a_dissent() {
    let text = "JUSTICE LYNCH delivered the opinion of the Court.\n\nThe rule binds all.\n\nJUSTICE STAHL, dissenting.\n\nNo.";
    let citation =
        read(&format!("The dissent said that “[t]he rule binds all.” {CITE}.")).citations.remove(0);
    let quoted = Opinion::new(text, &[]).find(&citation.quotations[0], "", None).unwrap();
    assert!(quoted.is_misattributed, "it passes for the dissent's");
}

#[test]
fn brackets_may_write_out_a_citation_and_add_no_word_from_afar() {
    let text = format!(
        "They signed an unlawful agreement with foreign workers. {} It meets at noon in the hall. \
        It may search the car when the driver consents in writing. Under Stahl, supra, at 20, the Texas courts \
        must enforce the collective agreement within 30 days if (2) it protects the workers.",
        "So it is. ".repeat(120)
    );
    let is_passed = |words: &str| {
        let citation = read(&format!("“{words}.” {CITE}.")).citations.pop().unwrap();
        let quoted = Opinion::new(&text, &[]).find(&citation.quotations[0], "", None).unwrap();
        quoted.is_found && !quoted.is_altered
    };
    for words in [
        "Under Stahl [v. Ohio, 392 U.S. 1, 20 (1968)], the Texas courts must",
        "Under Stahl [v. Ohio]",
        "must enforce [it] within 30 days",
        "the [state] courts must enforce",
        "within 30 days if . . . it protects [them]",
    ] {
        assert!(is_passed(words), "{words}");
    }
    for words in [
        "the Texas courts [Never, 1 U.S. 1] must enforce",
        "enforce the collective agreement within [1 U.S. 1] days",
        "enforce the collective agreement within [(90)] days",
        "must enforce the collective [unlawful] agreement within",
        "must enforce the [signed] collective agreement within",
        "the [federal] courts must enforce",
        "it protects the [foreign] workers",
        "enforce the collective agreement within [(90)]",
        "the Texas courts must enforce [Smith v. Jones]",
        "[Federal Agents (1)] must enforce the collective agreement",
        "It meets [3] noon in the hall",
        "It may search [it] in writing",
        "the collective agreement within . . . days",
    ] {
        assert!(!is_passed(words), "{words}");
    }
}

#[test]
#[should_panic(expected = "a true quotation is not found")]
fn a_slip_in_the_scanned_text_spoils_no_true_quotation() {
    let text = "The rule applies to every offlcer who acts in good faith.";
    assert!(is_found_in(text, "applies to every officer who acts"), "a true quotation is not found");
}

#[test]
#[should_panic(expected = "a right page is called wrong")]
fn words_that_recur_make_no_page_wrong_on_which_they_are_misprinted() {
    let text = "512 U.S. 100 (1994)\n\nSo. *101 It binds every offlcer. *102 So. *103 It binds every officer. *104 So.";
    let Citation { quotations, pin, text: cited, .. } =
        read(&format!("“It binds every officer.” {CITE}, 101.")).citations.remove(0);
    let quoted = Opinion::new(text, &[&cited]).find(&quotations[0], &cited, pin.as_ref().map(|it| &it.0));
    assert!(quoted.unwrap().is_pin_right != Some(false), "a right page is called wrong");
}

#[test]
fn a_name_may_be_shortened_but_not_changed() {
    let fits = |name: &str, title| {
        resolved(&format!("It is so. {name}, 1 U.S. 1."), &[(title, "1 U.S. 1")]) == Resolved::Named(vec![0])
    };
    for (name, title) in [
        ("Bell Atl. Corp. v. Twombly", "Bell Atlantic Corporation v. Twombly"),
        (
            "Board of Comm'rs, Wabaunsee Cty. v. Umbehr",
            "Board of County Commissioners, Wabaunsee County v. Umbehr",
        ),
        ("Continental T. V., Inc. v. GTE Sylvania Inc.", "Continental TV, Inc. v. GTE Sylvania Inc."),
        (
            "NLRB v. Jones & Laughlin Steel Corp.",
            "National Labor Relations Board v. Jones & Laughlin Steel Corp.",
        ),
        ("Accordingly, City of Chicago v. Morales", "Chicago v. Morales"),
        ("MIRANDA V. ARIZONA", "Miranda v. Arizona"),
        ("In re Gault", "In Re Gault"),
        ("Erie Railroad Co. v. Tompkins", "Erie R. Co. v. Tompkins"),
        ("Northern Pacific Railway Co. v. Ohio", "N. Pacific R. Co. v. Ohio"),
        ("Terry v. State", "Terry v. Ohio"),
        ("Miranda", "Miranda v. Arizona"),
        ("Warden v. Hayden", "Warden, Md. Penitentiary v. Hayden"),
        ("Olsen v. Nebraska", "Olsen v. Nebraska ex rel. Western Bond Assn., Inc."),
    ] {
        assert!(fits(name, title), "{name}");
    }
    for (name, title) in [
        ("Smith v. Arizona", "Miranda v. Arizona"),
        ("smith v. jones", "Miranda v. Arizona"),
        ("Arizona v. Miranda", "Miranda v. Arizona"),
        ("Bank v. State", "Miranda v. Arizona"),
        ("Smith", "Miranda v. Arizona"),
        ("The Widget Cases", "Miranda v. Arizona"),
        ("Smith v. Jones, supra", "Miranda v. Arizona"),
        ("Smith v. Jones, No. 759", "Miranda v. Arizona"),
        ("Johnston v. Zerbst", "Johnson v. Zerbst"),
        ("In re Winship", "In re Gault"),
        ("Smith v. United States", "B. & O. R. Co. v. United States"),
        ("New York v. Sullivan", "New York Times Co. v. Sullivan"),
        ("Acme Widget Co. v. Ohio", "Acme Gadget Co. v. Ohio"),
        ("Smith v. Bank of Alabama at Mobile", "Matheson v. Bank of Alabama at Mobile"),
        ("So it was in Katz. Smith v. United States", "Katz v. United States"),
        ("State of Mississippi v. Addison", "Commonwealth v. Addison"),
        ("Caldwell v. Miller", "C.L. Norvell, Sheriff v. Miller"),
        ("Stewart v. Miller", "St. Lucie Jail v. Miller"),
        ("O'Donnell v. Miller", "O'Dell v. Miller"),
        ("Smith v. Jones", ""),
        ("Martin v. Coleman", "MARTIN v. COLE."),
        ("Martin v. College", "MARTIN v. COLE."),
        ("Martin v. Coleman", "MARTIN v. COLE. No. 12"),
        ("Roemer v. Cole", "ROE. v. COLE"),
        ("Venn County v. Ohio", "Venn v. Ohio"),
        ("City of Erie v. Ohio", "Erie County v. Ohio"),
        ("Railroad Cos. v. New York", "Erie R. Co. v. New York"),
        ("North Dakota v. Ohio", "Societe Nat. Ind. Aero. v. Ohio"),
        ("Roe v. United States", "Roe v. US Dist. Court"),
        ("In re Arizona", "Miranda v. Arizona"),
        ("Henshaw v. Railroad Miller", "DAVID HENSHAW v. JOHN R. MILLER"),
        ("Henshaw v. Southern Miller", "Henshaw v. John S. Miller"),
        ("Los Angeles Corp. v. Lyons", "Los Angeles v. Lyons"),
        ("Nevada Ranchers Alliance v. Vullo", "NRA v. Vullo"),
        ("Raymond B. Yates, MD, PC Plan v. West Virginia", "State of Maryland v. State of West Virginia"),
    ] {
        assert!(!fits(name, title), "{name}");
    }
    let miranda = [("Miranda v. Arizona", "384 U.S. 436")];
    for draft in [
        "In Smith v. Jones, the Court required warnings. 384 U.S. 436, 444 (1966).",
        "Smith v. Jones (1966) 384 U.S. 436.",
        "384 U.S. 436 (Smith v. Jones).",
        "384 U.S. 436, Smith v. Jones.",
        "So the Court said in Miranda. Smith v. Arizona, 384 U.S. 436.",
        "Smith v. Jones, 384 U.S. 436 (1966). It is so. Id. at 444.",
        "Miranda v. Arizona, 384 U.S. 436 (1966). See Smith, 384 U.S. at 444.",
    ] {
        assert_eq!(resolved(draft, &miranda), Resolved::Misnamed(0), "{draft}");
    }
}

#[test]
fn a_short_form_alone_means_the_case_that_has_its_page() {
    let volume = [("Miranda v. Arizona", "384 U.S. 436"), ("Schmerber v. California", "384 U.S. 757")];
    assert_eq!(resolved("See Miranda, 384 U.S. at 444.", &volume), Resolved::Named(vec![0]));
    assert_eq!(resolved("See Miranda, 384 U.S. at 761.", &volume), Resolved::Misnamed(1));
    assert_eq!(resolved("See 384 U.S. at 761.", &volume), Resolved::IfPaged(1));
    assert_eq!(resolved("See Miranda, 384 U.S. at 12.", &volume), Resolved::Unknown);
    assert_eq!(
        read("See Roe v. Wade, supra, at 153; Tribe, supra, at 4.").citations[0].target,
        Target::Unknown
    );
}

#[test]
fn every_citation_of_a_long_draft_is_read_up_to_the_limit() {
    let draft = |count| {
        String::from_iter((1..=count).map(|page| format!("It is so. Doe v. Roe, 5 U.S. {page} (1803). ")))
    };
    let pages = read(&draft(2000)).citations.into_iter().map(|it| it.text);
    assert!(pages.eq((1..=2000).map(|page| format!("5 U.S. {page}"))));
    assert!(Draft::read(&draft(2001), 2000).is_err());
}

#[test]
fn a_search_that_would_not_end_is_refused() {
    let draft = read(&format!("“{}” {CITE}.", "a . . . ".repeat(2000)));
    let text = "a ".repeat(200_000);
    assert!(Opinion::new(&text, &[]).find(&draft.citations[0].quotations[0], "512 U.S. 100", None).is_err());
}

const PIECES: &[&str] = &[
    "Harlow",
    "v.",
    "V.",
    "Venn",
    ",",
    ".",
    ";",
    ":",
    "512 U.S. 100",
    "512 U.S. at",
    "5 U.S. (1 Cranch)",
    "101",
    "at",
    "Id.",
    "Ibid.",
    "supra",
    "See",
    "In re",
    "No.",
    "App.",
    "(",
    ")",
    "(1994)",
    "(cleaned up)",
    "[",
    "]",
    "\"",
    "“",
    "”",
    "'",
    "‘",
    "’",
    ". . .",
    "*",
    "*102",
    "_",
    ">",
    "-",
    "—",
    "\u{ad}",
    "é",
    "合",
    "§",
    "¶",
    "\n",
    "\n\n",
    "\t",
    "\x0c",
    "&",
    "n.",
    "The rule applies",
    "to",
    "not",
    "[not]",
    "[a b]",
    "ß",
    "−",
    "the",
    "$",
    "%",
    "aff'd",
    "\u{301}",
    "ǅ",
    "4294967295",
];

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_draft_gives_places_within_it(pieces in prop::collection::vec((prop::sample::select(PIECES), prop::bool::weighted(0.7)), 0..40)) {
        let draft = String::from_iter(pieces.iter().flat_map(|&(piece, is_spaced)| [piece, if is_spaced { " " } else { "" }]));
        let is_within = |place: &std::ops::Range<u32>| !place.is_empty() && place.end as usize <= draft.chars().count();
        let Draft { citations, unchecked, .. } = read(&draft);
        prop_assert!(unchecked.iter().all(|it| is_within(&it.0)));
        prop_assert!(citations.is_sorted_by_key(|it| it.place.start));
        let quoting = read(&format!("It said:\n\n> {draft}\n\n{CITE}, 101 (cleaned up)."));
        for citation in &citations {
            prop_assert!(is_within(&citation.place) && citation.quotations.iter().all(|it| is_within(&it.place)));
        }
        for citation in citations.iter().chain(&quoting.citations) {
            for (quotation, text) in citation.quotations.iter().flat_map(|it| [(it, OPINION), (it, &*draft)]) {
                let found = Opinion::new(text, &["512 U.S. 100"]).find(quotation, &citation.text, citation.pin.as_ref().map(|it| &it.0));
                prop_assert!(found.unwrap().source.is_none_or(|bytes| text.get(bytes).is_some()));
            }
        }
    }
}
