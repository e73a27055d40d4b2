//! The forms of citation that the grammar reads, their other spellings, and what it refuses or leaves alone.

use tidemark_text::{Problem, Query, Syntax};

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap_or_else(|error| panic!("{query}: {error}"))
}

/// Each has a `7`, which another citation of the same form has not.
const FORMS: &[&str] = &[
    "410 U.S. at 157",
    "410 U. S., at 157",
    "412 f.3d at 207",
    "3 Cal. 4th at p. 1070",
    "46 F. (2d) 47",
    "3 Serg. & Rawl. 137",
    "11 Paige, 472",
    "1 Bayard's Notebook 237",
    "17A N.Y.2d 1",
    "1982-1 Trade Cas. (CCH) ¶ 64,687",
    "Fed. Sec. L. Rep. (CCH) P97,410",
    "2023 NY Slip Op 51357",
    "25 U. Pa. J. Int'l Econ. L. 557",
    "U.S. Const. art. I, § 7",
    "U. S. Const., Art. I, § 8, cl. 7",
    "u.s. const. amend. XIV, § 7",
    "Mass. Gen. Laws ch. 93A, § 7",
    "G.L. c. 93A, § 7",
    "Del. Code Ann. tit. 8, § 147",
    "Cal. Health & Safety Code § 11357",
    "cal. bus. & prof. code § 17200",
    "Welf. & Inst. Code, § 707",
    "Tex. Civ. Prac. & Rem. Code Ann. § 16.007",
    "Md. Code Ann., Crim. Law § 2-207",
    "N.Y. Gen. Bus. Law § 347",
    "La. Civ. Code art. 2317",
    "California Penal Code section 187",
    "Restatement (Second) of Torts § 427A",
    "restatement (third) of agency § 7.03",
    "Model Penal Code § 2.07",
    "N.J.S.A. 2C:11-7",
    "RCW 9A.36.071",
    "mcl 750.316",
    "CPLR 3217",
    "735 ILCS 5/2-615",
    "U.S.S.G. § 2D1.7",
    "18, United States Code, Section 3507",
    "29 C.F.R. pt. 1607",
    "18 U.S.C. (Supp. V) § 1007",
    "Geo. Code Ann. § 34-117",
    "Rule 17",
    "9th Cir. R. 37",
    "Ohio Civ. R. 57",
    "Ill. Sup. Ct. R. 27",
    "N.C. R. Civ. P. 17",
    "D. Mass. R. 7.1",
    "Local Rule 7.1",
    "Model Rules of Prof'l Conduct r. 1.7",
    "Md. Code, Cts. & Jud. Proc. § 5-107",
    "Restatement (Third) of Torts: Prods. Liab. § 7",
    "Ill. Rev. Stat. 1985, ch. 38, par. 9-7",
    "Exec. Order No. 12,867",
    "H.R. Rep. No. 94-1476",
    "Rev. Rul. 99-7",
];

#[test]
fn each_form_is_one_item_alone_and_beside_every_operator() {
    for citation in FORMS {
        let scattered = Vec::from_iter(citation.split(' ')).join(" x ");
        let texts = [citation.to_string(), citation.replace('7', "4"), scattered]
            .map(|cited| format!("Damages lie under {cited} here."));
        for (form, is_found) in [
            ("?", true),
            ("damages AND ?", true),
            ("? & damages", true),
            ("laches OR ?", true),
            ("? /20 damages", true),
            ("damages NOT ?", false),
            ("damages NOT (?)", false),
        ] {
            let query = form.replace('?', citation);
            assert_eq!(
                texts.each_ref().map(|text| parse(&query).matches(text)),
                [is_found, !is_found, !is_found],
                "{query}"
            );
        }
    }
}

#[test]
fn details_and_later_history_go_with_a_citation() {
    for cited in [
        "410 U.S. 113, 171 (Rehnquist, J., dissenting)",
        "410 U.S. 113 (1973), reh. denied, 410 U.S. 959 (1973)",
        "2020 IL 124112, ¶ 12",
        "Cal. Penal Code § 187, subd. (a)",
        "Restatement (Second) of Torts § 402A cmt. k (1965)",
        "28 U.S.C. § 1491 (2006 ed., Supp. III)",
        "Civil Rights Act of 1964, 42 U.S.C. § 2000e",
        "Title VII",
        "section 1983",
        "art. I, § 8",
    ] {
        let query = parse(&format!("damages NOT {cited}"));
        let scattered = tidemark_text::words(cited).join(" x ");
        let texts = [format!("damages {cited}"), format!("damages {scattered}"), scattered];
        assert_eq!(texts.map(|text| query.matches(&text)), [false, true, false], "{cited}");
    }
}

