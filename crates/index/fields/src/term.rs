//! Terms: field values as bytes that sort as the values do, each kind apart from the others.

use serde_json::Value;
use tidemark_core::Scalar;

const BOOL: u8 = 0;
const NUMBER: u8 = 1;
const TEXT: u8 = 2;

/// The first byte of a term names its kind.
pub(crate) fn of_scalar(scalar: &Scalar) -> Vec<u8> {
    match scalar {
        Scalar::Bool(value) => vec![BOOL, u8::from(*value)],
        Scalar::Integer(value) => {
            let nearest = *value as f64;
            // Stored integers have 64 bits and lie within 1,024 of a float, so clamping reorders none.
            number(nearest, (value - nearest as i128).clamp(i16::MIN.into(), i16::MAX.into()) as i16)
        }
        Scalar::Float(value) => number(*value, 0),
        Scalar::Text(value) => [&[TEXT], value.as_bytes()].concat(),
    }
}

/// The nearest float and then the distance from it, so that large whole numbers compare exactly.
fn number(nearest: f64, remainder: i16) -> Vec<u8> {
    // Adding zero turns -0 into 0.
    let bits = (nearest + 0.0).to_bits();
    let ordered = if bits >> 63 == 0 { bits | 1 << 63 } else { !bits };
    [&[NUMBER][..], &ordered.to_be_bytes(), &(remainder as u16 ^ 1 << 15).to_be_bytes()].concat()
}

/// The terms of a value, or of a list's elements. Nulls and objects have none, so they never match.
pub(crate) fn of_json(value: Value, found: &mut impl FnMut(Vec<u8>)) {
    let scalar = match value {
        Value::Bool(value) => Some(Scalar::Bool(value)),
        Value::Number(value) => value.as_i128().map(Scalar::Integer).or(value.as_f64().map(Scalar::Float)),
        Value::String(value) => Some(Scalar::Text(value)),
        Value::Array(elements) => return elements.into_iter().for_each(|element| of_json(element, found)),
        Value::Null | Value::Object(_) => None,
    };
    if let Some(scalar) = scalar {
        found(of_scalar(&scalar));
    }
}
