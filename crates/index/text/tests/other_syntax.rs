//! Other services' operators, citations, and the usual spellings. The cases in `spellings.jsonl` are model-written.

use tidemark_text::{Problem, Query, Syntax};

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap_or_else(|error| panic!("{query}: {error}"))
}

#[test]
fn other_services_operators_mean_what_they_do_there() {
    for (theirs, ours) in [
        ("license AND -patent", "license AND NOT patent"),
        ("license -\"a patent\"", "license NOT \"a patent\""),
        ("license -(patent OR mark)", "license NOT (patent OR mark)"),
        ("license −patent !mark", "license NOT patent NOT mark"),
        ("license % patent", "license NOT patent"),
        ("license %patent", "license NOT patent"),
        ("license % patent mark", "license NOT (patent mark)"),
        ("habeas BUT NOT capital & murder", "habeas NOT (capital AND murder)"),
        ("(habeas but NOT capital) | bail", "(habeas NOT capital) OR bail"),
        ("habeas & capital", "habeas AND capital"),
        ("\"habeas\"&&\"capital\" || bail", "\"habeas\" AND \"capital\" OR bail"),
        ("habeas &capital", "habeas AND capital"),
    ] {
        assert_eq!(parse(theirs), parse(ours), "{theirs}");
    }
}

#[test]
fn lower_case_operators_work_in_a_query_that_is_plainly_connectors() {
    let words = ["habeas", "corpus", "capital", "bail"];
    let text =
        |bits: usize| Vec::from_iter((0..4).filter(|at| bits >> at & 1 == 1).map(|at| words[at])).join(" ");
    for (lower, upper) in [
        ("\"habeas corpus\" but not capital", "\"habeas corpus\" BUT NOT capital"),
        ("habeas /s corpus but not capital bail", "habeas /s corpus BUT NOT capital bail"),
        ("habeas AND corpus But Not capital", "habeas AND corpus BUT NOT capital"),
        ("habea! and not capital", "habea! AND NOT capital"),
        ("habea! AND not capital", "habea! AND NOT capital"),
        ("\"habeas\" not \"capital\"", "\"habeas\" NOT \"capital\""),
        ("\"habeas corpus\" or \"bail\"", "\"habeas corpus\" OR \"bail\""),
        ("(habeas or bail) and capital", "(habeas OR bail) AND capital"),
        ("habeas /5 capital or bail and corpus", "habeas /5 capital OR bail AND corpus"),
    ] {
        let (parsed, expected) = (parse(lower), parse(upper));
        assert_eq!((parsed.binds(), parsed.sought()), (true, expected.sought()), "{lower}");
        assert!((0..16).map(text).all(|text| parsed.matches(&text) == expected.matches(&text)), "{lower}");
    }
}

#[test]
fn what_has_no_meaning_here_is_refused() {
    let connectors = [
        "a w/5 b",
        "a W/SENT b",
        "a pre/5 b",
        "a n/5 b",
        "a np/5 b",
        "a s/ b",
        "a NEAR b",
        "a ADJ3 b",
        "a AROUND(5) b",
        "fraud/5 wire",
        "fraud WITHIN 5 wire",
        "fraud SAME wire",
        "\"a b\" ~5",
    ];
    let fields = [
        "court:ca1",
        "title:\"a b\"",
        "filed>=2010",
        "TI(roe)",
        "ju(scalia) & standing",
        "Ju(Scalia)",
        "ju (scalia) & standing",
        "miranda & da(after 1/1/2000)",
        "miranda & DA (AFT 2000)",
        "ci(410 +5 113)",
        "sy,di(lien)",
        "dis(standing)",
        "atleast5(lien)",
        "atleast5 (lien)",
        "judge(posner)",
        "[2010 TO 2020]",
        "2010..2020",
    ];
    for (problem, queries) in [
        (Problem::UnknownConnector, &connectors[..]),
        (Problem::Field, &fields),
        (Problem::Plus, &["+lien bail", "lien +(a b)"]),
        (
            Problem::UnclearExclusion,
            &[
                "lien -1983",
                "lien –bail",
                "lien AND - bail",
                "1983 % prison",
                "lien ! bail",
                "lien EXCEPT bail",
                "habeas but not capital",
                "habeas corpus and not capital murder",
                "plea not guilty /s withdraw!",
            ],
        ),
        (Problem::UnknownOperator, &["a XOR b", "lien|bail", "lien&&bail", "lien& bail", "lien%bail"]),
        (Problem::FuzzyOrBoost, &["lien~", "lien~2 bail", "~lien", "lien^2", "\"a b\"^2"]),
        (Problem::MisplacedWildcard, &["wom?n", "wom!n", "licen$", "\"motion * dismiss\""]),
        (Problem::OnlyExcludes, &["-patent"]),
    ] {
        for query in queries {
            assert_eq!(
                Query::parse(query, Syntax::Legal).map_err(|error| error.problem),
                Err(problem),
                "{query}"
            );
        }
    }
}

