//! Cells: the codebooks that divide dense rows among them, and which of them a query scans.

mod assignment;
mod centroids;
mod codebook;
mod directive;
mod generation;
mod probes;
pub(crate) mod stopping;

pub use assignment::{Assignment, Effect, Moved};
pub(crate) use centroids::Centroids;
pub use codebook::{Codebook, Codebooks};
pub(crate) use codebook::{MOST_CELLS, Rules};
pub use directive::Directive;
pub use generation::Generation;
pub(crate) use probes::{LEVELS, Ruler, count_levels};
pub use probes::{Probes, Reach};
