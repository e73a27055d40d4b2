//! Case names beside signs, sections and fields, and the titles that they find.

use tidemark_text::{
    Authorities, CaseName, Fielded, Manner, Problem, Query, Sameness, Syntax, unclear_ampersand,
};

fn understood(text: &str) -> Result<String, Problem> {
    let fielded = Fielded::of(text).map_err(|error| error.problem)?;
    let manner = Manner { plurals: false, is_operand: fielded.is_some() };
    let rest = fielded.as_ref().map_or(text, |it| &it.rest);
    let (_, rest) = Query::understand_as(rest, Syntax::Legal, manner).map_err(|error| error.problem)?;
    Ok(fielded.map_or(rest.clone(), |it| it.understood(&rest)))
}

fn assert_read(cases: &[(&str, Result<&str, Problem>)]) {
    for &(text, expected) in cases {
        assert_eq!(understood(text), expected.map(String::from), "{text}");
    }
}

#[test]
fn the_ampersand_of_a_party_is_no_operator() {
    for name in [
        "Jennings v. Coal Ridge Improvement & Coal Co.",
        "jennings v. coal ridge improvement & coal co.",
        "NORFOLK & WESTERN R. CO. V. AYERS",
        "united states v. heinszen & co.",
        "alfred l. snapp & son, inc. v. puerto rico",
        "atchison, t. & s. f. ry. v. brown & root, inc.",
        "Peeler & Garrett v. Wausau, Lloyd",
        "in re lehigh coal & navigation co.",
    ] {
        assert_read(&[(name, Ok(name))]);
    }
    for (text, expected) in [
        ("roe v. wade & privacy", "\"roe v. wade\" AND privacy"),
        ("roe v. wade & bank", "\"roe v. wade\" AND bank"),
        ("Roe v. Wade & insurance company", "\"Roe v. Wade\" AND (insurance OR company)"),
        ("Doe v. Coal & Coke Co. & lien", "\"Doe v. Coal & Coke Co\" AND lien"),
        ("roe v. wade & final authority", "\"roe v. wade\" AND (final OR authority)"),
        ("roe v. wade & manufacturing defect", "\"roe v. wade\" AND (manufacturing OR defect)"),
        ("coal & coke co.", "coal AND (coke OR co)"),
    ] {
        assert_eq!(understood(text).unwrap(), expected);
    }
}

#[test]
fn a_name_keeps_apart_from_the_citation_after_it() {
    assert_read(&[
        ("Terry v. Ohio § 1983", Ok("Terry v. Ohio {§ 1983}")),
        ("Utah § 1983 claims", Ok("Utah {§ 1983} claims")),
        ("Doe v. Acme Corp. § 1981", Ok("Doe v. Acme Corp. {§ 1981}")),
        ("warrant NOT Mapp v. Ohio,367 U.S. 643", Ok("warrant NOT {Mapp v. Ohio,367 U.S. 643}")),
    ]);
    for cited in ["Ohio Rev. Code § 2903.01", "Cal. Penal Code § 187", "42 U.S.C. § 1983"] {
        assert_eq!(understood(&format!("Doe v. Poe {cited}")).unwrap(), format!("Doe v. Poe {{{cited}}}"));
    }
    let matches =
        |query| Query::parse(query, Syntax::Legal).unwrap().matches("Bias: § 1983, § 703 and Title VII.");
    assert_eq!(["bias AND Title VII § 1983", "bias AND Title VII § 703"].map(matches), [true, false]);
}

#[test]
fn a_field_is_read_as_it_is_meant_or_refused() {
    assert_read(&[
        ("title: brown", Err(Problem::SpacedField)),
        ("title : brown", Err(Problem::SpacedField)),
        ("standing judges: (scalia OR thomas)", Err(Problem::SpacedField)),
        ("lien AND court: ca1", Err(Problem::SpacedField)),
        ("lease party1:acme", Err(Problem::Field)),
        ("lease AND case-name:\"acme\"", Err(Problem::Field)),
        ("ti(\"united states\" and john smith)", Err(Problem::UnclearInField)),
        ("ti(john smith or United States v. Wade)", Err(Problem::UnclearInField)),
        ("ti(john smith and United States v. Wade)", Err(Problem::UnclearInField)),
        ("ti(wade not Roe v. Wade)", Err(Problem::UnclearInField)),
        ("ci(388 U.S. 218 and 1 U.S. 1)", Ok("ci({388 U.S. 218} AND {1 U.S. 1})")),
        ("ti(Roe v. Wade, 410 U.S. 113)", Err(Problem::MoreThanAName)),
        ("ti(Roe v. Wade (1973))", Err(Problem::MoreThanAName)),
        ("ti(Jones & Laughlin Steel Corp. v. Doe)", Ok("ti(\"Jones & Laughlin Steel Corp. v. Doe\")")),
        ("ti(Doe v. Coal & Coke Co.)", Ok("ti(\"Doe v. Coal & Coke Co.\")")),
    ]);
    for text in
        ["Held: no", "quiet title: elements", "Supreme Court: standing", "at 10:30", "Brady: materiality"]
    {
        assert_eq!(understood(text).unwrap(), text);
    }
    let name = "Securities and Exchange Commission v. Chenery";
    assert_eq!(understood(&format!("ti({name})")).unwrap(), format!("ti(\"{name}\")"));
}

