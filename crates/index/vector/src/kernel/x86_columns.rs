//! Weighing [columns](super::columns) in AVX2 and AVX-512.
//!
//! A block's strips are weighed side by side, and each pair of columns asks for a later pair. So the requests to memory
//! are spread evenly over the arithmetic. The measurements are in journal/dense-stage-costs.md.

use std::{arch::x86_64::*, ptr, slice};

use tidemark_segment::{prefetch, prefetch_all};
use zerocopy::transmute;

use super::columns::{ColumnBlock, ColumnQuery, GROUP_ENTRIES, Pair, STRIP_ENTRIES, Weighed, column_bytes};

/// A core waits for about this many lines at once.
const LINES_AHEAD: usize = 96;

/// The gains of a strip's four groups. Each has its first and third eight entries, and then its second and fourth.
type Sums = [[__m256i; 2]; 4];

#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn avx2(query: &ColumnQuery, blocks: &[ColumnBlock<'_>], weighed: &mut Vec<Weighed>) {
    let scout = &mut Scout::new(query, blocks);
    let columns = columns_needed(query);
    for block in blocks {
        // SAFETY: the block has that many strips of each column.
        unsafe {
            match checked_strips(block, columns) {
                0 => {}
                1 => report(block, &sums_avx2::<1>(query, block, scout), weighed),
                _ => report(block, &sums_avx2::<2>(query, block, scout), weighed),
            }
        }
    }
}

#[target_feature(enable = "avx512bw,popcnt,bmi1")]
pub fn avx512(query: &ColumnQuery, blocks: &[ColumnBlock<'_>], weighed: &mut Vec<Weighed>) {
    let scout = &mut Scout::new(query, blocks);
    let columns = columns_needed(query);
    for block in blocks {
        // SAFETY: the block has that many strips of each column.
        unsafe {
            match checked_strips(block, columns) {
                0 => {}
                1 => report(block, &sums_avx2::<1>(query, block, scout), weighed),
                _ => report(block, &sums_avx512(query, block, scout), weighed),
            }
        }
    }
}

/// Goes through the blocks' pairs of columns some way before the kernel, and asks for their lines.
struct Scout<'a> {
    query: &'a ColumnQuery,
    later_blocks: slice::Iter<'a, ColumnBlock<'a>>,
    /// These three are of the block that it is in.
    later_pairs: slice::Iter<'a, Pair>,
    columns: *const u8,
    column_bytes: usize,
}

