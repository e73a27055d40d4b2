//! A citation is one item with the words that go with it, and the signs of captions and sentences are no operators.

use tidemark_text::{Problem, Query, Syntax};

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap_or_else(|error| panic!("{query}: {error}"))
}

/// Each as it is written, with a text that cites it in short, and one that has only the words that go with it.
const CITED: &[(&str, &str, &str)] = &[
    ("No. 1:20-cv-00417", "1:20-cv-00417", "no"),
    ("Civil Action No. 1:20-cv-00417-ABC-DE", "1:20-cv-00417", "no civil action by ABC or DE"),
    ("Case No. 08-1234 (JSR)", "08-1234", "no case for JSR"),
    ("Rule 12(b)(6)", "12(b)(6)", "a rule"),
    ("410 U.S. 113, 120 (1973)", "410 U.S. 113", "120 in 1973"),
    ("410 U.S. 113, 120-21", "410 U.S. 113", "120-21"),
    ("384 U. S. 436, 444, n. 4 (1966)", "384 U.S. 436", "444 n. 4 in 1966"),
    ("424 U.S. 1, 49 n.55 (1976)", "424 U.S. 1", "49 n.55 in 1976"),
    ("410 U.S. 113, 93 S. Ct. 705 (1973)", "93 S. Ct. 705", "1973"),
    ("42 U.S.C. §§ 1983, 1985", "42 U.S.C. § 1985", "42"),
    ("42 U.S.C. §§ 1983 and 1985", "42 U.S.C. § 1985", "and"),
    ("42 U.S.C. § 2000e et seq.", "42 U.S.C. § 2000e", "et seq"),
    ("212 F. Supp. 2d 105 (N.D. Ohio 2002)", "212 F. Supp. 2d 105", "Ohio in 2002"),
    ("212 F. Supp. 2d 105 (D. Me. 2002)", "212 F. Supp. 2d 105", "me in 2002"),
    ("2002 WL 123456, at *3 (S.D.N.Y. May 5, 2002)", "2002 WL 123456", "at 3 on May 5, 2002"),
    ("212 F. Supp. 2d 105 (n.d. ohio 2002)", "212 F. Supp. 2d 105", "Ohio in 2002"),
    ("312 F.3d 1052 (sdny 2002)", "312 F.3d 1052", "sdny in 2002"),
    ("312 F.3d 1052 (new york 2002)", "312 F.3d 1052", "New York in 2002"),
    ("312 F.3d 1052 (9th Cir. en banc 2002)", "312 F.3d 1052", "en banc in 2002"),
    ("312 F.3d 1052 (decided june 1, 2002)", "312 F.3d 1052", "decided in June 2002"),
    ("Cal. Penal Code § 187 (West 2002)", "Cal. Penal Code § 187", "west in 2002"),
    ("312 F.3d 1052 (9th Cir. 2002) (en banc)", "312 F.3d 1052", "en banc in 2002"),
];

#[test]
fn every_operator_takes_a_citation_with_all_that_goes_with_it() {
    for (cited, citing, scattered) in CITED {
        let texts = [format!("sanctions {citing}"), format!("sanctions {scattered}"), scattered.to_string()];
        for (query, expected) in [
            (cited.to_string(), [true, false, false]),
            (format!("{cited} AND sanctions"), [true, false, false]),
            (format!("\"sanctions\" and {cited}"), [true, false, false]),
            (format!("{cited} OR laches"), [true, false, false]),
            (format!("laches OR {cited}"), [true, false, false]),
            (format!("sanctions /p {cited}"), [true, false, false]),
            (format!("{cited} /20 sanctions"), [true, false, false]),
            (format!("sanctions NOT {cited}"), [false, true, false]),
        ] {
            assert_eq!(texts.each_ref().map(|text| parse(&query).matches(text)), expected, "{query}");
        }
    }
}

#[test]
fn what_goes_with_a_citation_still_scores_and_other_words_stay_items() {
    assert_eq!(parse("No. 08-1234 (JSR) AND sanctions").sought(), "no 08 1234 jsr sanctions");
    assert!(parse("abortion 410 U.S. 113 (1973)").matches("in 1973"));
    assert!(parse("410 U.S. 113 (privacy) AND abortion").matches("abortion and privacy"));
    assert!(parse("410 U.S. 113 (42 U.S.C. § 1983)").matches("42 U.S.C. § 1983"));
    assert!(parse("08-1234 gun /s rifle").matches("a gun or rifle"));
    assert!(parse("wrongful /s action 42 U.S.C. § 1983").matches("a wrongful action"));
    assert!(parse("abortion NOT 410 U.S. 113 505 U.S. 833").matches("abortion 505 U.S. 833"));
}

