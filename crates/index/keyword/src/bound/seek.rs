//! Looks ascending rows up in sparse lists, decoding only the blocks that could hold them.
//!
//! The blocks of all the lists are chosen before any is read, so that their cache misses overlap.

use std::ops::Range;

use crate::postings::{BLOCK, Blocks, rank_in_block};

/// How many blocks ahead one is asked for.
const AHEAD: usize = 12;
/// Rows that are compared at once.
const LANES: usize = 16;

/// The postings that some lists have of some rows.
#[derive(Default)]
pub(super) struct Found {
    /// For each posting, its row's place among those rows.
    pub places: Vec<u32>,
    pub postings: Vec<u32>,
    /// A number for each list, and where its postings end.
    ends: Vec<(u32, usize)>,
}

impl Found {
    pub fn clear(&mut self) {
        self.places.clear();
        self.postings.clear();
        self.ends.clear();
    }

    /// Gives a list the postings added since the last call.
    #[inline(always)]
    pub fn end_list(&mut self, list: u32) {
        if self.ends.last().map_or(0, |last| last.1) < self.places.len() {
            self.ends.push((list, self.places.len()));
        }
    }

    /// Each list that has any, with their places and postings.
    #[inline(always)]
    pub fn lists(&self) -> impl Iterator<Item = (u32, &[u32], &[u32])> {
        self.ends.iter().scan(0, |start, &(list, end)| {
            let own = std::mem::replace(start, end)..end;
            Some((list, &self.places[own.clone()], &self.postings[own]))
        })
    }
}

struct Seek<'l> {
    list: u32,
    blocks: &'l Blocks<'l>,
    block: u32,
    places: Range<u32>,
}

#[derive(Default)]
pub(super) struct Seeks<'l>(Vec<Seek<'l>>);

impl<'l> Seeks<'l> {
    /// Adds the rows from `first` on, which ascend.
    #[inline(always)]
    pub fn add(&mut self, list: u32, blocks: &'l Blocks<'l>, rows: &[u32], mut first: usize) {
        let (mut block, has_most_blocks) = (0, rows.len() - first > 2 * blocks.blocks());
        self.0.reserve(blocks.blocks().min(rows.len() - first));
        while first < rows.len() {
            if !has_most_blocks {
                block = blocks.covering(rows[first], block);
            }
            let end = first + count_up_to(&rows[first..], blocks.last_row(block));
            if end > first {
                if self.0.len() < AHEAD {
                    blocks.prefetch_block(block);
                }
                self.0.push(Seek { list, blocks, block: block as u32, places: first as u32..end as u32 });
            }
            (first, block) = (end, block + 1);
        }
    }

    #[inline(always)]
    pub fn run(&self, rows: &[u32], found: &mut Found) {
        let mut decoded = [0; BLOCK];
        for (at, Seek { list, blocks, block, places }) in self.0.iter().enumerate() {
            if let Some(ahead) = self.0.get(at + AHEAD) {
                ahead.blocks.prefetch_block(ahead.block as usize);
            }
            let is_dealt = blocks.deal(*block as usize, &mut decoded);
            if !is_dealt {
                blocks.unpack(*block as usize, &mut decoded);
            }
            let sought = &rows[places.start as usize..places.end as usize];
            find(&decoded, is_dealt, block * BLOCK as u32, sought, places.start, found);
            if self.0.get(at + 1).is_none_or(|next| next.list != *list) {
                found.end_list(*list);
            }
        }
    }
}

#[inline(always)]
fn count_up_to(rows: &[u32], last: u32) -> usize {
    let (groups, rest) = rows.as_chunks::<LANES>();
    for (number, group) in groups.iter().enumerate() {
        if group[LANES - 1] > last {
            return LANES * number + group.iter().map(|&row| u32::from(row <= last)).sum::<u32>() as usize;
        }
    }
    LANES * groups.len() + rest.iter().filter(|&&row| row <= last).count()
}

/// Adds those of the rows that a block has. Only a processor with AVX-512 [deals](Blocks::deal) blocks.
#[inline(always)]
fn find(
    block: &[u32; BLOCK],
    is_dealt: bool,
    first_posting: u32,
    rows: &[u32],
    first_place: u32,
    found: &mut Found,
) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the feature is present.
        return unsafe { avx512::find(block, is_dealt, first_posting, rows, first_place, found) };
    }
    assert!(!is_dealt);
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the feature is present.
        return unsafe { avx2::find(block, first_posting, rows, first_place, found) };
    }
    find_plainly(block, first_posting, rows, first_place, found);
}

