//! The scales of a document's token vectors.
//!
//! They are nearly always within a factor of 2^15 of one another. Then one byte has the least exponent, and each scale
//! has 4 bits of exponent above that and 12 of fraction. That moves a vector by an 8,000th of its length at most, a
//! 150th of what rounding its values may. Other documents, such as those with a vector of zeros, keep whole floats.

use zerocopy::{
    FromBytes,
    little_endian::{F32, U16},
};

const FRACTION_BITS: u32 = 12;
const DROPPED_BITS: u32 = f32::MANTISSA_DIGITS - 1 - FRACTION_BITS;

#[derive(Clone, Copy)]
pub(super) enum Scales<'a> {
    Whole(&'a [F32]),
    Short { base: u8, scales: &'a [U16] },
}

/// The exponent and short fraction that are nearest to a scale.
fn shortened(scale: f32) -> u32 {
    (scale.to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS
}

impl<'a> Scales<'a> {
    /// The least exponent, if these scales can be short. None may be negative.
    pub fn base_of(scales: &[f32]) -> Option<u8> {
        let exponents = || scales.iter().map(|&scale| shortened(scale) >> FRACTION_BITS);
        let (least, most) = (exponents().min()?, exponents().max()?);
        // Exponent 0 is that of floats whose fractions have few digits left.
        (least > 0 && most - least < 1 << (u16::BITS - FRACTION_BITS)).then_some(least as u8)
    }

    pub fn bytes(are_short: bool, count: usize) -> usize {
        if are_short { 1 + count * size_of::<U16>() } else { count * size_of::<F32>() }
    }

    pub fn write(base: Option<u8>, scales: &[f32], out: &mut Vec<u8>) {
        let Some(base) = base else { return out.extend(scales.iter().flat_map(|scale| scale.to_le_bytes())) };
        let short = |&scale: &f32| (shortened(scale) - (u32::from(base) << FRACTION_BITS)) as u16;
        out.push(base);
        out.extend(scales.iter().map(short).flat_map(u16::to_le_bytes));
    }

    /// Parts a content's body into its scales and as many rows.
    #[inline]
    pub fn read(are_short: bool, body: &'a [u8], row_bytes: usize) -> Option<(Self, &'a [u8])> {
        let head_bytes = Self::bytes(are_short, 0);
        let count =
            body.len().checked_sub(head_bytes)? / (Self::bytes(are_short, 1) - head_bytes + row_bytes);
        let (scales, rows) = body.split_at(Self::bytes(are_short, count));
        let scales = match are_short {
            true => Self::Short { base: scales[0], scales: <[U16]>::ref_from_bytes(&scales[1..]).ok()? },
            false => Self::Whole(<[F32]>::ref_from_bytes(scales).ok()?),
        };
        (rows.len() == count * row_bytes).then_some((scales, rows))
    }

    #[inline(always)]
    pub fn append_to(self, floats: &mut Vec<f32>) {
        match self {
            Self::Whole(scales) => floats.extend(scales.iter().map(|scale| scale.get())),
            Self::Short { base, scales } => {
                let least = u32::from(base) << FRACTION_BITS;
                let whole = |scale: &U16| f32::from_bits((least + u32::from(scale.get())) << DROPPED_BITS);
                floats.extend(scales.iter().map(whole));
            }
        }
    }

    pub fn are_zero(self) -> bool {
        matches!(self, Self::Whole(scales) if scales.iter().all(|scale| scale.get() == 0.0))
    }
}
