//! The bound on rows that have no good cell.
//!
//! Every search pays for each such row, and a load can bring them faster than any trainer files them. So past a bound,
//! the index takes no puts until the [`super::Trainer`] or the [`super::Settler`] has caught up. Each of those sets to
//! work well short of the bound, so steady writers seldom meet it, and it always lifts.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use super::{Corpus, Sample, settler::Allowance, trainer::oldest_capacity};

/// An index may hold this many times the rows that its codebook is good for, while the next is trained and filled.
const MOST_OVER_CAPACITY: f64 = 1.5;
/// Several times what the settler leaves even in a drift.
const MOST_STRAYS: Allowance = Allowance { rows: 393_216, one_in: 20 };

/// Says when puts must wait. A [`super::Settler`] makes it.
#[derive(Clone)]
pub struct Brake {
    pub(super) dims: usize,
    /// The strays that are too long for any cell. They never settle, so waiting for them would be in vain.
    pub(super) long_strays: Arc<AtomicUsize>,
}

impl Brake {
    /// `waiting` rows are saved and not yet applied. Each may be a new document, and a stray.
    pub fn is_on(&self, corpus: &dyn Corpus, waiting: usize) -> bool {
        let documents = corpus.documents() as usize;
        let strays = corpus.strays(0, &mut Sample::new(self.dims));
        let settling = strays.saturating_sub(self.long_strays.load(Ordering::Relaxed));
        is_overfull(corpus, self.dims, waiting) || settling + waiting > MOST_STRAYS.among(documents)
    }
}

/// Whether an index, with so many more documents, has too many for its oldest codebook.
pub(super) fn is_overfull(corpus: &dyn Corpus, dims: usize, more: usize) -> bool {
    let documents = corpus.documents() as f64 + more as f64;
    oldest_capacity(corpus, dims).is_some_and(|capacity| documents > MOST_OVER_CAPACITY * capacity as f64)
}
