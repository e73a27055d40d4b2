//! A fixed rotation for vectors of any length. Stored vectors depend on every detail of it, so it may never change.
//!
//! It is a network of *stages*. Each takes the values at `n` and `n + width / 2`, gives the first a fixed random sign,
//! and puts their sum and difference at `2n` and `2n + 1`. After `log2(width)` stages each value has a part in all the
//! others. Twice as many are run, so that the results are close to normally distributed whatever the vector.

use crate::{limits::MAX_DIMS, wide::wide};

/// Rows are rotated this many at a time, one in each lane, so that every step vectorises.
pub(super) const LANES: usize = 16;
pub(super) type Lanes = [f32; LANES];

/// Bit `stage` of entry `n` is the sign of that pair in that stage. They are the outputs of SplitMix64 from seed 0.
static SIGNS: [u32; MAX_DIMS / 2] = {
    let mut signs = [0; MAX_DIMS / 2];
    let mut pair = 0;
    while pair < signs.len() {
        let mut bits = (pair as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        signs[pair] = (bits ^ (bits >> 31)) as u32;
        pair += 1;
    }
    signs
};

#[derive(Clone, Copy, Debug)]
pub struct Rotation {
    width: usize,
}

impl Rotation {
    pub fn new(dims: usize) -> Self {
        assert!((1..=MAX_DIMS).contains(&dims));
        Self { width: dims.next_multiple_of(4) }
    }

    /// The length of a row: the dimensions, padded with zeros to a multiple of four.
    pub fn width(self) -> usize {
        self.width
    }

    /// Rotates rows that are laid end to end.
    pub fn apply(self, rows: &mut [f32]) {
        self.in_groups(
            rows,
            #[inline(always)]
            |group, spare| self.apply_to_group(group, spare),
        );
    }

    /// `group` has each of the rows' dimensions in turn, and `spare` is as long.
    #[inline(always)]
    pub(super) fn apply_to_group<'a>(self, group: &mut &'a mut [Lanes], spare: &mut &'a mut [Lanes]) {
        let quarter = self.width / 4;
        // Two stages at a time, so that the first one's results stay in registers.
        for stage in (0..self.stages()).step_by(2) {
            let [a, b, c, d] = [0, 1, 2, 3].map(|part| &group[part * quarter..][..quarter]);
            for (n, out) in spare.as_chunks_mut::<4>().0[..quarter].iter_mut().enumerate() {
                keep_to_lanes();
                let low = sum_and_difference(&signed(&a[n], SIGNS[n] >> stage), &c[n]);
                let high = sum_and_difference(&signed(&b[n], SIGNS[n + quarter] >> stage), &d[n]);
                [out[0], out[1]] =
                    sum_and_difference(&signed(&low[0], SIGNS[2 * n] >> (stage + 1)), &high[0]);
                [out[2], out[3]] =
                    sum_and_difference(&signed(&low[1], SIGNS[2 * n + 1] >> (stage + 1)), &high[1]);
            }
            std::mem::swap(group, spare);
        }
        self.shrink(group);
    }

    pub fn undo(self, rows: &mut [f32]) {
        self.in_groups(
            rows,
            #[inline(always)]
            |group, spare| {
                for stage in (0..self.stages()).rev() {
                    let (firsts, seconds) = spare.split_at_mut(self.width / 2);
                    for (((first, second), [sum, difference]), signs) in
                        firsts.iter_mut().zip(seconds).zip(group.as_chunks().0).zip(&SIGNS)
                    {
                        keep_to_lanes();
                        [*first, *second] = sum_and_difference(sum, difference);
                        *first = signed(first, signs >> stage);
                    }
                    std::mem::swap(group, spare);
                }
                self.shrink(group);
            },
        );
    }

    /// They begin at cache lines, so that no vector straddles two.
    pub(super) fn two_groups(self, room: &mut Vec<f32>) -> (&mut [Lanes], &mut [Lanes]) {
        room.resize((2 * self.width + 1) * LANES, 0.0);
        let start = room.as_ptr().align_offset(size_of::<Lanes>()).min(LANES);
        room[start..].as_chunks_mut().0[..2 * self.width].split_at_mut(self.width)
    }

    fn stages(self) -> u32 {
        2 * self.width.next_power_of_two().ilog2()
    }

    /// Every two stages double the length.
    #[inline(always)]
    fn shrink(self, group: &mut [Lanes]) {
        let shrink = 1.0 / self.width.next_power_of_two() as f32;
        group.as_flattened_mut().iter_mut().for_each(|value| *value *= shrink);
    }

    #[inline(always)]
    fn in_groups(self, rows: &mut [f32], turn: impl for<'a> Fn(&mut &'a mut [Lanes], &mut &'a mut [Lanes])) {
        assert!(rows.len().is_multiple_of(self.width));
        let mut room = Vec::new();
        let (mut group, mut spare) = self.two_groups(&mut room);
        wide(
            #[inline(always)]
            || {
                for rows in rows.chunks_mut(LANES * self.width) {
                    load(rows, self.width, group);
                    turn(&mut group, &mut spare);
                    for (lane, row) in (0..LANES).zip(rows.chunks_mut(self.width)) {
                        row.iter_mut().zip(&*group).for_each(|(value, lanes)| *value = lanes[lane]);
                    }
                }
            },
        );
    }
}