#[test]
fn prose_is_words_and_requires_nothing() {
    for prose in [
        "Held: the AT&T plan - all 50% of it, or 5 % of pre- and post-war pay—fails. Why? But not here",
        "the judge(s) and/or clerk w/o notice, see https://example.org/a?b at 10:30 -8- /s/ Roe",
        "subsections (a)-(c) cost ~5 dollars * * * at *692",
        "NEAR v. MINNESOTA, DISMISSED WITH PREJUDICE",
        "Roe v. Wade, 410 U.S. 113",
        "ANSWER WITHIN 30 DAYS EXCEPT ON THE SAME TERMS, for US$ 5",
        "2020 me 5 times",
        "including but not limited to",
        "necessary but not sufficient",
        "binds the state but not its officers",
        "may ship goods, but not people",
        "the act covers vessels bound to a French port but not vessels leaving one",
        "search and seizure",
        "guilty or not guilty",
        "a claim (or defense) and more",
        "12 March 2010",
        "5 Jan. 2010",
        "3 strikes 1994",
        "cross-examination",
        "the DA (district attorney) read part ii(a)",
    ] {
        assert!(!parse(prose).binds(), "{prose}");
    }
}

#[test]
fn a_citation_or_docket_number_alone_is_required_of_every_hit() {
    for query in [
        "42 U.S.C. § 1983",
        "42 usc 1983",
        "42 U.S.C. § 2000e-2(a) et seq.",
        "29 C.F.R. § 1604.11",
        "42 U.S.C. §§ 1981(a), 1983 and 1985",
        "§ 1983",
        "410 U.S. 113, 93 S. Ct. 705 (1973)",
        "312 F.3d 1052, 1055 (9th Cir. 2002)",
        "35 L.Ed.2d 147",
        "5 F. Supp. 2d 10",
        "12 So. 2d 34",
        "9 N. E. 2d 1",
        "4 Cal. App. 4th 100",
        "73 Harv. L. Rev. 1",
        "1 Cranch 137",
        "2019 WL 123456",
        "12 F. App'x 34",
        "Fed. R. Civ. P. 12(b)(6)",
        "Rule 12(b)(6)",
        "Cal. Penal Code § 187",
        "Pub. L. No. 111-148",
        "3:25-cv-00025",
        "No. 3:25-cv-00025",
        "3:25-cv-00025-ABC-DE",
        "3:25-cv-00025 (JSR)",
        "Civil Action No. 25-cv-25",
        "08 Civ. 1234",
        "No. 08-1234",
        "No. 22A123",
        "CV-08-1234",
        "2:19-bk-12345",
        "No. 5",
        "No.3:25-cv-00025",
        "3:25-cv-00025 abc",
        "Title 42 U.S.C. 1983",
        "#3:25-cv-00025",
        "Title 42 U.S.C. Section 1983",
        "85 Fed. Reg. 12,345",
        "2020 IL 124112",
        "2020 WI App 5",
        "2020 IL App (1st) 123456",
        "5 U.S. (1 Cranch) 137, 177 (1803)",
        "C.A. No. 2025-0025-KSJM",
        "Index No. 650025/2025",
        "IPR2025-00025",
    ] {
        let parsed = parse(query);
        assert!(parsed.binds() && parsed.matches(query), "{query}");
        let backwards = Vec::from_iter(tidemark_text::words(query).into_iter().rev()).join(" of ");
        assert!(["§ 1983", "No. 22A123"].contains(&query) || !parsed.matches(&backwards), "{query}");
    }
}

#[test]
fn every_listed_spelling_has_its_verdict() {
    let is_wrong = |line: &&str| {
        let (query, text, verdict): (String, String, bool) = serde_json::from_str(line).unwrap();
        parse(&query).matches(&text) != verdict
    };
    assert_eq!(Vec::from_iter(include_str!("spellings.jsonl").lines().filter(is_wrong)).join("\n"), "");
}

#[test]
fn what_is_sought_leaves_out_exclusions_and_other_spellings() {
    assert_eq!(parse("\"Harlow & Venn\" 合同 -patent").sought(), "harlow venn 合同");
    assert_eq!(parse("\"18 U.S.C. § 924(c)\"").sought(), "18 usc 924 c");
}
