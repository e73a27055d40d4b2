//! Counted, sorted or followed, a name or a citation means its case, and the words of a question mean nothing.

use tidemark_core::Level;
use tidemark_text::{Authorities, Manner, Meaning, Query, Reference, Syntax};

fn meaning(text: &str, plurals: bool, is_followed: bool) -> (Query, Option<Query>, String) {
    let manner = Manner { plurals, ..Manner::default() };
    let (query, understood) = Query::understand_as(text, Syntax::Legal, manner).unwrap();
    match Meaning::of(text, Syntax::Legal, &query, is_followed) {
        Some(Meaning { query, titles }) => (query, titles, understood),
        None => (query, None, understood),
    }
}

/// Each list has texts with ` | ` between them. What is understood must match the same.
fn assert_matches(cases: &[(&str, &str, &str)], is_followed: bool) {
    for (&(text, matching, others), plurals) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
        let (query, _, understood) = meaning(text, plurals, is_followed);
        for query in [query, meaning(&understood, plurals, is_followed).0] {
            for filing in matching.split(" | ") {
                assert!(query.matches(filing), "{text} misses {filing}");
            }
            for filing in others.split(" | ") {
                assert!(!query.matches(filing), "{text} finds {filing}");
            }
        }
    }
}

#[test]
fn a_name_matches_only_where_both_parties_stand_beside_a_versus() {
    let miranda = "Miranda v. Arizona | MIRANDA, Petitioner, vs. STATE OF ARIZONA | Miranda v. *437 Ariz.";
    let others = "Doe v. Roe | Miranda left Arizona | Smith v. Arizona | Arizona v. Miranda | Miranda v. Ohio; Doe v. Arizona";
    let cases = [
        ("Miranda v. Arizona", miranda, others),
        ("miranda v arizona", miranda, others),
        ("MIRANDA V. ARIZONA (1966)", miranda, "In 1966 | Doe v. Roe"),
        ("What is Miranda v. Arizona Fifth Amendment", miranda, "What is it? | Doe v. Roe"),
        (
            "Brown v. Board of Education",
            "Brown v. Bd. of Educ. | Brown et al. v. Board of Ed.",
            "Brown v. Board of Trade",
        ),
        ("brown v. board of education segregation", "Brown v. Board of Education", "the board of education"),
        ("Massachusetts v. Environmental Protection Agency", "Massachusetts v. EPA", "Michigan v. EPA"),
        (
            "NLRB v. Gissel",
            "National Labor Relations Board v. Gissel Packing Co. | N.L.R.B. v. Gissel",
            "NLRB v. Katz",
        ),
        ("Chevron v. NRDC", "Chevron U.S.A. Inc. v. Natural Resources Defense Council", "Chevron v. Huson"),
        (
            "Vullo v. National Rifle Association",
            "Vullo v. NRA | Vullo v. Nat'l Rifle Ass'n",
            "Vullo v. National Bank",
        ),
        (
            "Youngstown v. Sawyer",
            "Youngstown Sheet & Tube Co. v. Sawyer",
            "Youngstown said so in Doe v. Sawyer",
        ),
        ("New York Times Co. v. United States", "N.Y. Times v. U.S.", "New York v. United States"),
        (
            "New York v. United States",
            "State of New York v. United States",
            "New York Times Co. v. United States",
        ),
        (
            "Standard Oil Co. v. United States",
            "Standard Oil Co. of America v. U.S.",
            "Sinclair Oil Co. v. United States",
        ),
        (
            "U.S. v. O'Brien",
            "United States v. O'Brien | UNITED STATES OF AMERICA v. OBRIEN",
            "United States v. O'Neil",
        ),
        (
            "Norfolk & Western R. Co. v. Ayers",
            "Norfolk & W. Ry. v. Ayers",
            "Norfolk & Western R. Co. v. Liepelt",
        ),
        ("R. A. V. v. St. Paul", "R.A.V. v. City of St. Paul", "Doe v. St. Paul"),
        ("Keyes v. School District No. 1", "Keyes v. School Dist. No. 1", "Doe v. School Dist. No. 1"),
        (
            "Board of Ed. of School Dist. No. 1 v. Allen",
            "Board of Education v. Allen",
            "Brown v. Allen, No. 1",
        ),
        ("Scotland County v. Hill", "Scotland County v. Hill", "Knox County v. Hill"),
        (
            "Timken Co. v. United States",
            "Timken Roller Bearing Co. v. United States",
            "Acme Co. v. United States",
        ),
        (
            "Ohio v. Akron Park District",
            "Ohio ex rel. Bryant v. Akron Park Dist.",
            "Iowa ex rel. Bryant v. Akron",
        ),
        ("NLRB v. Rutter-Rex Mfg. Co.", "NLRB v. J. H. Rutter-Rex Mfg. Co.", "Rutter-Rex v. NLRB"),
        ("May v. Anderson", "May v. Anderson", "It may be so, as in Doe v. Anderson"),
        ("State v. Venn", "State v. Venn", "People v. Venn | State v. Doe"),
        ("In re Gault", "Application of Gault | Gault, supra", "In re Winship | Mr. Gault said so"),
        ("Ex parte Young", "Ex parte Young", "an ex parte order for a young man"),
        ("The Prize Cases", "See Prize Cases", "the prize in such cases"),
        ("Roe v. Wade; Doe v. Bolton", "Roe v. Wade | Doe v. Bolton", "Roe v. Bolton"),
        ("Katz v. United States wiretap", "Katz v. United States | A wiretap", "United States v. Katz"),
    ];
    assert_matches(&cases, false);
    assert_matches(&cases, true);
}