impl<'a> Scout<'a> {
    #[inline(always)]
    fn new(query: &'a ColumnQuery, blocks: &'a [ColumnBlock<'a>]) -> Self {
        ask_for_pages(query, blocks);
        let mut scout = Self {
            query,
            later_blocks: blocks.iter(),
            later_pairs: [].iter(),
            columns: ptr::null(),
            column_bytes: 0,
        };
        (0..LINES_AHEAD / 2).for_each(|_| scout.ask_for_pair());
        scout
    }

    #[inline(always)]
    fn ask_for_pair(&mut self) {
        if self.later_pairs.len() == 0
            && let Some(block) = self.later_blocks.next()
        {
            self.later_pairs = self.query.pairs.iter();
            self.columns = block.columns.as_ptr();
            self.column_bytes = column_bytes(block.count as usize);
        }
        let Some(pair) = self.later_pairs.next() else { return };
        for column in pair.columns {
            prefetch(self.columns.wrapping_add(column as usize * self.column_bytes));
        }
    }
}

/// Nearly every block reaches into a new page. Asking for a line of each in one burst overlaps the pages' look-ups.
#[inline(always)]
fn ask_for_pages(query: &ColumnQuery, blocks: &[ColumnBlock<'_>]) {
    let Some(&Pair { columns: [_, last], .. }) = query.pairs.last() else { return };
    prefetch_all(blocks.iter().map(|block| {
        block.columns.as_ptr().wrapping_add(last as usize * column_bytes(block.count as usize))
    }));
    // Any other block begins where the one before it ends.
    prefetch_all(blocks.iter().filter(|block| block.first == 0).map(|block| block.columns.as_ptr()));
}

fn columns_needed(query: &ColumnQuery) -> usize {
    query.pairs.iter().flat_map(|pair| pair.columns).max().map_or(0, |last| last as usize + 1)
}

/// How many strips each of a block's columns has. Panics unless it has this many columns.
#[inline(always)]
fn checked_strips(block: &ColumnBlock<'_>, columns: usize) -> usize {
    let column_bytes = column_bytes(block.count as usize);
    assert!(columns * column_bytes <= block.columns.len());
    column_bytes / GROUP_ENTRIES
}

/// # Safety
/// The block must have `STRIPS` strips of every column up to the query's last.
#[inline]
#[target_feature(enable = "avx2")]
unsafe fn sums_avx2<const STRIPS: usize>(
    query: &ColumnQuery,
    block: &ColumnBlock<'_>,
    scout: &mut Scout<'_>,
) -> [Sums; STRIPS] {
    let zero = _mm256_setzero_si256();
    let columns = block.columns.as_ptr().cast::<[__m256i; STRIPS]>();
    let mut sums = [[[zero; 2]; 4]; STRIPS];
    for run in query.runs() {
        let mut bytes = [[zero; 4]; STRIPS];
        for pair in run {
            scout.ask_for_pair();
            let gains = _mm256_broadcastsi128_si256(transmute!(pair.gains));
            for (strip, bytes) in bytes.iter_mut().enumerate() {
                // SAFETY: the caller vouches for the column.
                let load = |column: u32| unsafe {
                    _mm256_loadu_si256(columns.add(column as usize).cast::<__m256i>().add(strip))
                };
                let first = load(pair.columns[0]);
                let second = load(pair.columns[1]);
                // Swapping the first's odd groups with the second's even ones puts an entry's two codes in each nibble.
                let unlike = _mm256_xor_si256(_mm256_srli_epi16::<2>(first), second);
                let swap = _mm256_and_si256(unlike, _mm256_set1_epi8(0x33));
                let even = _mm256_xor_si256(first, _mm256_slli_epi16::<2>(swap));
                let odd = _mm256_xor_si256(second, swap);
                let codes = [even, odd, _mm256_srli_epi16::<4>(even), _mm256_srli_epi16::<4>(odd)];
                for (bytes, codes) in bytes.iter_mut().zip(codes) {
                    let codes = _mm256_and_si256(codes, _mm256_set1_epi8(15));
                    *bytes = _mm256_add_epi8(*bytes, _mm256_shuffle_epi8(gains, codes));
                }
            }
        }
        for ([low, high], &bytes) in sums.as_flattened_mut().iter_mut().zip(bytes.as_flattened()) {
            *low = _mm256_add_epi16(*low, _mm256_unpacklo_epi8(bytes, zero));
            *high = _mm256_add_epi16(*high, _mm256_unpackhi_epi8(bytes, zero));
        }
    }
    sums
}

/// A register holds both strips of a column.
///
/// # Safety
/// The block must have two strips of every column up to the query's last.
#[inline]
#[target_feature(enable = "avx512bw")]
unsafe fn sums_avx512(query: &ColumnQuery, block: &ColumnBlock<'_>, scout: &mut Scout<'_>) -> [Sums; 2] {
    let zero = _mm512_setzero_si512();
    let columns = block.columns.as_ptr().cast::<__m512i>();
    // SAFETY: the caller vouches for the column.
    let load = |column: u32| unsafe { _mm512_loadu_si512(columns.add(column as usize)) };
    // Takes the lower half of each nibble from `low`, and the upper from `high`.
    let join = |low, high| _mm512_ternarylogic_epi32::<0xe4>(low, high, _mm512_set1_epi8(0x33));
    let mut sums = [[zero; 2]; 4];
    for run in query.runs() {
        let mut bytes = [zero; 4];
        for pair in run {
            scout.ask_for_pair();
            let gains = _mm512_broadcast_i32x4(transmute!(pair.gains));
            let first = load(pair.columns[0]);
            let second = load(pair.columns[1]);
            let even = join(first, _mm512_slli_epi16::<2>(second));
            let odd = join(_mm512_srli_epi16::<2>(first), second);
            let codes = [even, odd, _mm512_srli_epi16::<4>(even), _mm512_srli_epi16::<4>(odd)];
            for (bytes, codes) in bytes.iter_mut().zip(codes) {
                let codes = _mm512_and_si512(codes, _mm512_set1_epi8(15));
                *bytes = _mm512_add_epi8(*bytes, _mm512_shuffle_epi8(gains, codes));
            }
        }
        for ([low, high], bytes) in sums.iter_mut().zip(bytes) {
            *low = _mm512_add_epi16(*low, _mm512_unpacklo_epi8(bytes, zero));
            *high = _mm512_add_epi16(*high, _mm512_unpackhi_epi8(bytes, zero));
        }
    }
    let by_strip: [[[__m256i; 2]; 2]; 4] = transmute!(sums);
    let mut sums = [[[_mm256_setzero_si256(); 2]; 4]; 2];
    for (strip, sums) in sums.iter_mut().enumerate() {
        for (sums, [low, high]) in sums.iter_mut().zip(&by_strip) {
            *sums = [low[strip], high[strip]];
        }
    }
    sums
}

/// Adds the entries whose gains reach their limits.
#[inline]
#[target_feature(enable = "avx2,popcnt,bmi1")]
fn report(block: &ColumnBlock<'_>, strips: &[Sums], weighed: &mut Vec<Weighed>) {
    for (strip, sums) in strips.iter().enumerate() {
        let mut bits = 0_u128;
        for (group, &[low, high]) in sums.iter().enumerate() {
            let limit = _mm256_set1_epi16(block.limits[4 * strip + group] as i16);
            let reach = |sums| _mm256_cmpeq_epi16(_mm256_max_epu16(sums, limit), sums);
            let own = _mm256_movemask_epi8(_mm256_packs_epi16(reach(low), reach(high))) as u32;
            bits |= u128::from(own) << (GROUP_ENTRIES * group);
        }
        let first = (strip * STRIP_ENTRIES) as u32;
        bits &= u128::MAX >> (first + STRIP_ENTRIES as u32).saturating_sub(block.count);
        let sums: &[u16; STRIP_ENTRIES] = zerocopy::transmute_ref!(sums);
        let length = weighed.len() + bits.count_ones() as usize;
        // Writing several at a time, and then dropping those that weren't there, spares most wrong branches.
        loop {
            weighed.extend_from_slice(&std::array::from_fn::<_, 4, _>(|_| {
                let entry = bits.trailing_zeros() % STRIP_ENTRIES as u32;
                bits &= bits.wrapping_sub(1);
                let place = entry & !24 | (entry & 8) << 1 | (entry & 16) >> 1;
                Weighed {
                    part: block.part,
                    entry: block.first + first + entry,
                    gains: sums[place as usize].into(),
                }
            }));
            if bits == 0 {
                break;
            }
        }
        weighed.truncate(length);
    }
}
