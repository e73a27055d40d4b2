//! Filters on built and merged segments agree with a plain reading of the JSON.

use std::{cmp::Ordering, io, ops::Bound};

use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use tidemark_core::{Condition, Filter, Scalar};
use tidemark_fields::FieldsSegment;
use tidemark_segment::{Origin, RowFilter, SectionWriter, Sections};

fn written(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<()>) -> (FieldsSegment, Vec<u8>) {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    write(&mut out).unwrap();
    out.finish().unwrap();
    (FieldsSegment::open(&Sections::open(file.clone().into()).unwrap()).unwrap(), file)
}

fn built(rows: &[Value]) -> (FieldsSegment, Vec<u8>) {
    let rows: Vec<String> = rows.iter().map(Value::to_string).collect();
    written(|out| FieldsSegment::build(rows.iter().map(String::as_str), out))
}

/// Every number in these tests is a whole number of halves.
fn halves(scalar: &Scalar) -> Option<i128> {
    match scalar {
        Scalar::Integer(value) => Some(value * 2),
        Scalar::Float(value) => Some((value * 2.0) as i128),
        _ => None,
    }
}

fn compare(value: &Value, scalar: &Scalar) -> Option<Ordering> {
    match (value, scalar) {
        (Value::Bool(a), Scalar::Bool(b)) => Some(a.cmp(b)),
        (Value::String(a), Scalar::Text(b)) => Some(a.cmp(b)),
        (Value::Number(a), _) => {
            let a = a.as_i128().map_or(Scalar::Float(a.as_f64()?), Scalar::Integer);
            Some(halves(&a)?.cmp(&halves(scalar)?))
        }
        _ => None,
    }
}

fn meets(value: &Value, condition: &Condition) -> bool {
    let within = |bound: &Bound<Scalar>, side| match bound {
        Bound::Included(scalar) => compare(value, scalar).is_some_and(|order| order == side || order.is_eq()),
        Bound::Excluded(scalar) => compare(value, scalar) == Some(side),
        Bound::Unbounded => true,
    };
    match (value, condition) {
        (Value::Null, _) => false,
        (Value::Array(elements), _) => elements.iter().any(|element| meets(element, condition)),
        (_, Condition::AnyOf(scalars)) => scalars.iter().any(|s| compare(value, s) == Some(Ordering::Equal)),
        (_, Condition::Range(low, high)) => within(low, Ordering::Greater) && within(high, Ordering::Less),
    }
}

fn assert_agrees(segment: &FieldsSegment, rows: &[Value], filter: &Filter) {
    let passes = |row: &Value| filter.0.iter().all(|(name, condition)| meets(&row[name], condition));
    let expected: Vec<usize> = (0..rows.len()).filter(|&row| passes(&rows[row])).collect();
    let matcher = segment.matcher(filter);
    assert_eq!(matcher.rows().ones().collect::<Vec<_>>(), expected, "{filter:?}");
    assert_eq!((0..rows.len()).filter(|&row| matcher.matches(row as u32)).collect::<Vec<_>>(), expected);
    assert_eq!(segment.matcher(filter).rows(), matcher.rows(), "rows kept from the first time differ");
    assert!(matcher.at_most() >= expected.len());

    for first in (0..rows.len()).step_by(37) {
        let mut blocks = [0; 2];
        matcher.mark(first as u32, &mut blocks);
        for (bit, row) in rows[first..].iter().take(128).enumerate() {
            assert_eq!(blocks[bit / 64] >> (bit % 64) & 1 == 1, passes(row), "{filter:?} from {first}");
        }
    }

    let (end, mut listed) = (rows.len() as u32, Vec::new());
    (0..end).step_by(128).for_each(|start| matcher.list(start..end.min(start + 128), &mut listed));
    assert!(listed.iter().map(|&row| row as usize).eq(expected), "{filter:?}");
    let (backwards, mut passed) = (Vec::from_iter((0..end).rev()), vec![true; rows.len()]);
    matcher.test(&backwards, &mut passed);
    assert!(passed.into_iter().eq(rows.iter().rev().map(passes)), "{filter:?}");
}

