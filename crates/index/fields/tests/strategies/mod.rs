//! Random values and conditions.

use std::ops::Bound;

use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use tidemark_core::{Condition, Scalar};

/// Text that is no numeral or date.
pub const PLAIN_TEXT: &str = "[aé\0]{0,2}";

/// Values that have one spelling. Every number is a whole number of halves.
pub fn plain_scalar() -> impl Strategy<Value = Scalar> {
    prop_oneof![
        any::<bool>().prop_map(Scalar::Bool),
        (-3_i128..4).prop_map(Scalar::Integer),
        (-2_i128..3).prop_map(|step| Scalar::Integer((1 << 63) + step)),
        (-6..7).prop_map(|halves| Scalar::Float(f64::from(halves) / 2.0)),
        prop::sample::select(&[-0.0, 9_223_372_036_854_775_808.0, -1e30]).prop_map(Scalar::Float),
        PLAIN_TEXT.prop_map(Scalar::Text),
    ]
}

pub fn as_json(scalar: Scalar) -> Value {
    match scalar {
        Scalar::Bool(value) => json!(value),
        Scalar::Integer(value) => json!(value),
        Scalar::Float(value) => json!(value),
        Scalar::Text(value) => json!(value),
    }
}

pub fn condition<S: Strategy<Value = Scalar> + 'static>(
    scalar: fn() -> S,
) -> impl Strategy<Value = Condition> {
    let bound = || {
        prop_oneof![
            scalar().prop_map(Bound::Included),
            scalar().prop_map(Bound::Excluded),
            Just(Bound::Unbounded)
        ]
    };
    prop_oneof![
        vec(scalar(), 0..16).prop_map(Condition::AnyOf),
        (bound(), bound()).prop_map(|(low, high)| Condition::Range(low, high)),
    ]
}