#[inline(always)]
fn find_plainly(block: &[u32; BLOCK], first_posting: u32, rows: &[u32], first_place: u32, found: &mut Found) {
    for (place, &row) in (first_place..).zip(rows) {
        let within = rank_in_block(block, row);
        if block.get(within) == Some(&row) {
            found.places.push(place);
            found.postings.push(first_posting + within as u32);
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::{arch::x86_64::*, array};

    use zerocopy::{transmute, transmute_ref};

    use super::{BLOCK, Found};

    /// One comparison picks a row's eighth of the block, and two more search that. No branch depends on the outcome.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn find(block: &[u32; BLOCK], first_posting: u32, rows: &[u32], first_place: u32, found: &mut Found) {
        let eighths: &[[u32; 16]; 8] = transmute_ref!(block);
        let lasts: __m256i = transmute!(array::from_fn::<u32, 8, _>(|eighth| eighths[eighth][15]));
        let bits = |lanes| _mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as u32;
        found.places.reserve(rows.len());
        found.postings.reserve(rows.len());
        assert_eq!(found.places.len(), found.postings.len());
        let mut count = found.places.len();
        let places = found.places.as_mut_ptr();
        let postings = found.postings.as_mut_ptr();
        for (place, &row) in (first_place..).zip(rows) {
            let sought = _mm256_set1_epi32(row as i32);
            let reaching = bits(_mm256_cmpeq_epi32(_mm256_max_epu32(lasts, sought), lasts));
            let eighth = (reaching | 1 << 7).trailing_zeros();
            let [low, high]: [__m256i; 2] = transmute!(eighths[eighth as usize]);
            let equal = bits(_mm256_cmpeq_epi32(low, sought)) | bits(_mm256_cmpeq_epi32(high, sought)) << 8;
            // SAFETY: `count` has risen by at most one for each earlier row, and room was reserved for all rows.
            unsafe {
                places.add(count).write(place);
                postings.add(count).write(first_posting + 16 * eighth + equal.trailing_zeros());
            }
            count += usize::from(equal != 0);
        }
        // SAFETY: both were of one length, and the loop has written each of their elements from there up to `count`.
        unsafe {
            found.places.set_len(count);
            found.postings.set_len(count);
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{BLOCK, Found, LANES};

    /// Sixteen binary searches at once, in registers.
    #[target_feature(enable = "avx512f")]
    #[inline]
    pub fn find(
        block: &[u32; BLOCK],
        is_dealt: bool,
        first_posting: u32,
        rows: &[u32],
        first_place: u32,
        found: &mut Found,
    ) {
        let (splat, lanes) = (
            |value: u32| _mm512_set1_epi32(value as i32),
            _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15),
        );
        let evens = _mm512_add_epi32(lanes, lanes);
        let odds = _mm512_add_epi32(evens, splat(1));
        let part = |a, b| (_mm512_permutex2var_epi32(a, evens, b), _mm512_permutex2var_epi32(a, odds, b));
        // SAFETY: each load covers exactly one of the block's eight pieces.
        let piece = |at: usize| unsafe { _mm512_loadu_si512(block[LANES * at..][..LANES].as_ptr().cast()) };
        // The block as 32 groups of four rows: the first row of each, the second, and so on.
        let columns = |at| {
            let (low, high) = (part(piece(at), piece(at + 1)), part(piece(at + 2), piece(at + 3)));
            let (even, odd) = (part(low.0, high.0), part(low.1, high.1));
            [even.0, odd.0, even.1, odd.1]
        };
        let dealt = |half| [piece(half), piece(2 + half), piece(4 + half), piece(6 + half)];
        let (low, high) = if is_dealt { (dealt(0), dealt(1)) } else { (columns(0), columns(4)) };
        let member = |column: usize, groups| _mm512_permutex2var_epi32(low[column], groups, high[column]);

        found.places.reserve(rows.len() + LANES);
        found.postings.reserve(rows.len() + LANES);
        assert_eq!(found.places.len(), found.postings.len());
        let mut count = found.places.len();
        for (number, some) in rows.chunks(LANES).enumerate() {
            let used = ((1_u32 << some.len()) - 1) as u16;
            // SAFETY: only the lanes of `some` are read.
            let sought = unsafe { _mm512_maskz_loadu_epi32(used, some.as_ptr().cast()) };
            let mut groups = splat(0);
            for step in [16, 8, 4, 2, 1] {
                let last = member(3, _mm512_add_epi32(groups, splat(step - 1)));
                groups =
                    _mm512_mask_add_epi32(groups, _mm512_cmplt_epu32_mask(last, sought), groups, splat(step));
            }
            let (mut postings, mut are_there) = (_mm512_slli_epi32::<2>(groups), 0);
            for column in 0..4 {
                let are_equal = _mm512_mask_cmpeq_epu32_mask(used, member(column, groups), sought);
                postings = _mm512_mask_add_epi32(
                    postings,
                    are_equal,
                    postings,
                    splat(first_posting + column as u32),
                );
                are_there |= are_equal;
            }
            let places = _mm512_add_epi32(lanes, splat(first_place + (LANES * number) as u32));
            for (all, new) in [(&mut found.places, places), (&mut found.postings, postings)] {
                let kept = _mm512_mask_compress_epi32(new, are_there, new);
                // SAFETY: `count` has risen by at most one for each row, and room was reserved for all rows and a register more.
                unsafe { _mm512_storeu_si512(all.as_mut_ptr().add(count).cast(), kept) };
            }
            count += are_there.count_ones() as usize;
        }
        // SAFETY: both were of one length, and the loop has written each of their elements from there up to `count`.
        unsafe {
            found.places.set_len(count);
            found.postings.set_len(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn every_way_finds_the_same_rows_of_a_block() {
        let random = &mut StdRng::seed_from_u64(1);
        for count in 1..=BLOCK {
            let (mut block, mut row) = ([u32::MAX; BLOCK], 0);
            for own in &mut block[..count] {
                *own = row;
                row += random.random_range(1..4);
            }
            let share = random.random();
            let rows = Vec::from_iter((0..row + 3).filter(|_| random.random_bool(share)));
            let (mut best, mut plain) = (Found::default(), Found::default());
            for _ in 0..2 {
                find(&block, false, 256, &rows, 7, &mut best);
                find_plainly(&block, 256, &rows, 7, &mut plain);
            }
            assert_eq!(plain.places.len(), 2 * rows.iter().filter(|row| block.contains(row)).count());
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                let mut found = Found::default();
                // SAFETY: the feature is present.
                (0..2).for_each(|_| unsafe { avx2::find(&block, 256, &rows, 7, &mut found) });
                assert_eq!((&found.places, &found.postings), (&plain.places, &plain.postings));
            }
            assert_eq!((best.places, best.postings), (plain.places, plain.postings));
        }
    }
}
