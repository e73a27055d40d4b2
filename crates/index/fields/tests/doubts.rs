//! Values that can't be read match nothing that they might not be, and a seal can find out which those are.

use std::ops::Bound;

use serde_json::{Value, json};
use tidemark_core::{Condition, Filter, Scalar, spelling};
use tidemark_fields::{FieldsSegment, Sought};
use tidemark_segment::{SectionWriter, Sections};

fn built(rows: &[String]) -> FieldsSegment {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    FieldsSegment::build(rows.iter().map(String::as_str), &mut out).unwrap();
    out.finish().unwrap();
    FieldsSegment::open(&Sections::open(file.into()).unwrap()).unwrap()
}

/// For each value, which is JSON: `+` if it matches, `?` if that is in doubt, and otherwise `-`.
fn verdicts(condition: Condition, values: &[&str]) -> String {
    let rows = Vec::from_iter(values.iter().map(|value| format!(r#"{{"f": {value}}}"#)));
    let (segment, filter) = (built(&rows), Filter(vec![("f".into(), condition)]));
    let (matching, in_doubt) = (
        segment.matcher(&filter, &|| false).unwrap().rows(),
        segment.rows_in_doubt(&filter, &|| false).unwrap(),
    );
    assert_eq!(segment.matcher_of(&Sought::new(&filter, &|| false)).unwrap().rows(), matching);
    let verdict = |row: usize| {
        assert_eq!(filter.matches_json(&rows[row]), matching[row], "{}", rows[row]);
        let may_match = filter.may_match(&Filter::read_fields(&rows[row]));
        assert_eq!(may_match, matching[row] || in_doubt[row], "{}", rows[row]);
        match (matching[row], in_doubt[row]) {
            (true, false) => '+',
            (false, true) => '?',
            (false, false) => '-',
            (true, true) => panic!("{} is both", rows[row]),
        }
    };
    (0..rows.len()).map(verdict).collect()
}

fn is(value: Value) -> Condition {
    Condition::AnyOf(Scalar::all_of(&value))
}

fn range(low: Value, high: Value) -> Condition {
    let end = |value| Scalar::all_of(&value).pop().map_or(Bound::Unbounded, Bound::Included);
    Condition::Range(end(low), end(high))
}

#[test]
fn a_time_that_cannot_be_read_is_never_midnight() {
    for time in ["10:15:00 -05:00", "3:15 PM", "15:15:00 GMT", "24:00:00", "10:15:00[America/New_York]"] {
        let written = ["2019-04-02", "2019-03-20", "2019-04-20"].map(|day| format!("\"{day} {time}\""));
        let values = written.each_ref().map(String::as_str);
        assert_eq!(verdicts(range(Value::Null, json!("2019-04-02T01:00Z")), &values), "?+-", "{time}");
        assert_eq!(verdicts(range(json!("2019-04-02T07:00Z"), Value::Null), &values), "?-+", "{time}");
        assert_eq!(verdicts(range(json!("2019-04-02"), json!("2019-04")), &values), "+-+", "{time}");
        assert_eq!(verdicts(is(json!("2019-04-02")), &values), "+--", "{time}");
        assert!(spelling::is_other_date(&format!("2019-04-02 {time}")), "import must refuse {time}");
    }
    let readable = [r#""2019-04-02""#, r#""2019-04-02 10:15:00 UTC""#, r#""9999-12-31T23:59:59""#];
    assert_eq!(verdicts(range(json!("2019-04-02T07:00Z"), Value::Null), &readable), "-++");
}

#[test]
fn a_date_or_number_in_another_spelling_is_in_doubt() {
    let dates =
        [r#""1950-04-02""#, r#""4/2/1950""#, r#""April 2, 1950""#, "1950", r#""1951-01""#, r#""n/a""#];
    assert_eq!(verdicts(range(json!("1950-02"), json!("1950-06")), &dates), "+???--");
    assert_eq!(verdicts(range(json!(1950), json!(1950)), &dates), "+??+--");
    assert_eq!(verdicts(is(json!("1950-04-02")), &dates), "+??---");
    assert_eq!(verdicts(range(json!("a"), json!("z")), &dates), "-----+");

    let fees = ["12.5", r#""12.50""#, r#""12.5""#, r#""$12.50""#, r#""1,250""#, "13"];
    assert_eq!(verdicts(is(json!("12.50")), &fees), "?+----");
    assert_eq!(verdicts(is(json!(12.5)), &fees), "+-+---");
    assert_eq!(verdicts(range(json!(12), json!(12.9)), &fees), "+++??-");
}

#[test]
fn a_whole_number_with_zeros_after_a_point_is_in_doubt() {
    let dockets =
        ["12345.0", r#""12345""#, r#""12345.0""#, r#"" 12345.00""#, r#""12345.10""#, r#""123450.0""#];
    assert_eq!(verdicts(is(json!("12345")), &dockets), "++??--");
    assert_eq!(verdicts(is(json!([7, 12345])), &dockets), "++??--");
}

#[test]
fn a_range_that_would_be_misread_stays_in_a_stored_rule_but_is_refused_in_a_new_filter() {
    let of = |[low, high]: [&str; 2]| range(json!(low), json!(high));
    for ends in [["2010", "now"], ["2010", "now-1y"], ["*", "2010"], [" M", "Z"], ["M ", "Z"], [" 24", "25"]]
    {
        assert!(of(ends).check().is_ok() && of(ends).check_new().is_err(), "{ends:?}");
    }
    assert_eq!(verdicts(of([" M", "Z"]), &[r#""Adams""#]), "+");
    for ends in
        [["2019", "2019-9999"], ["0", "z"], ["2010 ", "2019"], [" 2010-01-01", " 2019"], ["De La", "Z"]]
    {
        assert_eq!(of(ends).check_new(), Ok(()), "{ends:?}");
    }
}

#[test]
fn a_row_is_in_doubt_only_if_every_other_condition_may_hold() {
    let rows = ["ca1", "ca2"].map(|court| json!({"court": court, "filed": "4/2/1950"}).to_string());
    let filed = ("filed".to_owned(), range(json!("1950-01"), Value::Null));
    let filter = Filter(vec![("court".into(), is(json!("ca2"))), filed]);
    assert_eq!(Vec::from_iter(built(&rows).rows_in_doubt(&filter, &|| false).unwrap().ones()), [1]);
}

#[test]
fn a_long_whole_number_keeps_all_its_digits() {
    let cases = ["50012345620198260100", "50012345620198260101", r#""50012345620198260101""#];
    assert_eq!(verdicts(is(json!("50012345620198260101")), &cases), "-++");
    assert_eq!(verdicts(range(json!("50012345620198260101"), Value::Null), &cases), "-++");
}

#[test]
fn whatever_has_digits_and_cannot_be_compared_is_in_doubt() {
    let dates =
        [r#""April 2, 2019 at 3:15 PM""#, r#""20190402""#, "20190402", r#""02APR2019""#, r#""unknown""#];
    assert_eq!(verdicts(range(json!("2019-04-01"), json!("2019-04-30")), &dates), "????-");
    assert_eq!(verdicts(is(json!("2019-04-02")), &dates), "????-");
    let fees = [r#""1250 USD""#, r#""1 250""#, r#""1.25e3""#, r#"".5""#, "7", r#""waived""#];
    assert_eq!(verdicts(range(json!(100), Value::Null), &fees), "????--");
    assert_eq!(verdicts(range(json!("24"), json!("25")), &[r#""24-1138""#, r#""26-1138""#]), "+-");
}

#[test]
fn the_last_day_is_compared_like_any_other() {
    let (day, end) = ([r#""9999-12-31""#], Scalar::Text("9999-12-31T23:59:59Z".into()));
    assert_eq!(verdicts(Condition::Range(Bound::Unbounded, Bound::Excluded(end.clone())), &day), "+");
    assert_eq!(verdicts(Condition::Range(Bound::Included(end), Bound::Unbounded), &day), "-");
}

#[test]
fn a_bound_with_a_zones_name_stays_in_a_stored_rule_but_is_refused_in_a_new_filter() {
    let from = || range(json!("2019-04-02T10:00:00[America/New_York]"), Value::Null);
    assert!(from().check().is_ok() && from().check_new().is_err());
    assert_eq!(verdicts(from(), &[r#""2019-04-02T09:00Z""#, r#""2019-04-02T11:00Z""#]), "-+");
}

#[test]
fn a_range_tells_numbers_of_over_38_digits_apart() {
    let [low, high] = ["0", "1"].map(|last| format!("1{}{last}", "0".repeat(40)));
    assert_eq!(verdicts(range(json!(high), Value::Null), &[&low, &high]), "-+");
    assert_eq!(verdicts(range(Value::Null, json!(low)), &[&low, &high]), "+-");
    let [above, below] = [&low, &high].map(|digits| format!("-{digits}"));
    assert_eq!(verdicts(range(json!(above), json!(0)), &[&above, &below, r#""-0.00""#]), "+-+");
    let tenths = [r#""00.10""#, r#""0.10000000000000000001""#, r#""+0.2""#];
    assert_eq!(verdicts(range(json!("0.10000000000000000001"), Value::Null), &tenths), "-++");
}

#[test]
fn a_boolean_is_in_doubt_for_a_spreadsheets_spelling() {
    let flags = ["true", "false", r#""TRUE""#, r#""true""#, "1"];
    assert_eq!(verdicts(is(json!("TRUE")), &flags), "?-+?-");
    assert_eq!(verdicts(is(json!("False")), &flags), "-?---");
    assert_eq!(verdicts(is(json!(true)), &flags), "+-?+-");
}

#[test]
fn a_docket_with_commas_or_other_dashes_is_in_doubt() {
    let dockets = ["1539", r#""1539""#, r#""1,539""#, r#""15,39""#, r#""11,539""#];
    assert_eq!(verdicts(is(json!(1539)), &dockets), "++?--");
    assert_eq!(verdicts(is(json!("1,539")), &dockets), "??+--");
    assert_eq!(verdicts(is(json!(539)), &dockets), "-----");
    let dockets = [r#""24-1138""#, r#""24–1138""#];
    assert_eq!(verdicts(is(json!("24-1138")), &dockets), "+?");
    assert_eq!(verdicts(is(json!("24–1138")), &dockets), "?+");
}

#[test]
fn a_value_in_other_letter_case_is_in_doubt() {
    let dockets = [r#""24-cv-7""#, r#""24-CV-7""#, r#""24–Cv–7; 24-cv-8""#, r#""24-CR-7""#];
    assert_eq!(verdicts(is(json!("24-cv-7")), &dockets), "+??-");
    assert_eq!(verdicts(is(json!("MUÑOZ")), &[r#""Muñoz""#, r#""Munoz""#]), "?-");
}

#[test]
fn a_value_that_only_looks_the_same_is_in_doubt_both_ways() {
    for (typed, alike) in [
        ("Pe\u{f1}a", "Pen\u{303}a"),
        ("PE\u{d1}A", "pen\u{200d}\u{303}a"),
        ("Marsh Odell", "Marsh\u{a0}Odell"),
        ("Marsh Odell", "Marsh  \t\nOdell"),
        ("O'Dell", "O\u{2019}Dell"),
        ("O'Dell", "O\u{b4}Dell"),
        ("O'Dell", "O`Dell"),
        ("the \"Bounty\"", "the \u{201c}Bounty\u{201d}"),
        ("77-1138", "77-1138\u{200b}"),
        ("77-1138", "\u{feff} 77-\u{202a}1138\u{202c}\0"),
        ("77-1138", "77\u{2012}1138"),
        ("77-1138", "７７－１１３８"),
        ("Griffin", "Gri\u{fb03}n"),
        ("Griffin", "Grif\u{ad}fin"),
        ("Strauß", "STRAUSS"),
        ("24-cv-7", "24-\u{441}v-7"),
        ("BAKER", "\u{412}\u{391}KER"),
    ] {
        for [wanted, stored] in [[typed, alike], [alike, typed]] {
            let values = [stored, "Pena", "77-1139"].map(|it| json!(it).to_string());
            assert_eq!(
                verdicts(is(json!(wanted)), &values.each_ref().map(String::as_str)),
                "?--",
                "{stored:?}"
            );
        }
    }
    assert_eq!(verdicts(is(json!("24-1139")), &[r#""24-1138,\u00a024-1139""#]), "?");
    assert_eq!(verdicts(is(json!("O'Dell")), &[r#""['Marsh', 'O’Dell']""#]), "?");
    assert_eq!(verdicts(is(json!(1539)), &[r#""１５３９""#, r#""1539\u200b""#]), "??");
    assert_eq!(verdicts(is(json!("1539\u{200b}")), &["1539"]), "?");
    assert_eq!(verdicts(is(json!("2019-04-02")), &[r#""２０１９-０４-０２""#]), "?");
    let dockets = [r#""\u200bcv-15""#, r#""cv–15""#, r#""cv–35""#];
    assert_eq!(verdicts(range(json!("cv-10"), json!("cv-19")), &dockets), "??-");
}

#[test]
fn a_date_is_read_as_it_is_seen_in_a_rule_and_in_a_filing() {
    let stored = ["2019-04-02", "2019-04-02T10:15:00Z", "4/2/2019", "2019-04-01", "2020-01-01"];
    let stored = stored.map(|it| json!(it).to_string());
    let stored = &stored.each_ref().map(String::as_str);
    for date in
        ["\u{200e}2019-04-02", "2019-04-02\u{200b}", "2019-\u{ad}04-02", "2019–04–02", "２０１９-04-02"]
    {
        assert_eq!(verdicts(is(json!(date)), stored), "???--", "{date:?}");
        assert_eq!(verdicts(range(json!(date), json!("2019-12-31")), stored), "???--", "{date:?}");
        assert!(range(json!(date), Value::Null).check_new().is_err(), "{date:?}");
        for condition in [is(json!("2019-04-02")), range(json!("2019-04"), json!("2019-05"))] {
            assert_eq!(verdicts(condition, &[&json!(date).to_string()]), "?", "{date:?}");
        }
    }
    assert_eq!(verdicts(is(json!("2019-04-02T10:15:00Z\u{200b}")), stored), "-?---");
    assert_eq!(verdicts(range(json!("\u{200b}10"), json!("\u{200b}20")), &["15", r#""15""#, "25"]), "??-");
}

#[test]
fn a_list_that_was_stored_as_one_text_is_in_doubt_for_each_item() {
    for (list, item, other) in [
        ("['24-1138', '24-1139']", "24-1139", "24-113"),
        (r#"["Acme, Inc.", "O'Brien"]"#, "Acme, Inc.", "Acme"),
        ("{1538,1539}", "1539", "539"),
        ("[Lynch]", "Lynch", "Stahl"),
        ("Lynch; Stahl", "Stahl", "Selya"),
        ("24-1138, 24-1139", "24-1138", "24"),
    ] {
        let stored = json!(list).to_string();
        assert_eq!([item, other].map(|it| verdicts(is(json!(it)), &[&stored])), ["?", "-"], "{list}");
    }
    assert_eq!(verdicts(is(json!("Acme")), &[r#""Acme, Inc.""#]), "-");
}

#[test]
fn a_listing_that_is_stopped_each_time_goes_on_where_it_was() {
    let amounts = (0..100_000).map(|number| (7 * number).to_string()).chain(["1,250".into()]);
    let segment = built(&Vec::from_iter(amounts.map(|amount| json!({"f": amount}).to_string())));
    let [low, high] =
        [0, 9000].map(|from| Filter(vec![("f".into(), range(json!(from), json!(from + 2000)))]));
    type Stop<'a> = &'a dyn Fn() -> bool;
    let retried = |list: &dyn Fn(Stop<'_>) -> Option<Vec<usize>>| {
        let attempt = |_| {
            let checks = std::cell::Cell::new(0);
            list(&|| checks.replace(checks.get() + 1) > 10)
        };
        (0..40).find_map(attempt).expect("it never ends")
    };
    for (filter, matches) in [(&low, 0..286), (&high, 1286..1572), (&low, 0..286)] {
        assert_eq!(
            retried(&|stop| Some(segment.rows_in_doubt(filter, stop).ok()?.ones().collect())),
            [100_000]
        );
        let listed = retried(&|stop| Some(segment.listed_rows(filter, stop).ok()?.ones().collect()));
        assert_eq!(listed, Vec::from_iter(matches));
    }
}

#[test]
fn fields_that_cannot_be_read_are_never_indexed_as_absent() {
    for fields in [r#"{"matter": 7"#, r#"["matter"]"#, r#"{"matter": 1e999}"#, r#"{"matter": "\ud800"}"#] {
        let mut bytes = Vec::new();
        let built = FieldsSegment::build(["", fields], &mut tidemark_segment::SectionWriter::new(&mut bytes));
        assert!(built.is_err(), "{fields}");
    }
}
