//! Unpacks a full block with AVX-512, sixteen rows at a time. It gives the rows that `BitPacker4x` does.
//!
//! A block's gaps lie in four interleaved streams of 32-bit words: gap `4 * j + lane` starts at bit `j * width` of
//! its lane's stream.

use std::arch::x86_64::*;

use super::BLOCK;

/// Four gaps of each stream must fit four of its words, wherever they start in the first.
pub(super) const MAX_WIDTH: u8 = 24;

/// `packed` runs on for 64 bytes past the block.
#[target_feature(enable = "avx512f")]
#[inline]
pub(super) fn unpack(previous: u32, packed: &[u8], width: u8, rows: &mut [u32; BLOCK]) {
    let width = usize::from(width);
    let packed = &packed[..16 * width + 64];
    let lanes = _mm512_setr_epi32(0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3);
    let gaps_before = _mm512_setr_epi32(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3);
    let offsets = _mm512_mullo_epi32(gaps_before, _mm512_set1_epi32(width as i32));
    let (mask, zero) = (_mm512_set1_epi32((1 << width) - 1), _mm512_setzero_si512());
    let mut before = _mm512_set1_epi32(previous as i32);
    for (group, rows) in rows.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        let first_bit = 4 * group * width;
        // SAFETY: `first_bit / 32` is at most `width`, so the 64 bytes are within `packed`.
        let words = unsafe { _mm512_loadu_si512(packed.as_ptr().add(first_bit / 32 * 16).cast()) };
        let bits = _mm512_add_epi32(offsets, _mm512_set1_epi32((first_bit % 32) as i32));
        let places = _mm512_or_si512(_mm512_slli_epi32::<2>(_mm512_srli_epi32::<5>(bits)), lanes);
        let shifts = _mm512_and_si512(bits, _mm512_set1_epi32(31));
        let low = _mm512_srlv_epi32(_mm512_permutexvar_epi32(places, words), shifts);
        let next = _mm512_permutexvar_epi32(places, _mm512_alignr_epi32::<4>(zero, words));
        let high = _mm512_sllv_epi32(next, _mm512_sub_epi32(_mm512_set1_epi32(32), shifts));
        let mut sums = _mm512_and_si512(_mm512_or_si512(low, high), mask);
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
        // SAFETY: the store covers exactly the array.
        unsafe { _mm512_storeu_si512(rows.as_mut_ptr().cast(), _mm512_add_epi32(sums, before)) };
        before = _mm512_add_epi32(before, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
    }
}

#[cfg(test)]
mod tests {
    use bitpacking::{BitPacker, BitPacker4x};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn blocks_of_every_width_unpack_as_they_were_packed() {
        if !is_x86_feature_detected!("avx512f") {
            return eprintln!("skipped: this processor lacks AVX-512");
        }
        let random = &mut StdRng::seed_from_u64(1);
        for width in (0..=MAX_WIDTH).cycle().take(500) {
            let (previous, mut row) = (7, 7);
            let rows: [u32; BLOCK] = std::array::from_fn(|_| {
                row += random.random_range(0..1 << width);
                row
            });
            let (mut packed, mut unpacked) = (vec![u8::MAX; 16 * usize::from(width) + 64], [0; BLOCK]);
            BitPacker4x::new().compress_sorted(previous, &rows, &mut packed, width);
            // SAFETY: the feature is present.
            unsafe { unpack(previous, &packed, width, &mut unpacked) };
            assert_eq!(unpacked, rows, "width {width}");
        }
    }
}