/// Puts each of up to [`LANES`] rows in a lane, and zeros everywhere else.
#[inline(always)]
pub(super) fn load(rows: &[f32], dims: usize, group: &mut [Lanes]) {
    let whole = if rows.len() == LANES * dims { dims } else { 0 };
    group[whole..].fill([0.0; LANES]);
    for (lane, row) in (0..LANES).zip(rows.chunks(dims)) {
        let ((fours, rest), (values, last)) = (group[..dims].as_chunks_mut::<4>(), row.as_chunks::<4>());
        for (out, values) in fours.iter_mut().zip(values) {
            [out[0][lane], out[1][lane], out[2][lane], out[3][lane]] = *values;
        }
        rest.iter_mut().zip(last).for_each(|(lanes, &value)| lanes[lane] = value);
    }
}

/// As [`load`], for signed bytes with a scale for each row. Four bytes go to their lane in one step.
#[inline(always)]
pub(super) fn load_bytes(rows: &[u8], scales: &[f32], dims: usize, group: &mut [Lanes]) {
    let fours = group.as_chunks_mut::<4>().0;
    for (lane, row) in (0..LANES).zip(rows.chunks(dims)) {
        let (words, rest) = row.as_chunks::<4>();
        for (out, &word) in fours.iter_mut().zip(words) {
            out[0][lane] = f32::from_le_bytes(word);
        }
        if let Some(out) = fours.get_mut(words.len()) {
            out[0][lane] =
                f32::from_bits(rest.iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte)));
        }
    }
    let scales = lanes(|lane| scales.get(lane).copied().unwrap_or(0.0));
    for out in fours {
        keep_to_lanes();
        let words = out[0];
        for (out, shift) in out.iter_mut().zip([24, 16, 8, 0]) {
            *out = lanes(|lane| ((words[lane].to_bits() << shift).cast_signed() >> 24) as f32 * scales[lane]);
        }
    }
    group[dims..].fill([0.0; LANES]);
}

/// Keeps the compiler from vectorising the loop that calls it, which has its vectors already. It would gather single values.
#[inline(always)]
pub(super) fn keep_to_lanes() {
    std::hint::black_box(());
}

/// Unlike `array::from_fn`, it is always inlined.
#[inline(always)]
pub(super) fn lanes<T: Copy + Default>(of: impl Fn(usize) -> T) -> [T; LANES] {
    let mut all = [T::default(); LANES];
    all.iter_mut().enumerate().for_each(
        #[inline(always)]
        |(lane, own)| *own = of(lane),
    );
    all
}

/// Negated if the lowest bit of `sign` is set.
#[inline(always)]
fn signed(values: &Lanes, sign: u32) -> Lanes {
    lanes(|lane| f32::from_bits(values[lane].to_bits() ^ (sign << 31)))
}

#[inline(always)]
fn sum_and_difference(a: &Lanes, b: &Lanes) -> [Lanes; 2] {
    [lanes(|lane| a[lane] + b[lane]), lanes(|lane| a[lane] - b[lane])]
}
