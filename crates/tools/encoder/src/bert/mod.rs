//! BERT's forward pass, on one thread, with the same bits on every processor.
//!
//! A cursor or a cited search sends its text again, perhaps to another gateway, and must get the same scores.
//! Tensor libraries cut their sums to suit the processor's vector width and caches, and promise no order.
//! Here the order is fixed in the source, and the compiler may not change it.

mod math;
mod matrix;
mod register;
mod weights;

use math::LayerNorm;
pub use math::normalize;
use matrix::{Packed, Tiles};
use register::{Portable, Register};
pub use weights::Config;

pub struct Bert {
    width: usize,
    heads: usize,
    /// An embedding for each piece of the vocabulary.
    pieces: Vec<f32>,
    positions: Vec<f32>,
    embedding_norm: LayerNorm,
    layers: Vec<Layer>,
    projection: Option<Packed>,
}

struct Layer {
    query_key_value: Packed,
    attention_output: Packed,
    attention_norm: LayerNorm,
    widen: Packed,
    narrow: Packed,
    output_norm: LayerNorm,
}

impl Bert {
    /// The length of an output row.
    pub fn dims(&self) -> usize {
        self.projection.as_ref().map_or(self.width, Packed::outputs)
    }

    pub fn longest_input(&self) -> usize {
        self.positions.len() / self.width
    }

    /// A row for each piece. Attention goes only to the first `attended` pieces.
    pub fn run(&self, pieces: &[u32], attended: usize) -> Vec<f32> {
        #[cfg(target_arch = "x86_64")]
        {
            if is_x86_feature_detected!("avx512f") {
                // SAFETY: the processor has the feature.
                return unsafe { self.run_avx512(pieces, attended) };
            }
            if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
                // SAFETY: the processor has both features.
                return unsafe { self.run_avx2(pieces, attended) };
            }
        }
        self.run_portable(pieces, attended)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f")]
    fn run_avx512(&self, pieces: &[u32], attended: usize) -> Vec<f32> {
        // SAFETY: this function runs only with AVX-512.
        self.forward(unsafe { Tiles::<std::arch::x86_64::__m512, 8>::new() }, pieces, attended)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,fma")]
    fn run_avx2(&self, pieces: &[u32], attended: usize) -> Vec<f32> {
        // SAFETY: this function runs only with AVX2 and FMA.
        self.forward(unsafe { Tiles::<std::arch::x86_64::__m256, 6>::new() }, pieces, attended)
    }

    fn run_portable(&self, pieces: &[u32], attended: usize) -> Vec<f32> {
        // SAFETY: any processor will do.
        self.forward(unsafe { Tiles::<Portable, 8>::new() }, pieces, attended)
    }

    /// Inlined, with all that it calls, so that each caller compiles it for its own instructions.
    #[inline(always)]
    fn forward<R: Register, const ROWS: usize>(
        &self,
        tiles: Tiles<R, ROWS>,
        pieces: &[u32],
        attended: usize,
    ) -> Vec<f32> {
        let (count, width) = (pieces.len(), self.width);
        assert!(0 < attended && attended <= count && count <= self.longest_input());
        let mut states = Vec::with_capacity(count * width);
        for &piece in pieces {
            states.extend_from_slice(&self.pieces[piece as usize * width..][..width]);
        }
        self.embedding_norm.apply_to_sum(&mut states, &self.positions);

        let (mut wide, mut change) = (Vec::new(), Vec::new());
        let mut context = vec![0.0; count * width];
        for layer in &self.layers {
            apply(tiles, &layer.query_key_value, count, &states, &mut wide);
            self.attend(tiles, &wide, attended, &mut context);
            apply(tiles, &layer.attention_output, count, &context, &mut change);
            layer.attention_norm.apply_to_sum(&mut states, &change);

            apply(tiles, &layer.widen, count, &states, &mut wide);
            for value in &mut wide {
                *value = math::gelu(*value);
            }
            apply(tiles, &layer.narrow, count, &wide, &mut change);
            layer.output_norm.apply_to_sum(&mut states, &change);
        }
        let Some(projection) = &self.projection else { return states };
        apply(tiles, projection, count, &states, &mut change);
        change
    }

    /// Each of `rows` is a piece's query, key and value.
    #[inline(always)]
    fn attend<R: Register, const ROWS: usize>(
        &self,
        tiles: Tiles<R, ROWS>,
        rows: &[f32],
        attended: usize,
        context: &mut [f32],
    ) {
        let (width, size, stride) = (self.width, self.width / self.heads, 3 * self.width);
        let count = rows.len() / stride;
        let (mut packed, mut scores) = (Packed::default(), vec![0.0; count * attended]);
        for head in (0..width).step_by(size) {
            let (queries, keys, values) = (&rows[head..], &rows[width + head..], &rows[2 * width + head..]);
            packed.fill(size, attended, &[], |dimension, piece| keys[piece * stride + dimension]);
            packed.multiply(tiles, count, (queries, stride), (&mut scores, attended));
            for scores in scores.chunks_exact_mut(attended) {
                math::softmax(scores, 1.0 / (size as f32).sqrt());
            }
            packed.fill(attended, size, &[], |piece, dimension| values[piece * stride + dimension]);
            packed.multiply(tiles, count, (&scores, attended), (&mut context[head..], width));
        }
    }
}

#[inline(always)]
fn apply<R: Register, const ROWS: usize>(
    tiles: Tiles<R, ROWS>,
    linear: &Packed,
    count: usize,
    rows: &[f32],
    out: &mut Vec<f32>,
) {
    out.resize(count * linear.outputs(), 0.0);
    linear.multiply(tiles, count, (rows, rows.len() / count), (out, linear.outputs()));
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn every_instruction_set_gives_the_same_bits() {
        let read =
            |name| fs::read(format!("{}/tests/models/colbert/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let config = serde_json::from_slice(&read("config.json")).unwrap();
        let bert = Bert::load(&config, &read("model.safetensors")).unwrap();
        let bits = |values: Vec<f32>| values.into_iter().map(f32::to_bits).collect::<Vec<_>>();
        for count in 1..70 {
            let pieces: Vec<u32> = (0..count).map(|n| n * 7 % 50).collect();
            let attended = pieces.len().div_ceil(2);
            let portable = bits(bert.run_portable(&pieces, attended));
            assert_eq!(bits(bert.run(&pieces, attended)), portable);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
                // SAFETY: the processor has both features.
                assert_eq!(bits(unsafe { bert.run_avx2(&pieces, attended) }), portable);
            }
        }
    }
}
