//! In a query with an operator, a case name is one item.

use tidemark_text::{Problem, Query, Syntax};

fn parse(query: &str) -> Query {
    Query::parse(query, Syntax::Legal).unwrap_or_else(|error| panic!("{query}: {error}"))
}

const FORMS: &[&str] = &[
    "privacy NOT ?",
    "privacy -?",
    "privacy BUT NOT ?",
    "privacy AND ?",
    "? & privacy",
    "? OR privacy",
    "privacy /s ?",
    "? +5 privacy",
    "privacy NOT (?)",
    "\"privacy\" and ?",
    "? OR Doe v. Bolton",
];

#[test]
fn a_name_beside_an_operator_means_what_it_does_in_quotes() {
    for name in [
        "Roe v. Wade",
        "Roe vs Wade",
        "roe v. wade",
        "ROE V. WADE",
        "Roe v.Wade",
        "united states v. miller",
        "U. S. v. Miller",
        "SMITH V. U. S.",
        "Brown v. Board of Education",
        "New York Times Co. v. Sullivan",
        "Chevron U.S.A., Inc. v. Natural Resources Defense Council, Inc.",
        "eBay Inc. v. MercExchange, L.L.C.",
        "Baltimore & Ohio R. Co. v. United States",
        "Merrill Lynch, Pierce, Fenner & Smith Inc. v. Dabit",
        "Securities and Exchange Commission v. Chenery Corp.",
        "United States ex rel. Toth v. Quarles",
        "United States v. 50 Acres of Land",
        "Keyes v. School Dist. No. 1",
        "Arden et al. v. O'Brien",
        "See v. Seattle",
        "Guillory v. Cain, Warden",
        "Shelby County, Alabama v. Holder",
        "Test v. United States",
        "Department of Justice v. Superior Court of California",
        "In re Gault",
        "in re gault",
        "Ex parte Young",
        "Matter of Acosta",
    ] {
        for form in FORMS {
            assert_eq!(
                parse(&form.replace('?', name)),
                parse(&form.replace('?', &format!("\"{name}\""))),
                "{form} with {name}"
            );
        }
    }
    assert_eq!(parse("Roe v. Wade & Doe v. Bolton"), parse("\"Roe v. Wade\" AND \"Doe v. Bolton\""));
    assert_eq!(parse("Miranda & Terry v. Ohio"), parse("Miranda AND \"Terry v. Ohio\""));
    assert_eq!(parse("car AND Terry v. Ohio frisk"), parse("car AND \"Terry v. Ohio\" frisk"));
}

#[test]
fn a_name_with_its_citation_is_found_by_the_citation() {
    let texts = [
        "Privacy: Marsh v. Tolland, 412 F.3d 207; 412 F.3d at 209.",
        "Privacy: 412 F.3d 207; 412 F.3d at 209.",
        "Privacy: Marsh v. Tolland, 9 F.4th 1 (1st Cir. 2005).",
        "See the lease in Pellam v. Dunmore (1st Cir. 2005).",
    ];
    for case in [
        "Marsh v. Tolland, 412 F.3d 207",
        "Marsh v. Tolland 412 F.3d 207, 209 (1st Cir. 2005) (en banc)",
        "See, e.g., Marsh v. Tolland, 412 F.3d 207 (1st Cir. 2005)",
        "marsh v. tolland, 412 f.3d 207",
        "Marsh v. Tolland (1st Cir. 2005) 412 F.3d 207",
        "Marsh, 412 F.3d at 209",
    ] {
        for (form, expected) in [
            ("privacy AND ?", [true, true, false, false]),
            ("? OR laches", [true, true, false, false]),
            ("privacy /20 ?", [true, true, false, false]),
            ("privacy NOT ?", [false, false, true, false]),
        ] {
            let query = form.replace('?', case);
            assert_eq!(texts.map(|text| parse(&query).matches(text)), expected, "{query}");
        }
    }
    assert!(parse("privacy +1 Marsh v. Tolland, 412 F.3d 207").matches(texts[0]));
}

#[test]
fn a_signal_or_a_year_goes_with_a_name() {
    for case in ["Roe v. Wade (1973)", "Roe v. Wade 1973", "See Roe v. Wade, supra, at 153"] {
        let query = parse(&format!("privacy NOT {case}"));
        let texts = ["privacy in Roe v. Wade", "privacy", "See Arden v. Bell (1973), supra, at 153"];
        assert_eq!(texts.map(|text| query.matches(text)), [false, true, false], "{case}");
    }
}

