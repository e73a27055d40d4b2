//! Seeded random streams, and the distributions drawn from them.

use std::sync::LazyLock;

use rand::{Rng, RngCore, SeedableRng};
use rand_distr::{Distribution, StandardNormal, Zipf, weighted::WeightedAliasIndex};

pub(crate) type Random = rand_xoshiro::Xoshiro256PlusPlus;

/// Each purpose has its own stream, so that one part of a document can be made without the others.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    TopicWords,
    TopicCentre,
    WordVector,
    Topics,
    Words,
    Fields,
    Vector,
    Tokens,
    Event,
    Query,
    Window,
    Drift,
}

impl Stream {
    pub(crate) fn open(self, seed: u64, first: u64, second: u64) -> Random {
        Random::seed_from_u64(
            [self as u64, first, second].into_iter().fold(mix(seed), |state, part| mix(state ^ part)),
        )
    }
}

/// The SplitMix64 step: a bijection in which every input bit moves every output bit.
pub(crate) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A Zipf distribution over ranks from 0, tabulated for draws in constant time.
pub(crate) struct ZipfTable(WeightedAliasIndex<f32>);

impl ZipfTable {
    pub(crate) fn new(ranks: u32, exponent: f32) -> Self {
        Self::with_tail(ranks, exponent, 0.0)
    }

    /// One more rank, of weight `tail`, stands for all the later ones.
    pub(crate) fn with_tail(ranks: u32, exponent: f32, tail: f32) -> Self {
        let weights =
            (1..=ranks).map(|rank| (rank as f32).powf(-exponent)).chain((tail > 0.0).then_some(tail));
        Self(WeightedAliasIndex::new(weights.collect()).expect("the weights are positive"))
    }

    #[inline]
    pub(crate) fn draw(&self, random: &mut Random) -> u32 {
        self.0.sample(random) as u32
    }
}

/// A Zipf rank from 0, where there are too many ranks for a table.
pub(crate) fn zipf(random: &mut impl Rng, ranks: u64, exponent: f64) -> u64 {
    Zipf::new(ranks as f64, exponent).expect("there is at least one rank").sample(random) as u64 - 1
}

/// Normal values to draw from, five with each random number. Sampling each afresh takes ten times as long.
static NORMALS: LazyLock<[f32; 1 << NORMAL_BITS]> = LazyLock::new(|| {
    let sample: Vec<f32> =
        Random::seed_from_u64(0).sample_iter(StandardNormal).take(1 << NORMAL_BITS).collect();
    std::array::from_fn(|place| if place % 2 == 0 { sample[place] } else { -sample[place - 1] })
});
const NORMAL_BITS: usize = 12;

/// Fills `vector` with a random direction.
pub(crate) fn fill_direction(random: &mut Random, vector: &mut [f32]) {
    let normals = &*NORMALS;
    for values in vector.chunks_mut(64 / NORMAL_BITS) {
        let mut bits = random.next_u64();
        for value in values {
            *value = normals[bits as usize % normals.len()];
            bits >>= NORMAL_BITS;
        }
    }
    normalize(vector);
}

pub(crate) fn direction(random: &mut Random, dims: usize) -> Vec<f32> {
    let mut vector = vec![0.0; dims];
    fill_direction(random, &mut vector);
    vector
}

pub(crate) fn add_scaled(vector: &mut [f32], weight: f32, other: &[f32]) {
    vector.iter_mut().zip(other).for_each(|(value, other)| *value += weight * other);
}

/// Makes `vector` unit(`vector` + `weight` × a random direction).
pub(crate) fn blur(random: &mut Random, vector: &mut [f32], weight: f32) {
    let noise = direction(random, vector.len());
    add_scaled(vector, weight, &noise);
    normalize(vector);
}

pub(crate) fn normalize(vector: &mut [f32]) {
    // Eight sums side by side vectorise.
    let mut sums = [0.0_f32; 8];
    let (lanes, rest) = vector.as_chunks::<8>();
    for values in lanes.iter().map(|lane| &lane[..]).chain([rest]) {
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value * value);
    }
    let scale = sums.iter().sum::<f32>().sqrt().recip();
    vector.iter_mut().for_each(|value| *value *= scale);
}

/// Makes a near-duplicate: replaces one word in forty.
pub(crate) fn vary<T>(random: &mut Random, words: &mut [T], mut any_word: impl FnMut(&mut Random) -> T) {
    for _ in 0..words.len().div_ceil(40) {
        let place = random.random_range(0..words.len());
        words[place] = any_word(random);
    }
}