#[test]
fn any_parenthesis_that_ends_in_a_year_goes_with_its_citation() {
    for remark in [
        "(prison guards 1976)",
        "(1976) (abortion, 1973)",
        "(Prison translation errors 1976)",
        "(campaign speech in prison in fall of 1866)",
        "(prison rules of 1970 & Supp. 1976)",
    ] {
        let texts = ["care in 429 U.S. 97", "care in prison, and abortion, in 1866 and 1976"];
        for (form, expected) in [
            ("429 U.S. 97 ?", [true, false]),
            ("429 U.S. 97 ? AND care", [true, false]),
            ("care /p 429 U.S. 97 ?", [true, false]),
            ("care NOT 429 U.S. 97 ?", [false, true]),
        ] {
            let query = form.replace('?', remark);
            assert_eq!(texts.map(|text| parse(&query).matches(text)), expected, "{query}");
        }
        assert!(parse(&format!("care 429 U.S. 97 {remark}")).matches("prison abortion"));
    }
    for court in [
        "McKinney",
        "Vernon's",
        "Purdon’s",
        "Commission on Civil Rights",
        "Civil Rights Act of",
        "supreme court",
        "cal app",
        "edpa",
        "d me",
        "ca9",
        "as amended",
        "Official translation",
        "second edition,",
    ] {
        let query = parse(&format!("429 U.S. 97 ({court} 1976) AND care"));
        assert!(query.matches("care in 429 U.S. 97") && !query.matches("care in 1976"), "{court}");
    }
}

#[test]
fn a_caption_or_a_name_in_a_sentence_requires_nothing() {
    for prose in [
        "Arden -v- Bellweather",
        "Arden -v.- Bellweather",
        "State -VS- Pellam",
        "Orlo, Plaintiff, -against- Quarry Holdings -and-, Venn",
        "Orlo -against-Quarry",
        "when is a railroad liable for negligence under Baltimore & Ohio",
        "the suit of Harlow & Venn and Acme & Co. was filed too late",
    ] {
        assert!(!parse(prose).binds() && parse(prose).matches(prose), "{prose}");
    }
}

#[test]
fn an_unquoted_caption_in_capitals_means_what_it_does_in_lower_case() {
    for caption in [
        "SMITH V. U. S.",
        "SMITH V. J. DOE",
        "Smith et al. V. U. S. Steel",
        "JOHN R. V. SMITH",
        "U. S. V. 50 ACRES",
        "U. S. V. U. S. GYPSUM",
        "M. L. B. V. S. L. J.",
    ] {
        let in_lower_case = caption.replace("V.", "v.");
        let texts = in_lower_case.split(' ').chain([caption, &in_lower_case, "nothing"]);
        for text in texts.map(|text| format!("immunity in {text}")) {
            for form in ["?", "? AND immunity", "? /p immunity", "immunity NOT ?"] {
                let verdicts =
                    [caption, &in_lower_case].map(|name| parse(&form.replace('?', name)).matches(&text));
                assert_eq!(verdicts[0], verdicts[1], "{form} with {caption} on {text}");
            }
        }
    }
    for caption in [
        "SMITH V. U. S.",
        "Smith et al. V. U. S. Steel",
        "U. S. V. 50 ACRES",
        "U. S. V. U. S. GYPSUM",
        "M. L. B. V. S. L. J.",
    ] {
        assert_eq!(parse(caption), parse(&caption.replace("V.", "v.")), "{caption}");
    }
    // Two initials may be one word instead, so that is sought too.
    assert_eq!(parse("SMITH V. J. DOE").sought(), "smith v j vj doe");
    assert_eq!(parse("JOHN R. V. SMITH").sought(), "john r v rv smith");
    for (query, initials) in [
        ("R. A. V.", "RAV"),
        ("T. V. A.", "TVA"),
        ("Tennessee T. V. A. Act", "TVA"),
        ("Disability V. A. Benefits", "VA"),
        ("DISABILITY V. A. BENEFITS", "VA"),
        ("ASHWANDER V. T. V. A.", "TVA"),
        ("R. A. V. V. ST. PAUL", "RAV"),
        ("the V. A. hospital", "VA"),
        ("Ashwander v. T. V. A., 297 U. S. 288", "TVA"),
    ] {
        assert!(parse(query).matches(initials), "{query}");
    }
}