fn scalar() -> impl Strategy<Value = Scalar> {
    prop_oneof![
        any::<bool>().prop_map(Scalar::Bool),
        (-3_i128..4).prop_map(Scalar::Integer),
        (-2_i128..3).prop_map(|step| Scalar::Integer((1 << 63) + step)),
        (-6..7).prop_map(|halves| Scalar::Float(f64::from(halves) / 2.0)),
        prop::sample::select(&[-0.0, 9_223_372_036_854_775_808.0, -1e30]).prop_map(Scalar::Float),
        "[aé\0]{0,2}".prop_map(Scalar::Text),
    ]
}

fn row() -> impl Strategy<Value = Value> {
    let value = || {
        scalar().prop_map(|scalar| match scalar {
            Scalar::Bool(value) => json!(value),
            Scalar::Integer(value) => json!(value),
            Scalar::Float(value) => json!(value),
            Scalar::Text(value) => json!(value),
        })
    };
    (prop::option::of(value()), prop::option::weighted(0.1, value()), vec("[aé\0]{0,2}", 0..4))
        .prop_map(|(common, rare, list)| json!({"common": common, "rare": rare, "list": list}))
}

fn filter() -> impl Strategy<Value = Filter> {
    let bound = || {
        prop_oneof![
            scalar().prop_map(Bound::Included),
            scalar().prop_map(Bound::Excluded),
            Just(Bound::Unbounded)
        ]
    };
    let condition = prop_oneof![
        vec(scalar(), 0..16).prop_map(Condition::AnyOf),
        (bound(), bound()).prop_map(|(low, high)| Condition::Range(low, high)),
    ];
    vec(("common|common|rare|list|absent", condition), 0..3).prop_map(Filter)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn filters_agree_with_the_json(parts in vec(vec(row(), 0..150), 1..4), filters in vec(filter(), 20)) {
        let segments: Vec<FieldsSegment> = parts.iter().map(|rows| built(rows).0).collect();
        let origins: Vec<Origin> = (0..)
            .zip(&parts)
            .flat_map(|(segment, rows)| (0..rows.len() as u32).rev().step_by(2).map(move |row| Origin { segment, row }))
            .collect();
        let kept: Vec<Value> = origins.iter().map(|o| parts[o.segment as usize][o.row as usize].clone()).collect();
        let merged = written(|out| FieldsSegment::merge(&segments.iter().collect::<Vec<_>>(), &origins, out)).0;
        for filter in &filters {
            assert_agrees(&segments[0], &parts[0], filter);
            assert_agrees(&merged, &kept, filter);
        }
    }
}

#[test]
fn every_width_of_column_tells_its_last_value_from_an_absent_one() {
    for distinct in [255, 256, 65_535, 65_536] {
        let rows: Vec<Value> = (0..distinct).map(|n| json!({"n": n})).chain([json!({})]).collect();
        let segment = built(&rows).0;
        let from = |least| Condition::Range(Bound::Included(Scalar::Integer(least)), Bound::Unbounded);
        let odd = Condition::AnyOf((distinct - 41..=distinct).step_by(2).map(Scalar::Integer).collect());
        for condition in [from(0), from(133), from(distinct - 3), odd] {
            assert_agrees(&segment, &rows, &Filter(vec![("n".into(), condition)]));
        }
    }
}

#[test]
fn size_follows_the_values_however_they_are_spread() {
    let bytes_a_row =
        |row: fn(usize) -> Value| built(&(0..20_000).map(row).collect::<Vec<_>>()).1.len() / 20_000;
    assert!(bytes_a_row(|n| json!({"court": format!("c{}", n % 200), "filed": n % 500})) <= 4);
    assert!(bytes_a_row(|n| json!({format!("name{n}"): true})) < 60);
    assert!(bytes_a_row(|n| json!({"title": format!("{n:0200}")})) < 220);
}

#[test]
fn a_merge_keeps_no_value_of_a_dropped_row() {
    let segment = built(&[json!({"party": "sealed", "secret": 1}), json!({"party": "public"})]).0;
    let file = written(|out| FieldsSegment::merge(&[&segment], &[Origin { segment: 0, row: 1 }], out)).1;
    let holds = |word: &[u8]| file.windows(word.len()).any(|window| window == word);
    assert_eq!([holds(b"public"), holds(b"sealed"), holds(b"secret")], [true, false, false]);
}
