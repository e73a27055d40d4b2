//! Conditions on fields in a query's text.

use proptest::prelude::*;
use tidemark_text::{Fielded, Manner, Problem, Query, Syntax};

const BESIDE_A_FIELD: Manner = Manner { plurals: false, is_operand: true };

fn understood(text: &str) -> Result<Option<String>, Problem> {
    let fielded = Fielded::of(text).map_err(|error| error.problem)?;
    let rest = |fielded: Fielded| {
        let (_, rest) = Query::understand_as(&fielded.rest, Syntax::Legal, BESIDE_A_FIELD)
            .map_err(|error| error.problem)?;
        Ok(fielded.understood(&rest))
    };
    fielded.map(rest).transpose()
}

#[test]
fn a_field_is_taken_out_with_the_and_that_joins_it() {
    for (text, expected) in [
        ("judges:scalia", "judges:(scalia)"),
        ("standing AND ju(scalia)", "judges:(scalia) AND standing"),
        ("ti (roe) & ci(410 U.S. 113) & privacy", "ti(roe) AND ci({410 U.S. 113}) AND privacy"),
        ("lien AND title:(roe OR doe) AND bail", "title:(roe OR doe) AND lien AND bail"),
        ("lien title:\"roe v. wade\" bail", "title:(\"roe v. wade\") AND lien bail"),
        ("title:(Roe v. Wade) lien NOT bail", "title:(\"Roe v. Wade\") AND lien NOT bail"),
    ] {
        assert_eq!(understood(text), Ok(Some(expected.into())), "{text}");
        assert_eq!(understood(expected), Ok(Some(expected.into())));
    }
    for text in ["Held: no", "\"title:roe\"", "judge(s) at 10:30"] {
        assert_eq!(understood(text), Ok(None), "{text}");
    }
}

#[test]
fn operators_in_lower_case_are_read_as_they_are_beside_a_quote() {
    for (text, expected) in [
        ("ti(roe) and lien and bail", "ti(roe) AND lien AND bail"),
        ("lien and title:muñoz and bail", "title:(muñoz) AND lien AND bail"),
        ("ti(roe) & ju(white) & lien or bail", "ti(roe) AND judges:(white) AND lien OR bail"),
        ("ti(roe) and lien but not bail", "ti(roe) AND lien AND NOT bail"),
        ("ti(roe) and lien and not bail", "ti(roe) AND lien AND NOT bail"),
        ("ti(roe) search and seizure", "ti(roe) search and seizure"),
    ] {
        assert_eq!(understood(text), Ok(Some(expected.into())), "{text}");
        assert_eq!(understood(expected), Ok(Some(expected.into())));
    }
    assert_eq!(understood("ti(roe) not lien"), Err(Problem::UnclearExclusion));
    assert_eq!(understood("lien Or ti(roe)"), Err(Problem::OptionalField));
}

#[test]
fn a_field_can_be_excluded() {
    for text in [
        "lien NOT ti(roe)",
        "lien Not ti(roe)",
        "lien AND NOT ti(roe)",
        "lien -ti(roe)",
        "lien BUT NOT ti(roe)",
        "NOT ti(roe) AND lien",
    ] {
        assert_eq!(understood(text), Ok(Some("NOT ti(roe) AND lien".into())), "{text}");
    }
    assert_eq!(understood("ti(roe) NOT ti(doe)"), Ok(Some("ti(roe) AND NOT ti(doe)".into())));
}

#[test]
fn a_field_that_a_hit_need_not_meet_is_refused() {
    for text in [
        "lien OR title:roe",
        "title:roe or lien",
        "lien OR NOT title:roe",
        "lien NOT title:roe OR bail",
        "lien BUT NOT title:roe bail",
        "lien NOT (title:roe bail)",
        "lien !title:roe",
        "lien BUT NOT bail title:roe",
        "lien % bail title:roe",
        "lien /s title:roe",
        "(lien title:roe) OR bail",
    ] {
        assert_eq!(understood(text), Err(Problem::OptionalField), "{text}");
    }
    for text in ["da(after 2000)", "filed>=2010", "filed:[2010 TO 2020]", "title:(ju(roe))"] {
        assert_eq!(understood(text), Err(Problem::Field), "{text}");
    }
    assert_eq!(understood(&"title:roe ".repeat(17)), Err(Problem::TooManyFields));
}

#[test]
fn a_fields_parentheses_make_operators_of_words_in_lower_case() {
    assert_eq!(understood("ti(roe and wade)"), Ok(Some("ti(roe AND wade)".into())));
    assert_eq!(understood("ju(white or black)"), Ok(Some("judges:(white OR black)".into())));
    assert_eq!(understood("ti(roe not wade)"), Err(Problem::UnclearExclusion));
    assert_eq!(understood("ti(fish and game board)"), Err(Problem::UnclearInField));
}

#[test]
fn a_name_or_provision_beside_a_field_is_one_item() {
    for item in ["Mapp v. Ohio", "Title IX", "Sixth Amendment", "section 1985"] {
        let rest = Fielded::of(&format!("ti(roe) AND {item}")).unwrap().unwrap().rest;
        let (query, _) = Query::understand_as(&rest, Syntax::Legal, BESIDE_A_FIELD).unwrap();
        assert!(
            query.matches(item) && !query.matches("Doe v. Poe: a title, an amendment, a section"),
            "{item}"
        );
    }
    assert_eq!(understood("ju(white) AND Clayton Act § 7"), Err(Problem::UnreadCitation));
}

#[test]
fn a_prefix_that_would_miss_part_of_its_item_is_refused() {
    for text in ["citation:367 U.S. 643", "title:Mapp v. Ohio ju(white)", "title:In re Gault"] {
        assert_eq!(understood(text), Err(Problem::PartlyInField), "{text}");
    }
    assert!(understood("judges:white Mapp v. Ohio").is_ok());
    for text in ["lien -#fees", "#(fees OR costs)", "lien !#\"late fees\""] {
        assert_eq!(Query::understand(text, Syntax::Legal).unwrap_err().problem, Problem::MisplacedExactMark);
    }
}

proptest! {
    #[test]
    fn what_was_understood_is_understood_alike(
        parts in prop::collection::vec(
            prop::sample::select(vec!["title:", "ti", "(", ")", "\"", " ", " ", " AND ", " OR ", "roe", "é", "lien", "-", "v."]),
            0..12,
        ),
    ) {
        if let Ok(Some(first)) = understood(&parts.concat()) {
            let fields = |text: &str| Fielded::of(text).map(|it| it.map(|it| it.fields));
            prop_assert_eq!(fields(&first), fields(&parts.concat()), "{}", first);
        }
    }
}