#[test]
fn no_word_of_a_long_caption_matches_by_itself() {
    let cases = [
        ("Lorance v. At&t Technologies, Inc.", "Lorance v. AT&T Technologies", "technologies | inc"),
        ("Microsoft Corp. v. AT & T CORP.", "Microsoft Corp. v. AT&T Corp.", "corp"),
        (
            "IBP, Inc. v. Alvarez, Individually and on Behalf of All Others Similarly Situated",
            "IBP, Inc. v. Alvarez",
            "others similarly situated",
        ),
        (
            "Ex Parte in the Matter of Ransom v. The Mayor, Aldermen, and Commonalty",
            "Ransom v. Mayor, Aldermen, and Commonalty",
            "ex",
        ),
        (
            "Van Ness v. Washington and the Board of Common Council of the City of Washington and the United States of America",
            "Van Ness v. Washington and the Board of Common Council of the City of Washington and the United States",
            "states | america",
        ),
        (
            "Public Service Commission of the State of New York v. United States",
            "Public Service Commission of the State of New York v. United States",
            "Public Service Commission of the State of Ohio v. United States",
        ),
        ("Does Acme, Inc. v. Doe Apply To Juveniles", "Acme, Inc. v. Doe | juveniles", "acme"),
    ];
    assert_matches(&cases, false);
}

#[test]
fn initials_may_stand_before_the_second_party() {
    let cases = [
        (
            "Pollard v. du Pont",
            "Pollard v. E. I. du Pont | Pollard v. E.I. du Pont",
            "Pollard v. W. E. B. du Bois",
        ),
        ("Helvering v. Reynolds", "Helvering v. R.J. Reynolds | Helvering v. R Reynolds", "Helvering v. Ann"),
        (
            "Commissioner v. Lake",
            "Commissioner v. P. G. Lake | Commissioner v. P.G. Lake",
            "Doe v. P. G. Lake",
        ),
        (
            "Schechter v. Mechling",
            "Schechter v. W. E. B. Mechling | Schechter v. N. V. Mechling",
            "Schechter v. Ohio. Mechling said",
        ),
        ("Pink v. Highway Express", "Pink v. A.A.A. Highway Express", "Pink v. Interstate Highway Patrol"),
        ("Doe v. Mechling Co.", "Doe v. A.L. Mechling Co.", "Doe v. Ohio. Mechling said"),
        (
            "Doe v. Stuart",
            "Doe v. J.E.B. Stuart | Doe v. A.B.C.D. STUART",
            "Doe v. Ohio. Stuart | Doe v. Ruiz-Stuart",
        ),
        ("In re Stuart", "In re J.E.B. Stuart", "In re Ohio and J.E.B. Stuart"),
        ("In re Linahan", "In re J.P. Linahan, Inc.", "J.P. Linahan, Inc."),
        ("United States v. Leon", "U.S. v. A.B. Leon", "U.S. v. De Leon | U.S. v. Ruiz-Leon"),
        ("United States v. Nixon", "United States v. Richard M. Nixon", "United States v. Mitchell. Nixon"),
        ("Cohens v. Virginia", "Cohens v. Virginia", "Cohens v. W. Virginia"),
    ];
    assert_matches(&cases, false);
}

