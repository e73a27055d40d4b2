//! A row's score, in two steps: a bound from its coarse plane, and then the score itself.

use super::{DenseSegment, row::score};
use crate::{Vectors, kernel::Kernel};

/// A row that could matter, going by its coarse plane.
#[derive(Clone, Copy)]
pub struct Hopeful {
    /// Its score is no higher.
    pub at_most: f32,
    /// What its sketch promised, under version 6.
    pub(super) promise: f32,
    /// That of the entry.
    pub(super) round: u8,
    pub(super) coarse_dot: i32,
    pub segment: u32,
    pub row: u32,
}

pub(super) struct Scorer {
    pub kernel: Kernel,
    /// As wide as a plane of a row.
    pub query: Vec<i16>,
    pub scale: f32,
    /// The most that a fine plane can add to a coarse dot product, in the coarse plane's units.
    slack: i32,
}

impl Scorer {
    pub fn new(query: &Vectors, width: usize) -> Self {
        let (query, scale) = query.first(width);
        let slack = query.iter().map(|&value| i32::from(value).abs()).sum::<i32>() / 2 + 1;
        Self { kernel: Kernel::best(), query, scale, slack }
    }

    /// The dot product with one plane of one row.
    #[inline]
    pub fn dot(&self, plane: &[u8]) -> i32 {
        let mut dot = [0];
        self.kernel.row_dots(&self.query, plane, &[0], &mut dot);
        dot[0]
    }

    /// The score's own steps, on a larger number, so rounding cannot put this below the score.
    #[inline(always)]
    pub fn at_most(&self, coarse_dot: i32, row_scale: f32) -> f32 {
        (coarse_dot + self.slack) as f32 * 256.0 * row_scale * self.scale
    }

    pub fn score(&self, segment: &DenseSegment, hopeful: &Hopeful) -> f32 {
        let fine_dot = self.dot(segment.plane_row(&segment.fine, hopeful.row));
        score([hopeful.coarse_dot, fine_dot], segment.scale(hopeful.row), self.scale)
    }
}
