//! The definition of filters against a plain reading of the JSON that shares no code with it. The values are
//! those that have one spelling: booleans, numbers that are no years, and text that is no numeral or date.

mod strategies;

use std::{cmp::Ordering, ops::Bound};

use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use strategies::{PLAIN_TEXT, as_json, condition, plain_scalar};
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
        _ => unreachable!("these tests draw no other kind"),
    }
}

fn value() -> impl Strategy<Value = Value> {
    let (single, list) = (plain_scalar().prop_map(as_json), vec(PLAIN_TEXT, 0..4).prop_map(Value::from));
    prop_oneof![4 => single, 1 => list, 1 => Just(Value::Null)]
}

fn plain_condition() -> impl Strategy<Value = Condition> {
    condition(plain_scalar)
        .prop_filter("a range needs an end", |it| *it != Condition::Range(Bound::Unbounded, Bound::Unbounded))
}

proptest! {
    #[test]
    fn a_condition_means_what_a_plain_reading_says(values in vec(value(), 50), conditions in vec(plain_condition(), 20)) {
        for condition in conditions {
            let filter = Filter(vec![("field".into(), condition.clone())]);
            for value in &values {
                let matches = filter.matches_json(&json!({"field": value}).to_string());
                prop_assert_eq!(matches, meets(value, &condition), "{} and {:?}", value, condition);
            }
        }
    }
}
