//! Sketches: two bits a dimension of how a row differs from the centre of its cell.
//!
//! A scan waits on memory, and a sketch is about a quarter of a coarse plane. The centre's score plus the
//! sketch's is an estimate of the row's, and only rows whose estimates are near the best are read.
//!
//! The difference is turned by a fixed rotation before it is rounded, and the result scaled so that its dot
//! product with the difference itself is right. The estimate's error then has mean zero and a known spread for
//! any row and query, however spiky or sparse. Gao and Long (RaBitQ, 2024) give the argument.
//!
//! The error shrinks as dimensions are added, so a wide row's **signs**, the upper bit of each code, tell enough. They
//! are stored once more by themselves, and a search under version 3 reads only those.

use zerocopy::transmute;

use super::{Row, row_width};
use crate::kernel::{Kernel, SKETCH_DIMS};

/// Mixing once would turn a spike into equal values, and twice leaves wide vectors' blocks uneven.
const MIXING_PASSES: u64 = 3;
/// The spread of an estimate's error, over the query's length and the sketch's factor.
pub(super) const ERROR_SPREAD: f32 = 0.324;
/// A stray's sketch has no centre, so it errs so much that most of the best strays lie within a spread of the bar. They
/// get this many times the margin.
pub(super) const STRAY_MARGIN_TIMES: f32 = 2.0;

/// A sketch is its codes, then the top 16 bits of its `f32` factor.
pub(crate) fn sketch_bytes(dims: usize) -> usize {
    dims.next_multiple_of(SKETCH_DIMS) / 4 + 2
}

/// From this many dimensions on, signs err no more than whole sketches do at 64.
const LEAST_SIGNED_DIMS: usize = 256;
/// Signs stand for -0.5 and 0.5. For normal values, their factor is this many times the sketch's.
pub(super) const SIGNS_FACTOR: f64 = 2.213;
/// As [`ERROR_SPREAD`].
pub(super) const SIGNS_ERROR_SPREAD: f32 = 0.301;

/// Zero, for rows that are too narrow to have any. They end with the sketch's factor.
pub(super) fn sign_bytes(dims: usize) -> usize {
    if row_width(dims) < LEAST_SIGNED_DIMS { 0 } else { dims.next_multiple_of(2 * SKETCH_DIMS) / 8 + 2 }
}

/// What a search reads of each entry under version 3 and later.
pub(super) fn screened_bytes(dims: usize) -> usize {
    if sign_bytes(dims) > 0 { sign_bytes(dims) } else { sketch_bytes(dims) }
}

/// Appends a sketch's signs. Each of their steps has those of two of its own: the first's in the lower bit of each pair.
pub(super) fn add_signs(sketch: &[u8], out: &mut Vec<u8>) {
    let (steps, factor) = sketch.as_chunks::<{ SKETCH_DIMS / 4 }>();
    for pair in steps.chunks(2) {
        let (first, second) = (pair[0], pair.get(1).copied().unwrap_or_default());
        out.extend(first.iter().zip(second).map(|(first, second)| first >> 1 & 0x55 | second & 0xaa));
    }
    out.extend_from_slice(factor);
}

type Block = [f32; SKETCH_DIMS];

/// Makes sketches, and keeps its buffers between them.
#[derive(Default)]
pub(crate) struct Sketcher {
    blocks: Vec<Block>,
    spare: Vec<Block>,
}

impl Sketcher {
    /// Appends the sketch of a row whose centre is this int8 centroid, at this scale.
    pub fn sketch(&mut self, row: &Row<'_>, centroid: &[u8], centre_scale: f32, out: &mut Vec<u8>) {
        let (row_scale, centre_scale) = (f64::from(row.header.scale.get()), f64::from(centre_scale));
        // In this unit no square overflows, and none that matters is lost.
        let unit = (256.0 * row_scale).max(centre_scale.abs()).max(f64::MIN_POSITIVE);
        let (row_scale, centre_scale) = ((row_scale / unit) as f32, (centre_scale / unit) as f32);
        let difference = (row.values().zip(centroid))
            .map(|(value, &centre)| f32::from(value) * row_scale - f32::from(centre as i8) * centre_scale);
        let factor = Kernel::best().run(
            #[inline(always)]
            || {
                self.rotate(difference, row.header.dims.get().into());
                self.round(out)
            },
        );
        let factor_bits = ((f64::from(factor) * unit) as f32).to_bits();
        out.extend((((factor_bits + 0x8000) >> 16) as u16).to_le_bytes());
    }

    /// Appends the codes, which stand for -1.5, -0.5, 0.5 and 1.5, and returns the factor for those.
    #[inline(always)]
    fn round(&self, out: &mut Vec<u8>) -> f32 {
        let squares = self.sum_of(|value| value * value);
        // For normal values, the best step is within half a percent of their standard deviation.
        let step = (squares / (self.blocks.len() * SKETCH_DIMS) as f32).sqrt();
        let code = |value: f32| u8::from(value > -step) + u8::from(value > 0.0) + u8::from(value > step);
        for block in &self.blocks {
            let quarters: [[u8; 16]; 4] = transmute!(std::array::from_fn::<_, 64, _>(|dim| code(block[dim])));
            let byte = |place| quarters.iter().rfold(0, |byte, codes| byte << 2 | codes[place]);
            out.extend(std::array::from_fn::<u8, 16, _>(byte));
        }
        let overlap = self.sum_of(|value| value.abs() * if value.abs() > step { 1.5 } else { 0.5 });
        if overlap > 0.0 { squares / overlap } else { 0.0 }
    }

