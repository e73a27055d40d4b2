//! The definition of filters against a plain reading of the JSON that shares no code with it. The values are
//! those that have one spelling: booleans, numbers that are no years, and text that is no numeral or date.

use std::{cmp::Ordering, ops::Bound};

use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use tidemark_core::{Condition, Filter, Scalar};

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

const TEXT: &str = "[aé\0]{0,2}";

fn scalar() -> impl Strategy<Value = Scalar> {
    prop_oneof![
        any::<bool>().prop_map(Scalar::Bool),
        (-3_i128..4).prop_map(Scalar::Integer),
        (-2_i128..3).prop_map(|step| Scalar::Integer((1 << 63) + step)),
        (-6..7).prop_map(|halves| Scalar::Float(f64::from(halves) / 2.0)),
        prop::sample::select(&[-0.0, 9_223_372_036_854_775_808.0, -1e30]).prop_map(Scalar::Float),
        TEXT.prop_map(Scalar::Text),
    ]
}

fn value() -> impl Strategy<Value = Value> {
    let single = scalar().prop_map(|scalar| match scalar {
        Scalar::Bool(value) => json!(value),
        Scalar::Integer(value) => json!(value),
        Scalar::Float(value) => json!(value),
        Scalar::Text(value) => json!(value),
    });
    prop_oneof![4 => single, 1 => vec(TEXT, 0..4).prop_map(Value::from), 1 => Just(Value::Null)]
}

fn condition() -> impl Strategy<Value = Condition> {
    let bound = || {
        prop_oneof![
            scalar().prop_map(Bound::Included),
            scalar().prop_map(Bound::Excluded),
            Just(Bound::Unbounded)
        ]
    };
    prop_oneof![
        vec(scalar(), 0..16).prop_map(Condition::AnyOf),
        (bound(), bound())
            .prop_filter("a range needs an end", |ends| *ends != (Bound::Unbounded, Bound::Unbounded))
            .prop_map(|(low, high)| Condition::Range(low, high)),
    ]
}

proptest! {
    #[test]
    fn a_condition_means_what_a_plain_reading_says(values in vec(value(), 50), conditions in vec(condition(), 20)) {
        for condition in conditions {
            let filter = Filter(vec![("field".into(), condition.clone())]);
            for value in &values {
                let matches = filter.matches_json(&json!({"field": value}).to_string());
                prop_assert_eq!(matches, meets(value, &condition), "{} and {:?}", value, condition);
            }
        }
    }
}
