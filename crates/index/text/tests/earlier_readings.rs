//! A query under a hold of 0.3.0 is the very query that version made.

use tidemark_text::{EarlierQuery, Release, Syntax};

fn parse(text: &str) -> EarlierQuery {
    EarlierQuery::parse(text, Syntax::Legal, Release::Third).unwrap_or_else(|error| panic!("{text}: {error}"))
}

/// The parser of 0.3.0 gave these digests, so they must never change.
#[test]
fn a_query_has_the_bytes_that_0_3_0_gave_it() {
    for (text, expected) in [
        ("privacy NOT Roe v. Wade", 580927178),
        ("\"Roe v. Wade\"", 27357238),
        ("\"Erie R. Co. v. Tompkins, 304 U.S. 64\"", 1128889065),
        ("privacy AND Roe v. Wade, 410 U.S. 113, 120-21 n.5, 93 S. Ct. 705 (1973) (en banc)", 3536494719),
        ("410 U.S. at 153", 1093406015),
        ("251 F. 412", 744370939),
        ("5 U.S. (1 Cranch) 137 OR 2020 IL App (1st) 123456", 1420857111),
        ("asylum /s 12 I. & N. Dec. 866", 1650113897),
        ("Cal. Health & Safety Code § 11350", 1453767731),
        ("Fed. R. Civ. P. 56", 3291398801),
        ("fraud AND Sherman Act § 1", 4257345899),
        ("immunity NOT 42 U.S.C. §§ 1983 and 1985", 3866752447),
        ("sanctions NOT Case No. 1:20-cv-00417 ABC", 3746603305),
        ("RICO NOT Puerto Rico", 3814500728),
        ("retaliation or Title VII /p First Amendment", 834988053),
        ("DISABILITY V. A. BENEFITS", 1297620621),
        ("\"qualified immu¬ nity\"", 3601298421),
    ] {
        let query = parse(text);
        let bytes = postcard::to_allocvec(&query).unwrap();
        let digest = bytes.iter().fold(0_u32, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
        assert_eq!(digest, expected, "{text}");
    }
}

#[test]
fn an_ordinary_query_has_one_reading() {
    for text in
        ["Roe v. Wade", "\"qualified immunity\" force", "car or truck /s search!", "No. 1:20-cv-00417"]
    {
        assert!(!parse(text).is_outdated, "{text}");
    }
}
