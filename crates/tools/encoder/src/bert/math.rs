//! The functions between the matrix products, from operations that IEEE 754 fixes to the bit. The system's
//! `exp` and `erf` differ between machines.

use std::f32::consts::{FRAC_1_SQRT_2, LN_2, LOG2_E};

const LANES: usize = 16;

/// Folds in a fixed order that suits vector registers.
#[inline(always)]
fn fold(values: &[f32], start: f32, term: impl Fn(f32) -> f32, join: impl Fn(f32, f32) -> f32) -> f32 {
    let (chunks, rest) = values.as_chunks::<LANES>();
    let mut lanes = [start; LANES];
    for chunk in chunks {
        for (lane, &value) in lanes.iter_mut().zip(chunk) {
            *lane = join(*lane, term(value));
        }
    }
    let total = rest.iter().fold(start, |total, &value| join(total, term(value)));
    lanes.into_iter().fold(total, join)
}

#[inline(always)]
fn sum(values: &[f32], term: impl Fn(f32) -> f32) -> f32 {
    fold(values, 0.0, term, |a, b| a + b)
}

/// For `x` up to zero, with a relative error under 1e-6.
#[inline(always)]
fn exp(x: f32) -> f32 {
    // Adding this rounds to a whole number, which lands in the low bits.
    const ROUNDER: f32 = (3 << 22) as f32;
    // Far enough above the smallest number that products with the result are not subnormal, which is slow.
    let x = x.max(-50.0);
    let rounded = x.mul_add(LOG2_E, ROUNDER);
    let rest = (rounded - ROUNDER).mul_add(-LN_2, x);
    let mut series = 1.0 / 720.0;
    for coefficient in [1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0] {
        series = rest.mul_add(series, coefficient);
    }
    series * f32::from_bits(rounded.to_bits().wrapping_add(127) << 23)
}

/// With the error function of Abramowitz and Stegun's formula 7.1.26.
#[inline(always)]
pub fn gelu(x: f32) -> f32 {
    let z = x.abs() * FRAC_1_SQRT_2;
    let t = 1.0 / z.mul_add(0.327_591_1, 1.0);
    let mut series = 1.061_405_4;
    for coefficient in [-1.453_152_1, 1.421_413_8, -0.284_496_72, 0.254_829_6] {
        series = t.mul_add(series, coefficient);
    }
    let tail = 0.5 * series * t * exp(-z * z);
    x * if x < 0.0 { tail } else { 1.0 - tail }
}

#[inline(always)]
pub fn softmax(scores: &mut [f32], scale: f32) {
    let highest = fold(scores, f32::MIN, |score| score, |a, b| if a < b { b } else { a });
    for score in scores.iter_mut() {
        *score = exp((*score - highest) * scale);
    }
    let share = 1.0 / sum(scores, |score| score);
    for score in scores {
        *score *= share;
    }
}

pub struct LayerNorm {
    pub weight: Vec<f32>,
    pub bias: Vec<f32>,
    pub epsilon: f32,
}

impl LayerNorm {
    /// Adds each row of `added` to that of `rows`, and normalises it.
    #[inline(always)]
    pub fn apply_to_sum(&self, rows: &mut [f32], added: &[f32]) {
        let width = self.weight.len();
        for (row, added) in rows.chunks_exact_mut(width).zip(added.chunks_exact(width)) {
            for (value, added) in row.iter_mut().zip(added) {
                *value += added;
            }
            let mean = sum(row, |value| value) / width as f32;
            let variance = sum(row, |value| (value - mean) * (value - mean)) / width as f32;
            let scale = 1.0 / (variance + self.epsilon).sqrt();
            for ((value, weight), bias) in row.iter_mut().zip(&self.weight).zip(&self.bias) {
                *value = ((*value - mean) * scale).mul_add(*weight, *bias);
            }
        }
    }
}

/// Scales a vector to length 1, unless it is zero.
pub fn normalize(vector: &mut [f32]) {
    let length = sum(vector, |value| value * value).sqrt().max(1e-12);
    vector.iter_mut().for_each(|value| *value /= length);
}
