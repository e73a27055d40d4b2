//! Spreads bytes to the places of a mask's bits, and packs them from there, with AVX2.
//!
//! AVX-512 has an instruction for each. Here, tables give the shuffles that do the same.

use std::arch::x86_64::*;

use zerocopy::transmute;

/// For 16 bits, the shuffle that moves packed bytes to the places of the set bits, and zeroes the others, is the sum of
/// the entry for the `low` byte and that for the `high` one.
#[repr(align(64))]
struct Spreads {
    low: [[u8; 16]; 256],
    high: [[u8; 16]; 256],
}

static SPREADS: Spreads = {
    let mut spreads = Spreads { low: [[0; 16]; 256], high: [[0; 16]; 256] };
    let mut step = 0;
    while step < 256 * 8 {
        let bits: usize = step / 8;
        let place = step % 8;
        let source =
            if bits >> place & 1 == 1 { (bits & ((1 << place) - 1)).count_ones() as u8 } else { 0x80 };
        spreads.low[bits][place] = source;
        spreads.low[bits][8 + place] = bits.count_ones() as u8;
        spreads.high[bits][8 + place] = source;
        step += 1;
    }
    spreads
};

/// For 8 bits, the shuffle that moves the bytes at the places of the set bits to the front.
static PACKS: [[u8; 8]; 256] = {
    let mut packs = [[0; 8]; 256];
    let mut step = 0;
    while step < 256 * 8 {
        let bits: usize = step / 8;
        let place = step % 8;
        if bits >> place & 1 == 1 {
            packs[bits][(bits & ((1 << place) - 1)).count_ones() as usize] = place as u8;
        }
        step += 1;
    }
    packs
};

/// Spreads the first of 32 or more packed cells to the places of the bits that are `kept`.
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(crate) fn spread_half(kept: &[u8; 4], cells: &[u8]) -> __m256i {
    let [a, b, c, d] = *kept;
    let pair = |low: &[u8; 16], high: &[u8; 16]| _mm256_set_m128i(transmute!(*high), transmute!(*low));
    let from = |first: u32| cells[first as usize..].first_chunk().expect("there are 32");
    let shuffle = _mm256_add_epi8(
        pair(&SPREADS.low[usize::from(a)], &SPREADS.low[usize::from(c)]),
        pair(&SPREADS.high[usize::from(b)], &SPREADS.high[usize::from(d)]),
    );
    _mm256_shuffle_epi8(pair(from(0), from(u16::from_le_bytes([a, b]).count_ones())), shuffle)
}

/// The shuffle that moves those of eight bytes whose bits are `kept` to the front.
#[inline]
#[target_feature(enable = "avx2")]
pub(crate) fn packing(kept: u8) -> __m128i {
    _mm_cvtsi64_si128(i64::from_le_bytes(PACKS[usize::from(kept)]))
}

/// Writes the cells whose bits are `kept` to the start of `packed`. It may change the rest of that too.
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(crate) fn pack(kept: u64, cells: &[u8; 64], packed: &mut [u8; 64]) {
    let mut end = 0;
    for (bits, &eight) in kept.to_le_bytes().into_iter().zip(cells.as_chunks::<8>().0) {
        let own = _mm_shuffle_epi8(_mm_cvtsi64_si128(i64::from_le_bytes(eight)), packing(bits));
        packed[end..end + 8].copy_from_slice(&_mm_cvtsi128_si64(own).to_le_bytes());
        end += bits.count_ones() as usize;
    }
}
