//! Testing a whole column against ranges of codes, a block of rows at a time.

use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};

const BLOCK_ROWS: usize = Block::BITS as usize;

/// Codes from `first` to `first + extent`, both included.
#[derive(Clone, Copy)]
pub(crate) struct CodeRange {
    pub first: u16,
    pub extent: u16,
}

impl CodeRange {
    /// The places of some terms, of which there is one at least.
    pub fn of(terms: &Range<usize>) -> Self {
        Self { first: terms.start as u16, extent: (terms.len() - 1) as u16 }
    }

    #[inline]
    pub fn contains(self, code: u16) -> bool {
        code.wrapping_sub(self.first) <= self.extent
    }
}

/// A column's entry: one byte or two.
pub(crate) trait Code: Copy {
    fn get(self) -> u16;

    /// # Safety
    /// The processor must have AVX2.
    #[cfg(target_arch = "x86_64")]
    unsafe fn in_range(codes: &[Self; 32], range: CodeRange) -> u32;
}

/// Marks the rows whose codes pass a test.
#[inline(always)]
pub(crate) fn mark_where<C: Code>(blocks: &mut [Block], column: &[C], passes: impl Fn(u16) -> bool) {
    for (block, codes) in blocks.iter_mut().zip(column.chunks(BLOCK_ROWS)) {
        *block = codes.iter().rfold(0, |bits, code| bits << 1 | Block::from(passes(code.get())));
    }
}

/// Marks the rows whose codes lie in any of these ranges.
#[inline]
pub(crate) fn mark_ranges<C: Code>(blocks: &mut [Block], column: &[C], ranges: &[CodeRange]) {
    let done = 0;
    #[cfg(target_arch = "x86_64")]
    let done = match is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        true => unsafe { x86::mark(blocks, column, ranges) },
        false => done,
    };
    let passes = |code| ranges.iter().any(|range| range.contains(code));
    mark_where(&mut blocks[done..], &column[done * BLOCK_ROWS..], passes);
}

/// The places of the bytes from `first` to `last`, both included.
pub fn bytes_within(bytes: &[u8], first: u8, last: u8) -> FixedBitSet {
    let mut places = FixedBitSet::with_capacity(bytes.len());
    mark_ranges(
        places.as_mut_slice(),
        bytes,
        &[CodeRange { first: first.into(), extent: (last - first).into() }],
    );
    places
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

    use super::{Block, Code, CodeRange};

    /// Columns are read from memory, and the processor's own prefetching stops at each page.
    const BLOCKS_AHEAD: usize = 32;

    /// Does the whole blocks, and returns their number.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn mark<C: Code>(blocks: &mut [Block], column: &[C], ranges: &[CodeRange]) -> usize {
        let whole = column.as_chunks::<32>().0.as_chunks::<2>().0;
        for (block, halves) in blocks.iter_mut().zip(whole) {
            if whole.len() > BLOCKS_AHEAD {
                tidemark_segment::prefetch(std::ptr::from_ref(halves).wrapping_add(BLOCKS_AHEAD));
            }
            let mut passed = 0;
            for &range in ranges {
                // SAFETY: this function has AVX2.
                let (low, high) = unsafe { (C::in_range(&halves[0], range), C::in_range(&halves[1], range)) };
                passed |= (high as Block) << 32 | low as Block;
            }
            *block = passed;
        }
        whole.len()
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