#[test]
fn no_part_of_a_pasted_name_matches_by_itself() {
    let cases = [
        (
            "Jones & Laughlin Steel Corp. v. Pfeifer",
            "Jones & Laughlin Steel Corp. v. Pfeifer | Jones and Laughlin v. Pfeifer",
            "Jones sold steel | Jones v. Doe",
        ),
        ("Chicago & N.W. Ry. v. Smith", "Chicago & N. W. R. Co. v. Smith", "Chicago v. Doe; Smith"),
        (
            "United States v. Colgate & Co.; Leonard & Leonard v. Earle",
            "U.S. v. Colgate | Leonard v. Earle",
            "Leonard Co. v. United States",
        ),
        ("alabama v. king & boozer, 314 u.s. 1", "See 314 U.S. 1 | Alabama v. King & Boozer", "A boozer"),
        (
            "United States v. Merchants & Mfrs. Traffic Assn. of Sacramento",
            "U.S. v. Merchants & Manufacturers Traffic Assn.",
            "Traffic of Sacramento",
        ),
        (
            "Olympic Airways v. Husain, Individually, and as Personal Representative",
            "Olympic Airways v. Husain",
            "A personal representative",
        ),
        ("Miranda v. Arizona, supra, at 444", "Miranda v. Arizona", "Terry, supra, at 444"),
        ("Miranda v. Arizona as to Texas", "Miranda v. Arizona | Texas", "In Ohio"),
        (
            "Continental Ore Co. v. Union Carbide",
            "Continental Ore Co. v. Union Carbide",
            "Doe v. Union Carbide",
        ),
        ("Ex parte Young", "Ex parte Young", "It was heard ex parte. Young people came"),
        ("Chevron v. Natural Resources Defense Council", "Chevron v. Natural Res. Def. Council", "Chevron"),
    ];
    assert_matches(&cases, false);
}

#[test]
fn a_caption_whose_and_is_an_operator_needs_its_name_too() {
    let caption = "BANK OF COLUMBIA V. JACOB WHITE, DAVID CUMMINS, AND ROBERT BENNEFIL";
    let (query, ..) = meaning(caption, false, false);
    assert!(query.matches(caption) && !query.matches("Robert went to the bank."));
}

#[test]
fn a_full_citation_matches_its_citation_and_its_name_but_no_namesake() {
    let matching =
        "See 508 U. S. 223 | Smith v. United States, supra | Smith v. United States, 508 U.S., at 230";
    let others = "In 1993, at 229 | Doe v. Roe, 508 U.S. 1 | Smith v. United States, 507 U.S. 197 (1993)";
    assert_matches(
        &[
            ("Smith v. United States, 508 U.S. 223, 229 (1993)", matching, others),
            ("See Smith v. United States,508 U.S. 223", matching, others),
            ("Smith v. United States, 508 U.S. 223, 228-229", matching, "Id., at 228-229"),
            ("Smith, 508 U.S. 223 (1993)", "See 508 U.S. 223", "Mr. Smith, in 1993"),
            (
                "Roe v. Wade, 410 U.S. 113, 93 S. Ct. 705 (1973)",
                "93 S.Ct. 705 | Roe v. Wade",
                "Doe v. Roe (1973)",
            ),
        ],
        false,
    );
}