fn name(text: &str) -> Option<CaseName> {
    Authorities::of(text, &Query::parse(text, Syntax::Legal).unwrap()).name
}

#[test]
fn a_name_has_all_of_its_cases_title() {
    for (text, title) in [
        ("U.S. v. Wade", "United States v. Wade"),
        ("United States v. Acme Company", "U. S. v. Acme Co."),
        ("Bar Ass'n v. Erie Railroad", "Bar Association v. Erie R."),
        ("At&t Corp. v. Iowa", "AT&T Corp. v. Iowa"),
        ("Terry v. Ohio (1968)", "Terry v. Ohio"),
        ("terry v. ohio 1968", "Terry v. Ohio"),
        ("Terry v. Ohio § 1983", "Terry v. Ohio"),
        ("42 U.S.C. § 1983 Monroe v. Pape", "Monroe v. Pape"),
        ("365 U.S. 167, 171 (1961) Monroe v. Pape", "Monroe v. Pape"),
        ("slaughter-house cases", "Slaughter-House Cases"),
    ] {
        let likeness = name(text).unwrap().likeness(title);
        assert_eq!([likeness.on_same_side, likeness.of_title], [1.0; 2], "{text}");
    }
}

#[test]
fn a_title_that_equals_the_query_is_told_from_its_namesakes() {
    let titles = [
        "GREEN vs. UNITED STATES",
        "Green v. U.S.",
        "Central Green Co. v. United States",
        "United States v. Green",
    ];
    let name = name("green v. united states").unwrap();
    assert_eq!(
        titles.map(|title| name.likeness(title).sameness),
        [Sameness::Text, Sameness::Words, Sameness::None, Sameness::None]
    );
}

#[test]
fn a_citation_with_no_number_is_a_subject() {
    assert!(Query::parse("traffic citation: probable cause", Syntax::Legal).is_ok());
    let refusal = Query::parse("privacy citation: 410 U.S. 113", Syntax::Legal).unwrap_err();
    assert_eq!(refusal.problem, Problem::SpacedField);
}

#[test]
fn an_ampersand_beside_a_legal_subject_is_no_part_of_a_name() {
    for text in [
        "Roe v. Wade & School Board",
        "Libel & Gannett Co. v. DePasquale",
        "Damages & Coal & Coke Co. v. Ohio",
        "Negligence & Erie R. Co. v. Tompkins",
        "Libel & Gannett Co. v. DePasquale NOT malice",
    ] {
        assert_read(&[(text, Err(Problem::UnclearAmpersand))]);
    }
    for text in
        ["Smith v. Johnson & Johnson negligence", "Martha Graham School & Dance Foundation, Inc. v. Spitzer"]
    {
        assert_eq!(understood(text).unwrap(), text);
    }
}

#[test]
fn an_ampersand_with_two_readings_gets_the_likelier_and_is_reported() {
    let (name, operator) = (Some(false), Some(true));
    for (text, binds, doubt) in [
        ("Hishon v. King & Spalding", false, name),
        ("HISHON V. KING & SPALDING partnership", false, name),
        ("Reves v. Ernst & Young (1990)", false, name),
        ("Roe v. Wade & Medical Board", false, name),
        ("Press & Gannett Co. v. DePasquale", false, name),
        ("Advertising & New York Times Co. v. Sullivan", false, name),
        ("Miranda v. Arizona & Escobedo", true, operator),
        ("Roe v. Wade & Justice Blackmun", true, operator),
        ("hishon v. king & spalding", true, operator),
        ("bias AND Hishon v. King & Spalding", true, operator),
        ("Hishon v. King & Spalding, 467 U.S. 69", false, None),
        ("Roe v. Wade & Privacy", true, None),
        ("Roe v. Wade & trimester", true, None),
        ("Roe v. Wade & Doe v. Bolton", true, None),
        ("Smith v. Johnson & Johnson", false, None),
        ("Norfolk & Western R. Co. v. Ayers", false, None),
        ("\"Hishon v. King & Spalding\"", true, None),
        ("King & Spalding", true, None),
    ] {
        assert_eq!(Query::parse(text, Syntax::Legal).unwrap().binds(), binds, "{text}");
        assert_eq!(unclear_ampersand(text, Manner::default()).map(|it| it.is_operator), doubt, "{text}");
    }
}

