//! Values that can't be read match nothing that they might not be, and a seal can find out which those are.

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
    let (matching, in_doubt) = (segment.matcher(&filter).rows(), segment.rows_in_doubt(&filter));
    assert_eq!(segment.matcher_of(&Sought::new(&filter)).rows(), matching);
    let verdict = |row: usize| {
        assert_eq!(filter.matches_json(&rows[row]), matching[row], "{}", rows[row]);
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
    let end =
        |value| Scalar::all_of(&value).pop().map_or(std::ops::Bound::Unbounded, std::ops::Bound::Included);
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
fn a_row_is_in_doubt_only_if_every_other_condition_may_hold() {
    let rows = ["ca1", "ca2"].map(|court| json!({"court": court, "filed": "4/2/1950"}).to_string());
    let filed = ("filed".to_owned(), range(json!("1950-01"), Value::Null));
    let filter = Filter(vec![("court".into(), is(json!("ca2"))), filed]);
    assert_eq!(Vec::from_iter(built(&rows).rows_in_doubt(&filter).ones()), [1]);
}

#[test]
fn a_long_whole_number_keeps_all_its_digits() {
    let cases = ["50012345620198260100", "50012345620198260101", r#""50012345620198260101""#];
    assert_eq!(verdicts(is(json!("50012345620198260101")), &cases), "-++");
    assert_eq!(verdicts(range(json!("50012345620198260101"), Value::Null), &cases), "-++");
    // As earlier releases stored it.
    assert_eq!(verdicts(is(json!("50012345620198260101")), &["5.00123456201982601e19"]), "?");
}