    #[inline(always)]
    fn sum_of(&self, term: impl Fn(f32) -> f32) -> f32 {
        crate::kernel::sum_in_lanes(self.blocks.as_flattened(), term)
    }

    /// Leaves the rotated values in `blocks`. Each pass flips signs, mixes each block by a Hadamard transform,
    /// and deals its values out among all blocks.
    #[inline(always)]
    fn rotate(&mut self, values: impl Iterator<Item = f32>, dims: usize) {
        let count = dims.div_ceil(SKETCH_DIMS);
        self.blocks.clear();
        self.blocks.resize(count, [0.0; SKETCH_DIMS]);
        self.blocks.as_flattened_mut().iter_mut().zip(values).for_each(|(out, value)| *out = value);
        for pass in 0..MIXING_PASSES {
            if pass > 0 && count > 1 {
                self.spare.clone_from(&self.blocks);
                for (place, dealt) in self.spare.as_flattened().chunks_exact(count).enumerate() {
                    self.blocks.iter_mut().zip(dealt).for_each(|(block, &value)| block[place] = value);
                }
            }
            for (place, block) in (1_u64..).zip(&mut self.blocks) {
                let seed = (place << 8 | pass).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                *block = mixed(block, (seed ^ seed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93));
            }
        }
    }
}

#[inline(always)]
fn mixed(block: &Block, signs: u64) -> Block {
    const HALF: usize = SKETCH_DIMS / 2;
    let signs = [signs as u32, (signs >> HALF) as u32];
    let values: Block = std::array::from_fn(|dim| {
        f32::from_bits(block[dim].to_bits() ^ (signs[dim / HALF] >> (dim % HALF) << 31)) / 8.0
    });
    let values = butterflies::<8>(&butterflies::<16>(&butterflies::<32>(&values)));
    butterflies::<1>(&butterflies::<2>(&butterflies::<4>(&values)))
}

/// Replaces each two values that are `STRIDE` apart with their sum and difference. In this form it vectorises.
#[inline(always)]
fn butterflies<const STRIDE: usize>(values: &Block) -> Block {
    let mut next = [0.0; SKETCH_DIMS];
    for dim in 0..SKETCH_DIMS {
        let sign = if dim & STRIDE == 0 { 0 } else { 1 << 31 };
        next[dim] = values[dim ^ STRIDE] + f32::from_bits(values[dim].to_bits() ^ sign);
    }
    next
}

/// A query, rotated as sketches are.
pub(super) fn turned(values: &[i16]) -> Vec<f32> {
    let mut sketcher = Sketcher::default();
    sketcher.rotate(values.iter().map(|&value| value.into()), values.len());
    sketcher.blocks.into_flattened()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        Vectors,
        dense::{merit::Promises, scorer::Scorer},
        encode_dense,
        kernel::Blocks,
    };

    /// That share shows both the scale and the spread.
    #[test]
    fn a_sketch_promises_its_rows_score_as_often_as_the_margin_says() {
        const ROWS: usize = 4000;
        let random = &mut StdRng::seed_from_u64(1);
        for dims in [64, 192, 320, 768] {
            let is_of_signs = sign_bytes(dims) > 0;
            let query = Vec::from_iter((0..dims).map(|_| random.random_range(-1.0..1.0_f32)));
            let scorer = Scorer::new(&Vectors::quantize(&query, dims).unwrap(), dims);
            let (promises, mut sketcher, mut scores) =
                (Promises::new(&scorer, true), Sketcher::default(), Vec::new());
            let (mut plane, mut blocks, mut passed) = (Vec::new(), Blocks::default(), Vec::new());
            for row in 0..ROWS as u32 {
                let vector =
                    Vec::from_iter(query.iter().map(|value| 0.3 * value + random.random_range(-1.0..1.0)));
                let (content, mut sketch) = (encode_dense(&vector, dims, &[]).unwrap(), Vec::new());
                sketcher.sketch(&Row::read(&content[0]).unwrap(), &vec![0; dims], 0.0, &mut sketch);
                if is_of_signs {
                    add_signs(&sketch, &mut plane)
                } else {
                    plane.extend(sketch)
                }
                blocks.rows.push(row);
                blocks.set_bar(promises.bar(Some(0.0)));
                scores.push(query.iter().zip(&vector).map(|(a, b)| a * b).sum::<f32>());
            }
            blocks.end_list(0);
            Kernel::best().screen(&promises.query, f32::NEG_INFINITY, (&[&plane], &blocks), &mut passed);
            let share =
                passed.iter().filter(|it| promises.promise(it.lead) >= scores[it.entry as usize]).count()
                    as f32
                    / ROWS as f32;
            assert!((share - 0.91).abs() < 0.025, "{share} at {dims} dimensions, signs {is_of_signs}");
        }
    }
}
