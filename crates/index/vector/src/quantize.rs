//! Turning floats into integers with a scale.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{limits::MAX_DIMS, wide::wide};
use zerocopy::little_endian::I16;

use crate::entries;

/// The longest vector: 256 products of two such lengths still add up to a finite `f32`.
const MAX_LENGTH: f64 = 1e18;
/// No vector of values up to this is too long.
const SAFE_VALUE: f32 = (MAX_LENGTH / MAX_DIMS as f64) as f32;
/// The length of a 16-bit row. The product of two fits an `i32`, and rounding moves one by 0.1% at most.
const WIDE_LENGTH: f64 = 32_000.0;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidVector {
    #[error("{values} numbers do not make whole vectors of this cluster's {dims} dimensions")]
    Dimensions { values: usize, dims: usize },
    #[error("a vector holds a value that is not a finite 32-bit float")]
    NotFinite,
    #[error("a vector is longer than 1e18, so its scores could overflow; scale the vectors down")]
    TooLong,
}

/// Says whether these rows, laid end to end, can be stored and scored.
pub fn check(values: &[f32], dims: usize) -> Result<(), InvalidVector> {
    if !(1..=MAX_DIMS).contains(&dims) || !values.len().is_multiple_of(dims) {
        return Err(InvalidVector::Dimensions { values: values.len(), dims });
    }
    // Far quicker than measuring each row, and nearly always enough.
    if wide(
        #[inline(always)]
        || peak_bits(values),
    ) <= SAFE_VALUE.to_bits()
    {
        return Ok(());
    }
    values.chunks(dims).map(length).try_for_each(|length| match length {
        _ if !length.is_finite() => Err(InvalidVector::NotFinite),
        _ if length > MAX_LENGTH => Err(InvalidVector::TooLong),
        _ => Ok(()),
    })
}

/// Whether rows of signed bytes with these scales pass [`check`], whatever the bytes.
pub fn are_safe_scales(scales: &[f32]) -> bool {
    peak_bits(scales) <= (SAFE_VALUE / 128.0).to_bits()
}

/// Rows of 16-bit integers, each with its own scale: a query, or stored vectors that are read back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vectors {
    values: Bytes,
    scales: Vec<f32>,
}

impl Vectors {
    /// Prepares query vectors, laid end to end.
    pub fn quantize(values: &[f32], dims: usize) -> Result<Self, InvalidVector> {
        check(values, dims)?;
        let scales: Vec<f32> = values.chunks(dims).map(wide_scale).collect();
        let mut bytes = Vec::with_capacity(values.len());
        for (row, &scale) in values.chunks(dims).zip(&scales) {
            bytes.extend(rounded(row, scale).map(i16::to_le_bytes));
        }
        Ok(Self { values: bytes.into_flattened().into(), scales })
    }

    pub(crate) fn new(values: impl Iterator<Item = i16>, scales: Vec<f32>) -> Self {
        Self { values: values.flat_map(i16::to_le_bytes).collect::<Vec<u8>>().into(), scales }
    }

    pub fn len(&self) -> usize {
        self.scales.len()
    }

    pub fn is_empty(&self) -> bool {
        self.scales.is_empty()
    }

    pub fn is_zero(&self) -> bool {
        self.rows().all(|(values, _)| values.iter().all(|value| value.get() == 0))
    }

    pub fn dims(&self) -> usize {
        (self.values.len() / 2).checked_div(self.len()).unwrap_or(0)
    }

    pub fn to_floats(&self) -> Vec<Vec<f32>> {
        let floats = |(row, scale): (&[I16], f32)| row.iter().map(|v| f32::from(v.get()) * scale).collect();
        self.rows().map(floats).collect()
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = (&[I16], f32)> {
        entries::<I16>(&self.values).chunks(self.dims().max(1)).zip(self.scales.iter().copied())
    }

    /// The first row, cut or padded with zeros to `width`, and its scale.
    pub(crate) fn first(&self, width: usize) -> (Vec<i16>, f32) {
        let (row, scale) = self.rows().next().unwrap_or_default();
        (row.iter().map(|value| value.get()).chain(std::iter::repeat(0)).take(width).collect(), scale)
    }
}

pub(crate) fn length(row: &[f32]) -> f64 {
    row.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>().sqrt()
}

/// The scale that gives a row the standard 16-bit length.
pub(crate) fn wide_scale(row: &[f32]) -> f32 {
    scale_above(length(row) / WIDE_LENGTH)
}

/// The scale at which a row's largest value becomes `limit`.
#[inline(always)]
pub(crate) fn peak_scale(row: &[f32], limit: i16) -> f32 {
    scale_above(f64::from(f32::from_bits(peak_bits(row))) / f64::from(limit))
}

/// Those of the largest size. A NaN's are above any number's.
#[inline(always)]
fn peak_bits(values: &[f32]) -> u32 {
    let mut peak = 0;
    for value in values {
        peak = value.abs().to_bits().max(peak);
    }
    peak
}

/// Rounds up, so that no value passes its limit even where floats are sparse, and never gives zero.
fn scale_above(exact: f64) -> f32 {
    let scale = exact as f32;
    if f64::from(scale) < exact || scale == 0.0 { scale.next_up() } else { scale }
}

pub(crate) fn rounded(row: &[f32], scale: f32) -> impl Iterator<Item = i16> {
    let inverse = 1.0 / f64::from(scale);
    row.iter().map(move |&value| (f64::from(value) * inverse + 0.5_f64.copysign(value.into())) as i16)
}

/// A row as bytes from -127 to 127, and their scale.
pub(crate) fn narrowed(row: &[f32]) -> (impl Iterator<Item = i8>, f32) {
    let scale = peak_scale(row, i8::MAX.into());
    (rounded(row, scale).map(|value| value as i8), scale)
}
