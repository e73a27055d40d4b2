//! Training codebooks, measuring their recall, adding cells for strays, and deciding when to do each.

mod brake;
mod fit;
mod install;
mod k_means;
mod lone_rows;
mod new_cells;
mod sample;
mod settler;
mod trainer;
mod trial;

use std::time::Duration;

pub use brake::Brake;
pub use install::train;
pub use sample::{Corpus, Sample};
pub use settler::Settler;
pub use trainer::Trainer;

use crate::Directive;

/// Work that keeps a dense index cheap to search, by directives that go through the log.
pub trait Policy {
    /// Does the work that is due at `now`, by any monotonic clock, which can take 15 seconds. Commit the directive, if
    /// there is one, and call this again once it is applied. Otherwise wait a second or so.
    fn decide(&mut self, corpus: &dyn Corpus, now: Duration, stop: &dyn Fn() -> bool) -> Option<Directive>;

    /// A directive that may be committed after the last one without waiting until that is applied.
    fn follow_up(&mut self) -> Option<Directive>;

    /// How far this work is behind. Above 1, searches are markedly dearer for want of it.
    fn backlog(&self, corpus: &dyn Corpus) -> f64;
}

/// How far the moving and settling of rows is behind, as any replica can tell. See [`Policy::backlog`].
pub fn filing_backlog(corpus: &dyn Corpus, dims: usize) -> f64 {
    trainer::cell_backlog(corpus, dims).max(settler::stray_backlog(corpus, dims))
}

/// Asked between short steps of long work, which gives up and returns nothing once it says yes.
type Stop<'a> = &'a dyn Fn() -> bool;

/// Rows have drifted when they lie this much further from their centroids than the trained ones did.
const DRIFT: f32 = 1.15;
/// A step of a move files about this many bytes of rows again, which takes about a seventh of a second.
const MOVE_BYTES: usize = 1 << 20;

/// Zero if there are no values.
fn mean(values: impl Iterator<Item = f32>) -> f32 {
    let (sum, count) = values.fold((0.0, 0_u32), |(sum, count), value| (sum + f64::from(value), count + 1));
    (sum / f64::from(count.max(1))) as f32
}

/// The value that has this share of the others below it, or the greatest. Zero if there are none.
fn quantile(values: &mut [f32], share: f64) -> f32 {
    let Some(last) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(((share * values.len() as f64) as usize).min(last), f32::total_cmp).1
}
