//! Testing a column's codes, a piece of its rows at a time.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::prefetch;

/// The rows that are tested together. Their outcomes are the bits of a `u32`.
pub const PIECE_ROWS: usize = 32;
const BLOCK_ROWS: usize = Block::BITS as usize;
/// Up to this many ranges of terms, a pass over the column for each beats a table look-up for each row.
const MOST_RANGE_PASSES: usize = 12;
/// Columns are read from memory, and the processor's own prefetching stops at each page.
const BLOCKS_AHEAD: usize = 32;

#[derive(Clone, Copy)]
pub(crate) enum Column<'a> {
    Narrow(&'a [u8]),
    Wide(&'a [[u8; 2]]),
}

/// The codes that a column must hold.
pub(crate) enum Codes {
    One(CodeRange),
    Ranges(Vec<CodeRange>),
    /// It has room for every code of a narrow column.
    Set(FixedBitSet),
}

/// Codes from `first` to `first + extent`, both included.
#[derive(Clone, Copy)]
pub(crate) struct CodeRange {
    first: u16,
    extent: u16,
}

impl CodeRange {
    /// The places of some terms, of which there is one at least.
    fn of(terms: &Range<usize>) -> Self {
        Self { first: terms.start as u16, extent: (terms.len() - 1) as u16 }
    }

    #[inline]
    fn contains(self, code: u16) -> bool {
        code.wrapping_sub(self.first) <= self.extent
    }
}

impl Column<'_> {
    fn len(self) -> usize {
        match self {
            Self::Narrow(column) => column.len(),
            Self::Wide(column) => column.len(),
        }
    }

    #[inline]
    pub fn code(self, row: usize) -> u16 {
        match self {
            Self::Narrow(column) => column[row].get(),
            Self::Wide(column) => column[row].get(),
        }
    }

    /// Asks for a row, which need not exist.
    #[inline]
    pub fn prefetch(self, row: usize) {
        match self {
            Self::Narrow(column) => prefetch(column.as_ptr().wrapping_add(row)),
            Self::Wide(column) => prefetch(column.as_ptr().wrapping_add(row)),
        }
    }
}

impl Codes {
    /// Takes ranges of terms that are ascending and not empty.
    pub fn new(terms: &[Range<usize>]) -> Self {
        match terms {
            [only] => Self::One(CodeRange::of(only)),
            [.., last] if terms.len() > MOST_RANGE_PASSES => {
                let mut set = FixedBitSet::with_capacity(last.end.max(1 << u8::BITS));
                terms.iter().for_each(|terms| set.insert_range(terms.clone()));
                Self::Set(set)
            }
            _ => Self::Ranges(terms.iter().map(CodeRange::of).collect()),
        }
    }

    #[inline]
    pub fn contains(&self, code: u16) -> bool {
        match self {
            Self::One(range) => range.contains(code),
            Self::Ranges(ranges) => ranges.iter().fold(false, |any, range| any | range.contains(code)),
            Self::Set(set) => set.contains(code.into()),
        }
    }

    /// All the rows that have these codes.
    pub fn sweep(&self, column: Column<'_>) -> FixedBitSet {
        let mut rows = FixedBitSet::with_capacity(column.len());
        match column {
            Column::Narrow(column) => self.sweep_into(column, rows.as_mut_slice()),
            Column::Wide(column) => self.sweep_into(column, rows.as_mut_slice()),
        }
        rows
    }

    fn sweep_into<C: Code>(&self, column: &[C], blocks: &mut [Block]) {
        with_best_instructions(
            #[inline(always)]
            |has_avx2| {
                for (block, codes) in blocks.iter_mut().zip(column.chunks(BLOCK_ROWS)) {
                    prefetch(codes.as_ptr().wrapping_add(BLOCKS_AHEAD * BLOCK_ROWS));
                    let high = self.passing(codes.get(PIECE_ROWS..).unwrap_or_default(), has_avx2);
                    *block = (high as Block) << PIECE_ROWS | self.passing(codes, has_avx2) as Block;
                }
            },
        )
    }

    /// Clears the bits of the rows that have other codes. Each mask is of the piece that begins at its row in `firsts`.
    pub fn sift(&self, column: Column<'_>, firsts: &[u32], masks: &mut [u32]) {
        match column {
            Column::Narrow(column) => self.sift_pieces(column, firsts, masks),
            Column::Wide(column) => self.sift_pieces(column, firsts, masks),
        }
    }

    fn sift_pieces<C: Code>(&self, column: &[C], firsts: &[u32], masks: &mut [u32]) {
        with_best_instructions(
            #[inline(always)]
            |has_avx2| {
                for (&first, mask) in firsts.iter().zip(masks) {
                    *mask &= self.passing(&column[first as usize..], has_avx2);
                }
            },
        )
    }

