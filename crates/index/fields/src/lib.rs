//! Field columns and the filters that run on them.
//!
//! Each field of a segment has a sorted dictionary of its values, so a condition becomes a few ranges of
//! dictionary places. A field that most rows have once, with few distinct values, is a column of one or
//! two bytes a row. Any other field lists its rows by value, and so costs nothing in the rows that lack it.

mod bands;
mod column_index;
mod compound;
mod dictionary;
mod extents;
mod field_test;
mod json;
mod listing;
mod matcher;
mod order;
mod segment;
mod shapes;
mod sweep;
mod tagging;
mod term;
mod values;
mod words;
mod write;

pub use bands::{Bands, Overlap};
pub use dictionary::Sought;
pub use field_test::{FieldTest, GatheredCodes, Marker};
pub use json::values_of;
pub use matcher::Matcher;
pub use segment::FieldsSegment;
pub use sweep::{PIECE_ROWS, bytes_within};
pub use tagging::{NO_VALUE, SEVERAL, Tagging};
pub use values::{Ranks, SortKey};
pub use words::FieldWords;
