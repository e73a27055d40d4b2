//! The inner loops: between lists, sets of rows as bits, and ascending rows.
//!
//! They take no branch that depends on a single row, and are to be called inside [`super::wide`].

use fixedbitset::Block;

use crate::{
    encoding::prefetch,
    postings::{BLOCK, Bitmap, Blocks, Decoded, rank_in_block},
};

/// Looking a row up in a block takes as long as testing this many of the block's rows against bits.
const LOOK_UP_COST: usize = 12;
/// Bitmaps are combined this many words at a time, in registers.
const STRIDE: usize = 32;
/// How many rows ahead a bitmap's word is asked for.
const AHEAD: usize = 24;

#[inline(always)]
pub(super) fn has(bits: &[Block], row: u32) -> bool {
    bits[row as usize / 64] >> (row % 64) & 1 == 1
}

#[inline(always)]
pub(super) fn insert(bits: &mut [Block], row: u32) {
    bits[row as usize / 64] |= 1 << (row % 64);
}

/// Sets the bits of a sparse list's rows.
#[inline(always)]
pub(super) fn scatter(blocks: &Blocks<'_>, bits: &mut [Block]) {
    let mut rows = [0; BLOCK];
    for block in 0..blocks.blocks() {
        let count = blocks.unpack(block, &mut rows);
        if count < BLOCK {
            rows[..count].iter().for_each(|&row| insert(bits, row));
            continue;
        }
        // Neighbours often share a word, and each would wait for the one before.
        for at in 0..BLOCK / 4 {
            (0..4).for_each(|quarter| insert(bits, rows[quarter * BLOCK / 4 + at]));
        }
    }
}

/// Visits each row of a set that a sparse list has, with its posting. `rows` lists the set, and `bits` may
/// have further rows, which are then perhaps visited too.
#[inline(always)]
pub(super) fn join_blocks(
    blocks: &Blocks<'_>,
    rows: &[u32],
    bits: &[Block],
    mut visit: impl FnMut(u32, usize),
) {
    let mut decoded = Decoded::default();
    if rows.len() * LOOK_UP_COST < blocks.blocks() * BLOCK {
        for &row in rows {
            blocks.seek(row, &mut decoded);
            let place = rank_in_block(&decoded.rows, row);
            if decoded.rows.get(place) == Some(&row) {
                visit(row, decoded.first_posting() + place);
            }
        }
        return;
    }
    let mut found = [0; BLOCK];
    for block in 0..blocks.blocks() {
        let (count, mut kept) = (blocks.unpack(block, &mut decoded.rows), 0);
        for (place, &row) in decoded.rows[..count].iter().enumerate() {
            found[kept % BLOCK] = place as u8;
            kept += usize::from(has(bits, row));
        }
        for &place in &found[..kept] {
            visit(decoded.rows[usize::from(place) % BLOCK], block * BLOCK + usize::from(place));
        }
    }
}

/// Visits each row's place, and whether a dense list has the row.
#[inline(always)]
pub(super) fn probe(bitmap: &Bitmap<'_>, rows: &[u32], mut visit: impl FnMut(usize, bool)) {
    rows.iter().take(AHEAD).for_each(|&row| prefetch(bitmap.words, row as usize / 64));
    for (place, &row) in rows.iter().enumerate() {
        prefetch(bitmap.words, rows[(place + AHEAD).min(rows.len() - 1)] as usize / 64);
        visit(place, bitmap.contains(row));
    }
}

/// Passes on the union of `marks` and the bitmaps, a few words at a time with the place of the first, and clears
/// `marks`.
#[inline(always)]
pub(super) fn drain_union(
    marks: &mut [Block],
    bitmaps: &[&Bitmap<'_>],
    mut take: impl FnMut(usize, &[Block]),
) {
    let (strides, rest) = marks.as_chunks_mut::<STRIDE>();
    let end = strides.len() * STRIDE;
    for (first, marks) in (0..).step_by(STRIDE).zip(strides) {
        let mut union = std::mem::replace(marks, [0; STRIDE]);
        for bitmap in bitmaps {
            (0..STRIDE / 8).for_each(|line| prefetch(bitmap.words, first + 8 * STRIDE + 8 * line));
            let words: &[_; STRIDE] = bitmap.words[first..].first_chunk().expect("it has a bit for each row");
            (0..STRIDE).for_each(|at| union[at] |= words[at].get() as Block);
        }
        take(first, &union);
    }
    for bitmap in bitmaps {
        rest.iter_mut().zip(&bitmap.words[end..]).for_each(|(mark, word)| *mark |= word.get() as Block);
    }
    take(end, rest);
    rest.fill(0);
}

#[inline(always)]
pub(super) fn count(bits: &[Block]) -> usize {
    bits.iter().map(|word| word.count_ones() as usize).sum()
}

/// The rows of a set that has `count`.
#[inline(always)]
pub(super) fn list(bits: &[Block], count: usize) -> Vec<u32> {
    /// Rows that are written for a word whether it has them or not.
    const USUAL: usize = 2;
    let (mut rows, mut length) = (vec![0; count + USUAL], 0);
    for (group, words) in bits.chunks(64).enumerate() {
        let used = words.iter().enumerate().fold(0, |used, (at, &word)| used | u64::from(word != 0) << at);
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
pub(super) fn retain(rows: &mut Vec<u32>, mut keeps: impl FnMut(usize, u32) -> bool) {
    let mut kept = 0;
    for place in 0..rows.len() {
        let row = rows[place];
        rows[kept] = row;
        kept += usize::from(keeps(place, row));
    }
    rows.truncate(kept);
}
