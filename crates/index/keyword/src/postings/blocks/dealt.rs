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

/// A full block whose gaps are narrow enough.
#[derive(Clone, Copy)]
pub(crate) struct Dealable<'a> {
    previous: u32,
    width: u8,
    /// It runs on past the block.
    packed: &'a [u8; 256],
}

impl<'a> Dealable<'a> {
    #[inline(always)]
    pub(super) fn new(previous: u32, packed: &'a [u8], width: u8) -> Option<Self> {
        (width <= MAX_WIDTH).then_some(Self { previous, width, packed: packed.first_chunk()? })
    }

    /// By half of the block, the rows of each hand.
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    #[inline]
    fn hands(self) -> [[__m512i; 4]; 2] {
        let width = usize::from(self.width & MAX_WIDTH);
        let (mask, zero) = (_mm512_set1_epi32((1 << width) - 1), _mm512_setzero_si512());
        let (mut before, mut halves) = (_mm512_set1_epi32(self.previous as i32), [[zero; 4]; 2]);
        for (half, (places, hands)) in PLACES[width].iter().zip(&mut halves).enumerate() {
            let words: &[u8; 128] = self.packed[half * width / 2 * 16..].first_chunk().expect("it runs on");
            let [low, high]: [__m512i; 2] = transmute!(*words);
            let gaps = |hand: i8| {
                let bytes = _mm512_add_epi8(transmute!(places.bytes), _mm512_set1_epi8(4 * hand));
                let covering = _mm512_permutex2var_epi8(low, bytes, high);
                _mm512_and_si512(_mm512_srlv_epi32(covering, transmute!(places.shifts)), mask)
            };
            let gaps = [gaps(0), gaps(1), gaps(2), gaps(3)];
            let late = _mm512_add_epi32(gaps[2], gaps[3]);
            let mut sums = _mm512_add_epi32(_mm512_add_epi32(gaps[0], gaps[1]), late);
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
            let last = _mm512_add_epi32(sums, before);
            before = _mm512_permutexvar_epi32(_mm512_set1_epi32(15), last);
            let second = _mm512_sub_epi32(last, late);
            *hands = [_mm512_sub_epi32(second, gaps[1]), second, _mm512_sub_epi32(last, gaps[3]), last];
        }
        halves
    }
}

/// Leaves the row of posting `4 * turn + hand` at `32 * hand + turn`.
#[target_feature(enable = "avx512bw,avx512vbmi")]
#[inline]
pub(super) fn unpack(block: Dealable<'_>, rows: &mut [u32; BLOCK]) {
    let [[a, b, c, d], [e, f, g, h]] = block.hands();
    *rows = transmute!([a, e, b, f, c, g, d, h]);
}

/// Deals the rows out, and then gathers them in the order of their postings.
#[target_feature(enable = "avx512bw,avx512vbmi")]
#[inline]
pub(crate) fn unpack_in_order(block: Dealable<'_>, rows: &mut [u32; BLOCK]) {
    let early = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let late = _mm512_add_epi32(early, _mm512_set1_epi32(8));
    let zip = |a, b| [_mm512_permutex2var_epi32(a, early, b), _mm512_permutex2var_epi32(a, late, b)];
    for (&[a, b, c, d], rows) in block.hands().iter().zip(rows.as_chunks_mut::<64>().0) {
        let (even, odd) = (zip(a, c), zip(b, d));
        *rows = transmute!([zip(even[0], odd[0]), zip(even[1], odd[1])]);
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
            let (mut packed, mut dealt) = (vec![u8::MAX; 256], [0; BLOCK]);
            BitPacker4x::new().compress_sorted(7, &rows, &mut packed, width);
            let (block, mut in_order) = (Dealable::new(7, &packed, width).unwrap(), [0; BLOCK]);
            // SAFETY: the feature is present.
            unsafe { (unpack(block, &mut dealt), unpack_in_order(block, &mut in_order)) };
            assert_eq!(in_order, rows, "width {width}");
            assert_eq!(dealt, std::array::from_fn(|at| rows[at % 32 * 4 + at / 32]), "width {width}");
        }
    }
}
