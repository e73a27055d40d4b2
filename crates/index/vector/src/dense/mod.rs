//! The dense index: one vector a document, filed by cell, and its search.

mod directory;
mod layer;
mod row;
mod scan;
mod search;
mod segment;

pub use row::encode_dense;
pub(crate) use row::{Place, Row, row_width};
pub use search::{DenseCollector, DenseSearch};
pub use segment::DenseSegment;
