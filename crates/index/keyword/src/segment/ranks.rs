//! Puts distinct rows in order without comparing them, which would cost a wrongly guessed branch for most.

use crate::encoding::ones;

/// Up to this many rows are each compared with all the others, in a few SIMD steps.
const FEW: usize = 64;
/// With a row for this many words of bits, going through all the words is quicker than noting which are used.
const WORDS_A_ROW: usize = 4;

/// A set of a segment's rows, empty between calls.
pub(super) struct Ranks {
    /// It stands for every row that is past the segment's.
    end: u32,
    bits: Vec<u64>,
    /// A bit for each word of `bits` that has any.
    used: Vec<u64>,
    /// For each such word, the rows before it.
    before: Vec<u32>,
}

impl Ranks {
    pub fn new(rows: u32) -> Self {
        let words = rows as usize / 64 + 1;
        Self { end: rows, bits: vec![0; words], used: vec![0; words.div_ceil(64)], before: vec![0; words] }
    }

    /// Fills `order` with the places in `rows` of those that the segment has, least row first, and returns how many
    /// those are. `order` has one place more than `rows`.
    #[inline(always)]
    pub fn sort(&mut self, rows: &[u32], order: &mut [u32]) -> usize {
        let (end, bits, before) = (self.end, &mut self.bits[..], &mut self.before[..]);
        if rows.len() <= FEW {
            let mut padded = [u32::MAX; FEW];
            padded[..rows.len()].copy_from_slice(rows);
            let rank = |row: u32| padded.iter().map(|&other| u32::from(other < row)).sum::<u32>() as usize;
            for (place, &row) in (0..).zip(rows) {
                order[rank(row)] = place;
            }
            return rank(end);
        }
        let split = |row: u32| (row.min(end) as usize / 64, 1 << (row.min(end) % 64));
        let (is_sparse, mut count) = (rows.len() * WORDS_A_ROW < bits.len(), 0);
        if is_sparse {
            each_apart(rows, |row| {
                let (word, bit) = split(row);
                bits[word] |= bit;
                self.used[word / 64] |= 1 << (word % 64);
            });
            for (group, used) in self.used.iter_mut().enumerate() {
                for word in ones(std::mem::take(used)).map(|word| 64 * group + word as usize) {
                    before[word] = count;
                    count += bits[word].count_ones();
                }
            }
        } else {
            each_apart(rows, |row| bits[split(row).0] |= split(row).1);
            for (before, bits) in before.iter_mut().zip(&*bits) {
                *before = count;
                count += bits.count_ones();
            }
        }
        for (place, &row) in (0..).zip(rows) {
            let (word, bit) = split(row);
            order[(before[word] + (bits[word] & (bit - 1)).count_ones()) as usize] = place;
        }
        let (last, past) = split(end);
        count -= u32::from(bits[last] & past != 0);
        if is_sparse {
            rows.iter().for_each(|&row| bits[split(row).0] = 0);
        } else {
            bits.fill(0);
        }
        count as usize
    }
}

/// Visits four far parts of `rows` in turn. Neighbours mostly change one word, and each would wait for the last.
#[inline(always)]
fn each_apart(rows: &[u32], mut visit: impl FnMut(u32)) {
    let part = rows.len() / 4;
    for place in 0..part {
        (0..4).for_each(|nth| visit(rows[nth * part + place]));
    }
    rows[4 * part..].iter().for_each(|&row| visit(row));
}
