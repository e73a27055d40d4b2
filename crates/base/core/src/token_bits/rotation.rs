//! A fixed rotation for vectors of any length. Stored vectors depend on every detail of it, so it may never change.
//!
//! It is a network of *stages*. Each takes the values at `n` and `n + width / 2`, gives the first a fixed random sign,
//! and puts their sum and difference at `2n` and `2n + 1`. After `log2(width)` stages each value has a part in all the
//! others. Twice as many are run, so that the results are close to normally distributed whatever the vector.

use crate::limits::MAX_DIMS;

/// Rows are rotated this many at a time, one in each lane, so that every step vectorises.
const LANES: usize = 8;
type Lanes = [f32; LANES];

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
        self.in_stages(rows, |stage, from, to| {
            let (firsts, seconds) = from.split_at(self.width / 2);
            for (((first, second), out), signs) in
                firsts.iter().zip(seconds).zip(to.as_chunks_mut().0).zip(&SIGNS)
            {
                *out = sum_and_difference(&signed(first, signs >> stage), second);
            }
        });
    }

    pub fn undo(self, rows: &mut [f32]) {
        self.in_stages(rows, |turn, from, to| {
            let stage = self.stages() - 1 - turn;
            let (firsts, seconds) = to.split_at_mut(self.width / 2);
            for (((first, second), [sum, difference]), signs) in
                firsts.iter_mut().zip(seconds).zip(from.as_chunks().0).zip(&SIGNS)
            {
                [*first, *second] = sum_and_difference(sum, difference);
                *first = signed(first, signs >> stage);
            }
        });
    }

    fn stages(self) -> u32 {
        2 * self.width.next_power_of_two().ilog2()
    }

    fn in_stages(self, rows: &mut [f32], run: impl Fn(u32, &[Lanes], &mut [Lanes])) {
        assert!(rows.len().is_multiple_of(self.width));
        // Every two stages double the length.
        let shrink = 1.0 / self.width.next_power_of_two() as f32;
        let mut both = vec![[0.0; LANES]; 2 * self.width];
        let (mut from, mut to) = both.split_at_mut(self.width);
        for group in rows.chunks_mut(LANES * self.width) {
            from.fill([0.0; LANES]);
            for (lane, row) in (0..LANES).zip(group.chunks(self.width)) {
                from.iter_mut().zip(row).for_each(|(lanes, &value)| lanes[lane] = value);
            }
            for turn in 0..self.stages() {
                run(turn, from, to);
                (from, to) = (to, from);
            }
            for (lane, row) in (0..LANES).zip(group.chunks_mut(self.width)) {
                row.iter_mut().zip(&*from).for_each(|(value, lanes)| *value = lanes[lane] * shrink);
            }
        }
    }
}

/// Negated if the lowest bit of `sign` is set.
#[inline(always)]
fn signed(lanes: &Lanes, sign: u32) -> Lanes {
    lanes.map(|value| f32::from_bits(value.to_bits() ^ (sign << 31)))
}

#[inline(always)]
fn sum_and_difference(a: &Lanes, b: &Lanes) -> [Lanes; 2] {
    [std::array::from_fn(|lane| a[lane] + b[lane]), std::array::from_fn(|lane| a[lane] - b[lane])]
}
