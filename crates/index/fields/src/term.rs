//! Terms: field values as bytes that sort as the values do, each kind apart from the others.

use std::borrow::Cow;

use tidemark_core::Scalar;

pub(crate) const BOOL: u8 = 0;
pub(crate) const NUMBER: u8 = 1;
pub(crate) const TEXT: u8 = 2;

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

pub(crate) fn to_scalar(term: &[u8]) -> Scalar {
    match *term {
        [BOOL, value] => Scalar::Bool(value != 0),
        [NUMBER, ref ordered @ .., high, low] => {
            let ordered = u64::from_be_bytes(ordered.try_into().unwrap_or_default());
            let nearest = f64::from_bits(if ordered >> 63 == 1 { ordered ^ 1 << 63 } else { !ordered });
            match (u16::from_be_bytes([high, low]) ^ 1 << 15) as i16 {
                0 => Scalar::Float(nearest),
                remainder => Scalar::Integer((nearest as i128).saturating_add(remainder.into())),
            }
        }
        _ => Scalar::Text(text(term).into()),
    }
}

/// Its value as [`Scalar::spelled`] gives it, without copying a text.
pub(crate) fn spelled(term: &[u8]) -> Cow<'_, str> {
    match term {
        [TEXT, ..] => text(term).trim().into(),
        _ => to_scalar(term).spelled().into(),
    }
}

/// The text of a term of that kind.
pub(crate) fn text(term: &[u8]) -> &str {
    term.get(1..).and_then(|bytes| str::from_utf8(bytes).ok()).unwrap_or_default()
}

/// A term's first 16 bytes as a number, filled up if it is shorter. With zeros, these are in the order of their terms.
pub(crate) fn start(term: &[u8], filler: u8) -> u128 {
    let (mut bytes, length) = ([filler; 16], term.len().min(16));
    bytes[..length].copy_from_slice(&term[..length]);
    u128::from_be_bytes(bytes)
}
