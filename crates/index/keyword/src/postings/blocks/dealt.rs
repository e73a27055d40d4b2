//! Unpacks a full block into four hands of 32 rows, as if they were dealt out like cards.
//!
//! That is the order of the block's own four streams of gaps. Most of the sums then go from one register to the next and
//! not along one, so it takes half the steps of unpacking the rows in order.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::BLOCK;

/// Sixteen gaps of each stream must lie within two registers.
pub(super) const MAX_WIDTH: u8 = 15;

/// Where sixteen gaps of the first stream are: four bytes that cover each, and its first bit in them.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Places {
    bytes: [u8; 64],
    shifts: [u32; 16],
}

/// By width, and by half of the block.
static PLACES: [[Places; 2]; MAX_WIDTH as usize + 1] = {
    let (mut all, mut entry) = ([[Places { bytes: [0; 64], shifts: [0; 16] }; 2]; MAX_WIDTH as usize + 1], 0);
    while entry < all.len() * 2 * 64 {
        let (width, half, at) = (entry / 128, entry / 64 % 2, entry % 64);
        let bit = 16 * half * width % 32 + at / 4 * width;
        let byte = bit / 8 + at % 4;
        all[width][half].bytes[at] = (byte / 4 * 16 + byte % 4) as u8;
        all[width][half].shifts[at / 4] = bit as u32 % 8;
        entry += 1;
    }
    all
};

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512vbmi")
}

/// Leaves the row of posting `4 * turn + hand` at `32 * hand + turn`. `packed` runs on for 128 bytes past the block's middle.
#[target_feature(enable = "avx512bw,avx512vbmi")]
#[inline]
pub(super) fn unpack(previous: u32, packed: &[u8], width: u8, rows: &mut [u32; BLOCK]) {
    let (mask, zero) = (_mm512_set1_epi32((1 << width) - 1), _mm512_setzero_si512());
    let mut before = _mm512_set1_epi32(previous as i32);
    for (half, places) in PLACES[usize::from(width)].iter().enumerate() {
        let words: &[u8; 128] =
            packed[half * usize::from(width) / 2 * 16..].first_chunk().expect("it runs on");
        let [low, high]: [__m512i; 2] = transmute!(*words);
        let gaps = |hand: i8| {
            let bytes = _mm512_add_epi8(transmute!(places.bytes), _mm512_set1_epi8(4 * hand));
            let covering = _mm512_permutex2var_epi8(low, bytes, high);
            _mm512_and_si512(_mm512_srlv_epi32(covering, transmute!(places.shifts)), mask)
        };
        let gaps = [gaps(0), gaps(1), gaps(2), gaps(3)];
        let mut sums =
            _mm512_add_epi32(_mm512_add_epi32(gaps[0], gaps[1]), _mm512_add_epi32(gaps[2], gaps[3]));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
        let mut own = _mm512_add_epi32(sums, before);
        before = _mm512_permutexvar_epi32(_mm512_set1_epi32(15), own);
        for hand in (0..4).rev() {
            rows.as_chunks_mut::<16>().0[2 * hand + half] = transmute!(own);
            own = _mm512_sub_epi32(own, gaps[hand]);
        }
    }
}

#[cfg(test)]
mod tests {
    use bitpacking::{BitPacker, BitPacker4x};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn blocks_of_every_width_are_dealt_as_they_were_packed() {
        if !is_supported() {
            return eprintln!("skipped: this processor lacks AVX-512 VBMI");
        }
        let random = &mut StdRng::seed_from_u64(1);
        for width in (0..=MAX_WIDTH).cycle().take(500) {
            let mut row = 7;
            let rows: [u32; BLOCK] = std::array::from_fn(|_| {
                row += random.random_range(0..1 << width);
                row
            });
            let (mut packed, mut dealt) = (vec![u8::MAX; 8 * usize::from(width) + 128], [0; BLOCK]);
            BitPacker4x::new().compress_sorted(7, &rows, &mut packed, width);
            // SAFETY: the feature is present.
            unsafe { unpack(7, &packed, width, &mut dealt) };
            assert_eq!(dealt, std::array::from_fn(|at| rows[at % 32 * 4 + at / 32]), "width {width}");
        }
    }
}
