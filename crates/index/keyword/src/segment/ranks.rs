//! Puts distinct rows in order without comparing them, which would cost a wrongly guessed branch for most.

use crate::encoding::ones;

/// Up to this many rows are each compared with all the others, in a few SIMD steps.
const FEW: usize = 16;

/// A set of a segment's rows, empty between calls.
pub(super) struct Ranks {
    bits: Vec<u64>,
    /// A bit for each word of `bits` that has any.
    used: Vec<u64>,
    /// For each such word, the rows before it.
    before: Vec<u32>,
}

impl Ranks {
    pub fn new(rows: u32) -> Self {
        let words = rows.div_ceil(64) as usize;
        Self { bits: vec![0; words], used: vec![0; words.div_ceil(64)], before: vec![0; words] }
    }

    /// Visits each row's place in `rows`, with the number of rows that are less.
    #[inline(always)]
    pub fn each(&mut self, rows: &[u32], mut visit: impl FnMut(usize, usize)) {
        if rows.len() <= FEW {
            let padded: [u32; FEW] =
                std::array::from_fn(|place| rows.get(place).copied().unwrap_or(u32::MAX));
            for (place, &row) in rows.iter().enumerate() {
                visit(place, padded.iter().map(|&other| u32::from(other < row)).sum::<u32>() as usize);
            }
            return;
        }
        for &row in rows {
            self.bits[row as usize / 64] |= 1 << (row % 64);
            self.used[row as usize / 4096] |= 1 << (row / 64 % 64);
        }
        let mut count = 0;
        for (group, used) in self.used.iter_mut().enumerate() {
            for word in ones(std::mem::take(used)).map(|word| 64 * group + word as usize) {
                self.before[word] = count;
                count += self.bits[word].count_ones();
            }
        }
        for (place, &row) in rows.iter().enumerate() {
            let word = row as usize / 64;
            visit(
                place,
                (self.before[word] + (self.bits[word] & ((1 << (row % 64)) - 1)).count_ones()) as usize,
            );
        }
        rows.iter().for_each(|&row| self.bits[row as usize / 64] = 0);
    }
}
