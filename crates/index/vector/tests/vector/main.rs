//! The vector indexes against plain float code and brute force.

mod bulk_load;
mod crowds;
mod groups;
mod lone_rows;
mod partition;
mod released;
mod scores;
mod search;
mod strays;
mod table;
mod training;
mod wide;

use rand::{Rng, rngs::StdRng};
use rand_distr::StandardNormal;

fn noise(random: &mut StdRng, dims: usize, length: f32) -> Vec<f32> {
    (0..dims).map(|_| random.sample::<f32, _>(StandardNormal) * length / (dims as f32).sqrt()).collect()
}

/// Vectors that gather round some topics.
struct Topics(Vec<Vec<f32>>);

impl Topics {
    fn new(random: &mut StdRng, dims: usize, count: usize) -> Self {
        Self((0..count).map(|_| noise(random, dims, 1.0)).collect())
    }

    fn vectors(&self, random: &mut StdRng, count: usize, spread: f32) -> Vec<f32> {
        let vector = |_| {
            let topic = &self.0[random.random_range(0..self.0.len())];
            topic.iter().zip(noise(random, topic.len(), spread)).map(|(a, b)| a + b)
        };
        (0..count).flat_map(vector).collect()
    }

    fn queries(&self, random: &mut StdRng, count: usize) -> Vec<tidemark_vector::Vectors> {
        let query =
            |_| tidemark_vector::Vectors::quantize(&self.vectors(random, 1, 0.9), self.0[0].len()).unwrap();
        (0..count).map(query).collect()
    }
}
