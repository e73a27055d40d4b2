//! The test of sketches in AVX2 and AVX-512. A register holds 64 dimensions of two rows, or of four.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{
    Blocks, SKETCH_DIMS, SketchQuery,
    screen::{BLOCK_ROWS, Lanes, Passed, drive, starts_of},
};

type Starts = [*const u8; BLOCK_ROWS];

/// The commonest width, for which the kernels' loops vanish.
const NARROW_BYTES: usize = SKETCH_DIMS / 4 + 2;

#[target_feature(enable = "avx2,popcnt,bmi1")]
pub fn avx2(query: &SketchQuery, least: f32, planes: &[&[u8]], blocks: &Blocks, passed: &mut Vec<Passed>) {
    let reached = |estimates: Lanes, bars: Lanes| {
        let (estimates, bars): ([__m256; 2], [__m256; 2]) = (transmute!(estimates), transmute!(bars));
        let lead = |half: usize| _mm256_sub_ps(estimates[half], bars[half]);
        let half =
            |half: usize| _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GE_OQ>(lead(half), _mm256_set1_ps(least)));
        (half(1) << 8 | half(0)) as u32
    };
    if let &[step] = &query.values[..] {
        // SAFETY: this function has AVX2, and the starts are those of sketches of this width.
        let of_list = |starts| unsafe { estimates_avx2::<1>(&[step], query.offset, starts) };
        let of_run = |run: &_| of_list(starts_of(run, NARROW_BYTES));
        drive((NARROW_BYTES, planes, blocks), (of_run, of_list), reached, passed)
    } else {
        // SAFETY: as above.
        let of_list = |starts| unsafe {
            match query.is_of_signs {
                true => estimates_avx2::<2>(&query.values, query.offset, starts),
                false => estimates_avx2::<1>(&query.values, query.offset, starts),
            }
        };
        let width = query.sketch_bytes();
        drive((width, planes, blocks), (|run: &_| of_list(starts_of(run, width)), of_list), reached, passed)
    }
}

#[target_feature(enable = "avx512bw,avx512vnni,popcnt,bmi1")]
pub fn vnni(query: &SketchQuery, least: f32, planes: &[&[u8]], blocks: &Blocks, passed: &mut Vec<Passed>) {
    let reached = |estimates: Lanes, bars: Lanes| {
        let leads = _mm512_sub_ps(transmute!(estimates), transmute!(bars));
        u32::from(_mm512_cmp_ps_mask::<_CMP_GE_OQ>(leads, _mm512_set1_ps(least)))
    };
    if let &[step] = &query.values[..] {
        // SAFETY: this function has the instructions.
        let of_run = |run: &_| unsafe { narrow_run_estimates(&step, query.offset, run) };
        // SAFETY: the same, and the starts are those of sketches of this width.
        let of_list = |starts| unsafe { estimates_vnni::<1>(&[step], query.offset, starts) };
        drive((NARROW_BYTES, planes, blocks), (of_run, of_list), reached, passed)
    } else {
        // SAFETY: as above.
        let of_list = |starts| unsafe {
            match query.is_of_signs {
                true => estimates_vnni::<2>(&query.values, query.offset, starts),
                false => estimates_vnni::<1>(&query.values, query.offset, starts),
            }
        };
        let width = query.sketch_bytes();
        drive((width, planes, blocks), (|run: &_| of_list(starts_of(run, width)), of_list), reached, passed)
    }
}