#[test]
fn the_words_of_a_question_are_no_match_when_it_is_followed() {
    assert_matches(
        &[
            ("when does a warrant expire?", "The warrant | It will expire", "When does a man sleep?"),
            ("Doesn't the WHO advise in May", "WHO said | May 1", "It doesn't, in the end"),
            ("can a will be revoked", "His will", "It can be"),
            ("federal versus state law", "state", "Doe versus Roe"),
            ("to be or not to be", "to", "that is the question"),
        ],
        true,
    );
    let question = Query::parse("when does it expire", Syntax::Plain).unwrap();
    let meant = Meaning::of("when does it expire", Syntax::Plain, &question, true).unwrap().query;
    assert!(meant.matches("expire") && !meant.matches("when it does"));
}

#[test]
fn other_queries_match_as_they_always_do() {
    for text in [
        "when does a warrant expire",
        "Title V permits",
        "an ex parte order as a matter of law",
        "the 42 U.S.C. § 1983 claim",
        "\"Roe v. Wade\" the",
        "privacy NOT Roe v. Wade",
    ] {
        let query = Query::parse(text, Syntax::Legal).unwrap();
        assert!(Meaning::of(text, Syntax::Legal, &query, false).is_none(), "{text}");
    }
}

#[test]
fn a_name_alone_finds_the_titles_of_its_case() {
    for (text, title, is_the_case) in [
        ("Strickland v. Washington", "Strickland, Warden v. Washington", true),
        ("Gideon v. Wainwright", "Gideon, Clarence Earl v. Louie L. Wainwright", true),
        ("Dobbs v. Jackson", "Dobbs v. Zant", false),
        ("Smith v. United States", "Smith Barney Co. v. United States", false),
        ("In re Gault", "In re Gerald Gault", true),
    ] {
        assert_eq!(meaning(text, true, false).1.unwrap().matches(title), is_the_case, "{text}");
    }
    assert!(meaning("Roe v. Wade, 410 U.S. 113", true, false).1.is_none());
}

fn references(text: &str) -> Vec<Reference> {
    Authorities::of(text, &Query::parse(text, Syntax::Legal).unwrap()).references
}

#[test]
fn only_a_reporters_first_page_is_a_citation_of_a_case() {
    let text = "384 U.S. 436; 925 F.3d 1339; 2019 WL 123456; 12 N.J. Super. 5; 5 U.S. (1 Cranch) 137; 42 U.S.C. § 1983; \
                28 USC 1331; 73 Harv. L. Rev. 1; 80 Yale L.J. 5; 85 Fed. Reg. 12,345; 78 Stat. 241; 384 U.S. at 444; \
                No. 1:20-cv-00417; 20-cv-417; Rule 11";
    assert_eq!(
        Vec::from_iter(references(text).into_iter().map(|it| it.citation)),
        ["384 U.S. 436", "925 F.3d 1339", "2019 WL 123456", "12 N.J. Super. 5", "5 U.S. (1 Cranch) 137"]
    );
}

#[test]
fn a_subsection_is_no_reference_to_a_case() {
    assert!(references("firearm under § 924(c)(1)").is_empty());
    let taken = ["924(c)(1)", "Rule 12(b)(6)", "Section 811 (d) (1)"].map(|text| references(text).len());
    assert!(taken == [0; 3], "a subsection is taken for a case: {taken:?}");
}

