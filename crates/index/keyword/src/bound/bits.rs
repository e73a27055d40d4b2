//! The inner loops over sets of rows as bits.
//!
//! They take no branch that depends on a single row, and those marked for inlining belong inside [`wide`].

use std::hint::black_box;

use fixedbitset::Block;
use zerocopy::{FromBytes, IntoBytes, little_endian::U32};

use super::scope::Scope;
use crate::{
    encoding::prefetch,
    postings::{BLOCK, Bitmap, Blocks},
    wide::wide,
};

/// Bitmaps are combined this many words at a time, in registers.
const STRIDE: usize = 32;
const STRIDES_AHEAD: usize = 16;
/// How many blocks ahead a sparse list is asked for.
pub(super) const BLOCKS_AHEAD: usize = 8;

#[inline(always)]
pub(super) fn has(bits: &[Block], row: u32) -> bool {
    bits[row as usize / 64] >> (row % 64) & 1 == 1
}

#[inline(always)]
pub(super) fn insert(bits: &mut [Block], row: u32) {
    bits[row as usize / 64] |= 1 << (row % 64);
}

#[inline(always)]
pub(super) fn blocks_within(blocks: &Blocks<'_>, scope: Scope<'_>) -> impl Iterator<Item = usize> {
    let first_row = |block: usize| block.checked_sub(1).map_or(0, |before| blocks.last_row(before));
    (0..blocks.blocks()).filter(move |&block| scope.touches(first_row(block), blocks.last_row(block)))
}

/// Starts loading what [`scatter`] reads first.
#[inline(always)]
pub(super) fn prefetch_start(blocks: &Blocks<'_>, scope: Scope<'_>) {
    blocks_within(blocks, scope).take(BLOCKS_AHEAD).for_each(|block| blocks.prefetch_block(block));
}

/// Sets the bits of a sparse list's rows, at least within the scope.
#[inline(always)]
pub(super) fn scatter(blocks: &Blocks<'_>, scope: Scope<'_>, bits: &mut [Block]) {
    let mut rows = [0; BLOCK];
    let mut ahead = blocks_within(blocks, scope).skip(BLOCKS_AHEAD);
    for block in blocks_within(blocks, scope) {
        ahead.next().inspect(|&block| blocks.prefetch_block(block));
        let count = if blocks.deal(block, &mut rows) { BLOCK } else { blocks.unpack(block, &mut rows) };
        insert_all(bits, &rows, count);
    }
}

/// Sets the bits of a block's first rows. Their places and masks are worked out in vectors, which leaves three steps for each.
#[inline(always)]
fn insert_all(bits: &mut [Block], rows: &[u32; BLOCK], count: usize) {
    const STEP: usize = 16;
    let halves = <[U32]>::mut_from_bytes(bits.as_mut_bytes()).expect("a word is two halves");
    let last = u32::try_from(halves.len().checked_sub(1).expect("a list has rows")).unwrap_or(u32::MAX);
    let (mut places, mut masks) = ([0; BLOCK], [0; BLOCK]);
    for at in 0..BLOCK {
        places[at] = (rows[at] / 32).min(last);
        masks[at] = u32::from((at as u32) < count as u32) << (rows[at] % 32);
    }
    // The compiler would otherwise keep them in vectors, and take each out.
    let (places, masks) = black_box((&places, &masks));
    let steps = places.as_chunks::<STEP>().0.iter().zip(masks.as_chunks::<STEP>().0);
    for (places, masks) in steps.take(count.div_ceil(STEP)) {
        for at in 0..STEP {
            // SAFETY: no place is past the last.
            unsafe { *halves.get_unchecked_mut(places[at] as usize) |= masks[at] };
        }
    }
}