/// `CODES` is how many codes each pair of bits holds.
///
/// # Safety
/// The processor must have AVX2, and each start must be that of a sketch with as many steps as the query.
#[inline(always)]
unsafe fn estimates_avx2<const CODES: usize>(
    values: &[[i8; SKETCH_DIMS]],
    offset: i32,
    starts: Starts,
) -> Lanes {
    let steps = values.as_chunks::<CODES>().0;
    let mut halves = [[0.0_f32; 8]; 2];
    for (half, starts) in halves.iter_mut().zip(starts.as_chunks::<8>().0) {
        // SAFETY: the caller vouches for the instructions, and every load is within a sketch.
        *half = unsafe {
            let (mask, ones) = (_mm256_set1_epi8(3 >> (CODES - 1)), _mm256_set1_epi16(1));
            let mut sums = [_mm256_setzero_si256(); 4];
            for (step, values) in steps.iter().enumerate() {
                for (pair, sum) in sums.iter_mut().enumerate() {
                    let (low, high) = (starts[pair].add(16 * step), starts[pair + 4].add(16 * step));
                    let (mut pairs, mut dots) =
                        (_mm256_loadu2_m128i(high.cast(), low.cast()), _mm256_setzero_si256());
                    for &values in values {
                        let (mut codes, quarters): (_, [__m128i; 4]) = (pairs, transmute!(values));
                        for quarter in quarters {
                            let values = _mm256_broadcastsi128_si256(quarter);
                            let products = _mm256_maddubs_epi16(_mm256_and_si256(codes, mask), values);
                            (dots, codes) = (_mm256_add_epi16(dots, products), _mm256_srli_epi16::<2>(codes));
                        }
                        pairs = _mm256_srli_epi16::<1>(pairs);
                    }
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(dots, ones));
                }
            }
            let dots =
                _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
            // The factors are the upper halves of the sketches' last four bytes.
            let ends = starts.map(|start| start.add(16 * steps.len() - 2).cast::<u32>().read_unaligned());
            let factors =
                _mm256_castsi256_ps(_mm256_and_si256(transmute!(ends), _mm256_set1_epi32(-1 << 16)));
            let dots = _mm256_cvtepi32_ps(_mm256_add_epi32(dots, _mm256_set1_epi32(offset)));
            transmute!(_mm256_mul_ps(dots, factors))
        };
    }
    transmute!(halves)
}

/// Sixteen bytes from `offset` on, of rows `first`, `first + 4`, `first + 8` and `first + 12`.
///
/// # Safety
/// The processor must have AVX-512, and the bytes must be readable.
#[inline(always)]
unsafe fn four_rows(starts: &Starts, first: usize, offset: usize) -> __m512i {
    // SAFETY: the caller vouches for both.
    unsafe {
        let rows = _mm512_castsi128_si512(_mm_loadu_si128(starts[first].add(offset).cast()));
        let rows = _mm512_inserti32x4::<1>(rows, _mm_loadu_si128(starts[first + 4].add(offset).cast()));
        let rows = _mm512_inserti32x4::<2>(rows, _mm_loadu_si128(starts[first + 8].add(offset).cast()));
        _mm512_inserti32x4::<3>(rows, _mm_loadu_si128(starts[first + 12].add(offset).cast()))
    }
}

/// # Safety
/// The processor must have AVX-512 with VNNI, and each start must be that of a sketch with as many steps as the query.
#[inline(always)]
unsafe fn estimates_vnni<const CODES: usize>(
    values: &[[i8; SKETCH_DIMS]],
    offset: i32,
    starts: Starts,
) -> Lanes {
    let steps = values.as_chunks::<CODES>().0;
    // SAFETY: the caller vouches for the instructions, and every load is within a sketch.
    unsafe {
        let mut sums = [_mm512_setzero_si512(); 4];
        for (step, values) in steps.iter().enumerate() {
            for (first, sum) in sums.iter_mut().enumerate() {
                *sum = add_products(*sum, four_rows(&starts, first, 16 * step), values);
            }
        }
        // The factors are the upper halves of the sketches' last four bytes.
        let end = 16 * steps.len() - 14;
        let ab = _mm512_unpackhi_epi32(four_rows(&starts, 0, end), four_rows(&starts, 1, end));
        let cd = _mm512_unpackhi_epi32(four_rows(&starts, 2, end), four_rows(&starts, 3, end));
        let factors = _mm512_and_si512(_mm512_unpackhi_epi64(ab, cd), _mm512_set1_epi32(-1 << 16));
        scaled(row_sums(sums), offset, factors)
    }
}