#[test]
fn a_field_with_only_an_exclusion_is_taken() {
    for text in [
        "ju(brennan) NOT privacy",
        "ju(brennan) AND NOT privacy",
        "ju(brennan) but not privacy",
        "ju(brennan) % privacy",
        "-privacy ju(brennan)",
    ] {
        assert_eq!(understood(text).unwrap(), "judges:(brennan) AND NOT privacy", "{text}");
    }
    let manner = Manner { is_operand: true, ..Manner::default() };
    let (rest, _) = Query::understand_as("NOT privacy", Syntax::Legal, manner).unwrap();
    assert!(rest.only_excludes() && rest.matches("libel") && !rest.matches("privacy"));
    // The filings that lack `privacy` would have no score, and those with `libel` would.
    assert_eq!(understood("ju(brennan) AND (libel OR (NOT privacy))"), Err(Problem::OnlyExcludes));
}

#[test]
fn an_operator_that_would_pass_for_prose_is_refused() {
    assert_read(&[
        ("\"search warrant\"%car", Err(Problem::UnknownOperator)),
        ("(search OR arrest)&car", Err(Problem::UnknownOperator)),
        ("\"search warrant\" and/or \"arrest warrant\"", Err(Problem::UnknownOperator)),
        ("search /s warrant AND/OR consent", Err(Problem::UnknownOperator)),
        ("fraud NOT Fourth and Fifth Amendments", Err(Problem::PartlyExcluded)),
        ("fraud NOT Bank of the West", Err(Problem::PartlyExcluded)),
        ("42 U.S.C. § 2000e!", Err(Problem::UnreadCitation)),
        ("bias AND 42 usc 2000e*", Err(Problem::UnreadCitation)),
    ]);
    for text in ["fine and/or prison", "bias AND § 2000e!", "bias 2000e!", "fraud NOT Enron and lien"] {
        assert!(understood(text).is_ok(), "{text}");
    }
    assert!(Query::parse("\"42 U.S.C. § 2000e!\"", Syntax::Legal).unwrap().matches("42 U.S.C. § 2000e-2"));
}

#[test]
fn a_hyphenated_section_is_told_from_a_range() {
    let finds = |(query, text)| Query::parse(query, Syntax::Legal).unwrap().matches(text);
    let found = [("§ 54", "under § 20-54 it"), ("§ 3", "see §§ 1-5, 7-9 of it")].map(finds);
    assert_eq!(found, [false, true]);
}

#[test]
fn and_or_is_refused_after_a_word_in_capitals() {
    for text in [
        "RICO AND/OR fraud",
        "RICO AND/OR ERISA",
        "RICO AND/OR ERISA AND/OR FLSA claims",
        "§ 1983 AND/OR Bivens",
        "(RICO) AND/OR (fraud)",
        "fraud and/or deceit /s bank",
    ] {
        assert_read(&[(text, Err(Problem::UnknownOperator))]);
    }
    for text in ["MOTION TO DISMISS AND/OR STRIKE", "\"RICO AND/OR fraud\" AND bank"] {
        assert_eq!(understood(text).unwrap(), text);
    }
}

#[test]
fn a_root_of_digits_is_taken_after_a_companys_name() {
    for text in ["Acme Corp. 199*", "Doe v. Acme Bros. 20!", "Acme, Inc. 10b!", "filed Jan. 199*"] {
        assert_eq!(understood(text).unwrap(), text);
    }
    for text in ["Fed. R. Civ. P. 12*", "12 Wall. 45*", "U.S.C. 2000e!"] {
        assert_eq!(understood(text), Err(Problem::UnreadCitation), "{text}");
    }
}

#[test]
fn a_section_that_is_numbered_by_its_title_goes_with_it() {
    for name in ["Title XIX § 1902", "Title XVIII section 1862", "Title XVI § 1614(a)"] {
        let query = Query::parse(&format!("benefits NOT {name}"), Syntax::Legal).unwrap();
        assert!(query.matches("benefits of Title XVI, Title XVIII and Title XIX"), "{name}");
        assert!(!query.matches(&format!("benefits of {name}")), "{name}");
    }
    assert!(
        Query::parse("bias AND Title XIX § 1983", Syntax::Legal).unwrap().matches("bias, § 1983, Title XIX")
    );
}