    /// A bit for each of the first [`PIECE_ROWS`] codes that is one of these.
    #[inline(always)]
    fn passing<C: Code>(&self, codes: &[C], _has_avx2: bool) -> u32 {
        #[cfg(target_arch = "x86_64")]
        if let Some(piece) = codes.first_chunk().filter(|_| _has_avx2) {
            // SAFETY: the processor has AVX2.
            let bits = unsafe {
                match self {
                    Self::One(range) => Some(C::in_range(piece, *range)),
                    Self::Ranges(ranges) => {
                        let mut bits = 0;
                        for &range in ranges {
                            bits |= C::in_range(piece, range);
                        }
                        Some(bits)
                    }
                    Self::Set(set) => C::in_set(piece, set),
                }
            };
            if let Some(bits) = bits {
                return bits;
            }
        }
        codes.iter().take(PIECE_ROWS).rfold(0, |bits, code| bits << 1 | u32::from(self.contains(code.get())))
    }
}

/// Runs code that is marked `#[inline(always)]`, and tells it whether it was compiled for AVX2.
#[inline(always)]
fn with_best_instructions(work: impl FnOnce(bool)) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        return unsafe { x86::run(work) };
    }
    work(false)
}

/// The places of the bytes from `first` to `last`, both included.
pub fn bytes_within(bytes: &[u8], first: u8, last: u8) -> FixedBitSet {
    Codes::One(CodeRange { first: first.into(), extent: (last - first).into() }).sweep(Column::Narrow(bytes))
}

/// A column's entry: one byte or two.
trait Code: Copy {
    fn get(self) -> u16;

    /// # Safety
    /// The processor must have AVX2.
    #[cfg(target_arch = "x86_64")]
    unsafe fn in_range(codes: &[Self; PIECE_ROWS], range: CodeRange) -> u32;

    /// Nothing, if SIMD does not help.
    ///
    /// # Safety
    /// The processor must have AVX2.
    #[cfg(target_arch = "x86_64")]
    unsafe fn in_set(_codes: &[Self; PIECE_ROWS], _set: &FixedBitSet) -> Option<u32> {
        None
    }
}

impl Code for u8 {
    fn get(self) -> u16 {
        self.into()
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    unsafe fn in_range(codes: &[Self; 32], range: CodeRange) -> u32 {
        // SAFETY: the caller vouches for AVX2.
        unsafe { x86::narrow(codes, range) }
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    unsafe fn in_set(codes: &[Self; 32], set: &FixedBitSet) -> Option<u32> {
        // SAFETY: the caller vouches for AVX2.
        Some(unsafe { x86::narrow_in_set(codes, set.as_slice().first_chunk()?) })
    }
}

impl Code for [u8; 2] {
    fn get(self) -> u16 {
        u16::from_le_bytes(self)
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    unsafe fn in_range(codes: &[Self; 32], range: CodeRange) -> u32 {
        // SAFETY: the caller vouches for AVX2.
        unsafe { x86::wide(codes, range) }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::{Block, CodeRange};

    #[target_feature(enable = "avx2")]
    pub fn run(work: impl FnOnce(bool)) {
        work(true)
    }

    /// A code's upper five bits choose a byte of the set, and its lower three a bit of that.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn narrow_in_set(codes: &[u8; 32], set: &[Block; 4]) -> u32 {
        let (codes, [low, high]): (__m256i, [__m128i; 2]) = (transmute!(*codes), transmute!(*set));
        let places = _mm256_and_si256(_mm256_srli_epi16::<3>(codes), _mm256_set1_epi8(15));
        let low = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(low), places);
        let high = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(high), places);
        let powers = _mm256_set1_epi64x(i64::from_le_bytes([1, 2, 4, 8, 16, 32, 64, 128]));
        let bits = _mm256_shuffle_epi8(powers, _mm256_and_si256(codes, _mm256_set1_epi8(7)));
        let own = _mm256_and_si256(_mm256_blendv_epi8(low, high, codes), bits);
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(own, bits)) as u32
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn narrow(codes: &[u8; 32], range: CodeRange) -> u32 {
        let offsets = _mm256_sub_epi8(transmute!(*codes), _mm256_set1_epi8(range.first as i8));
        let clamped = _mm256_min_epu8(offsets, _mm256_set1_epi8(range.extent as i8));
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(offsets, clamped)) as u32
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn wide(codes: &[[u8; 2]; 32], range: CodeRange) -> u32 {
        let test = |codes: __m256i| {
            let offsets = _mm256_sub_epi16(codes, _mm256_set1_epi16(range.first as i16));
            _mm256_cmpeq_epi16(offsets, _mm256_min_epu16(offsets, _mm256_set1_epi16(range.extent as i16)))
        };
        let [low, high]: [__m256i; 2] = transmute!(*codes);
        // Packing interleaves the registers' halves, and the permutation puts them back in order.
        let packed = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(test(low), test(high)));
        _mm256_movemask_epi8(packed) as u32
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn simd_agrees_with_the_plain_test(bytes: [[u8; 2]; PIECE_ROWS], ends in prop::collection::btree_set(0_usize..256, 2..60)) {
            let ends = Vec::from_iter(ends);
            let codes = Codes::new(&Vec::from_iter(ends.as_chunks().0.iter().map(|&[start, end]| start..end)));
            let wide = bytes.map(|[low, high]| [low, high / 200]);
            with_best_instructions(|has_avx2| {
                assert_eq!(codes.passing(bytes.as_flattened(), has_avx2), codes.passing(bytes.as_flattened(), false));
                assert_eq!(codes.passing(&wide, has_avx2), codes.passing(&wide, false));
            });
        }
    }
}
