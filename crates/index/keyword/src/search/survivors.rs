//! The rows of a window that are alive, and the probes that drop them.

use super::{plan::Sketched, window::Window};
use crate::postings::Sketch;

/// How many probes are on their way from memory. A processor drops most prefetches of a longer burst.
const AHEAD: usize = 24;

#[derive(Clone, Copy)]
struct Alive {
    row: u32,
    /// How far above the threshold it could still end.
    slack: f32,
    /// The place of its piece in the window.
    piece: u32,
}

#[derive(Default)]
pub(super) struct Survivors(Vec<Alive>);

impl Survivors {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> usize {
        self.0.capacity() * size_of::<Alive>()
    }

    /// Adds a row of the window's current piece, whose unswept sketches may add the `rest`.
    #[inline(always)]
    pub fn push(&mut self, window: &Window, row: u32, sum: u8, rest: f32) {
        self.0.push(Alive { row, slack: window.slack(sum, rest), piece: window.current() as u32 });
    }

    /// Drops the rows from `end` on, which a segment's last quad seems to have.
    pub fn end_at(&mut self, end: u32) {
        self.0.retain(|alive| alive.row < end);
    }

    /// Starts loading the first probes after the `known` ones.
    #[inline(always)]
    pub fn prefetch(&self, sketch: &Sketch<'_>, known: usize) {
        self.0[known..].iter().take(AHEAD).for_each(|alive| sketch.prefetch_row(alive.row));
    }

    /// Puts what a sketch says of each row in place of its peak, and drops the rows that then are not alive.
    #[inline(always)]
    pub fn probe(&mut self, &Sketched { sketch, weight, .. }: &Sketched<'_>, window: &Window) {
        let (all, mut left) = (&mut self.0[..], 0);
        for at in 0..all.len() {
            sketch.prefetch_row(all[(at + AHEAD).min(all.len() - 1)].row);
            let Alive { row, slack, piece } = all[at];
            let shares = window.shares(piece as usize);
            let [peak, own] = [sketch.peak(row), sketch.class(row)].map(|it| shares[usize::from(it)]);
            let slack = slack - weight * if peak > own { peak - own } else { 0.0 };
            all[left.min(at)] = Alive { row, slack, piece };
            left += usize::from(slack >= 0.0);
        }
        self.0.truncate(left);
    }

    pub fn rows(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|alive| alive.row)
    }
}