/// Has `step` change `bits`, a few words at a time. It also gets the place of the first, and the bitmaps' union there.
/// Outside the scope, that may be left empty. Returns how many bits are then set.
#[inline(always)]
fn combine(
    bits: &mut [Block],
    bitmaps: &[&Bitmap<'_>],
    scope: Scope<'_>,
    mut step: impl FnMut(usize, &mut [Block], &[Block]),
) -> usize {
    let (strides, rest) = bits.as_chunks_mut::<STRIDE>();
    let mut counts = [0; STRIDE];
    let is_wanted = |first: usize| scope.touches(64 * first as u32, 64 * (first + STRIDE) as u32 - 1);
    let fetch = |first: usize| {
        for bitmap in bitmaps {
            (0..STRIDE / 8).for_each(|line| prefetch(bitmap.words, first + 8 * line));
        }
    };
    let mut ahead = (0..strides.len() * STRIDE).step_by(STRIDE).filter(|&first| is_wanted(first));
    ahead.by_ref().take(STRIDES_AHEAD).for_each(fetch);
    for (number, own) in strides.iter_mut().enumerate() {
        let (first, mut union) = (number * STRIDE, [0; STRIDE]);
        let bitmaps = if is_wanted(first) { bitmaps } else { &[] };
        if !bitmaps.is_empty() {
            ahead.next().inspect(|&first| fetch(first));
        }
        for bitmap in bitmaps {
            let words: &[_; STRIDE] = bitmap.words[first..].first_chunk().expect("it has a bit for each row");
            (0..STRIDE).for_each(|at| union[at] |= words[at].get() as Block);
        }
        step(first, own, &union);
        (0..STRIDE).for_each(|at| counts[at] += own[at].count_ones() as usize);
    }
    let (first, mut union) = (strides.len() * STRIDE, [0; STRIDE]);
    for bitmap in bitmaps {
        union.iter_mut().zip(&bitmap.words[first..]).for_each(|(union, word)| *union |= word.get() as Block);
    }
    step(first, rest, &union);
    counts.iter().sum::<usize>() + count(rest)
}

/// Returns how many bits are then set.
pub(super) fn add_bitmaps(bits: &mut [Block], bitmaps: &[&Bitmap<'_>], scope: Scope<'_>) -> usize {
    wide(
        #[inline(always)]
        || {
            combine(
                bits,
                bitmaps,
                scope,
                #[inline(always)]
                |_, own, union| own.iter_mut().zip(union).for_each(|(own, union)| *own |= union),
            )
        },
    )
}

/// Keeps the bits that are in `marks` or in a bitmap, or if not `wanted`, the others, and counts them.
/// It clears `marks`. No bit may be set outside the scope.
pub(super) fn keep_union(
    bits: &mut [Block],
    wanted: bool,
    marks: &mut [Block],
    bitmaps: &[&Bitmap<'_>],
    scope: Scope<'_>,
) -> usize {
    let flip = if wanted { 0 } else { Block::MAX };
    wide(
        #[inline(always)]
        || {
            combine(
                bits,
                bitmaps,
                scope,
                #[inline(always)]
                |first, own, union| {
                    let marks = &mut marks[first..][..own.len()];
                    for ((own, union), mark) in own.iter_mut().zip(union).zip(marks) {
                        *own &= (union | std::mem::take(mark)) ^ flip;
                    }
                },
            )
        },
    )
}

/// Keeps the bits of `within` that are in `bits` or in a bitmap, in `bits`, and counts them.
pub(super) fn count_union(bits: &mut [Block], bitmaps: &[&Bitmap<'_>], within: &[Block]) -> usize {
    wide(
        #[inline(always)]
        || {
            combine(
                bits,
                bitmaps,
                Scope::default(),
                #[inline(always)]
                |first, own, union| {
                    let within = &within[first..][..own.len()];
                    own.iter_mut()
                        .zip(union)
                        .zip(within)
                        .for_each(|((own, union), within)| *own = (*own | union) & within);
                },
            )
        },
    )
}

#[inline(always)]
pub(super) fn count(bits: &[Block]) -> usize {
    bits.iter().map(|word| word.count_ones() as usize).sum()
}

/// The rows of a set that has `count`.
#[inline(always)]
pub(crate) fn list(bits: &[Block], count: usize) -> Vec<u32> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("avx512bw") {
        // SAFETY: the features are present.
        return unsafe { x86::list(bits, count) };
    }
    list_plainly(bits, count)
}

#[inline(always)]
fn list_plainly(bits: &[Block], count: usize) -> Vec<u32> {
    /// Rows that are written for a word whether it has them or not.
    const USUAL: usize = 2;
    let (mut rows, mut length) = (vec![0; count + USUAL], 0);
    for (group, words) in bits.chunks(64).enumerate() {
        let mut used = 0;
        match <&[Block; 64]>::try_from(words) {
            Ok(words) => {
                for (at, &word) in words.iter().enumerate() {
                    used |= u64::from(word != 0) << at;
                }
            }
            Err(_) => used = (1 << words.len()) - 1,
        }
        for at in crate::encoding::ones(used) {
            let (mut word, first) = (words[at as usize], (group as u32 * 64 + at) * 64);
            while word != 0 {
                for row in &mut rows[length..length + USUAL] {
                    *row = first.wrapping_add(word.trailing_zeros());
                    length += usize::from(word != 0);
                    word &= word.wrapping_sub(1);
                }
            }
        }
    }
    rows.truncate(count);
    rows
}

/// Keeps the rows for which `keeps` holds, which is also given each one's place.
#[inline(always)]
pub(super) fn retain<T: Copy>(rows: &mut Vec<T>, mut keeps: impl FnMut(usize, T) -> bool) {
    let mut kept = 0;
    for place in 0..rows.len() {
        let row = rows[place];
        rows[kept] = row;
        kept += usize::from(keeps(place, row));
    }
    rows.truncate(kept);
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::{arch::x86_64::*, array};

    use zerocopy::transmute;

    use super::Block;

    /// The words that have rows are picked from this many before any is listed, so that a loop seldom ends.
    const RUN: usize = 512;

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn list(bits: &[Block], count: usize) -> Vec<u32> {
        let bit_numbers: __m512i = transmute!(array::from_fn::<u8, 64, _>(|bit| bit as u8));
        let lanes: __m512i = transmute!(array::from_fn::<u32, 16, _>(|lane| lane as u32));
        let store = |to: &mut [u32], values: __m512i| {
            *to.first_chunk_mut::<16>().expect("there is a register to spare") = transmute!(values);
        };
        let mut rows = vec![0; count + 16];
        let mut length = 0;
        let mut used = [0_u32; RUN + 16];
        for (first, run) in (0..).step_by(RUN).zip(bits.chunks(RUN)) {
            let (groups, rest) = run.as_chunks::<16>();
            let mut end = 0;
            for (first, &group) in (first..).step_by(16).zip(groups) {
                let [low, high]: [__m512i; 2] = transmute!(group);
                let have_rows = u16::from_le_bytes([
                    _mm512_test_epi64_mask(low, low),
                    _mm512_test_epi64_mask(high, high),
                ]);
                let places = _mm512_add_epi32(lanes, _mm512_set1_epi32(first as i32));
                store(&mut used[end..], _mm512_mask_compress_epi32(places, have_rows, places));
                end += have_rows.count_ones() as usize;
            }
            for place in run.len() - rest.len()..run.len() {
                used[end] = (first + place) as u32;
                end += 1;
            }
            for &place in &used[..end] {
                let word = bits[place as usize];
                let mut own = _mm512_mask_compress_epi8(bit_numbers, word as u64, bit_numbers);
                let mut next = length;
                length += word.count_ones() as usize;
                loop {
                    let some = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(own));
                    store(&mut rows[next..], _mm512_add_epi32(some, _mm512_set1_epi32((64 * place) as i32)));
                    next += 16;
                    if next >= length {
                        break;
                    }
                    own = _mm512_alignr_epi32::<4>(own, own);
                }
            }
        }
        rows.truncate(count);
        rows
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn every_way_lists_the_rows_that_were_set() {
        let random = &mut StdRng::seed_from_u64(1);
        for words in [0, 1, 15, 16, 17, 512, 1100] {
            for share in [0.0, 0.002, 0.25, 0.8, 1.0] {
                let rows = Vec::from_iter((0..64 * words).filter(|_| random.random_bool(share)));
                let mut bits = vec![0; words as usize];
                rows.iter().for_each(|&row| insert(&mut bits, row));
                assert_eq!(list(&bits, rows.len()), rows);
                assert_eq!(list_plainly(&bits, rows.len()), rows);
            }
        }
    }
}