#[test]
fn a_name_differs_from_a_title_only_if_a_party_does() {
    for (text, title, may_be) in [
        ("Smith v. Jones, 384 U.S. 436 (1966)", "Miranda v. Arizona", false),
        ("Smith v. Arizona, 384 U.S. 436", "Miranda v. Arizona", false),
        ("miranda v. california 384 us 436", "Miranda v. Arizona", false),
        ("waiver AND \"Roe v. Wade, 384 U.S. 436\"", "Doe v. Wade", false),
        ("384 U.S. 436, In re Gault", "Miranda v. Arizona", false),
        ("Acme Oil Co. v. United States, 1 U.S. 1", "Venn Oil Co. v. United States", false),
        ("United States v. Smith, 1 U.S. 1, 2 S. Ct. 2", "United States v. Jones", false),
        ("In re Gault, 397 U.S. 358", "In re Winship", false),
        ("Smith v. Jones, 397 U.S. 358", "In the Matter of Winship", false),
        ("Brown v. Board of Trustees, 347 U.S. 483", "Brown v. Board of Education", false),
        ("Brown v. Board of Ed., 347 U.S. 483", "Brown v. Board of Education of Topeka", true),
        ("Ex parte Winship, 397 U.S. 358", "In re Winship", true),
        ("Arizona v. Mirenda, 384 U.S. 436", "Miranda v. Arizona", true),
        ("Labor Board v. Gissel Co., 395 U.S. 575", "NLRB v. Gissel Packing Co.", true),
        ("Railroad Co. v. Tompkins, 304 U.S. 64", "Erie R. Co. v. Tompkins", true),
        ("Erie R. Co. v. Tompkins, 304 U.S. 64", "Railroad Company v. Tompkins", true),
        ("B. & O. R. Co. v. Goodman, 275 U.S. 66", "Baltimore & Ohio R. Co. v. Goodman", true),
        ("Davis v. Farmers Co-operative Co. et al., 262 U.S. 312", "Doe v. Roe", false),
        ("United States v. Covington, 395 U.S. 57", "National Life Ins. Co. v. United States", false),
        ("Gault v. Arizona, 387 U.S. 1", "In re Gault", true),
        ("The Prize Cases, 67 U.S. 635", "The Brig Amy Warwick", true),
        ("Miranda v. Arizona, 384 U.S. 436", "", true),
    ] {
        let all = references(text);
        assert!(!all.is_empty(), "{text}");
        assert!(all.iter().all(|it| it.name.as_ref().unwrap().may_be(title) == may_be), "{text}");
    }
    assert!(references("Roe v. Wade; see also 384 U.S. 436")[0].name.is_none());
}

proptest::proptest! {
    #[test]
    fn any_pieces_of_names_are_read_without_a_panic(
        pieces in proptest::collection::vec(
            proptest::sample::select(&[
                "Roe", "v.", " v. ", "V", " ", ", ", "U. S.", " 410 U.S. 113", "(", ")", "(1973)", "In re ", "The ", "of ", "Co.",
                "é", "契約", "'", "-\n", "O'", "State", "&", ";", "[t]",
            ][..]),
            0..16,
        ),
    ) {
        let text = pieces.concat();
        if let Ok(query) = Query::parse(&text, Syntax::Legal) {
            Meaning::of(&text, Syntax::Legal, &query, true).inspect(|it| _ = it.query.matches(&text));
            references(&text).iter().flat_map(|it| &it.name).for_each(|name| _ = name.may_be(&text));
        }
    }
}

#[test]
fn no_word_of_a_name_matches_by_itself_and_every_name_finds_its_own_words() {
    let cases = [
        ("De Jonge v. Oregon", "See De Jonge v. Oregon", "We review it de novo | De La Cruz v. Oregon"),
        ("Van Orden v. Perry, 545 U.S. 677 (2005)", "Van Orden v. Perry", "The police stopped a van"),
        ("United States v. Continental Can Co.", "U.S. v. Continental Can Co.", "The Acme Co. paid"),
        (
            "American Can Co. v. Funkhouser",
            "American Can Co. v. Funkhouser",
            "American | Acme Co. v. Funkhouser",
        ),
        (
            "Regan v. Taxation With Representation",
            "Regan v. Taxation With Representation",
            "no representation",
        ),
        ("Ivan V. v. City of New York", "Ivan V. v. City of New York", "The city sold it | Doe v. Roe"),
        (
            "Frost v. Corporation Commission",
            "Frost v. Corporation Commission | Frost v. Corp. Comm'n",
            "Frost v. Railroad Commission",
        ),
        ("What Is Miranda v. Arizona About", "Miranda v. Arizona", "What is it about?"),
    ];
    Level::L8.apply(|| {
        assert_matches(&cases, false);
        a_name_matches_only_where_both_parties_stand_beside_a_versus();
    });
}

#[test]
fn a_statute_is_found_where_a_supplement_stands_before_its_title() {
    let texts = "U. S. C., Supp. III, Title 28, § 41 | U. S. Code, Supp. II, Tit. 28, § 41 | U.S.C. Supp., Title 28, § 41";
    let cases = [("28 U.S.C. § 41", texts, "U. S. C., Supp. III, Title 29, § 41")];
    Level::L8.apply(|| assert_matches(&cases, false));
}

