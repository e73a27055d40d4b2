//! Training codebooks, measuring their recall, and deciding when to do either.

mod k_means;
mod sample;
mod trainer;
mod trial;

pub use sample::{Corpus, Sample};
pub use trainer::{Trainer, train};

/// Asked between short steps of long work, which gives up and returns nothing once it says yes.
type Stop<'a> = &'a dyn Fn() -> bool;

/// The newest rows are watched closely once they lie this much further from their centroids than trained ones.
const SLIGHT_DRIFT: f32 = 1.03;
