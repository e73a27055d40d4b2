//! The rows of a window that are alive, and the probes that drop them.

use super::{plan::Sketched, window::Window};
use crate::postings::{FOUND_AT_ONCE, Found, Sketch};

/// How many probes are on their way from memory. A processor drops most prefetches of a longer burst.
const AHEAD: usize = 24;

#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
struct Chance {
    /// How far above the threshold a row could still end.
    slack: f32,
    /// The place of its piece in the window.
    piece: u32,
}

/// The arrays run on past the `count`.
#[derive(Default)]
pub(super) struct Survivors {
    count: usize,
    rows: Vec<u32>,
    chances: Vec<Chance>,
    /// Their cells in the sketch that is being probed.
    cells: Vec<Found>,
}

impl Survivors {
    pub fn clear(&mut self) {
        self.count = 0;
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.rows) + size_of_val(&*self.chances) + size_of_val(&*self.cells)
    }

    /// Adds a row of the window's current piece, whose unswept sketches may add the `rest`.
    #[inline(always)]
    pub fn push(&mut self, window: &Window, row: u32, sum: u8, rest: f32) {
        if self.rows.len() <= self.count + FOUND_AT_ONCE {
            self.widen();
        }
        self.rows[self.count] = row;
        self.chances[self.count] = Chance { slack: window.slack(sum, rest), piece: window.current() as u32 };
        self.count += 1;
    }

    #[cold]
    fn widen(&mut self) {
        let room = (2 * self.rows.len()).max(256);
        self.rows.resize(room, 0);
        self.chances.resize(room, Chance::default());
        self.cells.resize(room + AHEAD, Found::default());
    }

    /// Drops the rows from `end` on, which a segment's last quad seems to have.
    pub fn end_at(&mut self, end: u32) {
        // Rows come piece by piece, so only the last piece's need a look.
        let last = self.count.checked_sub(1).map(|at| self.chances[at].piece);
        let kept = self.chances[..self.count].partition_point(|own| Some(own.piece) < last);
        for at in kept..std::mem::replace(&mut self.count, kept) {
            (self.rows[self.count], self.chances[self.count]) = (self.rows[at], self.chances[at]);
            self.count += usize::from(self.rows[at] < end);
        }
    }

    /// Starts loading the first probes after the `known` ones.
    #[inline(always)]
    pub fn prefetch(&self, sketch: &Sketch<'_>, known: usize) {
        self.rows[known..self.count].iter().take(AHEAD).for_each(|&row| sketch.prefetch_row(row));
    }

    /// Puts what a sketch says of each row in place of its peak, and drops the rows that then are not alive.
    #[inline(always)]
    pub fn probe(&mut self, &Sketched { sketch, weight, .. }: &Sketched<'_>, window: &Window) {
        let (count, mut left) = (self.count, 0);
        let cells = &mut self.cells[..count + AHEAD];
        for (cells, rows) in
            cells.as_chunks_mut().0[..count.div_ceil(FOUND_AT_ONCE)].iter_mut().zip(self.rows.as_chunks().0)
        {
            *cells = sketch.find(rows);
        }
        let last = cells[count - 1];
        cells[count..][..AHEAD].fill(last);
        let (rows, chances) = (&mut self.rows[..count], &mut self.chances[..count]);
        for at in 0..count {
            sketch.prefetch_found(cells[at + AHEAD]);
            let (row, Chance { slack, piece }) = (rows[at], chances[at]);
            let shares = window.shares(piece as usize);
            let [peak, own] = [sketch.peak(row), sketch.class(cells[at])].map(|it| shares[usize::from(it)]);
            let slack = slack - weight * if peak > own { peak - own } else { 0.0 };
            (rows[left.min(at)], chances[left.min(at)]) = (row, Chance { slack, piece });
            left += usize::from(slack >= 0.0);
        }
        self.count = left;
    }

    pub fn rows(&self) -> &[u32] {
        &self.rows[..self.count]
    }
}
