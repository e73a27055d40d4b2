//! The rows of a common word: a bit for each row of the segment, and a running count every 128 bits.

use std::{hint::select_unpredictable, ops::Range};

use zerocopy::{
    IntoBytes,
    little_endian::{U32, U64},
};

use crate::encoding::{Reader, ones};

#[derive(Clone, Copy)]
pub(crate) struct Bitmap<'a> {
    /// An even number of them.
    pub words: &'a [U64],
    /// The bits set before each pair of words.
    pub ranks: &'a [U32],
}

impl<'a> Bitmap<'a> {
    #[inline(always)]
    pub(super) fn write(rows: &[u32], segment_rows: u32, out: &mut Vec<u8>) {
        let (start, pairs) = (out.len(), segment_rows.div_ceil(128) as usize);
        out.resize(start + pairs * 20, 0);
        let (bits, ranks) = out[start..].split_at_mut(pairs * 16);
        let (words, mut last, mut word) = (bits.as_chunks_mut().0, 0, 0_u64);
        for &row in rows {
            word = select_unpredictable(row / 64 == last, word, 0) | 1 << (row % 64);
            (words[row as usize / 64], last) = (word.to_le_bytes(), row / 64);
        }
        let mut before = 0u32;
        for (pair, rank) in bits.as_chunks().0.iter().zip(ranks.as_chunks_mut().0) {
            *rank = before.to_le_bytes();
            before += u128::from_le_bytes(*pair).count_ones();
        }
    }

    #[inline]
    pub(super) fn read(reader: &mut Reader<'a>, segment_rows: u32) -> Self {
        let pairs = segment_rows.div_ceil(128) as usize;
        Self { words: reader.array(2 * pairs), ranks: reader.array(pairs) }
    }

    #[inline(always)]
    pub fn contains(&self, row: u32) -> bool {
        self.words[row as usize / 64].get() >> (row % 64) & 1 == 1
    }

    /// How many of the list's rows come before `row`.
    #[inline(always)]
    pub fn rank(&self, row: u32) -> usize {
        let word = row as usize / 64;
        let in_even_word = self.words[word & !1].get().count_ones() * (word as u32 & 1);
        let in_own_word = (self.words[word].get() & ((1 << (row % 64)) - 1)).count_ones();
        (self.ranks[word / 2].get() + in_even_word + in_own_word) as usize
    }

    /// The bytes that [`Self::rank`] reads.
    #[inline(always)]
    pub(super) fn read_by_rank(&self, row: u32) -> [&'a [u8]; 2] {
        let pair = row as usize / 128;
        [self.words[2 * pair..2 * pair + 2].as_bytes(), self.ranks[pair].as_bytes()]
    }

    /// The words and the ranks of some rows, which start and end at multiples of 128.
    #[inline(always)]
    pub(super) fn part(&self, rows: Range<u32>) -> Self {
        let pairs = rows.start as usize / 128..self.ranks.len().min(rows.end as usize / 128);
        Self { words: &self.words[2 * pairs.start..2 * pairs.end], ranks: &self.ranks[pairs] }
    }

    /// The row of a posting, which is among these. They start and end at multiples of 128.
    #[inline(always)]
    pub fn row_of(&self, posting: usize, among: Range<u32>) -> u32 {
        let (Self { words, ranks }, posting) = (self.part(among.clone()), posting as u32);
        let pair = ranks[1..].iter().filter(|rank| rank.get() <= posting).count();
        let (mut bits, mut before) = (words[2 * pair].get(), posting - ranks[pair].get());
        let (mut row, mut later) = (among.start + 128 * pair as u32, words[2 * pair + 1].get());
        // Each step keeps the half that has it.
        for width in [64, 32, 16, 8, 4, 2, 1] {
            let low = (bits & u64::MAX >> (64 - width)).count_ones();
            (bits, before, row) = select_unpredictable(
                before >= low,
                (later, before.wrapping_sub(low), row + width),
                (bits, before, row),
            );
            later = bits >> (width / 2);
        }
        row
    }

    /// How many of the list's rows are among these bits.
    pub(super) fn count_in(&self, bits: &[usize]) -> u32 {
        #[inline(always)]
        fn count(words: &[U64], bits: &[usize]) -> u32 {
            words.iter().zip(bits).map(|(word, bits)| (word.get() as usize & bits).count_ones()).sum()
        }
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            #[target_feature(enable = "avx2")]
            fn count_with_avx2(words: &[U64], bits: &[usize]) -> u32 {
                count(words, bits)
            }
            // SAFETY: the feature is present.
            return unsafe { count_with_avx2(self.words, bits) };
        }
        count(self.words, bits)
    }

    /// Fills the start of `rows` with the list's, each plus `base`. It writes up to eight more.
    #[inline(always)]
    pub(super) fn unpack_all(&self, base: u32, rows: &mut [u32]) {
        let mut count = 0;
        for (first, word) in (base..).step_by(64).zip(self.words) {
            let (mut bits, mut next) = (word.get(), count);
            count += bits.count_ones() as usize;
            // Eight at a time, so that for all but the commonest words the number of steps is always one.
            loop {
                for row in &mut rows[next..next + 8] {
                    *row = first + bits.trailing_zeros();
                    bits &= bits.wrapping_sub(1);
                }
                next += 8;
                if bits == 0 {
                    break;
                }
            }
        }
    }

    /// Visits each posting and its row within a range of words that is not empty.
    #[inline(always)]
    pub fn for_each(&self, words: Range<usize>, mut visit: impl FnMut(usize, u32)) {
        let mut first_row = words.start as u32 * 64;
        let mut posting = self.rank(first_row);
        for word in &self.words[words] {
            for bit in ones(word.get()) {
                visit(posting, first_row + bit);
                posting += 1;
            }
            first_row += 64;
        }
    }
}
