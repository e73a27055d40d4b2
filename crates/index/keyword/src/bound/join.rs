//! The inner loops: between lists, sets of rows as bits, and ascending rows.
//!
//! They take no branch that depends on a single row, and those marked for inlining belong inside [`wide`].

use fixedbitset::Block;

use super::wide::wide;
use crate::{
    encoding::prefetch,
    postings::{BLOCK, Bitmap, Blocks, Decoded, rank_in_block},
};

/// Looking a row up in a block takes as long as testing this many of the block's rows against bits.
const LOOK_UP_COST: usize = 32;
/// Bitmaps are combined this many words at a time, in registers.
const STRIDE: usize = 32;
/// How many blocks ahead a sparse list is asked for.
const BLOCKS_AHEAD: usize = 8;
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
        blocks.prefetch_block(block + BLOCKS_AHEAD);
        let count = blocks.unpack(block, &mut rows);
        if count < BLOCK {
            rows[..count].iter().for_each(|&row| insert(bits, row));
            continue;
        }
        // Neighbours often share a word, and each would wait for the one before.
        for at in 0..BLOCK / 8 {
            for part in 0..8 {
                insert(bits, rows[part * BLOCK / 8 + at]);
            }
        }
    }
}

/// A row, and its posting in some list.
#[derive(Clone, Copy, Default)]
pub(super) struct Found {
    pub row: u32,
    pub posting: u32,
}

pub(super) fn is_worth_seeking(blocks: &Blocks<'_>, rows: usize) -> bool {
    rows * LOOK_UP_COST < (blocks.blocks() - 1) * BLOCK
}

/// Adds those of some ascending rows that a sparse list has.
#[inline(always)]
pub(super) fn seek(blocks: &Blocks<'_>, rows: &[u32], found: &mut Vec<Found>) {
    let (mut decoded, mut ahead) = (Decoded::default(), 0);
    for rows in rows.chunks(AHEAD) {
        for &row in rows {
            ahead = blocks.covering(row, ahead);
            blocks.prefetch_block(ahead);
        }
        for &row in rows {
            blocks.seek(row, &mut decoded);
            let place = rank_in_block(&decoded.rows, row);
            if decoded.rows.get(place) == Some(&row) {
                found.push(Found { row, posting: (decoded.first_posting() + place) as u32 });
            }
        }
    }
}

/// Adds those of a sparse list's rows whose bits are set.
#[inline(always)]
pub(super) fn scan(blocks: &Blocks<'_>, bits: &[Block], found: &mut Vec<Found>) {
    let (mut rows, mut places) = ([0; BLOCK], [0; 2 * BLOCK]);
    for block in 0..blocks.blocks() {
        blocks.prefetch_block(block + BLOCKS_AHEAD);
        let (count, mut kept) = (blocks.unpack(block, &mut rows), 0_u8);
        let (groups, rest) = rows[..count].as_chunks::<16>();
        for (number, group) in groups.iter().enumerate() {
            for (at, &row) in group.iter().enumerate() {
                places[usize::from(kept)] = (16 * number + at) as u8;
                kept += u8::from(has(bits, row));
            }
        }
        for (place, &row) in (16 * groups.len() as u8..).zip(rest) {
            places[usize::from(kept)] = place;
            kept += u8::from(has(bits, row));
        }
        let first = (block * BLOCK) as u32;
        let own =
            |&place: &u8| Found { row: rows[usize::from(place) % BLOCK], posting: first + u32::from(place) };
        found.extend(places[..usize::from(kept)].iter().map(own));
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

/// Passes on the union of `bits` and the bitmaps, a few words at a time with the place of the first.
#[inline(always)]
fn unions(bits: &[Block], bitmaps: &[&Bitmap<'_>], mut take: impl FnMut(usize, &[Block])) {
    let (strides, rest) = bits.as_chunks::<STRIDE>();
    for (first, mut union) in (0..).step_by(STRIDE).zip(strides.iter().copied()) {
        for bitmap in bitmaps {
            (0..STRIDE / 8).for_each(|line| prefetch(bitmap.words, first + 16 * STRIDE + 8 * line));
            let words: &[_; STRIDE] = bitmap.words[first..].first_chunk().expect("it has a bit for each row");
            (0..STRIDE).for_each(|at| union[at] |= words[at].get() as Block);
        }
        take(first, &union);
    }
    for (place, &own) in (bits.len() - rest.len()..).zip(rest) {
        take(place, &[bitmaps.iter().fold(own, |union, bitmap| union | bitmap.words[place].get() as Block)]);
    }
}

/// Keeps the bits that are in `marks` or in a bitmap, or if not `wanted`, the others. It clears `marks`.
pub(super) fn keep_union(bits: &mut [Block], wanted: bool, marks: &mut [Block], bitmaps: &[&Bitmap<'_>]) {
    let flip = if wanted { 0 } else { Block::MAX };
    wide(
        #[inline(always)]
        || {
            unions(
                marks,
                bitmaps,
                #[inline(always)]
                |first, union| {
                    let own = &mut bits[first..][..union.len()];
                    own.iter_mut().zip(union).for_each(|(own, union)| *own &= union ^ flip);
                },
            );
        },
    );
    marks.fill(0);
}

/// How many of the bits of `within` are in `bits` or in a bitmap.
pub(super) fn count_union(bits: &[Block], bitmaps: &[&Bitmap<'_>], within: &[Block]) -> usize {
    let mut counts = [0; STRIDE];
    wide(
        #[inline(always)]
        || {
            unions(
                bits,
                bitmaps,
                #[inline(always)]
                |first, union| {
                    let both = union.iter().zip(&within[first..][..union.len()]);
                    both.zip(&mut counts).for_each(|((a, b), count)| *count += (a & b).count_ones() as usize);
                },
            );
        },
    );
    counts.iter().sum()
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