#[test]
fn a_hyphen_in_a_sentence_is_refused_but_excludes_among_terms() {
    for unclear in [
        "Arden -v Bellweather",
        "not Teague -barred",
        "the Sullivan -mandated inquiry",
        "he was given a prompt enough post -suspension hearing in this case",
        "the court (below) saw that the \"new rule\" claim of Harlow & Venn is Teague -barred",
    ] {
        let problem = Query::parse(unclear, Syntax::Legal).map_err(|error| error.problem);
        assert_eq!(problem, Err(Problem::UnclearExclusion), "{unclear}");
    }
    for (query, found, not_found) in [
        ("statement -against-interest", "a statement", "a statement against interest"),
        ("statute of limitations -tolling", "a statute", "a statute tolling"),
        ("Miranda -waived", "Miranda", "Miranda waived his rights"),
        ("interrogation Miranda -juvenile", "Miranda", "Miranda juvenile"),
        ("the claim under RICO -civil", "RICO", "civil RICO"),
        ("license -third-party", "license", "license third party"),
        ("a b c d e f g h i AND license -patent", "a license", "a license patent"),
        ("license -b -c -d -e -f -g -h -i -j", "license", "license j"),
        ("a b c d e f g h i & license", "a license", "a"),
        ("A & B & C & D & E & F & G & H & I", "a b c d e f g h i", "a"),
        ("Baltimore & Ohio", "Ohio, Baltimore", "Ohio"),
    ] {
        assert!(parse(query).matches(found) && !parse(query).matches(not_found), "{query}");
    }
}

#[test]
fn a_citation_is_recognised_as_courts_print_it() {
    for (query, citing, other) in [
        ("12 How. 299", "12 How. 299", "how 12 of 299"),
        ("2 Black 635", "2 Black 635", "635 black 2"),
        ("100 Or. 525", "100 Or. 525", "525 or 100"),
        ("8 Johns. Ch. 119", "8 Johns. Ch. 119", "Johns at 119"),
        ("12 I. & N. Dec. 866", "12 I. & N. Dec. 866", "12 Dec. I saw"),
        ("28 U. S. C. § 1257 (2)", "28 U.S.C. § 1257(2)", "28 U.S.C. § 1257(3)"),
        ("23 (b) (3)", "Rule 23(b)(1) and (3)", "23 b 2 3"),
        ("18 U. S. C. § 924 (c)(1)(A)(ii)", "18 U.S.C. § 924(c)(1)(A)(ii)", "18 U.S.C. § 924(c)(1)(A)(i)"),
        ("42 U.S.C. §§ 1981-1985", "42 U.S.C. § 1985", "in 1985"),
        ("42 U.S.C. §§ 1981-1985", "42 U.S.C. § 1981", "in 1981"),
    ] {
        assert!(
            parse(query).binds() && parse(query).matches(citing) && !parse(query).matches(other),
            "{query}"
        );
    }
    for prose in ["5 Mar. 2010", "12 Plaintiffs. 13", "3 or 4", "(a) (b)"] {
        assert!(!parse(prose).binds(), "{prose}");
    }
    assert_eq!(parse("lien /5 (a OR b)"), parse("lien /5 a OR b"));
    assert_eq!(parse("1983 U.S. & F.B.I."), parse("1983 U.S. AND F.B.I."));
}

#[test]
fn a_connector_with_a_space_too_many_or_too_few_is_refused() {
    for query in [
        "breach / 5 contract",
        "breach + s contract",
        "negligen!/s rail",
        "warrant/p car",
        "warrant w/ 5 car",
    ] {
        let problem = Query::parse(query, Syntax::Legal).map_err(|error| error.problem);
        assert_eq!(problem, Err(Problem::UnknownConnector), "{query}");
    }
    for prose in ["a 1 / 2 share", "2 + 2 years", "buyer / seller", "the defendant/s", "w/ counsel"] {
        assert!(!parse(prose).binds(), "{prose}");
    }
}
