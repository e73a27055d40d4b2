//! How finely a cluster stores token vectors, and the rounding to fewer than eight bits a dimension.
//!
//! A vector is [rotated](Rotation), which spreads its length evenly over its dimensions. Each value then becomes the
//! nearest of a few evenly spaced *levels*: -3, -1, 1 and 3 at two bits, and the odd numbers from -15 to 15 at four,
//! or from -63 to 63 at six. One scale multiplies them all. Nothing is trained, so a stored vector tells nothing of any other.

mod rotation;

use std::{fmt, ops::Range};

pub use rotation::Rotation;
use rotation::{LANES, Lanes, keep_to_lanes, lanes};
use serde::{Deserialize, Serialize};

use crate::wide::wide;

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
        self.levels_by_group(
            (values.len() / dims, dims),
            #[inline(always)]
            |rows, group| rotation::load(&values[rows.start * dims..rows.end * dims], dims, group),
        )
    }

    /// The same as [`Self::levels`] of the products of signed bytes with their rows' scales, without making those first.
    pub fn levels_of_bytes(self, bytes: &[u8], scales: &[f32], dims: usize) -> Option<Levels> {
        self.levels_by_group(
            (scales.len(), dims),
            #[inline(always)]
            |rows, group| {
                rotation::load_bytes(&bytes[rows.start * dims..rows.end * dims], &scales[rows], dims, group)
            },
        )
    }

    #[inline(always)]
    fn levels_by_group(
        self,
        (count, dims): (usize, usize),
        load: impl Fn(Range<usize>, &mut [Lanes]),
    ) -> Option<Levels> {
        // The gap between levels that rounds normally distributed values best, in standard deviations.
        let gap = match self {
            Self::Two => 0.996,
            Self::Four => 0.335,
            Self::Six => 0.104,
            Self::Eight => return None,
        };
        let rotation = Rotation::new(dims);
        let width = rotation.width();
        let mut levels = Levels { rows: vec![0; count * width], scales: vec![0.0; count] };
        let mut room = Vec::new();
        let (mut group, mut spare) = rotation.two_groups(&mut room);
        let outs = levels.rows.chunks_mut(LANES * width).zip(levels.scales.chunks_mut(LANES));
        wide(
            #[inline(always)]
            || {
                for (first, (out, scales)) in (0..).step_by(LANES).zip(outs) {
                    load(first..first + scales.len(), group);
                    let peaks = divide_by_peaks(group);
                    rotation.apply_to_group(&mut group, &mut spare);
                    let unit_scales = self.round_group(group, gap, out);
                    for (lane, (row, scale)) in out.chunks_mut(width).zip(scales).enumerate() {
                        match peaks[lane] {
                            0.0 => row.fill(0),
                            peak => *scale = (unit_scales[lane] * peak).max(0.0_f32.next_up()),
                        }
                    }
                }
            },
        );
        Some(levels)
    }

    /// Writes each row's levels, and returns the scale at which their dot product with the row is the row's own. The scale
    /// that leaves the least distance is smaller, and would lower every good match's score.
    #[inline(always)]
    fn round_group(self, group: &mut [Lanes], gap: f32, out: &mut [i8]) -> Lanes {
        // Adding it rounds a small value to a whole number, which is then in the sum's lowest bits.
        const ROUNDER: f32 = 1.5 * (1 << 23) as f32;

        let (width, fours) = (group.len(), group.as_chunks_mut::<4>().0);
        let mut squares = Sums::default();
        fours.iter().for_each(
            #[inline(always)]
            |values| squares.add(values, values),
        );
        let square = squares.total();
        let gaps_in_one = lanes(|lane| (width as f32 / square[lane]).sqrt() / gap);
        let half = f32::from(1_u8 << (u8::from(self) - 1));
        let (mut products, mut level_squares) = (Sums::default(), Sums::default());
        for values in &mut *fours {
            let (mut levels, mut bytes) = ([[0.0; LANES]; 4], [0_u32; LANES]);
            for place in 0..4 {
                levels[place] = lanes(|lane| {
                    let below = (values[place][lane] * gaps_in_one[lane] - 0.5).clamp(-half, half - 1.0);
                    2.0 * (below + ROUNDER - ROUNDER) + 1.0
                });
                bytes = lanes(|lane| bytes[lane] >> 8 | (levels[place][lane] + ROUNDER).to_bits() << 24);
            }
            products.add(values, &levels);
            level_squares.add(&levels, &levels);
            values[0] = lanes(|lane| f32::from_bits(bytes[lane]));
        }
        for (lane, row) in (0..LANES).zip(out.chunks_mut(width)) {
            for (out, values) in row.as_chunks_mut::<4>().0.iter_mut().zip(&*fours) {
                *out = values[0][lane].to_le_bytes().map(u8::cast_signed);
            }
        }
        let (product, level_square) = (products.total(), level_squares.total());
        lanes(|lane| {
            (square[lane] / product[lane]).min(MOST_STRETCH * (square[lane] / level_square[lane]).sqrt())
        })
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

/// Returns each row's largest size. With a peak of 1, no square overflows or vanishes.
#[inline(always)]
fn divide_by_peaks(group: &mut [Lanes]) -> Lanes {
    let mut bits = [0_u32; LANES];
    for values in &*group {
        keep_to_lanes();
        bits = lanes(|lane| bits[lane].max(values[lane].abs().to_bits()));
    }
    let divisors = lanes(|lane| if bits[lane] == 0 { 1.0 } else { f32::from_bits(bits[lane]) });
    for values in group {
        keep_to_lanes();
        *values = lanes(|lane| values[lane] / divisors[lane]);
    }
    lanes(|lane| f32::from_bits(bits[lane]))
}

/// A row's products are added in four fixed parts. Stored scales depend on that order.
#[derive(Default)]
struct Sums([Lanes; 4]);

impl Sums {
    #[inline(always)]
    fn add(&mut self, values: &[Lanes; 4], others: &[Lanes; 4]) {
        keep_to_lanes();
        let terms = values.as_flattened().iter().zip(others.as_flattened());
        self.0
            .as_flattened_mut()
            .iter_mut()
            .zip(terms)
            .for_each(|(sum, (value, other))| *sum += value * other);
    }

    #[inline(always)]
    fn total(&self) -> Lanes {
        let [a, b, c, d] = &self.0;
        lanes(|lane| a[lane] + b[lane] + c[lane] + d[lane])
    }
}

#[test]
fn bytes_get_the_levels_and_scales_of_their_floats() {
    for (dims, count) in [(1, 3), (6, 16), (7, 40), (32, 15), (128, 33)] {
        let bytes = Vec::from_iter((0..dims * count).map(|at: usize| (at * at * 31 + at / 3) as u8));
        let scales =
            Vec::from_iter((0..count).map(|row| [0.013, 0.0, -7.5, 1e-42][row % 4] * (row + 1) as f32));
        let floats =
            bytes.iter().enumerate().map(|(at, byte)| f32::from(byte.cast_signed()) * scales[at / dims]);
        let floats = Vec::from_iter(floats);
        for bits in TokenBits::ROTATED {
            let [own, expected] = [bits.levels_of_bytes(&bytes, &scales, dims), bits.levels(&floats, dims)]
                .map(|levels| levels.map(|levels| (levels.rows, levels.scales)).unwrap());
            assert_eq!(own, expected, "{dims} dimensions at {bits} bits");
        }
    }
}