#[test]
fn spellings_of_one_book_find_each_other() {
    for spellings in [
        &["251 F. 412", "251 Fed. 412", "251 Fed. Rep. 412"][..],
        &["140 P. 77", "140 Pac. 77", "140 Pac. Rep. 77"],
        &["90 A. 12", "90 Atl. 12"],
        &["171 Wash. 2d 48", "171 Wn.2d 48", "171 Wn2d 48"],
        &["46 A.D.2d 43", "46 App. Div. 2d 43", "46 AD2d 43"],
        &["412 F.3d 20", "412 F.3rd 20", "412 F. (3d) 20"],
        &["412 F.3d at 20", "412 F3d, at 20"],
        &["53 N.Y.S. 67", "53 N. Y. Supp. 67"],
        &["61 Ohio St. 494", "61 Oh. St. 494"],
        &["9 U.S.P.Q.2d 14", "9 USPQ2d (BNA) 14"],
        &["Wash. Rev. Code § 9.41", "RCW 9.41"],
        &["Fla. Stat. § 768.28", "Fla. Stat. Ann. § 768.28", "Florida Statutes section 768.28"],
        &["Tex. Penal Code § 19.03", "Texas Penal Code Ann. § 19.03"],
        &["U.S. Const. amend. XIV, § 1", "U. S. Const., Amdt. XIV, § 1"],
        &["Fed. R. Civ. P. 56", "Federal Rule of Civil Procedure 56", "FRCP 56"],
        &["Exec. Order No. 12,866", "Executive Order 12866"],
        &["Pub. L. No. 111-148", "Public Law 111-148"],
    ] {
        for query in spellings {
            for text in spellings {
                assert!(
                    parse(query).matches(text) && !parse(query).matches(&format!("{text}9")),
                    "{query} on {text}"
                );
            }
        }
    }
    assert!(parse("23 U.S. 66").matches("10 Wheat. Rep. 66"));
    assert!(parse("18 U.S.C. (Supp. V) § 1001").matches("18 U.S.C. § 1001"));
}

#[test]
fn other_books_are_not_found() {
    for (query, text) in [
        ("93 S. Ct. 705", "93 S.C. 705"),
        ("140 P. 77", "140 P.R. 77"),
        ("5 A. 12", "Exhibit 5 at 12"),
        ("2 Ohio App. 35", "2 App. 35"),
        ("251 F. 412", "251 Fed. Reg. 412"),
        ("251 F. 412", "251 F.2d 412"),
        ("46 F. (2d) 43", "46 F. 43"),
        ("2020 IL App (1st) 123456", "2020 IL App (2d) 123456"),
        ("Restatement (Second) of Torts § 46", "Restatement (Third) of Torts § 46"),
    ] {
        assert!(!parse(query).matches(text), "{query}");
    }
}

#[test]
fn every_listed_spelling_finds_itself_between_a_volume_and_a_page() {
    let table = include_str!("../src/citations/names.txt");
    let lines =
        table.lines().take_while(|line| *line != "[states]").filter(|line| !line.starts_with(['#', '[']));
    for name in lines.flat_map(|line| line.split(" | ")) {
        let citation = format!("121 {name} 345");
        assert!(parse(&format!("\"{citation}\"")).matches(&citation), "{citation}");
    }
}

#[test]
fn what_has_a_citations_signs_and_cannot_be_read_is_refused() {
    for unread in [
        "Sherman Act § 1",
        "Williston on Contracts § 3",
        "12 Foobar 345",
        "Wigmore on Evid. § 2251",
        "Quarry Penal Code § 5",
        "XYZ 12.345",
        "Id. at 153",
        "576 U.S. ___ (2015)",
        "Op. Att'y Gen. No. 12",
    ] {
        for form in ["damages NOT ?", "? AND damages", "damages /p ?"] {
            let query = form.replace('?', unread);
            let problem = Query::parse(&query, Syntax::Legal).map_err(|error| error.problem);
            assert_eq!(problem, Err(Problem::UnreadCitation), "{query}");
            parse(&form.replace('?', &format!("\"{unread}\"")));
        }
        assert!(!parse(&format!("damages under {unread}")).binds(), "{unread}");
    }
    assert_eq!(
        Query::parse("Lewin on Trus. § 72", Syntax::Legal).unwrap_err().problem,
        Problem::UnreadCitation
    );
}

#[test]
fn numbers_in_ordinary_speech_make_no_citation() {
    for prose in [
        "texas law 2010",
        "California Laws 2010",
        "exclusionary rule 1961",
        "5 day 30 hour week",
        "2 story 3 bedroom",
        "Chase 2008",
        "SBA 504",
        "First Amendment 1791",
        "2 at 5",
        "Boeing 737",
    ] {
        assert!(parse(prose).groups().is_empty(), "{prose}");
        assert!(parse(&format!("{prose} AND damages")).groups().is_empty(), "{prose}");
    }
    assert!(parse("Insurance Cal. Penal Code § 550").matches("Cal. Penal Code § 550"));
    assert_eq!(parse("Fraud & Cal. Penal Code § 550"), parse("Fraud AND Cal. Penal Code § 550"));
}