#[test]
fn a_name_whose_ends_are_unclear_is_refused() {
    for (query, problem) in [
        ("privacy NOT brown v. board of education", Problem::UnclearName),
        ("abortion roe v. wade AND privacy", Problem::UnclearName),
        ("privacy NOT Brown v. Board of education", Problem::UnclearName),
        ("privacy NOT Credit Suisse (USA) LLC v. Billing", Problem::UnclearName),
        ("privacy NOT Smith v. Barnes & Noble", Problem::UnclearName),
        ("privacy AND Roe v. Wade, Blackmun", Problem::UnclearName),
        ("privacy AND Roe v. Wade Doe v. Bolton", Problem::UnclearName),
        ("custody AND Miranda v. Arizona Fifth Amendment", Problem::UnclearName),
        ("Title VII Griggs v. Duke Power Co. AND tests", Problem::UnclearName),
        ("Supreme Court Roe v. Wade AND privacy", Problem::UnclearName),
        ("privacy AND Roe v. Wade Justice Blackmun", Problem::UnclearName),
        ("preemption AND Shaw v. Delta ERISA", Problem::UnclearName),
        ("fraud AND Arden v. Acme Inc. Antitrust", Problem::UnclearName),
        ("privacy AND post-Roe v. Wade", Problem::UnclearName),
        ("commerce NOT \"Gibbons\" v. Ogden", Problem::UnclearName),
        ("commerce NOT NLRB v. \"Jones & Laughlin\"", Problem::UnclearName),
        ("(Terry OR Mapp) v. Ohio", Problem::UnclearName),
        ("RICO NOT Puerto Rico", Problem::PartlyExcluded),
        ("speech -New York", Problem::PartlyExcluded),
        ("tax NOT Publication 17", Problem::PartlyExcluded),
        ("damages AND 9 Ex. 341", Problem::UnreadCitation),
        ("damages AND [1932] AC 562", Problem::UnreadCitation),
        ("privacy NOT Roe v. Wade; Doe v. Bolton", Problem::ListOfCases),
    ] {
        assert_eq!(
            Query::parse(query, Syntax::Legal).map_err(|error| error.problem),
            Err(problem),
            "{query}"
        );
    }
}

#[test]
fn without_an_operator_a_name_stays_words() {
    for name in [
        "Roe v. Wade",
        "brown v. board of education",
        "(see Roe v. Wade) and its progeny",
        "Baltimore & Ohio R. Co. v. United States",
    ] {
        assert!(!parse(name).binds(), "{name}");
    }
    for caption in [
        "Musick, Peeler & Garrett v. Employers Ins. of Wausau",
        "RUST v. SULLIVAN, SECRETARY OF HEALTH AND HUMAN SERVICES",
    ] {
        assert!(parse(caption).matches(caption), "{caption}");
    }
    for (query, text) in [
        ("Title V permits AND air", "air permits"),
        ("ex parte contact with jurors AND mistrial", "jurors mistrial"),
        ("matter of law AND verdict", "law verdict"),
    ] {
        assert!(parse(query).matches(text), "{query}");
    }
}

#[test]
fn a_name_finds_a_first_party_whose_ending_was_left_out() {
    for (name, text, is_found) in [
        ("New York Times v. Sullivan", "New York Times Co. v. Sullivan", true),
        ("McDonnell Douglas v. Green", "McDONNELL DOUGLAS CORP. v. GREEN", true),
        ("Roe v. Wade", "ROE ET AL. v. WADE", true),
        ("Acme Co. v. Bell", "Acme Company, Inc., et al. v. Bell", true),
        ("Erie v. Tompkins", "Erie R. Co. v. Tompkins", true),
        ("Erie Railroad Co. v. Tompkins", "Erie R. Co. v. Tompkins", true),
        ("Erie v. Tompkins", "Erie Railroad v. Tompkins", true),
        ("Erie R.R. v. Tompkins", "Erie Railroad Co. v. Tompkins", true),
        ("New York v. Sullivan", "New York Times Co. v. Sullivan", false),
    ] {
        let text = format!("libel: {text}");
        assert_eq!(parse(&format!("libel AND {name}")).matches(&text), is_found, "{name}");
        assert_eq!(parse(&format!("libel NOT \"{name}\"")).matches(&text), !is_found, "{name}");
    }
}

#[test]
fn an_ampersand_before_a_companys_name_is_not_lost() {
    let query = parse("libel & New York Times Co. v. Sullivan");
    assert!(query.matches("libel in New York Times Co. v. Sullivan") && !query.matches("Arden v. Bell"));
}

#[test]
fn an_ampersand_in_a_companys_name_is_refused_only_beside_a_legal_subject() {
    for text in [
        "Libel & New York Times Co. v. Sullivan",
        "libel & new york times co. v. sullivan",
        "Actual Malice & New York Times Co. v. Sullivan",
        "Negligence & Ford Motor Company v. Doe",
    ] {
        let error = Query::parse(text, Syntax::Legal).expect_err(text);
        assert_eq!(error.problem, Problem::UnclearAmpersand, "{text}");
        assert!(parse(&format!("\"{text}\"")).matches(text), "{text}");
    }
    for text in ["Libel AND New York Times Co. v. Sullivan", "Libel & \"New York Times Co. v. Sullivan\""] {
        let query = parse(text);
        assert!(query.matches("libel in New York Times Co. v. Sullivan") && !query.matches("Arden v. Bell"));
    }
    for name in [
        "Procter & Gamble Co. v. United States",
        "Jones & Laughlin Steel Corp. v. Pfeifer",
        "jones & laughlin steel corp. v. pfeifer",
        "Life & Casualty Ins. Co. of Tenn. v. McCray",
        "Chicago & North Western R. Co. v. Kalo",
        "Grable & Sons Metal Products, Inc. v. Darue",
        "Newport News Shipbuilding & Dry Dock Co. v. EEOC",
    ] {
        assert!(!parse(name).binds(), "{name}");
    }
}

#[test]
fn an_amendment_or_a_numbered_paper_is_one_item() {
    for name in [
        "First Amendment",
        "14th amendment",
        "Twenty-First Amendment",
        "Notice 2014-21",
        "Form 1040",
        "Regulation Z",
    ] {
        let texts = [format!("tax, {name}"), format!("tax, {}", name.replace(' ', " of the ")), name.into()];
        let verdicts = |query: String| texts.each_ref().map(|text| parse(&query).matches(text));
        assert_eq!(verdicts(format!("tax AND {name}")), [true, false, false], "{name}");
        assert_eq!(verdicts(format!("tax NOT {name}")), [false, true, false], "{name}");
    }
}