/// For a block of consecutive sketches of 64 dimensions. They are nine 16-bit words each, so five loads take
/// them all, and shuffles part the codes from the factors.
///
/// # Safety
/// The processor must have AVX-512 with VNNI.
#[inline(always)]
unsafe fn narrow_run_estimates(values: &[i8; SKETCH_DIMS], offset: i32, sketches: &[u8]) -> Lanes {
    const WORDS: usize = NARROW_BYTES / 2;
    let (whole, rest) = sketches[..BLOCK_ROWS * NARROW_BYTES].as_chunks::<64>();
    // SAFETY: the caller vouches for the instructions, and the last load is of the last 32 bytes.
    unsafe {
        let last = _mm512_zextsi256_si512(_mm256_loadu_si256(rest.as_ptr().cast()));
        let loads: [__m512i; 5] =
            [transmute!(whole[0]), transmute!(whole[1]), transmute!(whole[2]), transmute!(whole[3]), last];
        let mut sums = [_mm512_setzero_si512(); 4];
        for (quad, sum) in sums.iter_mut().enumerate() {
            let words: [u16; 32] =
                std::array::from_fn(|word| (4 * quad + word / 8 * WORDS + word % 8) as u16);
            let codes = _mm512_permutex2var_epi16(loads[quad], transmute!(words), loads[quad + 1]);
            *sum = add_products(*sum, codes, std::array::from_ref(values));
        }
        let order: [u32; BLOCK_ROWS] = std::array::from_fn(|row| (row % 4 * 4 + row / 4) as u32);
        let dots = _mm512_permutexvar_epi32(transmute!(order), row_sums(sums));
        // Each factor goes to the upper half of its row's lane. Seven rows end in each pair of loads.
        let ends: [u16; 32] = std::array::from_fn(|word| (word / 2 * WORDS + WORDS - 1) as u16);
        let ends: __m512i = transmute!(ends);
        let first = _mm512_maskz_permutex2var_epi16(0x0000_2aaa, loads[0], ends, loads[1]);
        let second = _mm512_maskz_permutex2var_epi16(0x0aaa_8000, loads[2], ends, loads[3]);
        let factors =
            _mm512_mask_permutexvar_epi16(_mm512_or_si512(first, second), 0xa000_0000, ends, loads[4]);
        scaled(dots, offset, factors)
    }
}

/// Adds the products of four rows' codes, each in four lanes.
///
/// # Safety
/// The processor must have AVX-512 with VNNI, as for the next two.
#[inline(always)]
unsafe fn add_products<const CODES: usize>(
    mut sum: __m512i,
    mut pairs: __m512i,
    values: &[[i8; SKETCH_DIMS]; CODES],
) -> __m512i {
    // SAFETY: the caller vouches for the instructions.
    unsafe {
        for &values in values {
            let (mut codes, quarters): (_, [__m128i; 4]) = (pairs, transmute!(values));
            for quarter in quarters {
                let own = _mm512_and_si512(codes, _mm512_set1_epi8(3 >> (CODES - 1)));
                sum = _mm512_dpbusd_epi32(sum, own, _mm512_broadcast_i32x4(quarter));
                codes = _mm512_srli_epi32::<2>(codes);
            }
            pairs = _mm512_srli_epi32::<1>(pairs);
        }
    }
    sum
}

/// Adds up each row's four lanes. The first rows of the four registers come first, then their second, and so on.
#[inline(always)]
unsafe fn row_sums([a, b, c, d]: [__m512i; 4]) -> __m512i {
    // SAFETY: the caller vouches for the instructions.
    unsafe {
        let ab = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let cd = _mm512_add_epi32(_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        _mm512_add_epi32(_mm512_unpacklo_epi64(ab, cd), _mm512_unpackhi_epi64(ab, cd))
    }
}

#[inline(always)]
unsafe fn scaled(dots: __m512i, offset: i32, factors: __m512i) -> Lanes {
    // SAFETY: the caller vouches for the instructions.
    unsafe {
        let dots = _mm512_cvtepi32_ps(_mm512_add_epi32(dots, _mm512_set1_epi32(offset)));
        transmute!(_mm512_mul_ps(dots, _mm512_castsi512_ps(factors)))
    }
}
