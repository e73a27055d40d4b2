//! Cells: the codebooks that divide dense rows among them, and which of them a query scans.

mod assignment;
mod centroids;
mod codebook;
mod probes;

pub use assignment::{Assignment, Directive, Effect, Moved};
pub(crate) use centroids::Centroids;
pub use codebook::{Codebook, CodebookVersion, Codebooks, Generation};
pub(crate) use probes::{LEVELS, Ruler};
pub use probes::{Probes, Reach};
