//! Cells: the codebooks that divide dense rows among them, and which of them a query scans.

mod centroids;
mod codebook;
mod filing;
mod probes;

pub(crate) use centroids::Centroids;
pub use codebook::{Codebook, CodebookVersion, Codebooks, Generation};
pub use filing::{Directive, Effect, Filing, Moved};
pub(crate) use probes::{LEVELS, Ruler};
pub use probes::{Probes, Reach};
