//! How finely a cluster stores token vectors, and the rounding to fewer than eight bits a dimension.
//!
//! A vector is [rotated](Rotation), which spreads its length evenly over its dimensions. Each value then becomes the
//! nearest of a few evenly spaced *levels*: -3, -1, 1 and 3 at two bits, and the odd numbers from -15 to 15 at four,
//! or from -63 to 63 at six. One scale multiplies them all. Nothing is trained, so a stored vector tells nothing of any other.

mod rotation;

use std::fmt;

pub use rotation::Rotation;
use serde::{Deserialize, Serialize};

/// A stored vector is at most this many times as long as the one that was given, which keeps every score finite.
const MOST_STRETCH: f32 = 1.25;

/// The bits that each dimension of a stored token vector takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum TokenBits {
    Two = 2,
    Four = 4,
    Six = 6,
    #[default]
    Eight = 8,
}

#[derive(Debug, thiserror::Error)]
#[error("token vectors take 2, 4, 6 or 8 bits a dimension, not {0}")]
pub struct InvalidTokenBits(u8);

impl TryFrom<u8> for TokenBits {
    type Error = InvalidTokenBits;

    fn try_from(bits: u8) -> Result<Self, InvalidTokenBits> {
        Self::ROTATED
            .into_iter()
            .chain([Self::Eight])
            .find(|&it| u8::from(it) == bits)
            .ok_or(InvalidTokenBits(bits))
    }
}

impl From<TokenBits> for u8 {
    fn from(bits: TokenBits) -> Self {
        bits as u8
    }
}

impl fmt::Display for TokenBits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(f)
    }
}

/// Vectors as levels. Rotating a row of levels back, and multiplying it by its scale, gives the vector as stored.
pub struct Levels {
    /// Rows of [`Rotation::width`], end to end.
    pub rows: Vec<i8>,
    /// Zero for a vector of zeros, and for no other.
    pub scales: Vec<f32>,
}

impl TokenBits {
    /// All under eight, the finest first.
    pub const ROTATED: [Self; 3] = [Self::Six, Self::Four, Self::Two];

    /// Rounds finite vectors that are laid end to end. Gives nothing at eight bits, where vectors are not rotated.
    pub fn levels(self, values: &[f32], dims: usize) -> Option<Levels> {
        // The gap between levels that rounds normally distributed values best, in standard deviations.
        let gap = match self {
            Self::Two => 0.996,
            Self::Four => 0.335,
            Self::Six => 0.104,
            Self::Eight => return None,
        };
        let rotation = Rotation::new(dims);
        let width = rotation.width();
        let peaks = Vec::from_iter(values.chunks(dims).map(peak));
        // With a peak of 1, no square overflows or vanishes.
        let mut rotated = vec![0.0; peaks.len() * width];
        for ((row, &peak), out) in values.chunks(dims).zip(&peaks).zip(rotated.chunks_mut(width)) {
            let divisor = if peak == 0.0 { 1.0 } else { peak };
            out.iter_mut().zip(row).for_each(|(out, value)| *out = value / divisor);
        }
        rotation.apply(&mut rotated);

        let mut rows = vec![0; rotated.len()];
        let round = |((row, out), peak): ((&[f32], &mut [i8]), f32)| match peak {
            0.0 => 0.0,
            _ => (self.round_row(row, gap, out) * peak).max(0.0_f32.next_up()),
        };
        let scales = rotated.chunks(width).zip(rows.chunks_mut(width)).zip(peaks).map(round).collect();
        Some(Levels { rows, scales })
    }

    /// Writes a row's levels, and returns the scale at which their dot product with the row is the row's own. The scale
    /// that leaves the least distance is smaller, and would lower every good match's score.
    fn round_row(self, row: &[f32], gap: f32, out: &mut [i8]) -> f32 {
        // Adding it rounds a small value to a whole number, which is then in the sum's lowest bits.
        const ROUNDER: f32 = 1.5 * (1 << 23) as f32;

        let square = sum(row, row, |value, _| value * value);
        let gaps_in_one = (row.len() as f32 / square).sqrt() / gap;
        let half = f32::from(1_u8 << (u8::from(self) - 1));
        for (out, value) in out.iter_mut().zip(row) {
            let below = (value * gaps_in_one - 0.5).clamp(-half, half - 1.0);
            *out = 2 * (below + ROUNDER).to_bits() as i8 + 1;
        }
        let product = sum(row, out, |value, level| value * f32::from(level));
        let level_square = sum(row, out, |_, level| f32::from(level) * f32::from(level));
        (square / product).min(MOST_STRETCH * (square / level_square).sqrt())
    }

    /// The vectors that a cluster scores, and gives back, in place of these. At eight bits they are left as they are,
    /// since the difference is within the error that a score may have.
    pub fn as_stored(self, values: &[f32], dims: usize) -> Vec<f32> {
        let Some(Levels { rows, scales }) = self.levels(values, dims) else { return values.to_vec() };
        let rotation = Rotation::new(dims);
        let mut rows = Vec::from_iter(rows.into_iter().map(f32::from));
        rotation.undo(&mut rows);
        let scaled = rows.chunks(rotation.width()).zip(scales);
        scaled.flat_map(|(row, scale)| row[..dims].iter().map(move |value| value * scale)).collect()
    }
}

fn peak(row: &[f32]) -> f32 {
    row.iter().map(|value| value.abs().to_bits()).max().map_or(0.0, f32::from_bits)
}

/// Adds a multiple of four terms in four fixed lanes, which gives the same bits with or without SIMD.
fn sum<T: Copy>(row: &[f32], other: &[T], term: impl Fn(f32, T) -> f32) -> f32 {
    let mut lanes = [0.0; 4];
    for (values, others) in row.as_chunks::<4>().0.iter().zip(other.as_chunks::<4>().0) {
        lanes = std::array::from_fn(|lane| lanes[lane] + term(values[lane], others[lane]));
    }
    lanes.iter().sum()
}
