//! Seeded choices. A history names content by its seed, so these are part of the file format, and use
//! nothing of `rand` that may change between its versions.

use std::time::Duration;

use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seeds: &[u64]) -> Self {
        let mix = |state: u64, seed: &u64| Xoshiro256PlusPlus::seed_from_u64(state ^ seed).next_u64();
        Self(Xoshiro256PlusPlus::seed_from_u64(seeds.iter().fold(0, mix)))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn below(&mut self, end: usize) -> usize {
        (self.seed() % end as u64) as usize
    }

    pub fn percent(&mut self, chance: usize) -> bool {
        self.below(100) < chance
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        longest * self.below(1000) as u32 / 1000
    }

    pub fn unit_vector(&mut self, dims: usize) -> Vec<f32> {
        // The half keeps every value off zero.
        let values: Vec<f32> = (0..dims).map(|_| self.below(2000) as f32 - 999.5).collect();
        let length = values.iter().map(|value| value * value).sum::<f32>().sqrt();
        values.into_iter().map(|value| value / length).collect()
    }
}
