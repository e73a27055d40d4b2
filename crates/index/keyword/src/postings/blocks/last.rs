//! Unpacks a list's last block, whose gaps lie end to end, sixteen at a time.
//!
//! Most lists have no other, and in a long one it has the longest texts, where most candidates are.

use std::{arch::x86_64::*, array};

use zerocopy::transmute;

use super::{BLOCK, PLAIN_WIDTH};

/// A gap must lie within four bytes, wherever it starts in the first.
const MAX_WIDTH: u8 = 25;

/// `packed` must run on for 64 bytes from each sixteenth gap.
#[inline(always)]
pub(super) fn suits(packed: &[u8], width: u8, count: usize) -> bool {
    (width <= MAX_WIDTH || width == PLAIN_WIDTH)
        && packed.len() >= count * usize::from(width) / 8 + 64
        && super::dealt::is_supported()
}

/// Writes at least `count` rows, and then `u32::MAX` to the next multiple of 16.
#[target_feature(enable = "avx512bw,avx512vbmi")]
#[inline]
pub(super) fn unpack(previous: u32, packed: &[u8], width: u8, count: usize, rows: &mut [u32; BLOCK]) {
    let splat = |value: u32| _mm512_set1_epi32(value as i32);
    let lanes: __m512i = transmute!(array::from_fn::<u32, 16, _>(|lane| lane as u32));
    let bits = _mm512_mullo_epi16(lanes, splat(width.into()));
    let first_bytes = _mm512_mullo_epi32(_mm512_srli_epi32::<3>(bits), splat(0x0101_0101));
    let (bytes, shifts) =
        (_mm512_add_epi32(first_bytes, splat(0x0302_0100)), _mm512_and_si512(bits, splat(7)));
    let (mask, zero) = (splat(((1_u64 << width) - 1) as u32), _mm512_setzero_si512());
    let mut before = splat(previous);
    for (group, rows) in rows.as_chunks_mut::<16>().0.iter_mut().enumerate().take(count.div_ceil(16)) {
        let own: &[u8; 64] = packed[2 * group * usize::from(width)..].first_chunk().expect("it runs on");
        let mut sums = transmute!(*own);
        if width != PLAIN_WIDTH {
            sums = _mm512_and_si512(_mm512_srlv_epi32(_mm512_permutexvar_epi8(bytes, sums), shifts), mask);
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
            let total = _mm512_permutexvar_epi32(splat(15), sums);
            sums = _mm512_add_epi32(sums, before);
            before = _mm512_add_epi32(before, total);
        }
        let are_past = _mm512_cmpge_epu32_mask(lanes, splat((count - 16 * group) as u32));
        *rows = transmute!(_mm512_mask_mov_epi32(sums, are_past, splat(u32::MAX)));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::{
        super::{read_short_block, write_short_block},
        *,
    };

    #[test]
    fn blocks_of_every_width_and_length_unpack_as_they_do_one_by_one() {
        if !super::super::dealt::is_supported() {
            return eprintln!("skipped: this processor lacks AVX-512 VBMI");
        }
        let random = &mut StdRng::seed_from_u64(1);
        for (count, width) in (1..BLOCK).flat_map(|count| (0..=MAX_WIDTH).map(move |width| (count, width))) {
            let mut row = 7;
            let mut next = || {
                row += random.random_range(0..1 << width);
                row
            };
            let rows = Vec::from_iter((0..count).map(|_| next()));
            let (mut gaps, plain) = (Vec::new(), rows.iter().flat_map(|row: &u32| row.to_le_bytes()));
            write_short_block(7, &rows, &mut gaps);
            for mut packed in [gaps, [PLAIN_WIDTH].into_iter().chain(plain).collect()] {
                packed.extend([u8::MAX; 64]);
                let (width, packed, [mut own, mut expected]) =
                    (packed[0], &packed[1..], [[u32::MAX; BLOCK]; 2]);
                assert!(suits(packed, width, count));
                // SAFETY: the feature is present.
                unsafe { unpack(7, packed, width, count, &mut own) };
                read_short_block(7, packed, width, count, |at, row| expected[at] = row);
                assert_eq!((own, &own[..count]), (expected, &rows[..]), "{count} of width {width}");
            }
        }
    }
}