#[test]
fn no_word_of_a_caption_matches_by_itself() {
    let cases = [
        ("Romer v. California (Two Judgments)", "Romer v. California", "Two judgments were entered"),
        ("Romer v. California (two cases)", "Romer v. California", "Two cases were heard"),
        ("Citizens to Preserve Overton Park v. Volpe", "Overton Park, Inc. v. Volpe", "Citizens may vote"),
        ("Schlesinger v. Reservists Comm. to Stop the War", "Schlesinger v. Reservists", "Stop the war"),
        (
            "Carnegie Steel Co. (Limited) v. Cambria Iron Co.",
            "Carnegie Steel Co. v. Cambria",
            "A limited steel tax",
        ),
        ("Credit Suisse (USA) LLC v. Billing", "Credit Suisse (USA) LLC v. Billing", "Credit in the USA"),
        ("Hammer v. Amazon.com", "Hammer v. Amazon.com", "example.com"),
        ("Romer v. California (Two Cases) custody", "Romer v. California | In custody", "Two cases"),
        ("Romer v. California (Juveniles in custody)", "In custody | Juveniles", "Two cases"),
        ("Custody (Romer v. California)", "Romer v. California | In custody", "Two cases"),
    ];
    Level::L8.apply(|| assert_matches(&cases, false));
}

#[test]
fn a_volume_that_may_call_a_footnote_is_still_one() {
    for (citation, before) in [("1 Stat. 85", "§ 25."), ("1 L.Ed. 440", "2 Dall. 419,")] {
        let query =
            Level::L8.apply(|| Query::parse(citation, Syntax::Legal).unwrap().with_true_volumes()).unwrap();
        let text =
            format!("See the Act, {before} {citation}, which gives the writ.\n\n1 That has changed.\n");
        assert!(query.matches(&text), "{text}");
        assert!(!query.matches(&format!("See Stahl, 7 *{citation}, which gives the writ.")));
    }
}

#[test]
#[should_panic(expected = "the page mark is counted")]
fn a_low_page_mark_is_no_volume_though_the_text_has_its_number_elsewhere() {
    let query =
        Level::L8.apply(|| Query::parse("84 U.S. 1", Syntax::Legal).unwrap().with_true_volumes()).unwrap();
    assert!(!query.matches("He was 84. See Stahl, 424 *84 U. S. 1."), "the page mark is counted");
}

#[test]
fn a_page_mark_is_no_volume() {
    let marked = "In Stahl v. Ohio, 424 *384 U. S. 1 (1976), we upheld it";
    for text in ["384 U.S. 1", "\"384 U.S. 1\"", "384 U.S. 1 /p upheld", "privacy OR 384 U.S. 1"] {
        let exact = || Query::parse(text, Syntax::Legal).unwrap().with_true_volumes();
        let query = Level::L8.apply(exact).unwrap();
        for other in [marked, "Stahl, 424 [384] U.S. 1, upheld it"] {
            assert!(!query.matches(other), "{text} finds {other}");
        }
        for citing in
            ["384 U. S. 1", "**384 U.S. 1**", "*Harlow v. Venn, *384 U.S. 1", "at 12. 384 *7 U.S. 1"]
        {
            assert!(query.matches(&format!("See {citing}, which upheld it.")), "{text} misses {citing}");
        }
        assert!(query.matches(&format!("{marked}. See 384 U.S. 1.")));
        assert_eq!(Level::L7.apply(exact), None);
    }
    assert_eq!(Level::L8.apply(|| Query::parse("privacy", Syntax::Legal).unwrap().with_true_volumes()), None);
}

#[test]
#[should_panic(expected = "a ranked search finds it")]
fn a_page_mark_is_no_volume_to_a_search_that_is_not_counted() {
    let query = Level::L8.apply(|| Query::parse("384 U.S. 1", Syntax::Legal).unwrap());
    assert!(
        !query.matches("In Stahl v. Ohio, 424 *384 U. S. 1 (1976), we upheld it"),
        "a ranked search finds it"
    );
}
